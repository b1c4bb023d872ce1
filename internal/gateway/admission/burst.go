package admission

import (
	"context"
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
// are admitted or refused together. The controller's mutex guards its fields, and its methods accept nil.
type burst struct {
	key         uint64
	startedAt   time.Time
	length      int64
	memberCount int
	// The burst itself holds withheldBytes of its window.
	window        *semaphore.Weighted
	withheldBytes int64
	// admittedCount excludes hits. hasBegun is set with the first, and hasRefusal with the first refusal.
	admittedCount        int
	hasBegun, hasRefusal bool
}

func (b *burst) recordAdmission() {
	if b != nil {
		b.admittedCount, b.hasBegun = b.admittedCount+1, true
	}
}

// recordRefusal keeps the burst for the reads that have yet to arrive, even if the others leave it.
func (b *burst) recordRefusal(c *Controller) {
	if b == nil || b.hasRefusal {
		return
	}
	b.hasRefusal = true
	time.AfterFunc(burstTime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeBurst(b)
	})
}

// JoinBurst waits for room in the window of the visitor's burst, and fails only with the error of ctx. The wait ends when
// the request must start to be in time, so a response that the client does not read blocks no other.
func (p *Permit) JoinBurst(ctx context.Context) error {
	c, key := p.controller, getClient(ctx).burstKey
	if key == 0 {
		return nil
	}
	now := time.Now()
	c.mutex.Lock()
	b := c.bursts[key]
	if b == nil || now.Sub(b.startedAt) > burstTime {
		b = &burst{key: key, startedAt: now, window: semaphore.NewWeighted(maxBurstWindowBytes), withheldBytes: maxBurstWindowBytes - burstWindowBytes}
		b.window.TryAcquire(b.withheldBytes)
		c.bursts[key] = b
	}
	b.memberCount, b.length, p.burst = b.memberCount+1, b.length+p.sampleLength, b
	p.Deadline = now.Add(c.config.ComputeTimeout(b.length))
	c.mutex.Unlock()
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.finishedAt.IsZero() && p.waitTime+time.Since(p.finishedAt) < promptTime {
		growth := min(p.costBytes, b.withheldBytes)
		b.withheldBytes, p.windowBytes = b.withheldBytes-growth, p.windowBytes+growth
	}
	b.window.Release(p.windowBytes)
	b.memberCount, p.burst = b.memberCount-1, nil
	if b.memberCount == 0 && !b.hasRefusal {
		c.removeBurst(b)
	}
}

// removeBurst requires the mutex.
func (c *Controller) removeBurst(b *burst) {
	if c.bursts[b.key] == b {
		delete(c.bursts, b.key)
	}
}
