package peertable

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// singlePeerSource reports peer 1, which is offline while report is nil.
type singlePeerSource struct {
	onlineSource
	report *wire.PeerPresence
}

func (s *singlePeerSource) GetPeer(uint64) (presence.State, *wire.PeerPresence) {
	if s.report == nil {
		return presence.Offline, nil
	}
	return presence.Online, s.report
}

func TestMeasuredUplinkOutlastsDeparturesAndRestarts(t *testing.T) {
	newReport := func(measured int64) *wire.PeerPresence {
		return &wire.PeerPresence{Spec: &wire.PeerSpec{Name: "a"}, Health: &wire.PeerHealth{MeasuredUplinkBytesPerSecond: measured}}
	}
	f, source := newHistoryFixture(t, 1, 1), &singlePeerSource{}
	loadPeerTable := func() *PeerTable {
		r, err := Load(f.getHistory(""), func() *wire.Clock { return nil }, source)
		testutil.RequireNoError(t, err)
		return r
	}
	r := loadPeerTable()
	for index, step := range []struct {
		report   *wire.PeerPresence
		expected float64
	}{{newReport(3e5), 3e5}, {nil, 3e5}, {newReport(0), 3e5}, {newReport(9e6), 9e6}, {nil, 9e6}} {
		source.report = step.report
		r.refresh(1, false)
		writer := recorder{specs: map[uint64]*wire.PeerSpec{}, commit: func(observation *wire.Observation) error {
			history := &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}}
			f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{RecordHistory: history}})
			return nil
		}}
		testutil.RequireNoError(t, writer.record(r.table.Now, map[uint64]*Peer{1: r.AddPeer(1)}, nil))
		before := r.table.Population.GetUplink(0)
		source.report = nil
		r = loadPeerTable()
		if after := r.table.Population.GetUplink(0); before != step.expected || after != step.expected {
			t.Errorf("step %d: the uplink is %v, and %v after a restart; expected %v", index, before, after, step.expected)
		}
	}
}
