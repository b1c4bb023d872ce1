package peertable

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLearnedNetworkOutlastsPrunedHistoryWithoutModelFile(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	commit := func(observation *wire.Observation) error {
		f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{
			RecordHistory: &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}},
		}})
		return nil
	}
	var peerIDs []uint64
	for index := range uint64(60) {
		peerIDs = append(peerIDs, index+1)
	}
	// Peers 1 to 15 share one outage.
	const origin, outageStart = 20_000 * day, 3 * day
	for elapsed := time.Duration(0); elapsed < 4*day; elapsed += 10 * time.Minute {
		observation := &wire.Observation{PolicyMs: (origin + elapsed).Milliseconds(), OnlinePeerIds: peerIDs}
		if elapsed >= outageStart && elapsed < outageStart+2*time.Hour {
			observation.OfflinePeerIds, observation.OnlinePeerIds = peerIDs[:15], peerIDs[15:]
		}
		_ = commit(observation)
	}
	// Each leader rebuilds the model from the retained history, and records one checkpoint.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for elapsed := catalog.HistoryRetention / 2; elapsed < 365*day; elapsed += catalog.HistoryRetention / 2 {
		r, err := f.getHistory("").replayObservations()
		if err != nil {
			t.Fatal(err)
		}
		r.clock = newClock(func() *wire.Clock { return nil }, 0)
		r.advance(origin + elapsed)
		getName := func(peerID uint64) string { return r.table.Population.GetGroupName(r.table.Find(peerID).Index) }
		if !strings.Contains(getName(1), "~outage-") || getName(15) != getName(1) || getName(16) == getName(1) {
			t.Fatalf("after %d days, peers 1, 15 and 16 are in %s, %s and %s; expected a learned network of the first two", elapsed/day, getName(1), getName(15), getName(16))
		}
		_ = r.Record(ctx, r.table.Now, commit) // It returns the context's error after the checkpoint.
	}
}
