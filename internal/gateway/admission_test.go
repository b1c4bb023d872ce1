package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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
			if slack := g.reader.ComputeDeadline(int64(size)) - time.Since(startedAt); slack < 0 || slack > g.health.GetTailLatency() {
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
		release, err := g.admitUpload(t.Context(), 0)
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

// exhaustUploadSlots leaves room for one waiting upload until release is called.
func exhaustUploadSlots(t *testing.T, g *Gateway) (release func()) {
	g.admission.uploads = admission.NewQueue(admission.Config{Window: 1, MaxWaiting: 1})
	_, err := g.admission.uploads.Admit(t.Context(), new(admission.Ticket), 1, 0)
	testutil.RequireNoError(t, err)
	return func() { g.admission.uploads.Release(1) }
}

// expectUploadRefusals displaces one upload from the queue of exhaustUploadSlots, and lets a second reach its deadline.
func expectUploadRefusals(t *testing.T, c *mockCluster, g *Gateway, size int) {
	var uploads sync.WaitGroup
	for seed, expected := range []error{admission.ErrQueueFull, admission.ErrDeadline} {
		uploads.Go(func() {
			if _, err := storeFile(t, g, c.generateFile(uint64(seed), size), -1); !errors.Is(err, ErrOverloaded) || !errors.Is(err, expected) {
				t.Errorf("an upload of %d bytes returned %v; expected %v", size, err, expected)
			}
		})
		synctest.Wait()
	}
	uploads.Wait()
}

func TestUploadRefusedInOverloadWritesNothing(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		release := exhaustUploadSlots(t, g)
		expectUploadRefusals(t, c, g, 100)
		expectUploadRefusals(t, c, g, 3<<20)
		release()
		time.Sleep(time.Minute)
		if appendCount := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }); appendCount > 0 || len(c.records) > 0 {
			t.Errorf("refused uploads caused %d appends and %d catalog records; expected none", appendCount, len(c.records))
		}
		expectStore(t, g, c.generateFile(0, 100), true)
	})
}

func TestAdmissionMetricsCountWaitsAndQueueLengths(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		resume, release := exhaustReadCredit(t, g), exhaustUploadSlots(t, g)
		synctest.Wait()
		// The gauges must refer to the replaced queues.
		registry := prometheus.NewRegistry()
		g.metrics = newMetrics(g)
		testutil.RequireNoError(t, g.metrics.registerCollectors(registry))
		expectSeries := func(expected ...string) {
			t.Helper()
			synctest.Wait()
			response := httptest.NewRecorder()
			promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			var actual []string
			for line := range strings.Lines(response.Body.String()) {
				if series, ok := strings.CutPrefix(line, "holdfast_gateway_admission_"); ok {
					actual = append(actual, strings.TrimSpace(series))
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the admission series are %q; expected %q", actual, expected)
			}
		}
		expectRead(t, g, c.addFile(10, 100, 1), ErrOverloaded)
		expectUploadRefusals(t, c, g, 100)
		var requests sync.WaitGroup
		requests.Go(func() { expectRead(t, g, c.addFile(11, 100, 1), nil) })
		requests.Go(func() { expectRead(t, g, c.addFile(12, 100, 1), nil) })
		requests.Go(func() { expectStore(t, g, c.generateFile(13, 100), true) })
		expectSeries("waiting_reads 2", "waiting_uploads 1", `waits_total{kind="read",result="deadline"} 1`,
			`waits_total{kind="upload",result="deadline"} 1`, `waits_total{kind="upload",result="queue_full"} 1`)
		time.Sleep(time.Millisecond)
		resume()
		release()
		requests.Wait()
		// This upload does not wait.
		expectStore(t, g, c.generateFile(14, 100), true)
		expectSeries("waiting_reads 0", "waiting_uploads 0", `waits_total{kind="read",result="admitted"} 2`, `waits_total{kind="read",result="deadline"} 1`,
			`waits_total{kind="upload",result="admitted"} 1`, `waits_total{kind="upload",result="deadline"} 1`, `waits_total{kind="upload",result="queue_full"} 1`)
	})
}

func TestOnlyAnotherGatewayIsRefusedEarly(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		shared, video, resume := c.addFile(1, 1000, 1), c.addFile(2, 300_000, 1), exhaustReadCredit(t, g)
		var readers sync.WaitGroup
		readers.Go(func() {
			if _, _, err := g.serveSegment(t.Context(), &wire.ReadSegmentRequest{Sha256: shared.sha256[:], Length: 1000}, nil); err == nil {
				t.Error("another gateway's request was not refused")
			}
		})
		time.Sleep(maxSegmentWait / 2)
		readers.Go(func() { expectRead(t, g, shared, nil) })
		time.AfterFunc(5*maxSegmentWait, resume)
		content, err := g.ReadRange(t.Context(), video.sha256, 0, -1, true)
		readers.Wait()
		testutil.RequireNoError(t, err)
		content.Close()
	})
}
