package replicator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/logstore/store"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const snapshotChunkBytes, snapshotChunkCount = 40_000, 2

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testStores implements Pool.
type testStores map[string]*link.Mux

func (s testStores) Get(address string) link.Caller { return s[address] }

func openStores(t *testing.T, addresses ...string) testStores {
	t.Parallel()
	stores := testStores{}
	for _, address := range addresses {
		stores[address] = link.NewMux()
		stores.wipeStore(t, address)
	}
	return stores
}

func (s testStores) wipeStore(t *testing.T, address string) {
	opened, err := store.Open(store.Options{Directory: "/store", Filesystem: vfs.NewMem()}, s[address])
	testutil.RequireNoError(t, err)
	t.Cleanup(opened.Close)
}

func (s testStores) getState(t *testing.T, address string) *logstorepb.State {
	report, err := logstore.ReportMethod.Call(t.Context(), s[address], &logstorepb.ReportRequest{})
	testutil.RequireNoError(t, err)
	return report.States[0]
}

// holdAnswers makes a store execute the calls of a method, but answer them only once release is closed.
func (s testStores) holdAnswers(address string, methodID uint16) (callCount *atomic.Int64, release chan struct{}) {
	callCount, release = &atomic.Int64{}, make(chan struct{})
	s[address].WrapHandler(methodID, func(handler link.Caller) link.CallerFunc {
		return func(ctx context.Context, request link.Request) (link.Response, error) {
			response, err := handler.Call(ctx, request)
			callCount.Add(1)
			select {
			case <-release:
				return response, err
			case <-ctx.Done():
				return link.Response{}, ctx.Err()
			}
		}
	})
	return callCount, release
}

// testLeader implements Source.
type testLeader struct {
	*Replicator
	t    *testing.T
	stop func()

	logMutex                   sync.Mutex
	history                    logstoretest.History
	compactedIndex, stateIndex uint64
	snapshotCount              atomic.Int64
}

func startLeader(t *testing.T, stores testStores, ballot uint64, history logstoretest.History, appliedIndex uint64) *testLeader {
	return startLeaderOfStores(t, stores, slices.Collect(maps.Keys(stores)), ballot, history, appliedIndex)
}

func startLeaderOfStores(t *testing.T, stores testStores, addresses []string, ballot uint64, history logstoretest.History, appliedIndex uint64) *testLeader {
	l := &testLeader{t: t, history: history, stateIndex: appliedIndex}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l.Replicator = New(Config{
		Confirmer: NewConfirmer(ctx, stores, func(run func()) { go run() }), Windows: NewWindows(stores),
		Authority: &logstorepb.Authority{Ballot: ballot}, Pool: stores, Logger: slog.New(slog.DiscardHandler), Source: l, Notify: func() {}, MinSnapshotIntervalBytes: 1,
	})
	l.SetStores(addresses)
	l.Advance(uint64(len(history)-1), appliedIndex)
	running.Go(func() { l.Run(ctx) })
	l.stop = func() { cancel(); running.Wait() }
	t.Cleanup(l.stop)
	return l
}

func (l *testLeader) ReadEntries(_ context.Context, afterIndex, _ uint64) (*logstorepb.Position, []*logstorepb.Entry, error) {
	l.logMutex.Lock()
	defer l.logMutex.Unlock()
	if afterIndex < l.compactedIndex {
		return nil, nil, ErrCompacted
	}
	const maxEntryCount = 5
	request := l.history[:min(len(l.history), int(afterIndex)+1+maxEntryCount)].MakeAppendRequest(0, afterIndex, 0)
	return request.Previous, request.Entries, nil
}

func (l *testLeader) OpenSnapshot() (SnapshotReader, error) {
	l.logMutex.Lock()
	defer l.logMutex.Unlock()
	l.snapshotCount.Add(1)
	return &testSnapshot{snapshot: l.history.MakeInstallRequest(0, l.stateIndex).Snapshot}, nil
}

type testSnapshot struct {
	snapshot  *logstorepb.Snapshot
	readCount int
}

func (s *testSnapshot) Describe() *logstorepb.Snapshot { return s.snapshot }

func (s *testSnapshot) Close() error { return nil }

func (s *testSnapshot) ReadChunk(int) ([]byte, bool, error) {
	s.readCount++
	return make([]byte, snapshotChunkBytes), s.readCount < snapshotChunkCount, nil
}

// commitEntry applies the previous entries, and returns the index of the new one.
func (l *testLeader) commitEntry(data string) uint64 {
	l.logMutex.Lock()
	defer l.logMutex.Unlock()
	l.stateIndex, l.history = uint64(len(l.history)-1), l.history.AddEntries(l.config.Authority.Ballot, 1, data)
	l.Advance(l.stateIndex+1, l.stateIndex)
	return l.stateIndex + 1
}

func (l *testLeader) waitForIndex(address string, index uint64) {
	l.t.Helper()
	testutil.WaitUntil(l.t, "store "+address+" has the entries", func() bool { return l.GetProgress()[address].SyncedIndex == index })
}

var initialHistory = logstoretest.NewHistory().AddEntries(1, 12, "first")

func TestStalledStoreDelaysNoOtherAndIsRefilled(t *testing.T) {
	stores := openStores(t, "fast", "stalled")
	l := startLeader(t, stores, 1, initialHistory, 1)
	l.waitForIndex("stalled", 12)
	callCount, release := stores.holdAnswers("stalled", logstore.AppendMethod.ID)
	for count := range int64(10) {
		l.waitForIndex("fast", l.commitEntry("second"))
		testutil.WaitUntil(t, "appends are pipelined", func() bool { return callCount.Load() >= min(count+1, maxInflightAppends) })
	}
	if index := l.GetProgress()["stalled"].SyncedIndex; index != 12 || callCount.Load() > maxInflightAppends {
		t.Errorf("the stalled store has index %d and %d calls; expected 12 and %d", index, callCount.Load(), maxInflightAppends)
	}
	l.logMutex.Lock()
	l.compactedIndex = l.stateIndex
	l.logMutex.Unlock()
	close(release)
	l.waitForIndex("stalled", 22)
}

func TestIdleLeaderRefillsAWipedStore(t *testing.T) {
	stores := openStores(t, "a")
	l := startLeader(t, stores, 1, initialHistory, 1)
	l.waitForIndex("a", 12)
	stores.wipeStore(t, "a")
	testutil.WaitUntil(t, "the store has the log again", func() bool {
		return logstore.IsSamePosition(stores.getState(t, "a").GetLast(), initialHistory[12].Position)
	})
}

func TestSnapshotFollowsEntriesOfAnEighthOfItsSize(t *testing.T) {
	const entryCount, entryBytes = 60, 1000
	stores := openStores(t, "a")
	l := startLeader(t, stores, 1, initialHistory, 1)
	for range entryCount {
		l.waitForIndex("a", l.commitEntry(strings.Repeat("x", entryBytes)))
		testutil.WaitUntil(t, "no snapshot is due", func() bool { return !l.isSnapshotDue(stores.getState(t, "a")) })
	}
	const expectedCount = 1 + entryCount*entryBytes*8/(snapshotChunkBytes*snapshotChunkCount)
	if state, count := stores.getState(t, "a"), l.snapshotCount.Load(); count != expectedCount || len(state.Snapshots) != 2 {
		t.Errorf("the leader took %d snapshots, and the store has %v; expected %d, and two of them", count, state.Snapshots, expectedCount)
	}
}

func TestEarlierConfirmationServesNoLaterRound(t *testing.T) {
	stores := openStores(t, "a")
	l := startLeader(t, stores, 1, initialHistory, 1)
	l.waitForIndex("a", 12)
	callCount, release := stores.holdAnswers("a", logstore.ConfirmMethod.ID)
	l.Confirm(1)
	testutil.WaitUntil(t, "the store has confirmed", func() bool { return callCount.Load() == 1 })
	_, err := logstore.FenceMethod.Call(t.Context(), stores["a"], &logstorepb.FenceRequest{Ballot: 2})
	testutil.RequireNoError(t, err)
	l.Confirm(2)
	close(release)
	testutil.WaitUntil(t, "round 2 is repeated", func() bool { return callCount.Load() > 2 })
	if progress := l.GetProgress()["a"]; progress.ConfirmedRound != 1 || progress.HigherBallot != 2 {
		t.Errorf("the progress is %+v; expected round 1 and ballot 2", progress)
	}
}

func TestNewBallotReplacesOnlyAnUnappliedTail(t *testing.T) {
	stores := openStores(t, "a")
	first := startLeader(t, stores, 1, initialHistory, 5)
	first.waitForIndex("a", 12)
	first.stop()
	history := initialHistory[:7].AddEntries(2, 1, "second")
	second := startLeader(t, stores, 2, history, 2)
	second.waitForIndex("a", 7)
	second.stop()
	third := startLeader(t, stores, 3, initialHistory[:3].AddEntries(3, 1, "third"), 2)
	testutil.WaitUntil(t, "the conflict is reported", func() bool { return third.GetProgress()["a"].Conflict != nil })
	if last := stores.getState(t, "a").Last; !logstore.IsSamePosition(last, history[7].Position) || third.GetProgress()["a"].SyncedIndex != 0 {
		t.Errorf("the store ends at %v, and the progress is %+v", last, third.GetProgress())
	}
}

func TestGroupsOfOneHostShareConfirmations(t *testing.T) {
	const groupCount = 20
	stores := openStores(t, "a")
	first := startLeader(t, stores, 1, initialHistory, 1)
	first.waitForIndex("a", 12)
	callCount, release := stores.holdAnswers("a", logstore.ConfirmMethod.ID)
	first.Confirm(1)
	testutil.WaitUntil(t, "the store has confirmed", func() bool { return callCount.Load() == 1 })
	var others []*Replicator
	for range groupCount {
		other := New(first.config)
		other.SetStores([]string{"a"})
		other.Confirm(1)
		others = append(others, other)
	}
	close(release)
	for _, other := range others {
		testutil.WaitUntil(t, "the round is confirmed", func() bool { return other.GetProgress()["a"].ConfirmedRound == 1 })
	}
	if callCount.Load() != 2 {
		t.Errorf("the store got %d calls; expected one, and one more for the %d leaders that waited for it", callCount.Load(), groupCount)
	}
}

func TestUnfillableStoreGetsEntriesButNoSnapshot(t *testing.T) {
	stores := openStores(t, "retired", "empty")
	leader := startLeaderOfStores(t, stores, []string{"retired"}, 1, initialHistory, 12)
	leader.waitForIndex("retired", leader.commitEntry("filled"))
	leader.SetUnfillableStores([]string{"retired"})
	leader.waitForIndex("retired", leader.commitEntry("appended"))
	leader.SetUnfillableStores([]string{"empty"})
	leader.SetStores([]string{"empty"})
	testutil.WaitUntil(t, "the leader has refused to fill the store", func() bool { return leader.GetProgress()["empty"].Err != nil })
	if state := stores.getState(t, "empty"); logstore.IsFilled(state) {
		t.Fatalf("the unfillable store has the state %v; expected none", state)
	}
	leader.SetUnfillableStores(nil)
	leader.waitForIndex("empty", leader.commitEntry("permitted"))
}
