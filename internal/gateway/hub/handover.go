package hub

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	handoverPollInterval = 25 * time.Millisecond
	// segmentTimeout bounds a stop's wait for other gateways' reads. They repeat an unfinished one at the block's next owner.
	segmentTimeout = 3 * time.Second
)

// CountReachablePeers returns the number of peers that are linked to this gateway or to a responsive one.
func (h *Hub) CountReachablePeers() int64 { return h.view.CountReachablePeers() }

// CountUnreachableGateways returns the number of other gateways that are lost or unresponsive.
func (h *Hub) CountUnreachableGateways() int { return h.view.CountUnreachableGateways() }

// ListLocalPeers returns the IDs of the peers that are online on this gateway.
func (h *Hub) ListLocalPeers() []uint64 { return h.appendLocalPeers(nil) }

// WaitForReturningPeers returns once the peers whose home is this gateway have a second link, so that another gateway can
// stop, or once they have had time to dial since startTime.
func (h *Hub) WaitForReturningPeers(ctx context.Context, startTime time.Time) {
	pollWhile(ctx, startTime.Add(h.getRedialTime()), h.view.HasUnreturnedPeer)
}

// WaitForMovingPeers returns once no peer depends on this gateway alone, or such peers have had time to dial another.
func (h *Hub) WaitForMovingPeers(ctx context.Context) {
	pollWhile(ctx, time.Now().Add(h.getRedialTime()), h.view.HasMovablePeer)
}

// WaitForSegmentReads returns once no other gateway waits for a block of this one, or after segmentTimeout.
func (h *Hub) WaitForSegmentReads(ctx context.Context) {
	pollWhile(ctx, time.Now().Add(segmentTimeout), func() bool { return h.segmentReadCount.Load() > 0 })
}

// getRedialTime returns a peer's longest backoff or reconnect spread, plus the time for its dial.
func (h *Hub) getRedialTime() time.Duration {
	if current := h.settings.Load(); current != nil {
		return max(current.heartbeatInterval, computeReconnectSpread(int(h.CountReachablePeers()), current.heartbeatInterval)) + h.timeouts.reconnect
	}
	return 0
}

func pollWhile(ctx context.Context, deadline time.Time, isPending func() bool) {
	for time.Now().Before(deadline) && isPending() {
		if !syncutil.Sleep(ctx, handoverPollInterval) {
			return
		}
	}
}
