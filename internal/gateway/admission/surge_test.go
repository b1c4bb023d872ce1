package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestClientsThatRetryRefusalsAtOnceLeaveCPUTimeForAdmittedReads(t *testing.T) {
	const readTime, clientCount, seconds = 200 * time.Microsecond, 4096, 4
	var results outcomes
	synctest.Test(t, func(t *testing.T) {
		// Each client sends its next read after the last one's response, and a refusal costs half of a read.
		var processor fifoServer
		var clients sync.WaitGroup
		c, end := newTestController(processor.awaitMarker), time.Now().Add(seconds*time.Second)
		for range clientCount {
			clients.Go(func() {
				for time.Now().Before(end) {
					processor.consumeTime(readTime / 2)
					results.runRequest(t.Context(), c, ClassRead, 60_000, func() { processor.consumeTime(readTime / 2) })
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
	var symptom error
	if count, capacity := results.timely.Load(), int64(seconds*time.Second/readTime); count < capacity/2 {
		symptom = fmt.Errorf("%d reads were in time; expected at least half of %d", count, capacity)
	}
	testutil.ExpectFailure(t, "clients that retry refusals at once take the CPU time of admitted reads", symptom)
}

// packetLimitedGateway has idle processors, and a link that delivers one inbound packet for each packetTime. Its clients
// open a connection whenever none is idle.
type packetLimitedGateway struct {
	*Controller
	link                fifoServer
	idleConnectionCount atomic.Int64
}

const (
	// A read needs the request, the responses of a lookup, an owner and a holder, and the client's acknowledgement.
	upstreamPacketCount = 3
	linkReadCapacity    = 1000
	packetTime          = time.Second / linkReadCapacity / (upstreamPacketCount + 2)
	// A new connection adds a SYN, the handshake's ACK, and an immediate ACK of the first response.
	dialPacketCount = 3
)

func (g *packetLimitedGateway) serveRead(ctx context.Context, results *outcomes) {
	results.offered.Add(1)
	deadline := time.Now().Add(computeTimeout(8 << 10))
	if g.idleConnectionCount.Add(-1) < 0 {
		g.idleConnectionCount.Add(1)
		g.link.consumeTime(dialPacketCount * packetTime)
	}
	g.link.consumeTime(packetTime)
	if g.CheckRead(ctx, func() bool { return false }) == nil {
		g.link.consumeTime(packetTime)
		new(outcomes).runRequest(ctx, g.Controller, ClassRead, 8<<10, func() {
			for range upstreamPacketCount - 1 {
				g.link.consumeTime(packetTime)
			}
			if time.Sleep(50 * time.Millisecond); time.Now().Before(deadline) {
				results.timely.Add(1)
			}
		})
	}
	g.idleConnectionCount.Add(1)
	g.link.consumeTime(packetTime)
}

func TestSurgeOnPacketLimitedLinkKeepsGoodput(t *testing.T) {
	const normalRate, seconds = 0.8 * linkReadCapacity, 10
	var before, surge outcomes
	synctest.Test(t, func(t *testing.T) {
		g := &packetLimitedGateway{Controller: newTestController(func() {})}
		g.idleConnectionCount.Store(100)
		ctx := t.Context()
		startDelayReports(t, g.Controller, &g.link)
		var requests sync.WaitGroup
		offerRequests(&requests, normalRate, 5*time.Second, func() { g.serveRead(ctx, new(outcomes)) })
		offerRequests(&requests, normalRate, time.Second, func() { g.serveRead(ctx, &before) })
		offerRequests(&requests, 1.5*normalRate, seconds*time.Second, func() { g.serveRead(ctx, &surge) })
		requests.Wait()
		time.Sleep(time.Second)
	})
	if before.timely.Load() != before.offered.Load() {
		t.Fatalf("%d of %d reads were in time before the surge; expected all", before.timely.Load(), before.offered.Load())
	}
	var symptom error
	if count := surge.timely.Load(); count < 0.9*normalRate*seconds {
		symptom = fmt.Errorf("%d reads were in time during the surge; expected 90%% of %v", count, normalRate*seconds)
	}
	testutil.ExpectFailure(t, "a surge that saturates a gateway's network lowers its goodput", symptom)
}
