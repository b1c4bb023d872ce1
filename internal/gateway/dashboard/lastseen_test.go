package dashboard

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestPeerTableHasVersionsAndLastSeenTimes(t *testing.T) {
	c := newMockCluster(t, 200)
	isOnline, lastSeen := map[uint64]bool{}, map[uint64]int64{}
	c.generateHistory(t, rand.New(rand.NewPCG(1, 2)), 60, 10, func(second int64, states map[uint64]presence) {
		for peerID, state := range states {
			if isOnline[peerID] {
				lastSeen[peerID] = second
			}
			isOnline[peerID] = state == presenceOnline
		}
	})
	for _, row := range c.rows {
		if isOnline[row.PeerId] {
			delete(lastSeen, row.PeerId)
		} else {
			row.State = "departed"
		}
	}
	c.rows[0].Spec.ProgramVersion, c.rows[1].Spec.ProgramVersion, c.rows[1].State = "v1.2.0", "v1.1.0", "expired"
	actual := map[uint64]int64{}
	for _, peer := range fetchJSON[PeerPage](t, c, "peers?limit=200").Peers {
		if peerID, _ := strconv.ParseUint(peer.ID, 16, 64); peer.LastSeenSeconds != 0 && !isOnline[peerID] {
			actual[peerID] = peer.LastSeenSeconds
		}
	}
	expectEqual(t, "last seen", []any{actual, len(actual) > 20}, []any{lastSeen, true})
	expectEqual(t, "versions", fetchJSON[Overview](t, c, "overview").PeersByVersion, map[string]int{"v1.2.0": 1, "unknown": 198})
	expectEqual(t, "matches", fetchJSON[PeerPage](t, c, "peers?search=v1.").MatchCount, 2)
}
