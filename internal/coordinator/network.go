package coordinator

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	gatewayQueryTimeout  = time.Second
	maxAbsenceQueries    = 2048
	maxAbsenceQueryDelay = 100 * time.Millisecond
)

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
	address, isAnswered := n.absenceQueries.Load(ctx, absenceQuery{peerID, absence})
	switch {
	case !isAnswered:
		return ctx.Err()
	case address != "":
		return fmt.Errorf("gateway %s saw peer %016x within %v", address, peerID, absence)
	}
	return nil
}

// absenceQuery asks for a gateway that has seen a peer within absence.
type absenceQuery struct {
	peerID  uint64
	absence time.Duration
}

// newAbsenceBatcher merges the queries of all volumes and shards, because a new leader has one for each expired holder, and each
// goes to every gateway. An answer is the address of a gateway, or "".
func newAbsenceBatcher(findGateway gatewayFinder) *batch.Batcher[absenceQuery, string] {
	askGateways := func(queries []absenceQuery) []string {
		request, addresses, remainingCount := &wire.LastSeenRequest{}, make([]string, len(queries)), len(queries)
		for _, query := range queries {
			request.PeerIds = append(request.PeerIds, query.peerID)
		}
		var mutex sync.Mutex
		findGateway(context.Background(), func(ctx context.Context, address string, gateway link.Caller) bool {
			response, _ := wire.GetLastSeen.Call(ctx, gateway, request)
			mutex.Lock()
			defer mutex.Unlock()
			for index, query := range queries {
				if absenceMs, isSeen := response.GetAbsencesMs()[query.peerID]; isSeen && absenceMs < query.absence.Milliseconds() && addresses[index] == "" {
					addresses[index], remainingCount = address, remainingCount-1
				}
			}
			return remainingCount == 0
		})
		return addresses
	}
	return &batch.Batcher[absenceQuery, string]{Call: askGateways, Go: func(run func()) { go run() }, MaxSize: maxAbsenceQueries, MaxDelay: maxAbsenceQueryDelay}
}

func (n network) IsServingClients(ctx context.Context, peerID uint64) bool {
	return n.findGateway(ctx, func(ctx context.Context, _ string, gateway link.Caller) bool {
		response, err := wire.GetPeerService.Call(ctx, gateway, &wire.PeerServiceRequest{PeerId: peerID})
		return err == nil && response.IsServing
	})
}

// gatewayFinder asks all gateways at once, and reports whether isMatch is true for one. It does not wait for the others then.
type gatewayFinder func(ctx context.Context, isMatch func(ctx context.Context, address string, gateway link.Caller) bool) bool

// findGateway is a gatewayFinder.
func (n network) findGateway(ctx context.Context, isMatch func(context.Context, string, link.Caller) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, gatewayQueryTimeout)
	defer cancel()
	_, root := n.getRoot()
	var calls sync.WaitGroup
	var hasMatch atomic.Bool
	for _, address := range root.Directory.GetGatewayAddresses() {
		calls.Go(func() {
			if isMatch(ctx, address, n.pool.Get(address)) {
				hasMatch.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return hasMatch.Load()
}
