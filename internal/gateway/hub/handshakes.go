package hub

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxActiveHandshakes keeps a processor busy at a round trip of 100 ms.
	maxActiveHandshakes = 256
	// maxQueuedHandshakes is below link.Serve's limit, so that servers can connect while the queue is full.
	maxQueuedHandshakes = 8192
	// handshakeQueueTimeout leaves 3 s of an earlier release's connect timeout for the handshake and Hello.
	handshakeQueueTimeout = 7 * time.Second
	// handshakeSlotTimeout ends a slow client's use of a slot. Its handshake continues.
	handshakeSlotTimeout = time.Second

	// The peers that lose a gateway replace their links at one in reconnectInterval, within maxSpreadIntervals heartbeat intervals.
	reconnectInterval  = 2 * time.Millisecond
	maxSpreadIntervals = 2
)

// handshakeQueue admits the peers' handshakes in arrival order, before their key exchange. A gateway therefore spends
// no CPU time on one that would exceed its client's timeout. It is safe for concurrent use.
type handshakeQueue struct {
	slots       *semaphore.Weighted
	queuedCount atomic.Int64
}

// queueHandshakes makes the handshakes of config pass a new queue, and returns config.
func queueHandshakes(config *tls.Config) *tls.Config {
	queue := &handshakeQueue{slots: semaphore.NewWeighted(maxActiveHandshakes)}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != "" { // Only servers and operators send a name. A false claim gains nothing but an earlier handshake.
			return nil, nil
		}
		return nil, queue.waitForSlot(hello.Context())
	}
	return config
}

// waitForSlot takes a slot until handshakeCtx ends, which crypto/tls does with the handshake.
func (q *handshakeQueue) waitForSlot(handshakeCtx context.Context) error {
	defer q.queuedCount.Add(-1)
	if q.queuedCount.Add(1) > maxQueuedHandshakes {
		return fmt.Errorf("%d handshakes are queued", maxQueuedHandshakes)
	}
	queueCtx, cancel := context.WithTimeout(handshakeCtx, handshakeQueueTimeout)
	defer cancel()
	if err := q.slots.Acquire(queueCtx, 1); err != nil {
		return fmt.Errorf("wait for one of %d handshake slots: %w", maxActiveHandshakes, err)
	}
	releaseSlot := sync.OnceFunc(func() { q.slots.Release(1) })
	timer := time.AfterFunc(handshakeSlotTimeout, releaseSlot)
	context.AfterFunc(handshakeCtx, func() {
		timer.Stop()
		releaseSlot()
	})
	return nil
}

// computeReconnectSpread returns the reconnect_spread_ms of wire.PingRequest, for a gateway with peerCount peers.
func computeReconnectSpread(peerCount int, heartbeatInterval time.Duration) time.Duration {
	return min(time.Duration(peerCount)*reconnectInterval, maxSpreadIntervals*heartbeatInterval)
}
