package peertable

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const outageOrigin, outageStart = 20_000 * day, 3 * day

func (f *historyFixture) commitObservation(observation *wire.Observation) error {
	f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{
		RecordHistory: &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}},
	}})
	return nil
}

// recordOutageHistory records a part of the history of 60 peers, of which 1 to 15 share one outage of two hours from outageStart.
func (f *historyFixture) recordOutageHistory(start, end time.Duration) {
	var peerIDs []uint64
	for index := range uint64(60) {
		peerIDs = append(peerIDs, index+1)
	}
	for elapsed := start; elapsed < end; elapsed += 10 * time.Minute {
		observation := &wire.Observation{PolicyMs: (outageOrigin + elapsed).Milliseconds(), OnlinePeerIds: peerIDs}
		if elapsed >= outageStart && elapsed < outageStart+2*time.Hour {
			observation.OfflinePeerIds, observation.OnlinePeerIds = peerIDs[:15], peerIDs[15:]
		}
		_ = f.commitObservation(observation)
	}
}

// loadTable returns a peer table whose clock is at the given time after outageOrigin.
func (f *historyFixture) loadTable(elapsed time.Duration) *PeerTable {
	replayClock := &wire.Clock{PolicyMs: (outageOrigin + elapsed).Milliseconds(), RealMs: time.Now().UnixMilli(), Scale: 1e-9}
	r, err := Load(f.getHistory(""), func() *wire.Clock { return replayClock }, departedSource{})
	testutil.RequireNoError(f.t, err)
	return r
}

// recordCheckpoint records what a new leader does first.
func (f *historyFixture) recordCheckpoint(r *PeerTable) {
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	_ = r.Record(ctx, time.Duration(f.root.GetState().Meta.LastObservationMs)*time.Millisecond, f.commitObservation) // It returns the context's error.
}

func (t *Table) isOneGroup(peerID, otherID uint64) bool {
	t.Population.Advance(t.Now + time.Second)
	t.Now += time.Second
	return t.Population.GetFactors(t.Find(peerID).Index) == t.Population.GetFactors(t.Find(otherID).Index)
}

func TestCoordinatorThatMissedOutageKeepsLearnedNetwork(t *testing.T) {
	for name, catchUp := range map[string]func(*PeerTable, History) error{"CloseGap": (*PeerTable).CloseGap, "MergeLabels": (*PeerTable).MergeLabels} {
		f := newHistoryFixture(t, 1, 1)
		f.recordOutageHistory(0, outageStart)
		behind := f.loadTable(4 * day)
		f.recordOutageHistory(outageStart, 4*day)
		if f.recordCheckpoint(behind); !f.replayTable("").isOneGroup(1, 15) {
			t.Fatal("the checkpoint of a coordinator that missed the outage erased its network from the history")
		}
		if testutil.RequireNoError(t, catchUp(behind, f.getHistory(""))); !behind.table.isOneGroup(1, 15) || behind.table.isOneGroup(1, 16) {
			t.Errorf("%s did not give the coordinator the network of peers 1 to 15", name)
		}
	}
}

func TestChangedDeclarationRemovesLearnedNetworkFromHistory(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	f.recordOutageHistory(0, 4*day)
	behind, leader := f.loadTable(4*day), f.loadTable(4*day)
	leader.publish(leader.putPeer(2, &wire.PeerSpec{Network: "other"}))
	f.recordCheckpoint(leader)
	f.recordCheckpoint(behind)
	testutil.RequireNoError(t, leader.MergeLabels(f.getHistory("")))
	for name, table := range map[string]*Table{"the leader": &leader.table, "a replay": f.replayTable("")} {
		if table.isOneGroup(1, 2) || !table.isOneGroup(1, 3) {
			t.Errorf("%s has peer 2 in the learned network, or peer 3 outside it", name)
		}
	}
}

func TestLearnedNetworkAppliesToNewPeerOfComputerOrDeclaredNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		first, second *wire.PeerSpec
	}{
		"computer":         {&wire.PeerSpec{ComputerId: 7}, &wire.PeerSpec{ComputerId: 7}},
		"declared network": {&wire.PeerSpec{ComputerId: 7, Network: "home"}, &wire.PeerSpec{ComputerId: 8, Network: "home"}},
	} {
		f := newHistoryFixture(t, 1, 1)
		_ = f.commitObservation(&wire.Observation{PolicyMs: outageOrigin.Milliseconds(), Peers: []*wire.PeerRecord{{PeerId: 1, Spec: test.first}}})
		f.recordOutageHistory(0, 4*day)
		r := f.loadTable(4 * day)
		const newPeerID = 100
		r.publish(r.putPeer(newPeerID, test.second))
		for _, elapsed := range []time.Duration{4 * day, 6 * day} {
			if r.advance(outageOrigin + elapsed); !r.table.isOneGroup(newPeerID, 1) || !r.table.isOneGroup(newPeerID, 15) {
				t.Errorf("on day %d, the second peer of a %s is not in the learned network of the first", elapsed/day, name)
			}
		}
	}
}

func TestLearnedNetworkOutlastsPrunedHistoryWithoutModelFile(t *testing.T) {
	f := newHistoryFixture(t, 1, 1)
	f.recordOutageHistory(0, 4*day)
	// Each leader rebuilds the model from the retained history, and records one checkpoint.
	for elapsed := catalog.HistoryRetention / 2; elapsed < 365*day; elapsed += catalog.HistoryRetention / 2 {
		r, err := f.getHistory("").replayObservations()
		if err != nil {
			t.Fatal(err)
		}
		r.clock = newClock(func() *wire.Clock { return nil }, 0)
		r.advance(outageOrigin + elapsed)
		getName := func(peerID uint64) string { return r.table.Population.GetGroupName(r.table.Find(peerID).Index) }
		if !strings.Contains(getName(1), "~outage-") || getName(15) != getName(1) || getName(16) == getName(1) {
			t.Fatalf("after %d days, peers 1, 15 and 16 are in %s, %s and %s; expected a learned network of the first two", elapsed/day, getName(1), getName(15), getName(16))
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_ = r.Record(ctx, r.table.Now, f.commitObservation) // It returns the context's error after the checkpoint.
	}
}

// The coordinator's root replica ends before the outage, as behind a partition, while it leads a shard.
func TestCoordinatorWithoutLaterHistoryKnowsLearnedNetwork(t *testing.T) {
	replica, leader := newHistoryFixture(t, 1, 1), newHistoryFixture(t, 1, 1)
	replica.recordOutageHistory(0, outageStart)
	if leader.recordOutageHistory(0, 4*day); !leader.loadTable(4*day).table.isOneGroup(1, 15) {
		t.Fatal("the root group's leader has not learned the network of peers 1 to 15")
	}
	behind := replica.loadTable(4 * day)
	testutil.RequireNoError(t, behind.MergeLabels(replica.getHistory("")))
	var symptom error
	if !behind.table.isOneGroup(1, 15) {
		symptom = errors.New("peers 1 and 15 are in two churn groups; expected the learned network")
	}
	testutil.ExpectFailure(t, "a coordinator that missed a provider's outage uses its earlier churn groups", symptom)
}
