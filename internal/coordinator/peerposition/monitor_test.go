package peerposition

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testGroupID = 1

var testKey = &crypt.Key{1}

// fixture is a group whose history has every index up to appliedIndex. The IDs of its peers are their indexes.
type fixture struct {
	mutex        sync.Mutex
	peers        []peertable.Peer
	records      map[uint64][]byte
	appliedIndex uint64
	// changeCount is added to appliedIndex during a term.
	changeCount atomic.Uint64
	isHalted    bool
}

func newFixture(peerCount uint64, state policy.State) *fixture {
	f := &fixture{records: map[uint64][]byte{}, appliedIndex: 100}
	for peerID := range peerCount {
		f.peers = append(f.peers, peertable.Peer{ID: peerID, State: state})
	}
	return f
}

func (f *fixture) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

func (f *fixture) routeToPeer(peerID uint64) link.Caller {
	mux := link.NewMux()
	wire.ReadPosition.Handle(mux, func(_ context.Context, record *wire.PeerPosition) (*wire.PeerPosition, error) {
		f.runLocked(func() { record.Sealed = f.records[peerID] })
		return record, nil
	})
	wire.StorePosition.Handle(mux, func(_ context.Context, record *wire.PeerPosition) (*wire.Empty, error) {
		f.runLocked(func() { f.records[peerID] = record.Sealed })
		return &wire.Empty{}, nil
	})
	return mux
}

func (f *fixture) newMonitor() *Monitor {
	return NewMonitor(Config{
		GroupID: testGroupID, ShardCount: 1, Key: testKey, Route: f.routeToPeer,
		ReadPeers:   func(visit func([]peertable.Peer)) { f.runLocked(func() { visit(f.peers) }) },
		GetPosition: func() *wire.LogPosition { return &wire.LogPosition{Index: f.appliedIndex + f.changeCount.Load()} },
		CheckPosition: func(_ context.Context, position *wire.LogPosition) error {
			if position.Index <= f.appliedIndex+f.changeCount.Load() {
				return nil
			}
			f.runLocked(func() { f.isHalted = true })
			return errors.New("the group is halted")
		},
	})
}

// runTerm runs a monitor for duration on the fake clock.
func (f *fixture) runTerm(t *testing.T, duration time.Duration) (isAnswered, isChecked bool) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		monitor := f.newMonitor()
		monitor.Run(ctx)
		isAnswered, isChecked = isClosed(monitor.Answered()), isClosed(monitor.Checked())
	})
	return isAnswered, isChecked
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestOnePeerRevealsLossAndKeepsItsPosition(t *testing.T) {
	f := newFixture(1000, policy.StateOnline)
	if f.runTerm(t, time.Second); len(f.records) != replicaCount {
		t.Fatalf("%d peers have a position; expected %d", len(f.records), replicaCount)
	}
	var lastID uint64
	for lastID = range f.records {
		f.peers[lastID].State = policy.StateDeparted
	}
	f.peers[lastID].State, f.appliedIndex = policy.StateOnline, 99
	f.runTerm(t, time.Minute)
	if stored := openPosition(testKey, testGroupID, f.records[lastID]); !f.isHalted || stored.GetIndex() != 100 {
		t.Fatalf("isHalted is %t and the peer has %v; expected true and index 100", f.isHalted, stored)
	}
}

func TestLyingPeerCannotHaltGroup(t *testing.T) {
	f, later := newFixture(5, policy.StateOnline), &wire.LogPosition{Index: 101}
	earlier := sealPosition(testKey, testGroupID, &wire.LogPosition{Index: 7})
	f.records = map[uint64][]byte{
		0: sealPosition(&crypt.Key{2}, testGroupID, later), 1: sealPosition(testKey, testGroupID+1, later),
		2: slices.Concat(earlier[:macBytes], sealPosition(testKey, testGroupID, later)[macBytes:]), 3: {1}, 4: earlier,
	}
	if _, isChecked := f.runTerm(t, time.Millisecond); f.isHalted || !isChecked {
		t.Fatalf("isHalted is %t and isChecked %t; expected false and true", f.isHalted, isChecked)
	}
}

func TestMonitorWaitsForPeers(t *testing.T) {
	for name, test := range map[string]struct {
		otherState            policy.State
		onlineCount           int
		hasPosition           bool
		duration              time.Duration
		isAnswered, isChecked bool
	}{
		"none has connected":           {policy.StateUnknown, 0, true, time.Minute, false, false},
		"all are offline":              {policy.StateDeparted, 0, true, time.Minute, false, false},
		"a minority":                   {policy.StateUnknown, 3, true, ReconnectTimeout - time.Second, false, false},
		"a minority after the timeout": {policy.StateUnknown, 3, true, ReconnectTimeout + time.Second, false, true},
		"a majority without positions": {policy.StateUnknown, 4, false, ReconnectTimeout - time.Second, true, false},
		"a majority":                   {policy.StateUnknown, 4, true, time.Millisecond, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(6, test.otherState)
			for index := range test.onlineCount {
				f.peers[index].State = policy.StateOnline
			}
			if test.hasPosition {
				f.records[0] = sealPosition(testKey, testGroupID, &wire.LogPosition{Index: 1})
			}
			if isAnswered, isChecked := f.runTerm(t, test.duration); isAnswered != test.isAnswered || isChecked != test.isChecked {
				t.Fatalf("isAnswered is %t and isChecked %t; expected %t and %t", isAnswered, isChecked, test.isAnswered, test.isChecked)
			}
		})
	}
}

func TestSealedPositionFitsRecordOfReleasedPeers(t *testing.T) {
	position := &wire.LogPosition{Term: math.MaxUint64, Index: math.MaxUint64, Hash: make([]byte, 32)}
	const timeMs, changeCount = 1 << 41, 1 << 34
	position.LossOrigin = &wire.LossOrigin{TimeMs: timeMs, PreviousTimeMs: timeMs, PreviousChangeCount: changeCount}
	for range 3 {
		position.LossOrigin.EarlierStates = append(position.LossOrigin.EarlierStates, &wire.RestoredState{OriginTimeMs: timeMs, ChangeCount: changeCount})
	}
	sealed := sealPosition(testKey, testGroupID, position)
	if len(sealed) > 127 {
		t.Fatalf("a sealed position has %d bytes; expected at most 127", len(sealed))
	}
	if count := len(openPosition(testKey, testGroupID, sealed).GetLossOrigin().GetEarlierStates()); count != 2 || len(position.LossOrigin.EarlierStates) != 3 {
		t.Fatalf("the sealed position has %d earlier states, and its argument %d; expected 2 and 3", count, len(position.LossOrigin.EarlierStates))
	}
}

func FuzzOpenPosition(f *testing.F) {
	authentic := sealPosition(testKey, testGroupID, &wire.LogPosition{Term: 1, Index: 2, Hash: []byte{3}})
	f.Add(authentic)
	f.Add(authentic[1:])
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if isOpened := openPosition(testKey, testGroupID, sealed) != nil; isOpened != bytes.Equal(sealed, authentic) {
			t.Fatalf("isOpened is %t for %x", isOpened, sealed)
		}
	})
}

// Another history's leader stores its positions during this term.
func TestLeaderNoticesLaterHistoryDuringItsTerm(t *testing.T) {
	for name, trigger := range map[string]func(context.Context, *fixture, *Monitor){
		"change": func(_ context.Context, f *fixture, _ *Monitor) { f.changeCount.Add(1) },
		"reconnection": func(_ context.Context, f *fixture, _ *Monitor) {
			f.runLocked(func() { f.peers[0].ConnectionID++ })
		},
		"removal": func(ctx context.Context, _ *fixture, monitor *Monitor) {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			if monitor.WaitForRecheck(ctx) == nil {
				t.Error("a removal was permitted")
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(6, policy.StateOnline)
			monitor, later := f.newMonitor(), sealPosition(testKey, testGroupID, &wire.LogPosition{Index: 1000})
			go monitor.Run(t.Context())
			time.Sleep(time.Minute)
			if startTime := time.Now(); monitor.WaitForRecheck(t.Context()) != nil || time.Since(startTime) > 0 {
				t.Errorf("%s: a recheck of the own history took %v; expected no wait", name, time.Since(startTime))
			}
			time.Sleep(recheckLifetime)
			f.runLocked(func() {
				for peerID := range f.records {
					f.records[peerID] = later
				}
			})
			trigger(t.Context(), f, monitor)
			time.Sleep(2 * roundInterval)
			f.runLocked(func() {
				if !f.isHalted || !bytes.Equal(f.records[0], later) {
					t.Errorf("%s: isHalted is %t, or the later position was replaced; expected a halt", name, f.isHalted)
				}
			})
		})
	}
}
