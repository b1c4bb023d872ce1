package operator

// The restored roster lacks the peers that joined in the lost history. The gateways remember them.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// awaitSeenPeers makes each shard wait for the peers that a gateway has ever seen, except inventoriedPeerIDs.
func (r *recovery) awaitSeenPeers(ctx context.Context, statuses []*wire.RecoveryStatus, inventoriedPeerIDs []uint64) error {
	if !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return nil
	}
	isSeen := r.collectSeenPeers(ctx)
	for _, peerID := range inventoriedPeerIDs {
		delete(isSeen, peerID)
	}
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(isSeen)), maxCommandFiles) {
		for shard, status := range statuses {
			progress := &wire.RecoveryProgress{Shard: uint32(shard), RollbackTimeMs: status.History.GetRollbackTimeMs(), SeenPeerIds: batch}
			if _, err := wire.FinishRecovery.Call(ctx, r.getShardLeader(progress.Shard), progress); err != nil {
				return fmt.Errorf("record the absent peers in shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

// collectSeenPeers tolerates a gateway's failure, because each peer connects to two.
func (r *recovery) collectSeenPeers(ctx context.Context) map[uint64]bool {
	isSeen := map[uint64]bool{}
	var calls sync.WaitGroup
	for _, address := range r.client.GetDirectory().GetGatewayAddresses() {
		calls.Go(func() {
			for request := (&wire.ListSeenPeersRequest{}); ; {
				page, err := wire.ListSeenPeers.Call(ctx, r.getServer(address), request)
				if err != nil {
					r.logger.Warn("peers that only this gateway has seen are not awaited", "gateway", address, "error", err)
				}
				if len(page.GetPeerIds()) == 0 {
					return
				}
				r.mutex.Lock()
				for _, peerID := range page.PeerIds {
					isSeen[peerID], request.AfterPeerId = true, peerID
				}
				r.mutex.Unlock()
			}
		})
	}
	calls.Wait()
	return isSeen
}
