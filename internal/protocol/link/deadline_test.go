package link

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestQueueSendsEarliestDeadlineFirstAndLateMessagesLast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { rapid.SyncTest(t, checkDeadlineOrder) })
}

// checkDeadlineOrder draws deadlines that are less than lateOffset apart.
func checkDeadlineOrder(t *rapid.T) {
	offsets := rapid.SliceOfNDistinct(rapid.IntRange(-19, 19).Filter(func(m int) bool { return m != 0 }), 1, 20, rapid.ID).Draw(t, "offsets")
	var queue sendQueue
	var actual []int
	for index, offset := range offsets {
		m := newTestMessage(uint32(index), false, make([]byte, rapid.IntRange(maxSmallMessageSize+1, 100_000).Draw(t, "size")))
		m.schedule = parseSchedule(testRequest{deadlineMs: int32(offset) * 1000})
		queue.push(m)
	}
	for queue.getDemand() != (demand{}) {
		queue.updateRanks()
		queue.fill(new(batch), minBatchSize, true, func(m *message) { actual = append(actual, offsets[m.callID]) })
	}
	slices.Sort(offsets)
	lateCount, _ := slices.BinarySearch(offsets, 0)
	if expected := slices.Concat(offsets[lateCount:], offsets[:lateCount]); !slices.Equal(actual, expected) || queue.size != 0 {
		t.Fatalf("deadlines were sent in order %v, and %d bytes remain; expected %v and 0", actual, queue.size, expected)
	}
}

func TestUplinkOrdersDeadlinesAcrossConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, responseSize = 1_000_000, 100_000
		uplink := NewUplink(rate)
		// The request's first byte is the deadline in seconds, and 0 for none.
		handler := CallerFunc(func(_ context.Context, request Request) (Response, error) {
			return Response{Payload: make([]byte, responseSize), schedule: parseSchedule(testRequest{deadlineMs: int32(int8(request.Header[0])) * 1000})}, nil
		})
		var callers [3]*Conn
		for index := range callers {
			_, remote := startPipeConn(t, Options{Uplink: uplink, Handler: handler})
			callers[index] = startPlainConn(t, remote, Options{})
		}
		call := func(ctx context.Context, connectionIndex int, seconds int8, isBackground bool) time.Duration {
			startedAt := time.Now()
			_, _ = callers[connectionIndex].Call(ctx, Request{Header: []byte{byte(seconds)}, Background: isBackground})
			return time.Since(startedAt)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var backlog sync.WaitGroup
		for index := range 100 {
			// Each of two connections has 2.5 s of late responses, and 2.5 s of responses with distant deadlines.
			backlog.Go(func() { call(ctx, index%2, int8(index/2%2*30-15), false) })
		}
		time.Sleep(time.Second / 4)
		const transferTime = time.Second * responseSize / rate
		for _, c := range []struct {
			name            string
			connectionIndex int
			seconds         int8
			isBackground    bool
			maxTransfers    int
		}{
			{"early deadline on a busy connection", 0, 1, false, 2},
			{"early deadline on an idle connection", 2, 1, false, 1},
			{"no deadline", 2, 0, false, 2},
			{"background", 2, 0, true, backgroundShare + 1},
		} {
			if elapsed, limit := call(ctx, c.connectionIndex, c.seconds, c.isBackground), time.Duration(c.maxTransfers)*transferTime*6/5; elapsed > limit {
				t.Errorf("%s took %v of virtual time; expected at most %v", c.name, elapsed, limit)
			}
		}
		cancel()
		backlog.Wait()
	})
}

type testRequest struct{ deadlineMs, targetMs int32 }

func (r testRequest) GetDeadlineMs() int32 { return r.deadlineMs }
func (r testRequest) GetTargetMs() int32   { return r.targetMs }

func TestQueueSendsByTargetUntilAMessageIsUrgentOrLate(t *testing.T) {
	requests := []testRequest{{9000, 1300}, {3000, 1400}, {5000, 1200}, {4000, 0}, {2000, 8000}, {6000, -1}}
	for waitTime, expected := range map[time.Duration][]uint32{
		0:                       {2, 0, 1, 4, 3, 5},
		1600 * time.Millisecond: {4, 1, 2, 0, 3, 5},
		3200 * time.Millisecond: {3, 2, 0, 5, 4, 1},
	} {
		// The messages share a lane, or have one each.
		for _, sizeShift := range []int{0, 2} {
			synctest.Test(t, func(t *testing.T) {
				var queue sendQueue
				var actual []uint32
				for index, request := range requests {
					m := newTestMessage(uint32(index), false, make([]byte, 500<<(index*sizeShift)))
					m.schedule = parseSchedule(request)
					queue.push(m)
				}
				for time.Sleep(waitTime); queue.getDemand() != (demand{}); {
					queue.updateRanks()
					queue.fill(new(batch), minBatchSize, true, func(m *message) { actual = append(actual, m.callID) })
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("after %v and with sizeShift %d, the order is %v; expected %v", waitTime, sizeShift, actual, expected)
				}
			})
		}
	}
}

func TestSaturatedUplinkSendsLateResponseWithinLateOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, responseSize = 100_000, 10_000
		handler := CallerFunc(func(_ context.Context, request Request) (Response, error) {
			return Response{Payload: make([]byte, responseSize), schedule: parseSchedule(testRequest{deadlineMs: int32(int8(request.Header[0])) * 1000})}, nil
		})
		_, remote := startPipeConn(t, Options{Uplink: NewUplink(rate), Handler: handler})
		caller := startPlainConn(t, remote, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		var readers sync.WaitGroup
		for range 5 {
			readers.Go(func() {
				for ctx.Err() == nil {
					_, _ = caller.Call(ctx, Request{Header: []byte{2}})
				}
			})
		}
		time.Sleep(time.Second)
		startedAt, lateSeconds := time.Now(), int8(-1)
		_, err := caller.Call(ctx, Request{Header: []byte{byte(lateSeconds)}})
		if elapsed := time.Since(startedAt); err != nil || elapsed < 30*time.Second {
			t.Errorf("the late call returned %v after %v; expected success after it yielded for 30s or more", err, elapsed)
		}
		cancel()
		readers.Wait()
	})
}
