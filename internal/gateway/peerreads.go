package gateway

import (
	"context"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// readTally counts one peer's successful fetches for clients' reads.
type readTally struct{ count, bytes atomic.Int64 }

func (t *readTally) addFetch(size int) {
	t.count.Add(1)
	t.bytes.Add(int64(size))
}

// GetPeerReads returns what each peer has served through this gateway since it started.
func (g *Gateway) GetPeerReads(context.Context, *wire.Empty) (*wire.PeerReads, error) {
	reads := &wire.PeerReads{}
	for _, value := range g.scheduler.peers.Range {
		peer := value.(*peerState)
		reads.PeerIds = append(reads.PeerIds, peer.id)
		reads.ReadCounts = append(reads.ReadCounts, peer.reads.count.Load())
		reads.ReadBytes = append(reads.ReadBytes, peer.reads.bytes.Load())
	}
	return reads, nil
}
