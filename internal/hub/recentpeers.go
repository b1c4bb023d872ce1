package hub

import (
	"maps"
	"slices"
	"time"
)

// recentPeerWindow is how long after its departure a peer counts as recent. It covers a reconnection, and the gateway's stop.
const recentPeerWindow = 10 * time.Second

// selectRecentPeers returns the peers of timesMs that were online within recentPeerWindow before now, in ascending order.
func selectRecentPeers(timesMs map[uint64]int64, now time.Time) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(timesMs)), func(peerID uint64) bool {
		return now.Sub(time.UnixMilli(timesMs[peerID])) > recentPeerWindow
	})
}

// ListStoredRecentPeers returns the peers that, according to the disk at the gateway's start, were online when the gateway
// last ran with a confirmed directory. The caller must not modify the result.
func (h *Hub) ListStoredRecentPeers() []uint64 { return h.log.storedRecentPeerIDs }
