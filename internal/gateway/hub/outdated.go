package hub

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// outdatedHandler serves one connection of an outdated server, which may read from peers until every gateway is upgraded.
type outdatedHandler struct{ serverHandler }

func (o *outdatedHandler) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if current := o.hub.settings.Load(); current == nil || !current.mayHaveOutdatedGateway || !compat.IsPeerRead(request) {
		return link.Response{}, compat.NewRefusal(link.CodeUnavailable, o.hub.config.AdvertiseAddress)
	}
	return o.serverHandler.Call(ctx, request)
}
