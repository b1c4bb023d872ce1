package peertable

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOnlyThePeersWithTheMostUptimeAreStable(t *testing.T) {
	r := &PeerTable{table: Table{
		Population: policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings())), indexes: map[uint64]policy.PeerIndex{},
	}}
	var peerIDs []uint64
	for peerID := range uint64(40) {
		peerIDs = append(peerIDs, peerID+1)
	}
	expectStableCount := func(expected uint64) {
		r.rankStablePeers()
		for _, peerID := range peerIDs {
			if r.IsStable(peerID) != (peerID <= expected) {
				t.Errorf("peer %d has stability %t; expected only the first %d peers to be stable", peerID, r.IsStable(peerID), expected)
			}
		}
	}
	r.observeAll(peerIDs, policy.Online)
	expectStableCount(0)
	for range 7 {
		r.advance(r.table.Now + 12*time.Hour)
		r.observeAll(peerIDs[2:], policy.Offline)
		r.advance(r.table.Now + 12*time.Hour)
		r.observeAll(peerIDs, policy.Online)
	}
	expectStableCount(2)
}
