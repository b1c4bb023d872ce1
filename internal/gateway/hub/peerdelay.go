package hub

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Between minDelaySamplePeers and maxDelaySamplePeers peers decide whether this gateway's own link has a queue.
const minDelaySamplePeers, maxDelaySamplePeers = 3, 9

// recordRoundTrip keeps the shortest round trip of a session. Of two concurrent samples the larger may remain.
func (s *session) recordRoundTrip(roundTrip time.Duration) {
	if sample, least := max(int64(roundTrip), 1), s.minRoundTrip.Load(); least == 0 || sample < least {
		s.minRoundTrip.Store(sample)
	}
}

// arePeersLate reports whether two thirds of some random peers answer threshold later than at best. Their modems' queues
// are independent of each other, and this gateway's link is common to them.
func (h *Hub) arePeersLate(ctx context.Context, threshold time.Duration) bool {
	var sample []*session
	for s := range h.iterateSessions {
		if s.minRoundTrip.Load() > 0 && !s.isOverdue.Load() {
			sample = append(sample, s)
		}
	}
	rand.Shuffle(len(sample), func(left, right int) { sample[left], sample[right] = sample[right], sample[left] })
	sample = sample[:min(len(sample), maxDelaySamplePeers)]
	var lateCount atomic.Int64
	var pings sync.WaitGroup
	for _, s := range sample {
		pings.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(s.minRoundTrip.Load())+threshold)
			defer cancel()
			if s.conn.Ping(ctx) != nil && ctx.Err() != nil {
				lateCount.Add(1)
			}
		})
	}
	pings.Wait()
	return len(sample) >= minDelaySamplePeers && 3*int(lateCount.Load()) >= 2*len(sample)
}
