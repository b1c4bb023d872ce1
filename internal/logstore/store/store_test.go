package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const chunkCount = 3

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testStore struct {
	*Store
	t   *testing.T
	mux *link.Mux
}

func openTestStore(t *testing.T, disk vfs.FS) *testStore {
	mux := link.NewMux()
	opened, err := Open(Options{Directory: "/store", Filesystem: disk, Logger: slog.New(slog.DiscardHandler), reopenDelay: time.Millisecond}, mux)
	testutil.RequireNoError(t, err)
	t.Cleanup(opened.Close)
	return &testStore{opened, t, mux}
}

func makeChunk(position *logstorepb.Position, sequence uint64) []byte {
	return bytes.Repeat(position.Hash, int(sequence)*200)
}

func (s *testStore) sendChunk(request *logstorepb.InstallRequest, sequence uint64) (*logstorepb.Result, error) {
	request = proto.CloneOf(request)
	request.Sequence, request.IsLast = sequence, sequence == chunkCount-1
	result, _, err := logstore.InstallMethod.CallWithPayload(s.t.Context(), s.mux, request, makeChunk(request.Snapshot.Position, sequence))
	return result, err
}

func (s *testStore) sendRequest(request proto.Message) (result *logstorepb.Result, err error) {
	switch request := request.(type) {
	case *logstorepb.AppendRequest:
		return logstore.AppendMethod.Call(s.t.Context(), s.mux, request)
	case *logstorepb.FenceRequest:
		return logstore.FenceMethod.Call(s.t.Context(), s.mux, request)
	}
	for sequence := uint64(0); sequence == 0 || sequence < chunkCount && result.GetOutcome() == logstore.Accepted; sequence++ {
		result, err = s.sendChunk(request.(*logstorepb.InstallRequest), sequence)
	}
	return result, err
}

func (s *testStore) requireAccepted(requests ...proto.Message) {
	s.t.Helper()
	for _, request := range requests {
		if result, err := s.sendRequest(request); result.GetOutcome() != logstore.Accepted {
			s.t.Fatalf("%T has result %v and error %v", request, result, err)
		}
	}
}

// waitForState returns the state of group 0 once the store answers.
func (s *testStore) waitForState() *logstorepb.State {
	var report *logstorepb.ReportResponse
	testutil.WaitUntil(s.t, "the store answers", func() bool {
		report, _ = logstore.ReportMethod.Call(s.t.Context(), s.mux, &logstorepb.ReportRequest{})
		return report != nil
	})
	return report.States[0]
}

// verifyContents reads each snapshot of group 0, and the chain from it to the last entry.
func (s *testStore) verifyContents(state *logstorepb.State) (err error) {
	for _, snapshot := range state.GetSnapshots() {
		var sequence uint64
		err = errors.Join(err, logstore.ReadSnapshot(s.t.Context(), s.mux, 0, snapshot.Position, func(chunk []byte, isLast bool) error {
			if sequence++; !bytes.Equal(chunk, makeChunk(snapshot.Position, sequence-1)) || isLast != (sequence == chunkCount) {
				s.t.Errorf("chunk %d of the snapshot at index %d is wrong", sequence-1, snapshot.Position.Index)
			}
			return nil
		}), logstore.ReadEntries(s.t.Context(), s.mux, 0, snapshot.Position, state.Last, func([]logstore.StoredEntry) error { return nil }))
	}
	return err
}

func (s *testStore) countSnapshotFiles() int {
	names, err := s.options.Filesystem.List(s.options.getPath(snapshotDirectoryName))
	testutil.RequireNoError(s.t, err)
	return len(names)
}

// isEquivalent ignores the fields that describe files.
func isEquivalent(actual, expected *logstorepb.State) bool {
	actual = proto.CloneOf(actual)
	for _, snapshot := range actual.GetSnapshots() {
		snapshot.FileId, snapshot.SizeBytes = 0, 0
	}
	return proto.Equal(actual, expected)
}

// workload sends a leader's requests, in which cold starts replace unapplied tails, to a store in memory.
type workload struct {
	random               *rand.Rand
	history              logstoretest.History
	ballot, appliedIndex uint64
	model                logstore.MemoryLog
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), history: logstoretest.NewHistory(), ballot: 1}
}

func (w *workload) generateRequest(t *testing.T) (request proto.Message, expected *logstorepb.Result) {
	w.history = w.history.AddEntries(w.ballot, w.random.IntN(3), fmt.Sprint(w.random.Uint64()))
	w.appliedIndex = min(w.appliedIndex+w.random.Uint64N(2), uint64(len(w.history)-1))
	var decision logstore.Decision
	var err error
	switch choice := w.random.IntN(8); {
	case choice == 0:
		w.ballot, w.history = w.ballot+1, w.history[:w.appliedIndex+1]
		fence := &logstorepb.FenceRequest{Ballot: w.ballot}
		request, decision = fence, logstore.DecideFence(w.model.GetState(), fence)
	case choice == 1 || !logstore.IsFilled(w.model.GetState()):
		install := w.history.MakeInstallRequest(w.ballot, w.appliedIndex)
		decision, err = logstore.DecideInstall(&w.model, install, 0)
		request = install
	default:
		appended := w.history.MakeAppendRequest(w.ballot, w.random.Uint64N(uint64(len(w.history))), w.appliedIndex)
		decision, err = logstore.DecideAppend(&w.model, appended)
		request = appended
	}
	testutil.RequireNoError(t, err)
	return request, w.model.ApplyDecision(decision)
}

func TestAnswersSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(10) {
		w, disk := newWorkload(seed), vfs.NewCrashableMem()
		s := openTestStore(t, disk)
		for step := range 100 {
			request, expected := w.generateRequest(t)
			if result, err := s.sendRequest(request); result.GetOutcome() != expected.Outcome {
				t.Fatalf("seed %d, step %d: got %v and error %v; expected %v", seed, step, result, err, expected)
			}
			if w.random.IntN(5) == 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * w.random.IntN(2), RNG: rand.New(rand.NewPCG(seed, 1))})
				s.Close()
				s = openTestStore(t, disk)
			}
			state := s.waitForState()
			if err := s.verifyContents(state); err != nil || !isEquivalent(state, expected.State) || s.countSnapshotFiles() != len(state.GetSnapshots()) {
				t.Fatalf("seed %d, step %d: the store has %v, %d files and error %v; expected %v", seed, step, state, s.countSnapshotFiles(), err, expected.State)
			}
		}
		s.Close()
	}
}

func TestIncompleteSnapshotFillsNothing(t *testing.T) {
	disk, history := vfs.NewCrashableMem(), logstoretest.NewHistory()
	s, request := openTestStore(t, disk), history.MakeInstallRequest(1, 0)
	_, err := s.sendChunk(request, 0)
	testutil.RequireNoError(t, err)
	if _, err := s.sendChunk(request, chunkCount-1); link.GetCode(err) != link.CodeAborted || logstore.IsFilled(s.waitForState()) {
		t.Fatalf("after a missing chunk, the error is %v and the state %v", err, s.waitForState())
	}
	restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
	if logstore.IsFilled(restarted.waitForState()) || restarted.countSnapshotFiles() != 0 {
		t.Errorf("after a restart, the store has %v and %d files", restarted.waitForState(), restarted.countSnapshotFiles())
	}
	_, err = s.sendChunk(request, 1)
	testutil.RequireNoError(t, err)
	s.requireAccepted(&logstorepb.FenceRequest{Ballot: 2})
	if result, err := s.sendChunk(request, chunkCount-1); result.GetOutcome() != logstore.Superseded || logstore.IsFilled(result.State) {
		t.Errorf("after a fence, the last chunk has result %v and error %v", result, err)
	}
}

func TestWrongReadsDiscardNothing(t *testing.T) {
	s, history := openTestStore(t, vfs.NewMem()), logstoretest.NewHistory().AddEntries(1, 3, "first")
	s.requireAccepted(history.MakeInstallRequest(1, 0), history.MakeAppendRequest(1, 0, 0))
	before, ctx := s.waitForState(), context.Background()
	for _, offset := range []uint64{1, 100, 1 << 63} {
		request := &logstorepb.ReadSnapshotRequest{Position: history[0].Position, Offset: offset}
		if _, _, err := logstore.ReadSnapshotMethod.CallWithPayload(ctx, s.mux, request, nil); link.GetCode(err) != link.CodeInvalid {
			t.Errorf("offset %d has error %v", offset, err)
		}
	}
	for _, previous := range []*logstorepb.Position{nil, history[:1].AddEntries(1, 1, "second")[1].Position} {
		if _, err := logstore.ReadEntriesMethod.Call(ctx, s.mux, &logstorepb.ReadEntriesRequest{Previous: previous}); link.GetCode(err) != link.CodeNotFound {
			t.Errorf("previous %v has error %v", previous, err)
		}
	}
	if after := s.waitForState(); !proto.Equal(after, before) {
		t.Errorf("the state changed from %v to %v", before, after)
	}
}
