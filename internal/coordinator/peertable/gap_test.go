package peertable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// departedSource reports peer 1 as online, and every other as offline.
type departedSource struct{ onlineSource }

func (s departedSource) GetPeer(peerID uint64) (presence.State, *wire.PeerPresence) {
	if peerID == 1 {
		return s.onlineSource.GetPeer(peerID)
	}
	return presence.Offline, nil
}

func (f *historyFixture) recordObservation(age time.Duration, onlinePeerIDs, offlinePeerIDs []uint64) {
	observation := &wire.Observation{PolicyMs: time.Now().Add(-age).UnixMilli(), OnlinePeerIds: onlinePeerIDs, OfflinePeerIds: offlinePeerIDs}
	history := &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}}
	f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{RecordHistory: history}})
}

func TestAbsencesFollowHistoryOfUnobservedPeriod(t *testing.T) {
	const visitorID, leaverID = 2, 3
	f := newHistoryFixture(t, 1, 1)
	f.recordObservation(11*day, []uint64{1, visitorID, leaverID}, nil)
	f.recordObservation(10*day, nil, []uint64{visitorID})
	f.recordObservation(5*day, nil, nil)
	r, err := Load(f.getHistory(""), func() *wire.Clock { return nil }, departedSource{})
	testutil.RequireNoError(t, err)
	if state := r.GetPeer(visitorID).State; state != policy.StateExpired || !r.HasRecentGap() {
		t.Fatalf("the visitor is %v, and HasRecentGap is %t; expected expired and true", state, r.HasRecentGap())
	}

	f.recordObservation(4*day, []uint64{visitorID}, []uint64{leaverID})
	f.recordObservation(time.Hour, nil, []uint64{visitorID})
	f.recordObservation(0, nil, nil)
	testutil.RequireNoError(t, r.CloseGap(f.getHistory("")))
	if visitor, leaver := r.GetPeer(visitorID).State, r.GetPeer(leaverID).State; visitor != policy.StateDeparted || leaver != policy.StateExpired || r.HasRecentGap() {
		t.Errorf("the states are %v and %v, and HasRecentGap is %t; expected departed, expired and false", visitor, leaver, r.HasRecentGap())
	}
}

func TestPeerThatJoinedAndLeftDuringGapKeepsItsAbsence(t *testing.T) {
	const visitorID = 2
	f := newHistoryFixture(t, 1, 1)
	f.recordObservation(5*day, []uint64{1}, nil)
	r, err := Load(f.getHistory(""), func() *wire.Clock { return nil }, departedSource{})
	testutil.RequireNoError(t, err)
	f.recordObservation(4*day+time.Hour, []uint64{visitorID}, nil)
	f.recordObservation(4*day, nil, []uint64{visitorID})
	f.recordObservation(0, nil, nil)
	testutil.RequireNoError(t, r.CloseGap(f.getHistory("")))
	if state := r.AddPeer(visitorID).State; state != policy.StateExpired {
		t.Errorf("the visitor is %v after 4 days; expected expired", state)
	}
}

func TestPauseIsNoAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &PeerTable{source: departedSource{}, reports: map[uint64]*wire.PeerPresence{}, clock: newClock(func() *wire.Clock { return nil }, 0), table: Table{
			Population: policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings())), indexes: map[uint64]policy.PeerIndex{},
		}}
		r.advance(r.clock.getTime())
		r.AddPeer(2)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			r.Run(ctx, changeset.New[uint64, struct{}]())
			cancel()
			time.Sleep(10 * day)
		}
		if state := r.GetPeer(2).State; state != policy.StateDeparted {
			t.Errorf("the peer is %v; expected departed", state)
		}
	})
}
