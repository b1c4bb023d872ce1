package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// GetGatewayIdentity is served by a gateway to other servers. Releases 1 and 2 lack it.
var GetGatewayIdentity = link.Method[Empty, GatewayIdentity]{ID: 184, Name: "GetGatewayIdentity"}
