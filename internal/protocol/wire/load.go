package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// GetLoad is served by gateways to other gateways.
var GetLoad = link.Method[Empty, GatewayLoad]{ID: 12, Name: "GetLoad"}
