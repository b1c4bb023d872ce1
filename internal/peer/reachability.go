package peer

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// forwardReachabilityRequest lets a gateway that is cut off from another one find out whether that one is serving.
func (d *daemon) forwardReachabilityRequest(ctx context.Context, request *wire.ReachabilityRequest) (*wire.ReachabilityResponse, error) {
	if !d.enrollment.Load().isRegisteredGateway(request.GatewayAddress) {
		return nil, link.Errorf(link.CodeDenied, "gateway_address is %.100q; expected a registered gateway", request.GatewayAddress)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := d.dialLink(ctx, request.GatewayAddress, link.NewMux())
	if err != nil {
		return nil, link.Errorf(link.CodeAborted, "dial %s: %v", request.GatewayAddress, err)
	}
	defer conn.Close()
	response, err := wire.GetReachability.Call(ctx, conn, request)
	if err != nil {
		// The gateway's own code could be mistaken for a failure of the route to this peer.
		return nil, link.Errorf(link.CodeAborted, "call %s: %v", request.GatewayAddress, err)
	}
	return response, nil
}
