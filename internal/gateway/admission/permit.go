package admission

import (
	"context"
	"time"
)

// Permit is one request's state. One goroutine at a time calls its methods: JoinBurst if the request is one of a page's,
// Admit, Finish when the gateway's work has ended, and Close when the response has been sent.
type Permit struct {
	controller *Controller
	costBytes  int64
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

	// The current sample began at startedAt. It has sampleLength bytes, of which progressBytes are done.
	startedAt                   time.Time
	sampleLength, progressBytes int64

	// The controller's mutex guards the remaining fields.
	class                                 Class
	isContinuation, isInFlight, isStoring bool
	// isCounted means that the limit includes costBytes.
	isCounted bool
	timer     *time.Timer
	// isDeferred is the result of mayDefer when the request got its position. servedBytes is that of its class at queuedAt.
	position              position
	isWaiting, isDeferred bool
	isLight, isDropped    bool
	queuedAt              time.Time
	servedBytes           int64
	result                chan error
}

// NewPermit returns the state of a request for length bytes that has just arrived. The caller closes it.
func (c *Controller) NewPermit(length int64) Permit {
	timeout := c.config.ComputeTimeout(length)
	return Permit{
		controller: c, costBytes: min(length, maxCostBytes) + requestCostBytes, timeout: timeout, Deadline: time.Now().Add(timeout), sampleLength: length,
	}
}

func (p *Permit) isSmallRead() bool { return p.class != ClassUpload && p.sampleLength <= maxSmallBytes }

// isRefusable reports whether an overloaded class refuses the waiting request at its first check.
func (p *Permit) isRefusable() bool { return !p.isDeferred && !p.continuesTransfer() }

// tryReserveRefusal requires the controller's mutex. It permits the refusals of one checkInterval in advance.
func (p *Permit) tryReserveRefusal(now time.Time) bool {
	if !p.isSmallRead() {
		return true
	}
	c := p.controller
	if c.refusalsDueAt.Before(now) {
		c.refusalsDueAt = now
	}
	if c.refusalsDueAt.Sub(now) > checkInterval {
		return false
	}
	c.refusalsDueAt = c.refusalsDueAt.Add(time.Second / time.Duration(c.config.SmallRefusalRate))
	return true
}

func (p *Permit) continuesTransfer() bool {
	return p.isContinuation || p.burst != nil && p.burst.hasBegun
}

// mayDefer reports whether the request is a page's read that is not yet due.
func (p *Permit) mayDefer(now time.Time) bool {
	return p.Deadline.Sub(now) > p.timeout+minDeferredSlack
}

func (p *Permit) continuesPage() bool { return p.burst != nil && p.burst.admittedCount > 1 }

// getLatestStart leaves a request half of its timeout.
func (p *Permit) getLatestStart() time.Time {
	return p.Deadline.Add(min(p.timeout/2, maxStartDelay) - p.timeout)
}

// isDue reports whether the request cannot wait for another check.
func (p *Permit) isDue(now time.Time) bool { return now.Add(checkInterval).After(p.getLatestStart()) }

// DropWhenLate returns a context that is cancelled, with a cause that wraps ErrOverloaded, if an admitted read is past
// its deadline while its class is overloaded. The caller calls cancel.
func (p *Permit) DropWhenLate(parent context.Context) (ctx context.Context, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	p.controller.mutex.Lock()
	defer p.controller.mutex.Unlock()
	p.timer = time.AfterFunc(min(p.timeout, time.Until(p.Deadline)), func() {
		if p.checkLateRead() {
			p.controller.config.CountResult(p.class, ResultDropped)
			cancelWithCause(ErrDropped)
		}
	})
	return ctx, func() { cancelWithCause(nil) }
}

// GetFetchDeadline returns the time by which the holders should order an admitted read. A burst's reads are ordered like
// others, because few of them are in flight at once. Under a limit, a light client's go before those of the others.
func (p *Permit) GetFetchDeadline() time.Time {
	timeLeft := min(p.timeout, time.Until(p.Deadline))
	if p.isLight && p.class == ClassRead && p.controller.GetStatus(p.class).LimitBytes > 0 {
		timeLeft = min(timeLeft, p.timeout*2/3)
	}
	return time.Now().Add(timeLeft)
}

// MayDropEarly reports whether an admitted read should fail with ErrDropped as soon as its holders fall behind. The
// limit cannot tell saturated holders from idle ones, and would otherwise refuse the files of both.
func (p *Permit) MayDropEarly() bool {
	c, state := p.controller, &p.controller.classes[p.class]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isProtected := p.class != ClassRead || p.isContinuation || p.isLight || p.burst != nil && p.burst.memberCount > 1
	return !isProtected && state.inFlightCount > minDropCount && (state.isOverloaded(time.Now()) || state.dropShare >= minDropShare)
}

// RecordEarlyDrop precedes Finish.
func (p *Permit) RecordEarlyDrop() {
	p.isDropped = true
	p.controller.config.CountResult(p.class, ResultDropped)
}

// checkLateRead runs on the permit's timer, and restarts it unless the read has ended or must be dropped.
func (p *Permit) checkLateRead() (mustDrop bool) {
	c, now := p.controller, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.isInFlight {
		return false
	}
	state, dropAt := &c.classes[p.class], p.Deadline
	if p.isContinuation || p.continuesPage() {
		dropAt = dropAt.Add(continuationGrace)
	}
	if !now.Before(dropAt) && state.isOverloaded(now) {
		return true
	}
	// The holders send a late read's bytes last, so it delays no other.
	if p.class == ClassRead && p.isCounted && now.Sub(p.startedAt) >= p.timeout {
		state.addDropSample(state.inFlightCount > minOverloadCount && !p.continuesPage())
		p.setCounted(false)
		c.startWaiters()
	}
	p.timer.Reset(checkInterval)
	return false
}

// BeginStore reports that an admitted upload's body has arrived, with length bytes. The time before that was the client's,
// and most of the upload's CPU time follows.
func (p *Permit) BeginStore(length int64) {
	c := p.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spendCredit(uploadCPUFactor * min(length, maxCostBytes))
	p.startedAt, p.sampleLength, p.isStoring = time.Now(), length, true
	c.storeBeganAt = p.startedAt
	p.setCounted(p.isInFlight)
}

func (p *Permit) excludeSlowBody() {
	c := p.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.isStoring {
		p.setCounted(false)
		c.startWaiters()
	}
}

// setCounted requires the controller's mutex.
func (p *Permit) setCounted(isCounted bool) {
	if p.isCounted == isCounted {
		return
	}
	state, delta := &p.controller.classes[p.class], p.costBytes
	if p.isCounted = isCounted; !isCounted {
		delta = -delta
	}
	if state.limit.addBytes(delta); p.position.priority == priorityLight {
		state.lightBytes += delta
	}
}

// AddProgress reports length bytes of a long transfer, so that its speed counts before it ends.
func (p *Permit) AddProgress(length int64) {
	if p.progressBytes += length; p.progressBytes < maxCostBytes {
		return
	}
	c := p.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.isInFlight {
		p.addSample(p.progressBytes)
		c.startWaiters()
	}
	p.startedAt, p.sampleLength, p.progressBytes = time.Now(), p.sampleLength-p.progressBytes, 0
}

// addSample requires the controller's mutex.
func (p *Permit) addSample(length int64) {
	c, now := p.controller, time.Now()
	config, timeout := &classConfigs[p.class], float64(c.config.ComputeTimeout(length))
	onsetTime, slowTime := time.Duration(config.onsetFraction*timeout), time.Duration(config.slowFraction*timeout)-config.slowMargin
	c.classes[p.class].limit.addSample(now, p.costBytes, now.Sub(p.startedAt), onsetTime, slowTime)
}

// Finish ends the request's time in flight. Only the first call counts.
func (p *Permit) Finish(isSuccess bool) {
	if isSuccess && p.burst != nil {
		p.finishedAt = time.Now()
	}
	if p.class.IsHit() {
		return
	}
	c, state := p.controller, &p.controller.classes[p.class]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.isInFlight {
		return
	}
	if isSuccess && p.sampleLength > 0 {
		p.addSample(p.sampleLength)
	}
	if p.timer != nil {
		p.timer.Stop()
	}
	if p.isCounted {
		state.addDropSample(p.isDropped)
	}
	p.isInFlight = false
	p.setCounted(false)
	state.inFlightCount, state.servedBytes = state.inFlightCount-1, state.servedBytes+p.costBytes
	c.startWaiters()
}

// Close finishes the request if necessary, and leaves its burst. It may be called repeatedly, and on the zero Permit.
func (p *Permit) Close() {
	if p.Finish(false); p.burst != nil {
		p.leaveBurst()
	}
}
