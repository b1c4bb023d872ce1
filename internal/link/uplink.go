package link

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

const (
	// A quantum is the bytes of one turn on the uplink: 10 ms of its rate, within these limits.
	quantaPerSecond = 100
	minQuantum      = 1 << 10
	// The bucket holds 40 ms of the rate, which covers late timers, and at least two quanta.
	burstsPerSecond = 25
	minUplinkDelay  = time.Millisecond
)

// QuietBytes is what an uplink could have sent during a silence before its owner should be probed. A very slow uplink
// sends in bursts that are far apart, and answers to probes must not take a large share of it.
const QuietBytes = 2 * minQuantum

// Uplink is a token bucket over the TLS records that several connections send.
//
// Bulk data is sent one quantum at a time while the balance is not negative. Control frames and small messages may
// overdraw the balance by a further burst, so they do not wait for bulk data, which repays the debt.
type Uplink struct {
	rate, burst                float64
	quantum                    int
	queuedBytes, deferredBytes atomic.Int64

	mu        sync.Mutex
	tokens    float64
	updatedAt time.Time
	turnCount int64
	// lastDeadlineTurn is the last turn of any share with a deadline.
	lastDeadlineTurn int64
	waiters          []*uplinkShare
}

// uplinkShare is one connection's state in an Uplink, whose mutex guards it.
type uplinkShare struct {
	wake         chan struct{}
	lastTurn     int64
	isBackground bool
	deadline     time.Time
}

// NewUplink returns an Uplink of the given rate. With a rate of 0, it only counts queued bytes.
func NewUplink(bytesPerSecond int64) *Uplink {
	quantum := min(max(bytesPerSecond/quantaPerSecond, minQuantum), maxBatchSize)
	burst := float64(max(bytesPerSecond/burstsPerSecond, 2*quantum))
	return &Uplink{rate: float64(bytesPerSecond), burst: burst, quantum: int(quantum), tokens: burst, updatedAt: time.Now()}
}

// GetQueuedBytes returns the foreground message bytes that wait to be sent. It returns 0 for a nil Uplink.
func (u *Uplink) GetQueuedBytes() int64 {
	if u == nil {
		return 0
	}
	return u.queuedBytes.Load()
}

// GetDeferredBytes returns the part of GetQueuedBytes whose deadlines were at least DeferredDeadline away.
func (u *Uplink) GetDeferredBytes() int64 { return u.deferredBytes.Load() }

func (u *Uplink) isLimited() bool { return u != nil && u.rate > 0 }

// send either calls fill, charges the byte count that it returns and returns 0, or returns when to try again.
// A share that must wait keeps its rank among the waiters until its next send or withdraw.
func (u *Uplink) send(share *uplinkShare, waiting demand, now time.Time, fill func(budget int, allowBulk bool) int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now.After(u.updatedAt) {
		u.tokens = min(u.tokens+now.Sub(u.updatedAt).Seconds()*u.rate, u.burst)
		u.updatedAt = now
	}
	share.isBackground, share.deadline = !waiting.foreground, waiting.deadline
	bulkTokens := 0.0
	if share.isBackground && u.getRank(share) > u.turnCount {
		// A foreground share is no waiter while it writes. Tokens accumulate only if it does not need them.
		bulkTokens = 2 * minUplinkDelay.Seconds() * u.rate
	}
	requiredTokens := bulkTokens
	if waiting.urgent {
		requiredTokens = -u.burst - float64(u.quantum)
	}
	allowBulk := waiting.hasBulk() && u.tokens >= bulkTokens && u.isNext(share)
	if !allowBulk && (!waiting.urgent || u.tokens < requiredTokens) {
		if waiting.hasBulk() && !slices.Contains(u.waiters, share) {
			u.waiters = append(u.waiters, share)
		}
		return max(time.Duration((requiredTokens-u.tokens)/u.rate*float64(time.Second)), minUplinkDelay)
	}
	budget := u.quantum
	if allowBulk && len(u.waiters) == 0 {
		budget += int(u.tokens) // The following turns would start at once, each with a write of its own.
	}
	u.tokens -= float64(fill(budget, allowBulk))
	if allowBulk {
		u.turnCount++
		share.lastTurn = u.turnCount
		if !share.deadline.IsZero() {
			u.lastDeadlineTurn = u.turnCount
		}
	}
	// The write may block on a paused remote side, so the share must not delay the others meanwhile.
	u.removeWaiter(share)
	return 0
}

// isNext reports whether no waiter precedes share. The least recently served share is first, and a share with only
// background data counts as served backgroundShare turns later. Shares with deadlines count as served together, and the
// earliest of them is first.
func (u *Uplink) isNext(share *uplinkShare) bool {
	return !slices.ContainsFunc(u.waiters, func(other *uplinkShare) bool {
		return cmp.Or(cmp.Compare(u.getRank(other), u.getRank(share)), other.deadline.Compare(share.deadline)) < 0
	})
}

func (u *Uplink) withdraw(share *uplinkShare) {
	if u.isLimited() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.removeWaiter(share)
	}
}

func (u *Uplink) removeWaiter(share *uplinkShare) {
	u.waiters = slices.DeleteFunc(u.waiters, func(other *uplinkShare) bool { return other == share })
	if u.tokens >= 0 {
		for _, other := range u.waiters {
			other.signal()
		}
	}
}

func (u *Uplink) getRank(share *uplinkShare) int64 {
	switch {
	case share.isBackground:
		return share.lastTurn + backgroundShare
	case !share.deadline.IsZero():
		return u.lastDeadlineTurn
	}
	return share.lastTurn
}

// signal ends a wait early. It does nothing for a connection without a rate limit, whose channel is nil.
func (s *uplinkShare) signal() { syncutil.Notify(s.wake) }

func (s *uplinkShare) wait(delay time.Duration, done <-chan struct{}) {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-s.wake:
	case <-done:
	}
}
