package gatewayd

import (
	"context"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
	"github.com/selwyn-commons/holdfast/internal/gateway/updates"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (d *daemon) useInvitation(ctx context.Context, invitationID, peerID uint64) error {
	return invitations.Use(ctx, d.cluster.GetLeader(wire.RootGroup), invitationID, peerID)
}

func (d *daemon) registerUpdateHandlers(mux *link.Mux) {
	updates.RegisterHandlers(mux, filepath.Join(d.config.DataDirectory, "updates"), func() (gateways []link.Caller) {
		for _, address := range d.cluster.GetDirectory().GetGatewayAddresses() {
			if address != d.config.AdvertiseAddress {
				gateways = append(gateways, d.getGateway(address))
			}
		}
		return gateways
	})
}
