package peertable

import (
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

// stableRankingInterval is the policy time between two rankings.
const stableRankingInterval = time.Hour

// IsStable reports whether a peer is among the 5% that are online most. These hold more than their share of the copies,
// and are the only holders of many files at night. It takes no lock.
func (r *PeerTable) IsStable(peerID uint64) bool { return (*r.stablePeers.Load())[peerID] }

// rankStablePeers requires the mutex.
func (r *PeerTable) rankStablePeers() {
	availabilities := map[uint64]float64{}
	for _, peer := range r.table.Peers {
		if peer.State != policy.StateExpired {
			availabilities[peer.ID] = r.table.Population.GetAvailability(peer.Index)
		}
	}
	threshold, stablePeers := policy.FindStableThreshold(slices.Collect(maps.Values(availabilities))), map[uint64]bool{}
	for peerID, availability := range availabilities {
		if availability > threshold {
			stablePeers[peerID] = true
		}
	}
	r.stablePeers.Store(&stablePeers)
	r.rankedAt = r.table.Now
}
