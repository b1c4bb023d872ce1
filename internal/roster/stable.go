package roster

import (
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// At most one peer in stablePeerDivisor is stable.
	stablePeerDivisor = 20
	// stableRankingInterval is the policy time between two rankings.
	stableRankingInterval = time.Hour
)

// IsStable reports whether a peer is among the 5% that are online most. These hold more than their share of the copies,
// and are the only holders of many files at night. It takes no lock.
func (r *Roster) IsStable(peerID uint64) bool { return (*r.stablePeers.Load())[peerID] }

// rankStablePeers requires the mutex. Peers that tie with one outside the 5% are not stable.
func (r *Roster) rankStablePeers() {
	availabilities := map[uint64]float64{}
	for _, peer := range r.table.Peers {
		if peer.State != policy.StateExpired {
			availabilities[peer.ID] = r.table.Population.GetAvailability(peer.Index)
		}
	}
	sorted, stablePeers := slices.Sorted(maps.Values(availabilities)), map[uint64]bool{}
	for peerID, availability := range availabilities {
		if availability > sorted[len(sorted)-1-len(sorted)/stablePeerDivisor] {
			stablePeers[peerID] = true
		}
	}
	r.stablePeers.Store(&stablePeers)
	r.rankedAt = r.table.Now
}
