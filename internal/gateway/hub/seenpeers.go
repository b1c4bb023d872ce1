package hub

import (
	"context"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const seenPeersPageSize = 1 << 15

// listSeenPeers serves ListSeenPeers.
func (l *changeLog) listSeenPeers(_ context.Context, request *wire.ListSeenPeersRequest) (*wire.ListSeenPeersResponse, error) {
	l.mutex.RLock()
	peerIDs := slices.Collect(maps.Keys(l.online))
	peerIDs = slices.AppendSeq(slices.AppendSeq(peerIDs, maps.Keys(l.departures)), maps.Keys(l.olderDepartures))
	l.mutex.RUnlock()
	peerIDs = slices.DeleteFunc(peerIDs, func(peerID uint64) bool { return peerID <= request.AfterPeerId })
	slices.Sort(peerIDs)
	peerIDs = slices.Compact(peerIDs)
	return &wire.ListSeenPeersResponse{PeerIds: peerIDs[:min(len(peerIDs), seenPeersPageSize)]}, nil
}
