package store

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// TestEachDiskOperationCanFail fails one operation of a fixed workload, or every write from it on. A power loss at the end
// must leave the last acknowledged state or that of the failed request. The running store must recover by itself.
func TestEachDiskOperationCanFail(t *testing.T) {
	for name, fault := range map[string]error{"one operation": syscall.EIO, "full disk": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operationIndex := int64(0)
			for runWorkloadWithFault(t, operationIndex, fault) {
				operationIndex++
			}
			if operationIndex < 100 {
				t.Errorf("the workload has only %d operations", operationIndex)
			}
		})
	}
}

func runWorkloadWithFault(t *testing.T, operationIndex int64, fault error) (wasInjected bool) {
	var operationCount atomic.Int64
	var isRepaired atomic.Bool
	w, disk := newWorkload(1), vfs.NewCrashableMem()
	faultyDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		index := operationCount.Add(1) - 1
		if !isRepaired.Load() && (index == operationIndex || index > operationIndex && errors.Is(fault, syscall.ENOSPC) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite) {
			return fault
		}
		return nil
	}))
	s := openTestStore(t, faultyDisk)
	var acknowledged *logstorepb.State
	for step := range 10 {
		if step == 5 { // An opening flushes a table.
			s.Close()
			s = openTestStore(t, faultyDisk)
		}
		request, expected := w.generateRequest(t)
		if _, err := s.sendRequest(request); err != nil {
			break
		}
		acknowledged = expected.State
	}
	wasInjected = operationCount.Load() > operationIndex
	restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	isRepaired.Store(true)
	for _, s := range []*testStore{restarted, s} {
		var state *logstorepb.State
		testutil.WaitUntil(t, "the store's contents are readable", func() bool {
			state = s.waitForState()
			return s.verifyContents(state) == nil
		})
		if !isEquivalent(state, acknowledged) && !isEquivalent(state, w.model.GetState()) {
			t.Fatalf("after a fault at operation %d, the store has %v; it acknowledged %v", operationIndex, state, acknowledged)
		}
		s.Close()
	}
	return wasInjected
}

func editFile(t *testing.T, disk vfs.FS, path string, edit func([]byte) []byte) {
	file, err := disk.Open(path)
	testutil.RequireNoError(t, err)
	content, err := io.ReadAll(file)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write(edit(content))
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
}

// editFiles edits the files in a directory of the store whose names contain pattern. A nil edit removes them.
func editFiles(directory, pattern string, edit func([]byte) []byte) func(*testing.T, vfs.FS) {
	return func(t *testing.T, disk vfs.FS) {
		names, err := disk.List("/store/" + directory)
		testutil.RequireNoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) }) {
			if path := disk.PathJoin("/store", directory, name); edit == nil {
				testutil.RequireNoError(t, disk.Remove(path))
			} else {
				editFile(t, disk, path, edit)
			}
		}
	}
}

func setKey(key, value []byte) func(*testing.T, vfs.FS) {
	return func(t *testing.T, disk vfs.FS) {
		db, err := pebble.Open("/store/log", &pebble.Options{FS: disk, Logger: pebbleLogger{slog.Default()}})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(db.Set(key, value, pebble.Sync), db.Close()))
	}
}

func TestDamageIsFoundWithoutARequest(t *testing.T) {
	history := logstoretest.NewHistory().AddEntries(1, 9, "first")
	flipBit := func(content []byte) []byte { content[40] ^= 1; return content }
	// The marker that names the manifest is empty.
	flipManifestBit := func(content []byte) []byte {
		if len(content) > 0 {
			content[10] ^= 1
		}
		return content
	}
	forged, err := encodeEntry(logstore.StoredEntry{Entry: &logstorepb.Entry{Term: 1, Index: 7}, Position: history[7].Position})
	testutil.RequireNoError(t, err)
	for name, test := range map[string]struct {
		damage             func(*testing.T, vfs.FS)
		remainingSnapshots []uint64
		ballot             uint64
	}{
		"older snapshot":           {editFiles("snapshots", "group-0-1-", flipBit), []uint64{5}, 1},
		"truncated newer snapshot": {editFiles("snapshots", "group-0-5-", func(content []byte) []byte { return content[:chunkHeaderBytes] }), []uint64{1}, 1},
		"missing snapshots":        {editFiles("snapshots", "group", nil), nil, 1},
		"entry between snapshots":  {setKey(makeEntryKey(0, 3), nil), []uint64{5}, 1},
		"entry after snapshots":    {setKey(makeEntryKey(0, 7), forged), nil, 1},
		"state":                    {setKey(makeStateKey(0), []byte{0xff}), nil, 0},
		"missing table":            {editFiles("log", ".sst", nil), nil, 0},
		"truncated table":          {editFiles("log", ".sst", func(content []byte) []byte { return content[:len(content)/2] }), nil, 0},
		"manifest":                 {editFiles("log", "MANIFEST", flipManifestBit), nil, 0},
		"table":                    {editFiles("log", ".sst", flipBit), nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			s := openTestStore(t, disk)
			s.requireAccepted(history.MakeInstallRequest(1, 1), history.MakeAppendRequest(1, 1, 0), history.MakeInstallRequest(1, 5))
			s.Close()
			openTestStore(t, disk).Close()
			test.damage(t, disk)
			s = openTestStore(t, disk)
			testutil.WaitUntil(t, "only the usable snapshots remain", func() bool {
				return slices.EqualFunc(s.waitForState().GetSnapshots(), test.remainingSnapshots, func(snapshot *logstorepb.Snapshot, index uint64) bool {
					return snapshot.Position.Index == index
				})
			})
			if ballot := s.waitForState().GetBallot(); ballot != test.ballot {
				t.Errorf("the ballot is %d; expected %d", ballot, test.ballot)
			}
			s.requireAccepted(history.MakeInstallRequest(1, 8), history.MakeAppendRequest(1, 8, 0))
			testutil.RequireNoError(t, s.verifyContents(s.waitForState()))
		})
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	setKey([]byte{versionPrefix}, []byte{formatVersion + 1})(t, disk)
	if _, err := Open(Options{Directory: "/store", Filesystem: disk}, link.NewMux()); !errors.Is(err, errUnknownFormat) {
		t.Errorf("the error is %v; expected %v", err, errUnknownFormat)
	}
}

func TestWaitingRequestsShareOneSync(t *testing.T) {
	const groupCount = 50
	var syncCount atomic.Int64
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".log") && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			syncCount.Add(1)
		}
		return nil
	})))
	// A buffered channel stands for the requests that wait during a sync.
	d := &database{options: s.options, db: s.database.db, ctx: t.Context(), tasks: make(chan *commitTask, groupCount)}
	d.states.Store(&statesByGroup{})
	for groupID := range uint32(groupCount) {
		d.tasks <- &commitTask{groupID: groupID, done: make(chan struct{}), decide: func(log logstore.Log) (logstore.Decision, error) {
			return logstore.DecideFence(log.GetState(), &logstorepb.FenceRequest{Ballot: 1}), nil
		}}
	}
	syncCount.Store(0)
	if d.commitTasks(<-d.tasks); len(d.getStates()) != groupCount || syncCount.Load() != 1 {
		t.Errorf("%d groups were fenced with %d syncs; expected %d with 1", len(d.getStates()), syncCount.Load(), groupCount)
	}
}

func FuzzDecodeValues(f *testing.F) {
	history := logstoretest.NewHistory().AddEntries(1, 4, "first")
	decision, installErr := logstore.DecideInstall(&logstore.MemoryLog{}, history.MakeInstallRequest(1, 4), 0)
	stateValue, stateErr := proto.Marshal(decision.State)
	entryValue, entryErr := encodeEntry(history[4])
	testutil.RequireNoError(f, errors.Join(installErr, stateErr, entryErr))
	f.Add(stateValue)
	f.Add(entryValue)
	f.Fuzz(func(t *testing.T, value []byte) {
		if stored, err := decodeEntry(4, value); err == nil && (stored.Entry.Index != 4 || len(stored.Position.Hash) != logstore.HashSize) {
			t.Errorf("entry 4 was decoded as %v", stored)
		}
		if state, err := decodeState(value); err != nil && !pebble.IsCorruptionError(err) {
			t.Errorf("the error %v does not report damage", err)
		} else if _, endIndex := getEntryRange(state); endIndex > 0 && logstore.GetNewestConfiguration(state) == nil {
			t.Errorf("the state %v has no configuration", state)
		}
	})
}

func FuzzReadChunk(f *testing.F) {
	original := []byte("chunk")
	f.Add(append(makeChunkHeader(1, 0, original), original...), uint64(0))
	f.Fuzz(func(t *testing.T, file []byte, offset uint64) {
		snapshot := &logstorepb.Snapshot{FileId: 1, SizeBytes: uint64(len(file) + 1)}
		offset %= snapshot.SizeBytes
		chunk, nextOffset, err := readChunk(bytes.NewReader(file), snapshot, offset)
		if !errors.Is(err, errDamaged) && (err != nil || !bytes.Equal(file[offset:nextOffset], append(makeChunkHeader(1, offset, chunk), chunk...))) {
			t.Errorf("offset %d has chunk %q and error %v", offset, chunk, err)
		}
	})
}
