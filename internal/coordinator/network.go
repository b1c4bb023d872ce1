package coordinator

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const absenceQueryTimeout = time.Second

// network gives shard leaders their routes to peers and gateways.
type network struct{ *coordinator }

func (n network) Route(peerID uint64) link.Caller { return n.view.Route(peerID) }

func (n network) RouteToGateway(peerID uint64) (link.Caller, error) {
	address, ok := n.view.GetGateway(peerID)
	if !ok {
		return nil, link.Errorf(link.CodeUnavailable, "no gateway is linked to peer %016x", peerID)
	}
	return n.pool.Get(address), nil
}

// ConfirmAbsence asks the gateways, which also saw the visits that happened while this coordinator was down or cut off.
// A gateway that does not answer is not waited for: a dead one must not block expiry for good.
func (n network) ConfirmAbsence(ctx context.Context, peerID uint64, absence time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, absenceQueryTimeout)
	defer cancel()
	_, root := n.getRoot()
	var group errgroup.Group
	for _, address := range root.Directory.GetGatewayAddresses() {
		group.Go(func() error {
			response, err := wire.GetLastSeen.Call(ctx, n.pool.Get(address), &wire.LastSeenRequest{PeerId: peerID})
			if err == nil && response.Seen && response.AbsenceMs < absence.Milliseconds() {
				return fmt.Errorf("gateway %s saw peer %016x %d ms ago", address, peerID, response.AbsenceMs)
			}
			return nil
		})
	}
	return group.Wait()
}
