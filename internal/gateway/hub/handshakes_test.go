package hub

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The processor of this test shares 1,000 handshakes a second among the active ones. Without the queue, 20,000 would
// all exceed their timeout of 10 s.
func TestEveryAdmittedHandshakeFinishesBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &handshakeQueue{slots: semaphore.NewWeighted(maxActiveHandshakes)}
		var activeCount, finishedCount, lateCount atomic.Int64
		var clients sync.WaitGroup
		for range 20_000 {
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if queue.waitForSlot(ctx) != nil {
					return
				}
				defer activeCount.Add(-1)
				if time.Sleep(time.Duration(activeCount.Add(1)) * time.Millisecond); ctx.Err() != nil {
					lateCount.Add(1)
				}
				finishedCount.Add(1)
			})
		}
		clients.Wait()
		if count := finishedCount.Load(); lateCount.Load() > 0 || count < 6000 || count > maxActiveHandshakes+maxQueuedHandshakes {
			t.Errorf("%d handshakes finished, %d of them late; expected at least 6000, none late, and no more than the queue holds", count, lateCount.Load())
		}
	})
}

// mutedSocket sends only its first write, which is the ClientHello.
type mutedSocket struct {
	net.Conn
	hasWritten bool
}

func (s *mutedSocket) Write(data []byte) (int, error) {
	if s.hasWritten {
		return len(data), nil
	}
	s.hasWritten = true
	return s.Conn.Write(data)
}

func TestSlowHandshakesDelayPeersBrieflyAndServersNotAtAll(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		address, peerTLS := c.gateways[0].proxy.GetAddress(), identity.NewPeerTLS(c.authority.GetPublicKey(), nil, nil)
		measureDial := func(config *tls.Config, isMuted bool) time.Duration {
			start := time.Now()
			conn, err := link.Dial(t.Context(), address, config, link.Options{DialSocket: func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := c.network.Dial(ctx, address)
				if isMuted {
					socket = &mutedSocket{Conn: socket}
				}
				return socket, err
			}})
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return time.Since(start)
		}
		for index := range 2 * maxActiveHandshakes {
			// The first half finishes, and so frees its slots.
			if delay := measureDial(peerTLS, index >= maxActiveHandshakes); delay > 0 {
				t.Fatalf("handshake %d waited %v; expected a free slot", index, delay)
			}
		}
		start := time.Now()
		_, err := wire.Probe.Call(t.Context(), livenesstest.NewPoolOn(t, c.network, c.authority).Get(address), &wire.Empty{})
		if delay := time.Since(start); err != nil || delay > 0 {
			t.Errorf("a server's first call took %v and returned %v; expected no delay", delay, err)
		}
		if delay := measureDial(peerTLS, false); delay != handshakeSlotTimeout {
			t.Errorf("a peer's handshake waited %v; expected %v", delay, handshakeSlotTimeout)
		}
	})
}
