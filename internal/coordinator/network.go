package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const gatewayQueryTimeout = time.Second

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
	if address := n.findGateway(ctx, func(ctx context.Context, gateway link.Caller) bool {
		response, err := wire.GetLastSeen.Call(ctx, gateway, &wire.LastSeenRequest{PeerId: peerID})
		return err == nil && response.Seen && response.AbsenceMs < absence.Milliseconds()
	}); address != "" {
		return fmt.Errorf("gateway %s saw peer %016x within %v", address, peerID, absence)
	}
	return nil
}

func (n network) IsServingClients(ctx context.Context, peerID uint64) bool {
	return n.findGateway(ctx, func(ctx context.Context, gateway link.Caller) bool {
		response, err := wire.GetPeerService.Call(ctx, gateway, &wire.PeerServiceRequest{PeerId: peerID})
		return err == nil && response.IsServing
	}) != ""
}

// findGateway asks all gateways at once, and returns the address of one for which isMatch is true, or "".
func (n network) findGateway(ctx context.Context, isMatch func(context.Context, link.Caller) bool) (match string) {
	ctx, cancel := context.WithTimeout(ctx, gatewayQueryTimeout)
	defer cancel()
	_, root := n.getRoot()
	var calls sync.WaitGroup
	var once sync.Once
	for _, address := range root.Directory.GetGatewayAddresses() {
		calls.Go(func() {
			if isMatch(ctx, n.pool.Get(address)) {
				once.Do(func() { match = address; cancel() })
			}
		})
	}
	calls.Wait()
	return match
}
