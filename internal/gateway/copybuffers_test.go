package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// sourceUplink sends a part in just under the time from which a source is slow.
const sourceUplink = 300_000

// sharedLink is the gateway's network: one queue for the responses of all peers.
type sharedLink struct {
	bytesPerSecond int64
	deliveredBytes atomic.Int64
	mutex          sync.Mutex
	emptyAt        time.Time
}

// enqueue returns the time until byteCount further bytes have arrived.
func (l *sharedLink) enqueue(byteCount int64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.emptyAt = time.Now().Add(max(time.Until(l.emptyAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond))
	return time.Until(l.emptyAt)
}

// startVerifications has each of the first sourceCount peers send one part repeatedly through l, until stop is called.
func (l *sharedLink) startVerifications(ctx context.Context, c *mockCluster, g *Gateway, sourceCount int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	file := c.addFile(1, peerwrite.PartBytes, 1)
	sealed := c.peers[0].getCopy(file.id)
	var jobs sync.WaitGroup
	for index, peer := range c.peers[:sourceCount] {
		wire.Locate.Handle(peer.mux, func(context.Context, *wire.LocateRequest) (*wire.LocateResponse, error) {
			time.Sleep(l.enqueue(0))
			return nil, nil
		})
		wire.Read.HandleWithPayload(peer.mux, func(context.Context, *wire.ReadRequest, []byte) (*wire.ReadResponse, []byte, error) {
			for range peerwrite.PartChunks {
				time.Sleep(crypt.SealedChunkSize*time.Second/sourceUplink + time.Duration(index)*100*time.Microsecond)
				l.enqueue(crypt.SealedChunkSize)
				l.deliveredBytes.Add(crypt.SealedChunkSize)
			}
			time.Sleep(l.enqueue(0))
			return nil, sealed, nil
		})
		jobs.Go(func() {
			for ctx.Err() == nil {
				copyTestFiles(ctx, g, peer.id, 0, file)
			}
		})
	}
	return func() {
		cancel()
		jobs.Wait()
		time.Sleep(time.Minute) // The mocks' messages in progress end.
	}
}

// measureLoad returns the link's bytes per second and its median delay, over a virtual duration.
func (l *sharedLink) measureLoad(duration time.Duration) (bytesPerSecond float64, delay time.Duration) {
	initialBytes := l.deliveredBytes.Load()
	var delays []time.Duration
	for start := time.Now(); time.Since(start) < duration; time.Sleep(33 * time.Millisecond) {
		delays = append(delays, l.enqueue(0))
	}
	slices.Sort(delays)
	return float64(l.deliveredBytes.Load()-initialBytes) / duration.Seconds(), delays[len(delays)/2]
}

func TestRepairBuffersGrowToTheirMemoryLimit(t *testing.T) {
	const sourceCount, bufferBytes = 200, 224 << 20
	runSimulation(t, sourceCount+2, Config{RepairBufferBytes: bufferBytes}, func(t *testing.T, c *mockCluster, g *Gateway) {
		network := &sharedLink{bytesPerSecond: 10e9}
		defer network.startVerifications(t.Context(), c, g, sourceCount)()
		time.Sleep(3 * time.Second) // The clock is virtual.
		if buffered := g.copier.GetBufferedBytes(); buffered < bufferBytes*7/10 || buffered > bufferBytes*3/4 {
			t.Errorf("%d bytes are buffered; expected three quarters of %d", buffered, bufferBytes)
		}
		if capacity, _ := g.copier.GetCopyCapacity(t.Context(), nil); capacity.TransferCount < 168 || capacity.TransferCount > 2*168 {
			t.Errorf("transfer_count is %d; expected a little over the 168 jobs that have a buffer", capacity.TransferCount)
		}
		start := time.Now()
		response := copyWithUrgency(t.Context(), g, c.addFile(2, 3*peerwrite.PartBytes, sourceCount+1), sourceCount+2, true, sourceCount+1)
		if len(response.GetGenerations()) == 0 || time.Since(start) > 100*time.Millisecond {
			t.Errorf("the last copy returned %v after %v; expected no wait for a buffer", response, time.Since(start))
		}
	})
}

func TestRepairKeepsTheQueueOfTheGatewaysNetworkShort(t *testing.T) {
	const sourceCount, linkBytesPerSecond = 120, 12e6
	runSimulation(t, sourceCount, Config{RepairBufferBytes: 1 << 30}, func(t *testing.T, c *mockCluster, g *Gateway) {
		network := &sharedLink{bytesPerSecond: linkBytesPerSecond}
		defer network.startVerifications(t.Context(), c, g, sourceCount)()
		time.Sleep(20 * time.Second) // The clock is virtual.
		rate, delay := network.measureLoad(30 * time.Second)
		capacity, _ := g.copier.GetCopyCapacity(t.Context(), nil)
		if rate < 0.6*linkBytesPerSecond || delay > 60*time.Millisecond || capacity.TransferCount > sourceCount/2 {
			t.Errorf("the link carries %.0f bytes/s with a delay of %v, and transfer_count is %d; expected most of %.0f, at most 60ms and about 40",
				rate, delay, capacity.TransferCount, linkBytesPerSecond)
		}
		t.Log(rate, delay, capacity)
	})
}
