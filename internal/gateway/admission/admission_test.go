package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testLIFODelay = 250 * time.Millisecond
	testMaxWait   = time.Second
)

// fixture has a queue with a window of 1 and no credit, whose marker returns only in returnMarker.
type fixture struct {
	t       *testing.T
	queue   *Queue
	marker  chan struct{}
	tickets [8]Ticket

	mutex    sync.Mutex
	admitted []int
	errors   map[int]error
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, marker: make(chan struct{}), errors: map[int]error{}}
		defer close(f.marker)
		f.queue = NewQueue(Config{Window: 1, MaxWaiting: 4, LIFODelay: testLIFODelay, AwaitMarker: func() { <-f.marker }})
		if waitTime, err := f.queue.Admit(t.Context(), new(Ticket), 1, 0); waitTime != 0 || err != nil {
			t.Fatalf("an idle queue returned %v after %v", err, waitTime)
		}
		test(f)
	})
}

func (f *fixture) startRequests(ctx context.Context, cost int, indexes ...int) {
	for _, index := range indexes {
		go func() {
			_, err := f.queue.Admit(ctx, &f.tickets[index], cost, testMaxWait)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if f.errors[index] = err; err == nil {
				f.admitted = append(f.admitted, index)
			}
		}()
		synctest.Wait()
	}
}

func (f *fixture) returnMarker(count int) {
	for range count {
		f.marker <- struct{}{}
		synctest.Wait()
	}
}

func (f *fixture) expectState(waitingCount int64, admitted ...int) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if actual := f.queue.CountWaiting(); actual != waitingCount || !slices.Equal(f.admitted, admitted) {
		f.t.Fatalf("%d wait and %v were admitted; expected %d and %v", actual, f.admitted, waitingCount, admitted)
	}
}

func (f *fixture) expectError(index int, expected error) {
	f.t.Helper()
	if !errors.Is(f.errors[index], expected) {
		f.t.Fatalf("request %d returned %v; expected %v", index, f.errors[index], expected)
	}
}

func TestShortBacklogIsAdmittedInArrivalOrder(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startRequests(f.t.Context(), 1, 0, 1, 2)
		f.returnMarker(2)
		f.expectState(1, 0, 1)
	})
}

func TestOldBacklogAdmitsNewestAndRefusesAtDeadline(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startRequests(f.t.Context(), 1, 0)
		time.Sleep(testMaxWait - 1)
		f.startRequests(f.t.Context(), 1, 1, 2, 3)
		f.returnMarker(1)
		f.expectState(3, 3)
		time.Sleep(time.Nanosecond)
		f.expectState(2, 3)
		f.expectError(0, ErrDeadline)
		f.returnMarker(2)
		f.expectState(0, 3, 1, 2)
	})
}

func TestExpeditedRequestGoesFirstAndWaitsLonger(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startRequests(f.t.Context(), 1, 0)
		time.Sleep(testMaxWait / 2)
		f.queue.Expedite(&f.tickets[0])
		time.Sleep(testMaxWait - 1)
		f.startRequests(f.t.Context(), 1, 1)
		f.returnMarker(1)
		f.queue.Expedite(&f.tickets[0])
		f.queue.Expedite(&f.tickets[2])
		f.expectState(1, 0)
	})
}

func TestFullQueueRefusesOldest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startRequests(f.t.Context(), 1, 0, 1, 2, 3, 4)
		f.expectState(4)
		f.expectError(0, ErrQueueFull)
	})
}

func TestCancelledRequestUsesNoCredit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.t.Context())
		f.startRequests(ctx, 1, 0)
		f.startRequests(f.t.Context(), 1, 1)
		cancel()
		f.expectState(1)
		f.expectError(0, context.Canceled)
		f.returnMarker(1)
		f.expectState(0, 1)
	})
}

func TestCostAboveWindowIsRepaidByRoundTrips(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startRequests(f.t.Context(), 3, 0, 1)
		f.returnMarker(3)
		f.expectState(1, 0)
		f.returnMarker(1)
		f.expectState(0, 0, 1)
	})
}

// The server is one processor that runs requests and markers in order, at 1 ms for each request.
func TestGoodputStaysAtCapacityAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, deadline, phaseTime, capacity = time.Millisecond, 1100 * time.Millisecond, 5 * time.Second, 5000
		var mutex sync.Mutex
		idleAt := time.Now()
		runOnProcessor := func(duration time.Duration) {
			mutex.Lock()
			delay := max(time.Until(idleAt), 0) + duration
			idleAt = time.Now().Add(delay)
			mutex.Unlock()
			time.Sleep(delay)
		}
		queue := NewQueue(Config{Window: 16, MaxWaiting: 4096, LIFODelay: testLIFODelay, AwaitMarker: func() {
			// Like the poller, the marker comes after the goroutines that are already runnable.
			time.Sleep(time.Nanosecond)
			runOnProcessor(0)
		}})
		random := rand.New(rand.NewPCG(1, 1))
		var requests sync.WaitGroup
		var timelyCounts, missCounts [3]int
		for phase, load := range []float64{0.8, 2, 0.8} {
			for end := time.Now().Add(phaseTime); time.Now().Before(end); {
				time.Sleep(time.Duration(random.ExpFloat64() / load * float64(serviceTime)))
				requests.Go(func() {
					startedAt := time.Now()
					_, err := queue.Admit(t.Context(), new(Ticket), 1, testMaxWait)
					if err == nil {
						runOnProcessor(serviceTime)
					}
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil && time.Since(startedAt) <= deadline {
						timelyCounts[phase]++
					} else {
						missCounts[phase]++
					}
				})
			}
		}
		requests.Wait()
		if missCounts[0] > 0 || timelyCounts[1] < capacity || missCounts[2] > 0 {
			t.Errorf("the phases had %v timely requests and %v misses; expected at least %d timely in the overload, and no miss outside it", timelyCounts, missCounts, capacity)
		}
	})
}

func TestMarkerAdmitsManyWindowsAndSurvivesClose(t *testing.T) {
	marker, err := NewMarker()
	if err != nil {
		t.Fatal(err)
	}
	queue := NewQueue(Config{Window: 2, MaxWaiting: 1, AwaitMarker: marker.AwaitRoundTrip})
	for index := range 200 {
		if index == 100 {
			marker.Close()
		}
		if _, err := queue.Admit(t.Context(), new(Ticket), 1, time.Minute); err != nil {
			t.Fatalf("request %d: %v", index, err)
		}
	}
}
