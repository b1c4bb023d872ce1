package admission

import (
	"container/list"
	"time"
)

const (
	// continuationGrace is how much longer a continuation may wait, because a refusal would waste the requests before it.
	continuationGrace = 15 * time.Second
	// A page's read is deferred while it has minDeferredSlack more time than it would have by itself.
	minDeferredSlack = time.Second
	// A deferred read waits like one of deferredFactor times its cost.
	deferredFactor = 4
	// maxStartDelay is the wait after which a long transfer is due.
	maxStartDelay = 10 * time.Second
	// yieldTime is used by ConfirmDrop. It changes only the order of reads, and refuses none.
	yieldTime = 5 * time.Second
)

// Permit is one request's state. One goroutine at a time calls its methods: JoinBurst if the request is one of a page's,
// Admit, Finish when the gateway's work has ended, and Close when the response has been sent.
type Permit struct {
	controller        *Controller
	length, costBytes int64
	// timeout is the time that the request would have by itself.
	timeout time.Duration
	// Deadline is when the request is due. JoinBurst can postpone it.
	Deadline time.Time
	burst    *burst
	// windowBytes are held of the burst's window.
	windowBytes int64
	// finishedAt is set only for a burst's read that succeeded, and waitTime only for a request that waited for admission.
	finishedAt time.Time
	waitTime   time.Duration

	class                               Class
	isContinuation, isLight, isInFlight bool

	// The controller's mutex guards the remaining fields. isDeferred is the result of mayDefer when the request got its position.
	isWaiting, isDeferred bool
	position              position
	queueIndex            int
	queuedAt              time.Time
	result                chan error
	// element is set while an upload is in storeLimit.permits, and bodyTimer while that is a reservation.
	element   *list.Element
	countedAt time.Time
	bodyTimer *time.Timer
}

// NewPermit returns the state of a request for length bytes that has just arrived. The caller closes it.
func (c *Controller) NewPermit(length int64) Permit {
	timeout := c.config.ComputeTimeout(length)
	return Permit{controller: c, length: length, costBytes: min(length, maxCostBytes) + requestCostBytes, timeout: timeout, Deadline: time.Now().Add(timeout)}
}

func (p *Permit) isSmall() bool { return p.costBytes <= maxSmallCostBytes }

// getStartCredit leaves an upload's bytes to BeginStore.
func (p *Permit) getStartCredit() int64 {
	if p.class == ClassUpload {
		return uploadCPUFactor * requestCostBytes
	}
	return p.costBytes
}

func (p *Permit) getBacklogTimes() (maxTime, measurementTime time.Duration) {
	switch {
	case p.class >= ClassUpload:
		return maxTransferBacklog, transferMeasurementTime
	case p.isSmall():
		return maxSmallReadBacklog, readMeasurementTime
	}
	return min(maxReadBacklog, p.timeout*3/4), readMeasurementTime
}

// hasWaitedTooLong reports whether an overloaded class refuses the waiting request.
func (p *Permit) hasWaitedTooLong(now time.Time) bool {
	if p.isDeferred || p.continuesTransfer() {
		return now.Sub(p.getLatestStart()) > continuationGrace
	}
	return now.Sub(p.queuedAt) >= min(p.timeout/4, maxOverloadWait)
}

func (p *Permit) continuesTransfer() bool {
	return p.isContinuation || p.burst != nil && p.burst.hasBegun.Load()
}

// mayDefer reports whether the request is a page's read that is not yet due.
func (p *Permit) mayDefer(now time.Time) bool {
	return p.Deadline.Sub(now) > p.timeout+minDeferredSlack
}

// getLatestStart leaves a request half of its timeout.
func (p *Permit) getLatestStart() time.Time {
	return p.Deadline.Add(min(p.timeout/2, maxStartDelay) - p.timeout)
}

// isDue reports whether the request cannot wait for another tick.
func (p *Permit) isDue(now time.Time) bool { return now.Add(tickInterval).After(p.getLatestStart()) }

// GetFetchDeadline returns the time by which the holders should order an admitted read. A burst's reads are ordered like
// others, because few of them are in flight at once.
func (p *Permit) GetFetchDeadline() time.Time {
	now := time.Now()
	return now.Add(min(p.timeout, p.Deadline.Sub(now)))
}

// MayDrop reports whether an admitted read's fetch should fail with ErrDropped if its own holders are saturated. That spares
// the transfers that have delivered bytes, light clients, and the pages of an otherwise idle gateway.
func (p *Permit) MayDrop() bool {
	if p.class != ClassRead || p.isContinuation || p.isLight {
		return false
	}
	return p.burst == nil || !p.burst.hasDelivered.Load() && p.controller.transferCount.Load() > minOverloadCount
}

// ConfirmDrop reports whether a read that failed with ErrDropped is refused. A gateway with few transfers refuses none of
// them, so the read must otherwise be repeated with fetchDeadline. Within yieldTime of a refusal that is the
// present, so that the read yields at its holders to those that can be in time.
func (p *Permit) ConfirmDrop() (isRefused bool, fetchDeadline time.Time) {
	c, now := p.controller, time.Now()
	if c.transferCount.Load() > minOverloadCount {
		c.droppedAt.Store(&now)
		c.config.CountResult(p.class, ResultDropped)
		return true, time.Time{}
	}
	if droppedAt := c.droppedAt.Load(); droppedAt != nil && now.Sub(*droppedAt) < yieldTime {
		return false, now
	}
	return false, p.GetFetchDeadline()
}

// Finish ends the request's time in flight. Only the first call counts.
func (p *Permit) Finish(isSuccess bool) {
	if isSuccess && p.burst != nil {
		p.finishedAt = time.Now()
	}
	if !p.isInFlight {
		return
	}
	p.isInFlight = false
	if p.controller.classes[p.class].requestCount.Add(-1); p.class == ClassRead {
		p.finishRead()
	}
	switch {
	case p.class == ClassUpload:
		p.finishStore(isSuccess)
	case p.burst != nil && isSuccess:
		p.burst.hasDelivered.Store(true)
	case p.burst == nil && p.class == ClassRead:
		p.controller.transferCount.Add(-1)
	}
}

// Close finishes the request if necessary, and leaves its burst. It may be called repeatedly, and on the zero Permit.
func (p *Permit) Close() {
	if p.Finish(false); p.burst != nil {
		p.leaveBurst()
	}
}
