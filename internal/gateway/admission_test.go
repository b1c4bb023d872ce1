package gateway

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
)

// exhaustReadCredit makes the gateway appear out of CPU until resume is called.
func exhaustReadCredit(t *testing.T, g *Gateway) (resume func()) {
	marker := make(chan struct{})
	g.admission.reads = admission.NewQueue(admission.Config{Window: 1, MaxWaiting: 8, LIFODelay: lifoDelay, AwaitMarker: func() { <-marker }})
	if _, err := g.admission.reads.Admit(t.Context(), new(admission.Ticket), 1, 0); err != nil {
		t.Fatal(err)
	}
	resume = sync.OnceFunc(func() { close(marker) })
	t.Cleanup(resume)
	return resume
}

func TestOverloadServesHitsAndRefusesMissesAtTheirDeadline(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		cached := c.addFile(1, 1000, 1)
		expectRead(t, g, cached, nil)
		resume := exhaustReadCredit(t, g)
		startedAt, readCount := time.Now(), c.countReads()
		if !expectRead(t, g, cached, nil) || time.Since(startedAt) > 0 {
			t.Error("a cached read waited")
		}
		expectRead(t, g, c.generateFile(2, 10), ErrNotFound)
		for _, size := range []int{1000, 1500_000} {
			startedAt = time.Now()
			expectRead(t, g, c.addFile(uint64(size), size, 1), ErrOverloaded)
			if slack := computeReadDeadline(int64(size)) - time.Since(startedAt); slack < 0 || slack > initialTailLatency {
				t.Errorf("a read of %d bytes was refused %v before its deadline; expected at most one fetch time", size, slack)
			}
		}
		if c.countReads() != readCount {
			t.Error("a refused read reached a peer")
		}
		resume()
		expectRead(t, g, c.addFile(3, 1000, 1), nil)
	})
}

func TestReadThatJoinsWaitingReadKeepsItsOwnDeadline(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file, resume := c.addFile(1, 1000, 1), exhaustReadCredit(t, g)
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() { expectRead(t, g, file, nil) })
			time.Sleep(900 * time.Millisecond)
		}
		resume()
		readers.Wait()
		if count := c.countReads(); count != 1 {
			t.Errorf("the peer received %d requests; expected 1", count)
		}
	})
}

func TestReadsOfPausedPeerDelayNoOtherRead(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].isPaused.Store(true)
		var readers sync.WaitGroup
		for seed := range uint64(1024) {
			file := c.addFile(seed, 100, 1)
			readers.Go(func() { expectRead(t, g, file, nil) })
		}
		time.Sleep(100 * time.Millisecond)
		startedAt := time.Now()
		expectRead(t, g, c.addFile(1024, 1000, 2), nil)
		if elapsed := time.Since(startedAt); elapsed > lookupHedgeDelay {
			t.Errorf("a read from a healthy peer took %v of virtual time", elapsed)
		}
		c.peers[0].isPaused.Store(false)
		readers.Wait()
	})
}

func TestSlowUploadHoldsItsSlotOnlyBriefly(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		g.admission.uploads = admission.NewQueue(admission.Config{Window: 1, MaxWaiting: 1})
		release, err := g.admitUpload(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		startedAt := time.Now()
		var displaced sync.WaitGroup
		displaced.Go(func() {
			if _, err := storeFile(t, g, c.generateFile(1, 100), -1); !errors.Is(err, ErrOverloaded) || !errors.Is(err, admission.ErrQueueFull) {
				t.Errorf("the oldest upload of a full queue returned %v", err)
			}
		})
		synctest.Wait()
		expectStore(t, g, c.generateFile(2, 100), true)
		displaced.Wait()
		if elapsed := time.Since(startedAt); elapsed < maxUploadSlotTime || elapsed >= 2*maxUploadSlotTime {
			t.Errorf("the waiting upload took %v of virtual time; expected the slot's %v", elapsed, maxUploadSlotTime)
		}
		release()
		// The expired slot was returned once, so there is exactly one.
		for _, expected := range []error{nil, admission.ErrDeadline} {
			if _, err := g.admission.uploads.Admit(t.Context(), new(admission.Ticket), 1, time.Second); !errors.Is(err, expected) {
				t.Errorf("Admit returned %v; expected %v", err, expected)
			}
		}
	})
}
