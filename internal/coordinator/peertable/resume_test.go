package peertable

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type resumingSource struct {
	onlineSource
	onlineTimes map[uint64]time.Time
}

func (s *resumingSource) ResumePartition(onlineTimes map[uint64]time.Time) {
	s.onlineTimes = onlineTimes
}

func TestLoadPassesPeersThatWereNotSeenToLeave(t *testing.T) {
	const onlineID, partitionedID, brieflyOfflineID, departedID, neverOnlineID = 1, 2, 3, 4, 5
	f, now := newHistoryFixture(t, 1, 1), time.Now()
	getMs := func(age time.Duration) int64 { return now.Add(-age).UnixMilli() }
	f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{RecordHistory: &catalogpb.RecordHistory{Observations: []*wire.Observation{
		{PolicyMs: getMs(time.Hour), OnlinePeerIds: []uint64{onlineID, partitionedID, brieflyOfflineID, departedID}},
		{PolicyMs: getMs(6 * time.Minute), OfflinePeerIds: []uint64{departedID}},
		{PolicyMs: getMs(5*time.Minute + maxRecordInterval), OfflinePeerIds: []uint64{brieflyOfflineID}},
		{PolicyMs: getMs(5 * time.Minute), UnknownPeerIds: []uint64{partitionedID, brieflyOfflineID}},
		// An earlier restart recorded every peer as unknown.
		{PolicyMs: getMs(3 * time.Minute), UnknownPeerIds: []uint64{onlineID, partitionedID, brieflyOfflineID, departedID, neverOnlineID}},
		{PolicyMs: getMs(2 * time.Minute), OnlinePeerIds: []uint64{onlineID}},
		{PolicyMs: getMs(time.Minute)},
	}}}})
	source := &resumingSource{}
	_, err := Load(f.getHistory(""), func() *wire.Clock { return nil }, source)
	testutil.RequireNoError(t, err)
	expectedAges := map[uint64]time.Duration{onlineID: time.Minute, partitionedID: 5 * time.Minute, brieflyOfflineID: 5 * time.Minute}
	if len(source.onlineTimes) != len(expectedAges) {
		t.Errorf("onlineTimes is %v; expected the peers of %v", source.onlineTimes, expectedAges)
	}
	for peerID, expectedAge := range expectedAges {
		if age := now.Sub(source.onlineTimes[peerID]); age.Round(time.Minute) != expectedAge {
			t.Errorf("peer %d was online %v ago; expected %v", peerID, age, expectedAge)
		}
	}
}
