package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A burst takes the reads that arrive within burstTime of its first, so a proxy's steady stream forms many.
	burstTime = 500 * time.Millisecond
	// A burst's window bounds its reads that are being loaded or sent. It starts at burstWindowBytes, and grows by each
	// read that waited for admission and for its client for less than promptTime together.
	burstWindowBytes    = 16 << 20
	maxBurstWindowBytes = 64 << 20
	promptTime          = 100 * time.Millisecond
)

// burst is the reads that a visitor sends at once, such as a page's photos. They are due when all of their bytes are, and
// are admitted or refused together. The table's mutex guards its fields other than the flags.
type burst struct {
	key         uint64
	startedAt   time.Time
	length      int64
	memberCount atomic.Int64
	// The burst itself holds withheldBytes of its window.
	window        *semaphore.Weighted
	withheldBytes int64
	// hasBegun is set when an uncached read starts, hasDelivered when one succeeds, and hasRefusal with the first refusal.
	hasBegun, hasDelivered, hasRefusal atomic.Bool
}

// burstTable has each visitor's latest burst. Its mutex may be taken under the controller's.
type burstTable struct {
	mutex   sync.Mutex
	entries map[uint64]*burst
}

// recordRefusal keeps b, which may be nil, for the reads that have yet to arrive, even if the others leave it.
func (t *burstTable) recordRefusal(b *burst) {
	if b == nil || b.hasRefusal.Swap(true) {
		return
	}
	time.AfterFunc(burstTime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeBurst(b)
	})
}

// removeBurst requires the mutex.
func (t *burstTable) removeBurst(b *burst) {
	if t.entries[b.key] == b {
		delete(t.entries, b.key)
	}
}

// JoinBurst waits for room in the window of the visitor's burst, and fails only with the error of ctx. The wait ends when
// the request must start to be in time, so a response that the client does not read blocks no other.
func (p *Permit) JoinBurst(ctx context.Context) error {
	c, key := p.controller, getClient(ctx).burstKey
	if key == 0 {
		return nil
	}
	now := time.Now()
	c.bursts.mutex.Lock()
	b := c.bursts.entries[key]
	if b == nil || now.Sub(b.startedAt) > burstTime {
		b = &burst{key: key, startedAt: now, window: semaphore.NewWeighted(maxBurstWindowBytes), withheldBytes: maxBurstWindowBytes - burstWindowBytes}
		b.window.TryAcquire(b.withheldBytes)
		c.bursts.entries[key] = b
	}
	if b.length, p.burst = b.length+p.length, b; b.memberCount.Add(1) == 1 {
		c.transferCount.Add(1)
	}
	p.Deadline = now.Add(c.config.ComputeTimeout(b.length))
	c.bursts.mutex.Unlock()
	if !b.window.TryAcquire(p.costBytes) {
		waitCtx, cancel := context.WithDeadline(ctx, p.Deadline.Add(-p.timeout))
		defer cancel()
		if b.window.Acquire(waitCtx, p.costBytes) != nil {
			return ctx.Err()
		}
	}
	p.windowBytes = p.costBytes
	return nil
}

func (p *Permit) leaveBurst() {
	c, b := p.controller, p.burst
	c.bursts.mutex.Lock()
	defer c.bursts.mutex.Unlock()
	if !p.finishedAt.IsZero() && p.waitTime+time.Since(p.finishedAt) < promptTime {
		growth := min(p.costBytes, b.withheldBytes)
		b.withheldBytes, p.windowBytes = b.withheldBytes-growth, p.windowBytes+growth
	}
	b.window.Release(p.windowBytes)
	if p.burst = nil; b.memberCount.Add(-1) > 0 {
		return
	}
	if c.transferCount.Add(-1); !b.hasRefusal.Load() {
		c.bursts.removeBurst(b)
	}
}
