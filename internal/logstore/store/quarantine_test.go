package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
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

// openFilledStore returns a store whose group 0 has the snapshots at 1 and 5, and the entries up to 9.
func openFilledStore(t *testing.T, disk vfs.FS) (*testStore, logstoretest.History) {
	history, s := logstoretest.NewHistory().AddEntries(1, 9, "first"), openTestStore(t, disk)
	s.requireAccepted(history.MakeInstallRequest(1, 1), history.MakeAppendRequest(1, 1, 0), history.MakeInstallRequest(1, 5))
	return s, history
}

func copyDirectory(t *testing.T, disk vfs.FS, source, target string) {
	testutil.RequireNoError(t, disk.RemoveAll(target))
	_, err := vfs.Clone(disk, disk, source, target)
	testutil.RequireNoError(t, err)
}

func requireCompleteLog(t *testing.T, disk vfs.FS, lastIndex, ballot uint64) {
	t.Helper()
	s := openTestStore(t, disk)
	defer s.Close()
	_ = s.useDatabase(func(d *database) error { return d.scrubGroup(0) })
	if state := s.waitForState(); state.GetLast().GetIndex() != lastIndex || state.GetBallot() != ballot || s.verifyContents(state) != nil {
		t.Fatalf("the store has the state %v; expected a complete log up to %d at ballot %d", state, lastIndex, ballot)
	}
}

func TestLogSurvivesStartWithoutItsSnapshots(t *testing.T) {
	truncateFile := func(content []byte) []byte { return content[:chunkHeaderBytes] }
	for name, test := range map[string]struct{ beforeStart, afterReturn func(*testing.T, vfs.FS) }{
		"absent":                 {editFiles("snapshots", "group", nil), func(*testing.T, vfs.FS) {}},
		"partly copied":          {editFiles("snapshots", "group", truncateFile), func(*testing.T, vfs.FS) {}},
		"only the older returns": {editFiles("snapshots", "group", truncateFile), editFiles("snapshots", "group-0-5-", nil)},
		"only the newer returns": {editFiles("snapshots", "group", truncateFile), editFiles("snapshots", "group-0-1-", nil)},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			s, _ := openFilledStore(t, disk)
			s.Close()
			copyDirectory(t, disk, "/store/snapshots", "/saved")
			test.beforeStart(t, disk)
			for ballot := uint64(2); ballot <= 3; ballot++ {
				s = openTestStore(t, disk)
				testutil.WaitUntil(t, "the group counts as empty", func() bool { return !logstore.IsFilled(s.waitForState()) })
				s.requireAccepted(&logstorepb.FenceRequest{Ballot: ballot})
				s.Close()
			}
			copyDirectory(t, disk, "/saved", "/store/snapshots")
			test.afterReturn(t, disk)
			requireCompleteLog(t, disk, 9, 3)
		})
	}
}

func TestRefillDeletesUnusableLog(t *testing.T) {
	disk := vfs.NewMem()
	s, history := openFilledStore(t, disk)
	s.Close()
	editFiles("snapshots", "group", func([]byte) []byte { return nil })(t, disk)
	s = openTestStore(t, disk)
	testutil.WaitUntil(t, "the group counts as empty", func() bool { return !logstore.IsFilled(s.waitForState()) })
	s.requireAccepted(history.MakeInstallRequest(1, 7))
	if names, err := disk.List("/store/snapshots"); err != nil || len(names) != 1 {
		t.Errorf("the snapshots are %v, %v; expected 1", names, err)
	}
	for _, index := range []uint64{2, 9} {
		if value, err := readValue(s.database.db, makeEntryKey(0, index)); value != nil || err != nil {
			t.Errorf("entry %d is %x, %v; expected none", index, value, err)
		}
	}
}

func TestSnapshotsSurviveStartWithAnotherDatabase(t *testing.T) {
	for _, otherPath := range []string{"/empty", "/old"} {
		t.Run(otherPath, func(t *testing.T) {
			disk := vfs.NewMem()
			testutil.RequireNoError(t, disk.MkdirAll("/empty", 0o700))
			s, history := openFilledStore(t, disk)
			s.Close()
			copyDirectory(t, disk, "/store/log", "/old")
			s = openTestStore(t, disk)
			s.requireAccepted(history.MakeInstallRequest(1, 7), history.MakeInstallRequest(1, 8))
			s.Close()
			copyDirectory(t, disk, "/store/log", "/current")
			copyDirectory(t, disk, otherPath, "/store/log")
			openTestStore(t, disk).Close()
			copyDirectory(t, disk, "/current", "/store/log")
			requireCompleteLog(t, disk, 9, 1)
		})
	}
}

func TestQuarantineKeepsEarlierOneWhoseGroupIsNotRefilled(t *testing.T) {
	disk := vfs.NewMem()
	s, history := openFilledStore(t, disk)
	for range 3 {
		s.Close()
		setKey(makeStateKey(7), []byte{0xff})(t, disk)
		s = openTestStore(t, disk)
		s.waitForState()
		request := history.MakeInstallRequest(1, 1)
		request.GroupId = 1
		s.requireAccepted(request)
	}
	s.Close()
	if quarantines, err := listQuarantines(s.options); err != nil || len(quarantines) != 2 {
		t.Errorf("the quarantines are %v, %v; expected the first and the last", quarantines, err)
	}
	copyDirectory(t, disk, "/store/log.damaged", "/store/log")
	setKey(makeStateKey(7), nil)(t, disk)
	requireCompleteLog(t, disk, 9, 1)
}

func TestSnapshotsSurviveAlternatingDatabases(t *testing.T) {
	for _, otherPath := range []string{"/empty", "/old"} {
		t.Run(otherPath, func(t *testing.T) {
			disk := vfs.NewMem()
			openTestStore(t, disk).Close()
			copyDirectory(t, disk, "/store/log", "/empty")
			s, history := openFilledStore(t, disk)
			s.Close()
			copyDirectory(t, disk, "/store/log", "/old")
			s = openTestStore(t, disk)
			s.requireAccepted(history.MakeInstallRequest(1, 7))
			if _, err := s.sendChunk(history.MakeInstallRequest(1, 8), 0); err != nil {
				t.Fatal(err)
			}
			copyDirectory(t, disk, "/store/snapshots", "/interrupted")
			s.Close()
			copyDirectory(t, disk, "/interrupted", "/store/snapshots")
			copyDirectory(t, disk, "/store/log", "/current")
			for _, path := range []string{otherPath, "/current", otherPath, "/current"} {
				copyDirectory(t, disk, path, "/store/log")
				openTestStore(t, disk).Close()
			}
			requireCompleteLog(t, disk, 9, 1)
			quarantinedNames, _ := disk.List("/store/log.damaged/snapshots")
			if fileCount := s.countSnapshotFiles(); fileCount != 2 || len(quarantinedNames) > 0 {
				t.Errorf("the store has %d snapshots, and %v in the quarantine; expected 2, and no partial file", fileCount, quarantinedNames)
			}
		})
	}
}
