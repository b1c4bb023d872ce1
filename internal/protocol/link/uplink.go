package link

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link/congestion"
)

const (
	// A quantum is the bytes of one turn on the uplink: quantumDuration of its rate, in whole TCP segments.
	quantumDuration = 5 * time.Millisecond
	// segmentSize fits in one packet, also with IPv6 over PPPoE. batchOverhead is the framing of a turn's bytes.
	segmentSize   = 1420
	batchOverhead = recordOverhead + frameHeaderSize + markerSize
	// The bucket holds burstDuration of the rate, which covers late timers, and at least two quanta.
	burstDuration  = 20 * time.Millisecond
	minUplinkDelay = time.Millisecond
	// maxUplinkDelay is the wait of a share that is not next. It is signalled earlier when its turn comes.
	maxUplinkDelay = 100 * time.Millisecond
)

// QuietBytes is what an uplink could have sent during a silence before its owner should be probed. A very slow uplink
// sends in bursts that are far apart, and answers to probes must not take a large share of it.
const QuietBytes = 2 * segmentSize

// Uplink is a token bucket over the TLS records that several connections send. Its rate is just below what the link
// can carry, so that responses wait here, in the order of their deadlines, and not in the modem.
//
// Bulk data is sent one quantum at a time while the balance is not negative. Control frames and small messages may
// overdraw the balance by a further burst, so they do not wait for bulk data, which repays the debt.
type Uplink struct {
	isAdaptive                 bool
	queuedBytes, deferredBytes atomic.Int64

	// mu is acquired after a connection's mutex.
	mu sync.Mutex
	// rate is the lower of limit and the controller's rate. For all three, 0 is unlimited.
	limit, rate, burst float64
	quantum            int
	tokens             float64
	updatedAt          time.Time
	turnCount          int64
	// lastDeadlineTurn is the last turn of any share with a deadline.
	lastDeadlineTurn int64
	waiters          []*uplinkShare
	balance          reservedBalance

	controller congestion.Controller
	conns      []*Conn
	// idleSince is zero while bulk data waits. progressAt is when some was last sent or acknowledged.
	idleSince, progressAt  time.Time
	isProbing, isMeasuring bool
	// lowerBound is the result of the last measurement, in case that the link was never full.
	lowerBound int64
}

// uplinkShare is one connection's state in an Uplink, whose mutex guards it.
type uplinkShare struct {
	flow
	wake     chan struct{}
	lastTurn int64
	waiting  demand
}

// NewUplink returns an Uplink that adapts its rate to the link, up to maxBytesPerSecond unless that is 0.
func NewUplink(maxBytesPerSecond int64) *Uplink {
	return &Uplink{isAdaptive: true, limit: float64(maxBytesPerSecond)}
}

// NewFixedUplink returns an Uplink that measures nothing, as a baseline. With a rate of 0, it only counts queued bytes.
func NewFixedUplink(bytesPerSecond int64) *Uplink { return &Uplink{limit: float64(bytesPerSecond)} }

// SetLimit replaces the constructor's rate.
func (u *Uplink) SetLimit(bytesPerSecond int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.limit = float64(bytesPerSecond)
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

// refillTokens adopts the controller's rate, and adds the tokens since the last call.
func (u *Uplink) refillTokens(now time.Time) {
	u.rate = cmp.Or(u.controller.GetRate(now), u.limit)
	if u.limit > 0 {
		u.rate = min(u.rate, u.limit)
	}
	u.rate = min(u.rate, math.MaxInt/4) // Budgets that derive from it must fit a 32-bit int.
	capacity, _ := u.controller.GetCapacity()
	quantum := min(cmp.Or(u.rate, capacity)*quantumDuration.Seconds(), maxBatchSize)
	u.quantum = max(int(quantum), segmentSize)
	u.burst = max(u.rate*burstDuration.Seconds(), 2*float64(u.quantum))
	maxTokens := u.burst
	if !u.idleSince.IsZero() {
		maxTokens = u.rate * quantumDuration.Seconds() // No timer is late, and a burst would wait in the modem.
	}
	if now.After(u.updatedAt) {
		u.tokens += now.Sub(u.updatedAt).Seconds() * u.rate
		u.updatedAt = now
	}
	// The lower bound forgives debt from a much higher rate.
	u.tokens = min(max(u.tokens, -3*u.burst), maxTokens)
}

func (u *Uplink) getSendTime(byteCount float64) time.Duration {
	return time.Duration(byteCount / u.rate * float64(time.Second))
}

// send either calls fill, charges the byte count that it returns and returns 0, or returns when to try again.
// A share that must wait keeps its rank among the waiters until its next send or withdraw. The balance that fill gets
// is nil unless the share is paced.
func (u *Uplink) send(share *uplinkShare, waiting demand, now time.Time, fill func(budget int, allowBulk bool, balance *reservedBalance) int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.refillTokens(now)
	if isLocal := share.path.IsLocal(); u.rate == 0 || isLocal && u.limit == 0 {
		u.removeWaiter(share, now)
		budget, allowBulk := maxBatchSize, true
		if u.isAdaptive && !isLocal {
			budget, allowBulk = quantaPerMarker*u.quantum, !share.isOverbuffered(now)
		}
		if !allowBulk && !waiting.urgent {
			return maxUplinkDelay
		}
		fill(budget, allowBulk, nil)
		return 0
	}
	share.waiting, u.balance.limit = waiting, int64(ReservedWeight*u.burst)
	isReservedTurn := waiting.reserved && u.balance.isReservedTurn()
	if !waiting.hasBulk() {
		u.removeWaiter(share, now)
	} else if !slices.Contains(u.waiters, share) {
		u.waiters = append(u.waiters, share)
	}
	bulkTokens := 0.0
	if !isReservedTurn && !waiting.foreground && u.getRank(share) > u.turnCount {
		// A foreground share is no waiter while it writes. Tokens accumulate only if it does not need them.
		bulkTokens = 2 * minUplinkDelay.Seconds() * u.rate
	}
	requiredTokens := bulkTokens
	if waiting.urgent {
		requiredTokens = -u.burst - float64(u.quantum)
	}
	next := u.findNextWaiter(now)
	allowBulk := next == share && u.tokens >= bulkTokens
	if !allowBulk && (!waiting.urgent || u.tokens < requiredTokens) {
		if next != share && !waiting.urgent {
			u.signalNextWaiter(now)
			return maxUplinkDelay
		}
		return max(u.getSendTime(requiredTokens-u.tokens), minUplinkDelay)
	}
	budget := u.quantum
	if allowBulk {
		budget += int(u.tokens) // The following turns would start at once, each with a write of its own.
		if share.isAwaitingSpacing(now) {
			budget = min(budget, share.spacingBytes+segmentSize) // The packet that wakes the receiver then has the marker.
		}
	}
	if allowBulk && !isReservedTurn && waiting.hasUnreservedBulk() {
		u.turnCount++
		share.lastTurn = u.turnCount
		if !waiting.deadline.IsZero() {
			u.lastDeadlineTurn = u.turnCount
		}
	}
	u.tokens -= float64(fill(budget-budget%segmentSize-batchOverhead, allowBulk, &u.balance))
	// The write may block on a paused remote side, so the share must not delay the others meanwhile.
	u.removeWaiter(share, now)
	return 0
}

// findNextWaiter returns the share whose turn is next, or nil. The balance decides between reserved data and the
// rest. Then the least recently served share is first, and a share
// with only background data counts as served backgroundShare turns later. Shares with deadlines count as served
// together, and the earliest of them is first. A share whose bytes would wait in the kernel, during slow start or loss
// recovery, gets only the turns that no other needs.
func (u *Uplink) findNextWaiter(now time.Time) (next *uplinkShare) {
	isNextStalled := false
	for _, share := range u.waiters {
		isStalled, isBlocked := share.checkWindow(u.rate, now)
		if isBlocked {
			continue
		}
		if next == nil || isNextStalled && !isStalled || isNextStalled == isStalled &&
			cmp.Or(u.compareReservedTurn(share, next), cmp.Compare(u.getRank(share), u.getRank(next)),
				share.waiting.deadline.Compare(next.waiting.deadline)) < 0 {
			next, isNextStalled = share, isStalled
		}
	}
	return next
}

func (u *Uplink) withdraw(share *uplinkShare) {
	if u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		if len(u.waiters) > 0 {
			u.removeWaiter(share, time.Now())
		}
	}
}

func (u *Uplink) removeWaiter(share *uplinkShare, now time.Time) {
	u.waiters = slices.DeleteFunc(u.waiters, func(other *uplinkShare) bool { return other == share })
	u.signalNextWaiter(now)
}

func (u *Uplink) signalNextWaiter(now time.Time) {
	if next := u.findNextWaiter(now); next != nil {
		next.signal()
	}
}

func (u *Uplink) getRank(share *uplinkShare) int64 {
	switch {
	case !share.waiting.foreground:
		return share.lastTurn + backgroundShare
	case !share.waiting.deadline.IsZero():
		return u.lastDeadlineTurn
	}
	return share.lastTurn
}

// signal ends a wait early. It does nothing for a connection without an Uplink, whose channel is nil.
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
