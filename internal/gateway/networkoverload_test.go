package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	networkPeerCount = 30
	networkFileBytes = 60_000
	// networkCapacity is in reads a second.
	networkCapacity = 400
)

// networkLoad is small uncached reads of peers that are 40 ms away.
type networkLoad struct {
	gateway   *Gateway
	files     []testFile
	readCount int
	readers   sync.WaitGroup
}

type readCounts struct{ offered, timely, refused, refusedLate atomic.Int64 }

// newNetworkLoad calls delayResponse before each response.
func newNetworkLoad(c *mockCluster, g *Gateway, delayResponse func(peerIndex int)) *networkLoad {
	l := &networkLoad{gateway: g}
	for index, peer := range c.peers {
		peer.latency.Store(int64(40 * time.Millisecond))
		wire.Read.HandleWithPayload(peer.mux, func(ctx context.Context, request *wire.ReadRequest, payload []byte) (*wire.ReadResponse, []byte, error) {
			delayResponse(index)
			return peer.handleRead(ctx, request, payload)
		})
	}
	for seed := range uint64(30 * networkPeerCount) {
		l.files = append(l.files, c.addFile(seed, networkFileBytes, 1+seed%networkPeerCount))
	}
	return l
}

func (l *networkLoad) offerReads(t *testing.T, rate int, duration time.Duration) *readCounts {
	counts := new(readCounts)
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
		file, startedAt := l.files[l.readCount%len(l.files)], time.Now()
		l.readCount++
		counts.offered.Add(1)
		l.readers.Go(func() {
			switch _, err := readRange(t.Context(), l.gateway, file, 0, -1); {
			case err == nil && time.Since(startedAt) <= l.gateway.reader.ComputeDeadline(networkFileBytes):
				counts.timely.Add(1)
			case err == nil:
			case !errors.Is(err, ErrOverloaded) || !strings.Contains(err.Error(), "network"):
				t.Errorf("a read returned %v; expected %v for the network", err, ErrOverloaded)
			case time.Since(startedAt) > time.Second:
				counts.refusedLate.Add(1)
			default:
				counts.refused.Add(1)
			}
		})
	}
	return counts
}

func TestCongestedNetworkKeepsItsGoodputAndRecovers(t *testing.T) {
	runSimulation(t, networkPeerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var mutex sync.Mutex
		var freeAt time.Time
		l := newNetworkLoad(c, g, func(int) {
			mutex.Lock()
			delay := max(time.Until(freeAt), 0) + time.Second/networkCapacity
			freeAt = time.Now().Add(delay)
			mutex.Unlock()
			time.Sleep(delay)
		})
		const seconds = 4
		before := l.offerReads(t, networkCapacity/2, 2*time.Second)
		onset := l.offerReads(t, networkCapacity*5/2, 5*time.Second)
		during := l.offerReads(t, networkCapacity*5/2, seconds*time.Second)
		l.offerReads(t, networkCapacity/2, 2*time.Second)
		after := l.offerReads(t, networkCapacity/2, 2*time.Second)
		l.readers.Wait()
		timely, refused := during.timely.Load(), during.refused.Load()
		t.Logf("at the onset %d of %d reads were in time, and then %d of %d", onset.timely.Load(), onset.offered.Load(), timely, during.offered.Load())
		if timely < seconds*networkCapacity*9/10 || timely+refused != during.offered.Load() {
			t.Errorf("%d reads were refused within 1 s; expected 90%% of %d in time, and all others refused", refused, seconds*networkCapacity)
		}
		if missCount := before.offered.Load() - before.timely.Load() + after.offered.Load() - after.timely.Load(); missCount > 0 {
			t.Errorf("%d reads missed before and after the overload; expected 0", missCount)
		}
		time.Sleep(time.Minute)
	})
}

func TestSlowHoldersAreNoCongestedNetwork(t *testing.T) {
	runSimulation(t, networkPeerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var isSlow atomic.Bool
		l := newNetworkLoad(c, g, func(peerIndex int) {
			if isSlow.Load() && peerIndex%3 > 0 {
				time.Sleep(300*time.Millisecond + rand.N(500*time.Millisecond))
			}
		})
		l.offerReads(t, networkCapacity, time.Second)
		isSlow.Store(true)
		counts := l.offerReads(t, 2*networkCapacity, 5*time.Second)
		if l.readers.Wait(); counts.timely.Load() != counts.offered.Load() {
			t.Errorf("%d of %d reads were in time; expected all", counts.timely.Load(), counts.offered.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestLongerRouteIsNoCongestedNetwork(t *testing.T) {
	runSimulation(t, networkPeerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		l := newNetworkLoad(c, g, func(int) {})
		l.offerReads(t, networkCapacity, time.Second)
		for _, peer := range c.peers {
			peer.latency.Store(int64(300 * time.Millisecond))
		}
		l.offerReads(t, 2*networkCapacity, 10*time.Second)
		counts := l.offerReads(t, 2*networkCapacity, 2*time.Second)
		if l.readers.Wait(); counts.timely.Load() != counts.offered.Load() {
			t.Errorf("%d of %d reads were in time; expected all", counts.timely.Load(), counts.offered.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestLongerRouteGetsNoReadRefusedBesideLongReads(t *testing.T) {
	runSimulation(t, networkPeerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// Each read of the first peer's files stays in flight for 8 s.
		l := newNetworkLoad(c, g, func(peerIndex int) {
			if peerIndex == 0 {
				time.Sleep(8 * time.Second)
			}
		})
		l.offerReads(t, networkCapacity, 9*time.Second)
		for _, peer := range c.peers {
			peer.latency.Store(int64(340 * time.Millisecond))
		}
		counts := l.offerReads(t, networkCapacity, 8*time.Second)
		if l.readers.Wait(); counts.refused.Load()+counts.refusedLate.Load() > 0 {
			t.Errorf("%d of %d reads were refused; expected 0", counts.refused.Load()+counts.refusedLate.Load(), counts.offered.Load())
		}
		t.Logf("%d of %d reads were in time", counts.timely.Load(), counts.offered.Load())
		time.Sleep(time.Minute)
	})
}
