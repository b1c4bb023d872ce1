package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
)

func TestQuarantineKeepsSnapshotsUntilRefill(t *testing.T) {
	history, disk := logstoretest.NewHistory().AddEntries(1, 9, "first"), vfs.NewMem()
	s := openTestStore(t, disk)
	s.requireAccepted(history.MakeInstallRequest(1, 1), history.MakeAppendRequest(1, 1, 0))
	s.Close()
	damagedKey := makeStateKey(7)
	reopenDamaged := func() {
		setKey(damagedKey, []byte{0xff})(t, disk)
		if s = openTestStore(t, disk); logstore.IsFilled(s.waitForState()) {
			t.Fatal("the damaged store is filled; expected an empty one")
		}
	}
	// The second quarantine is of an empty database.
	for range 2 {
		reopenDamaged()
		s.Close()
	}
	testutil.RequireNoError(t, disk.RemoveAll("/store/log"))
	testutil.RequireNoError(t, disk.Rename("/store/log.damaged", "/store/log"))
	setKey(damagedKey, nil)(t, disk)
	s = openTestStore(t, disk)
	if state := s.waitForState(); !logstore.IsFilled(state) || s.verifyContents(state) != nil {
		t.Fatalf("the repaired store has the state %v; expected its complete log", state)
	}
	s.Close()

	reopenDamaged()
	s.requireAccepted(history.MakeInstallRequest(1, 8))
	if names, err := disk.List("/store/log.damaged/snapshots"); err != nil || len(names) > 0 {
		t.Errorf("after the refill, the quarantined snapshots are %v, %v; expected none", names, err)
	}
}

func TestSnapshotsOfAbsentDatabaseAreQuarantined(t *testing.T) {
	disk := vfs.NewMem()
	s := openTestStore(t, disk)
	s.requireAccepted(logstoretest.NewHistory().AddEntries(1, 2, "first").MakeInstallRequest(1, 1))
	s.Close()
	testutil.RequireNoError(t, disk.RemoveAll("/store/log"))
	openTestStore(t, disk).Close()
	if names, err := disk.List("/store/log.damaged/snapshots"); err != nil || len(names) != 1 {
		t.Errorf("the quarantined snapshots are %v, %v; expected 1", names, err)
	}
}

func TestLogSurvivesStartWithoutItsSnapshots(t *testing.T) {
	disk := vfs.NewMem()
	s := openTestStore(t, disk)
	s.requireAccepted(logstoretest.NewHistory().AddEntries(1, 2, "first").MakeInstallRequest(1, 1))
	snapshot := s.waitForState().Snapshots[0]
	s.Close()
	testutil.RequireNoError(t, disk.Rename("/store/snapshots", "/saved"))
	s = openTestStore(t, disk)
	s.waitForState()
	// The read finds the absent file if the scrub has not yet.
	if logstore.ReadSnapshot(t.Context(), s.mux, 0, snapshot.Position, func([]byte, bool) error { return nil }) == nil {
		t.Fatal("the read of an absent snapshot succeeded; expected an error")
	}
	s.Close()
	testutil.RequireNoError(t, disk.RemoveAll("/store/snapshots"))
	testutil.RequireNoError(t, disk.Rename("/saved", "/store/snapshots"))

	var symptom error
	if !logstore.IsFilled(openTestStore(t, disk).waitForState()) {
		symptom = errors.New("the store is empty after its snapshots returned; expected its log")
	}
	testutil.ExpectFailure(t, "a log store that starts without its snapshots clears its log", symptom)
}
