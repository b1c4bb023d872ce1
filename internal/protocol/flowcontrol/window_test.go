package flowcontrol

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const (
	groupCount  = 85
	callTimeout = 10 * time.Second
	groupBytes  = 3 << 20
	pingBytes   = 100
)

// testLink is a bottleneck with an unlimited FIFO buffer, in the virtual time of synctest.
type testLink struct {
	megabitsPerSecond   int
	roundTrip, diskTime time.Duration

	mutex  sync.Mutex
	idleAt time.Time
	// maxQueueDelay is the longest that a heartbeat could have waited.
	maxQueueDelay time.Duration
}

func (l *testLink) computeTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * 8 * time.Microsecond / time.Duration(l.megabitsPerSecond)
}

func (l *testLink) sendBytes(ctx context.Context, byteCount int, serverTime time.Duration) error {
	l.mutex.Lock()
	queueDelay := max(time.Until(l.idleAt), 0) + l.computeTransferTime(byteCount)
	l.idleAt, l.maxQueueDelay = time.Now().Add(queueDelay), max(l.maxQueueDelay, queueDelay)
	l.mutex.Unlock()
	syncutil.Sleep(ctx, queueDelay+l.roundTrip+serverTime)
	return ctx.Err()
}

// newWindow returns the window of a host that has exchanged a heartbeat.
func (l *testLink) newWindow(t *testing.T) *Window {
	window := NewTable(func(ctx context.Context, _ string) error { return l.sendBytes(ctx, pingBytes, 0) }).GetWindow("receiver")
	testutil.RequireNoError(t, window.RunExemptCall(t.Context(), callTimeout, window.ping))
	return window
}

// sendSnapshot checks that the stream's bytes arrive, and that openCount stays within MaxStreamCount.
func (l *testLink) sendSnapshot(t *testing.T, window *Window, snapshotBytes int, openCount *atomic.Int64) {
	unreadBytes, receivedBytes := snapshotBytes, 0
	err := window.SendStream(t.Context(), Stream{
		Open: func() error {
			if count := openCount.Add(1); count > MaxStreamCount {
				return fmt.Errorf("%d streams are open; expected at most %d", count, MaxStreamCount)
			}
			return nil
		},
		ReadChunk: func(maxBytes int) ([]byte, bool, error) {
			payload := zeroBytes[:min(maxBytes, unreadBytes)]
			if unreadBytes -= len(payload); unreadBytes == 0 {
				openCount.Add(-1)
			}
			return payload, unreadBytes > 0, nil
		},
		SendChunk: func(ctx context.Context, payload []byte, isLast bool) error {
			if receivedBytes += len(payload); isLast && receivedBytes != snapshotBytes {
				return fmt.Errorf("the last chunk ends at byte %d; expected %d", receivedBytes, snapshotBytes)
			}
			return l.sendBytes(ctx, pingBytes+len(payload), l.diskTime)
		},
		ChunkTimeout: callTimeout, LastChunkTimeout: callTimeout,
	})
	if err != nil {
		t.Error(err)
	}
}

// sendSnapshots divides the groups among hostCount hosts.
func (l *testLink) sendSnapshots(t *testing.T, hostCount int) {
	var windows []*Window
	for range hostCount {
		windows = append(windows, l.newWindow(t))
	}
	openCounts := make([]atomic.Int64, hostCount)
	var senders sync.WaitGroup
	for groupID := range groupCount {
		host := groupID % hostCount
		senders.Go(func() { l.sendSnapshot(t, windows[host], groupBytes, &openCounts[host]) })
	}
	senders.Wait()
}

var zeroBytes = make([]byte, MaxTurnBytes)

func TestSnapshotsFillTheLinkAndDelayNoHeartbeat(t *testing.T) {
	// The order of simultaneous events varies, and the longest queue with it.
	for name, scenario := range map[string]struct {
		link          *testLink
		hostCount     int
		maxQueueDelay time.Duration
	}{
		"1Mbit":       {&testLink{megabitsPerSecond: 1, roundTrip: time.Millisecond}, 1, 600 * time.Millisecond},
		"10Mbit":      {&testLink{megabitsPerSecond: 10, roundTrip: time.Millisecond}, 2, 300 * time.Millisecond},
		"25Mbit":      {&testLink{megabitsPerSecond: 25, roundTrip: time.Millisecond}, 5, 300 * time.Millisecond},
		"100Mbit":     {&testLink{megabitsPerSecond: 100, roundTrip: time.Millisecond}, 2, 400 * time.Millisecond},
		"DistantHost": {&testLink{megabitsPerSecond: 100, roundTrip: 200 * time.Millisecond}, 1, 300 * time.Millisecond},
		"SlowDisk":    {&testLink{megabitsPerSecond: 25, roundTrip: time.Millisecond, diskTime: 150 * time.Millisecond}, 1, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, startTime := scenario.link, time.Now()
				l.sendSnapshots(t, scenario.hostCount)
				ratio := float64(time.Since(startTime)) / float64(l.computeTransferTime(groupCount*groupBytes))
				if t.Logf("%.2f times the least time, and a queue of %v", ratio, l.maxQueueDelay); ratio > 1.5 || l.maxQueueDelay > scenario.maxQueueDelay {
					t.Errorf("expected at most 1.5 times the least time, and a queue of %v", scenario.maxQueueDelay)
				}
			})
		})
	}
}

// The scenario of 100 Mbit/s exceeds 300 ms in rare orders of events, so that bound applies to the median.
func TestFastLinkUsuallyHasShortQueue(t *testing.T) {
	const maxQueueDelay = 300 * time.Millisecond
	var delays []time.Duration
	for range 5 {
		synctest.Test(t, func(t *testing.T) {
			l := &testLink{megabitsPerSecond: 100, roundTrip: time.Millisecond}
			l.sendSnapshots(t, 2)
			delays = append(delays, l.maxQueueDelay)
		})
	}
	if slices.Sort(delays); delays[len(delays)/2] > maxQueueDelay {
		t.Errorf("the longest queues are %v; expected a median of at most %v", delays, maxQueueDelay)
	}
}

func TestWindowShrinksWhenTheLinkRateFalls(t *testing.T) {
	// The bytes that are in flight at the fall still queue, so the bound applies after recoveryTime.
	const snapshotBytes, recoveryTime, maxQueueDelay = 40 << 20, 5 * time.Second, 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := &testLink{megabitsPerSecond: 100, roundTrip: time.Millisecond}
		window := l.newWindow(t)
		var openCount atomic.Int64
		var senders sync.WaitGroup
		for range MaxStreamCount {
			senders.Go(func() { l.sendSnapshot(t, window, snapshotBytes, &openCount) })
		}
		time.Sleep(5 * time.Second)
		l.mutex.Lock()
		l.megabitsPerSecond = 10
		l.mutex.Unlock()
		time.Sleep(recoveryTime)
		l.mutex.Lock()
		l.maxQueueDelay = 0
		l.mutex.Unlock()
		senders.Wait()
		if t.Logf("a queue of %v", l.maxQueueDelay); l.maxQueueDelay == 0 || l.maxQueueDelay > maxQueueDelay {
			t.Errorf("expected traffic with a queue of at most %v, from %v after the fall", maxQueueDelay, recoveryTime)
		}
	})
}

func TestTimeoutAllowsForALargeEntryButEndsAStalledCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryBytes = 12 << 20
		l := &testLink{megabitsPerSecond: 1}
		window := l.newWindow(t)
		for diskTime, isTimeoutExpected := range map[time.Duration]bool{0: false, time.Hour: true} {
			turn, err := window.WaitForTurn(t.Context())
			testutil.RequireNoError(t, err)
			err = turn.RunCall(t.Context(), entryBytes, callTimeout, func(ctx context.Context) error { return l.sendBytes(ctx, entryBytes, diskTime) })
			if (err != nil) != isTimeoutExpected {
				t.Errorf("with a diskTime of %v, the error is %v", diskTime, err)
			}
		}
	})
}

func TestCancelledSendersLeaveTheWindowEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &testLink{megabitsPerSecond: 1}
		window := l.newWindow(t)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var senders sync.WaitGroup
		for range groupCount {
			senders.Go(func() {
				err := window.SendStream(ctx, Stream{
					Open:         func() error { return nil },
					ReadChunk:    func(maxBytes int) ([]byte, bool, error) { return zeroBytes[:maxBytes], true, nil },
					SendChunk:    func(ctx context.Context, payload []byte, _ bool) error { return l.sendBytes(ctx, len(payload), 0) },
					ChunkTimeout: callTimeout,
				})
				if err == nil {
					t.Error("a cancelled stream has succeeded")
				}
			})
		}
		senders.Wait()
		if window.inflightBytes != 0 || len(window.streams) != 0 || len(window.queueHead) != 0 {
			t.Errorf("the window has %d bytes, %d streams and %d waiters; expected none", window.inflightBytes, len(window.streams), len(window.queueHead))
		}
	})
}
