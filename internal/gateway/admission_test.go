package gateway

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	blockowner "github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// overloadCount is enough waiting requests to overload a class.
const overloadCount = 100

// exhaustCPU makes a gateway that has had no request appear out of CPU time until resume is called.
func exhaustCPU(t *testing.T, g *Gateway) (resume func()) {
	marker := make(chan struct{})
	g.awaitMarker = func() { <-marker }
	resume = sync.OnceFunc(func() { close(marker) })
	t.Cleanup(resume)
	for startedAt := time.Now(); time.Since(startedAt) == 0; {
		permit := g.admission.NewPermit(1 << 20)
		testutil.RequireNoError(t, permit.Admit(t.Context(), admission.ClassHit, false))
	}
	return resume
}

func TestGatewayWithoutCPUTimeRefusesQuicklyAndNamesTheCause(t *testing.T) {
	runSimulation(t, 3, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		registry := prometheus.NewRegistry()
		testutil.RequireNoError(t, g.metrics.registerCollectors(registry))
		expectSeries := func(expected ...string) {
			t.Helper()
			response := httptest.NewRecorder()
			promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			for _, series := range expected {
				if !strings.Contains(response.Body.String(), "holdfast_gateway_admission_"+series+"\n") {
					t.Errorf("the metrics lack %s", series)
				}
			}
		}
		resume := exhaustCPU(t, g)
		expectRead(t, g, c.generateFile(1000, 10), ErrNotFound)
		startedAt := time.Now()
		expectRefusal := func(err error, timeout time.Duration) {
			if !errors.Is(err, ErrOverloaded) || !strings.Contains(err.Error(), "CPU") || time.Since(startedAt) > timeout {
				t.Errorf("a request returned %v after %v; expected %v for CPU time within %v", err, time.Since(startedAt), ErrOverloaded, timeout)
			}
		}
		var requests sync.WaitGroup
		for seed := range uint64(overloadCount) {
			file := c.addFile(seed, 1000, 1)
			requests.Go(func() {
				_, err := readRange(t.Context(), g, file, 0, -1)
				expectRefusal(err, time.Second)
			})
			requests.Go(func() {
				_, err := g.Receive(t.Context(), iotest.ErrReader(errors.New("the body was read")), 3<<20)
				// The first uploads of an overload wait longer, because they may be a batch.
				expectRefusal(err, 2*time.Second)
			})
		}
		time.Sleep(100 * time.Millisecond)
		expectSeries(`waiting{kind="read"} 100`, `waiting{kind="upload"} 100`)
		requests.Wait()
		expectSeries(`waiting{kind="read"} 0`, `waits_total{kind="read",result="refused"} 100`, `waits_total{kind="upload",result="refused"} 100`)
		if appendCount := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }); c.countReads() > 0 || appendCount > 0 {
			t.Errorf("refused requests caused %d reads and %d appends; expected none", c.countReads(), appendCount)
		}
		resume()
		synctest.Wait()
		expectRead(t, g, c.addFile(1001, 1000, 1), nil)
		expectStore(t, g, c.generateFile(1002, 100), true)
	})
}

func TestFewRequestsAreInTimeWithoutCPUTime(t *testing.T) {
	runSimulation(t, 3, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		exhaustCPU(t, g)
		for _, size := range []int{1000, 1500_000} {
			startedAt := time.Now()
			if expectRead(t, g, c.addFile(uint64(size), size, 1), nil); time.Since(startedAt) > g.reader.ComputeDeadline(int64(size))/2 {
				t.Errorf("a read of %d bytes took %v; expected at most half of its time", size, time.Since(startedAt))
			}
		}
		expectStore(t, g, c.generateFile(1, 100), true)
	})
}

func TestOwnerWithoutCPUTimeRefusesNoOtherGateway(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		exhaustCPU(t, owner)
		g := c.startForwardingGateway(t, owner)
		var readers sync.WaitGroup
		for seed := range uint64(overloadCount) {
			file := c.addFile(seed, 1000, 1)
			readers.Go(func() { expectRead(t, g, file, nil) })
		}
		if readers.Wait(); owner.metrics.fetchedBytes.total.Load() != c.countReadBytes() {
			t.Errorf("the owner fetched %d of %d bytes; expected all", owner.metrics.fetchedBytes.total.Load(), c.countReadBytes())
		}
	})
}

func TestHitsAreServedWhileUplinksAreOverloaded(t *testing.T) {
	runSimulation(t, 12, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		g := c.startForwardingGateway(t, owner)
		var cachedFiles []testFile
		for seed := range uint64(20) {
			cachedFiles = append(cachedFiles, c.addFile(1000+seed, 300_000, 1))
			expectRead(t, owner, cachedFiles[seed], nil)
		}
		l := newLinkLoad(t, c, g)
		l.gateways = l.gateways[1:]
		l.addFiles(c, 100)
		// This gateway caches nothing, and the owner has only cachedFiles.
		g = l.gateways[0]
		g.reader.GetOwner = func(key uint64) link.Caller {
			if slices.ContainsFunc(cachedFiles, func(file testFile) bool { return blockowner.ComputeKey(file.sha256, 0) == key }) {
				return c.getGateway(owner.address)
			}
			return nil
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { l.offerReads(t.Context(), 5, 10*time.Second, &readers) })
		time.Sleep(8 * time.Second)
		// The series exists if a read was dropped since the last call.
		hasDroppedRead := func() bool { return g.metrics.admissionWaits.DeleteLabelValues("read", admission.ResultDropped) }
		saturatedCount := 0
		for _, file := range cachedFiles {
			hasDroppedRead()
			isSaturated := false
			for end := time.Now().Add(time.Second); !isSaturated && time.Now().Before(end); isSaturated = hasDroppedRead() {
				time.Sleep(time.Millisecond)
			}
			startedAt := time.Now()
			if expectRead(t, g, file, nil); time.Since(startedAt) > 10*time.Millisecond {
				t.Errorf("a hit at the owner took %v; expected at most 10ms", time.Since(startedAt))
			} else if isSaturated {
				saturatedCount++
			}
			time.Sleep(50 * time.Millisecond)
		}
		if t.Log(saturatedCount, "hits were served during saturation"); saturatedCount == 0 {
			t.Error("no hit was served within 1ms of a dropped read; expected at least one")
		}
	})
}

func TestGalleryOnSlowUplinksLoadsCompletely(t *testing.T) {
	runSimulation(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const uplink = 125_000
		for _, peer := range c.peers {
			peer.uplink.Store(uplink)
			peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: uplink}
		}
		for page := range uint64(2) {
			ctx := admission.WithClient(t.Context(), &net.TCPAddr{}, true)
			var readers sync.WaitGroup
			for index := range uint64(100) {
				file := c.addFile(100*page+index, 300_000, 1+index%12, 1+(index+5)%12)
				readers.Go(func() {
					if _, err := readRange(ctx, g, file, 0, -1); err != nil {
						t.Errorf("photo %d of page %d: %v", index, page, err)
					}
				})
			}
			readers.Wait()
		}
		time.Sleep(time.Minute)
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
