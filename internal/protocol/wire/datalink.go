package wire

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// DataLinkIdleTimeout is the time without a received byte after which a gateway closes a data link. It is below the
// five minutes after which some NAT devices drop an idle connection.
const DataLinkIdleTimeout = 280 * time.Second

// A peer serves DialGateway, and then calls OpenDataLink on the new connection.
var (
	DialGateway  = link.Method[DialGatewayRequest, Empty]{ID: 10, Name: "DialGateway"}
	OpenDataLink = link.Method[OpenDataLinkRequest, Empty]{ID: 11, Name: "OpenDataLink"}
)
