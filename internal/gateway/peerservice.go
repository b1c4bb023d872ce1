package gateway

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (g *Gateway) getPeerService(_ context.Context, request *wire.PeerServiceRequest) (*wire.PeerServiceResponse, error) {
	return &wire.PeerServiceResponse{IsServing: g.health.GetPeer(request.PeerId).IsServing(time.Now())}, nil
}
