// Package admission decides once, at the gateway that a client asks, whether a request starts, waits or is refused.
//
// A request starts when the process has CPU time for it, and its class has room for its bytes:
//
//   - One window of bytes starts for each round trip of a Marker, which waits behind the process's pending work. An idle
//     process returns it within microseconds.
//   - Each class has a limit on its bytes in flight. That falls while many admitted requests finish slowly, whatever
//     delays them, and is lifted when they no longer do.
//
// A wait never ends in a refusal by itself. Only a class that is overloaded refuses: one with many requests, and a
// backlog that it cannot start in time. journal/admission.md has the measurements behind the constants.
package admission

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Class groups the requests that need the same resources. Earlier classes get CPU time first.
type Class uint8

// The classes.
const (
	// ClassMemoryHit is a read that this gateway has in memory, and ClassHit one that another cache can answer.
	ClassMemoryHit Class = iota
	ClassHit
	ClassRead
	ClassUpload
	// ClassDownload yields to ClassRead at the peers, so it can be overloaded alone.
	ClassDownload
	ClassCount
)

// IsHit reports whether a class needs only CPU time, and so has no limit on its bytes in flight.
func (c Class) IsHit() bool { return c <= ClassHit }

// String returns the value of a metric's label.
func (c Class) String() string { return classConfigs[c].name }

type classConfig struct {
	name     string
	minLimit int64
	// Requests that take over onsetFraction of their timeouts start the limit.
	onsetFraction float64
	// A request counts as slow after slowFraction of its timeout, minus slowMargin.
	slowFraction float64
	slowMargin   time.Duration
	// maxBacklogTime is long for uploads, because a client prefers a late one to a refused one, and sends them in large batches.
	maxBacklogTime time.Duration
}

var classConfigs = [ClassCount]classConfig{
	ClassMemoryHit: {name: "memory_hit", maxBacklogTime: 1500 * time.Millisecond},
	ClassHit:       {name: "hit", maxBacklogTime: 1500 * time.Millisecond},
	ClassRead:      {name: "read", minLimit: 4 << 20, onsetFraction: 0.5, slowFraction: 0.75, slowMargin: 250 * time.Millisecond, maxBacklogTime: 1500 * time.Millisecond},
	ClassUpload:    {name: "upload", minLimit: 8 << 20, onsetFraction: 0.5, slowFraction: 0.5, maxBacklogTime: 5 * time.Second},
	ClassDownload:  {name: "download", minLimit: 64 << 20, onsetFraction: 1, slowFraction: 1, maxBacklogTime: 5 * time.Second},
}

const (
	// A request costs its length, up to maxCostBytes, plus requestCostBytes. A longer transfer has no more in flight.
	maxCostBytes     = 8 << 20
	requestCostBytes = 64 << 10
	// A read of up to maxSmallBytes costs little more than its refusal. So a memory hit of that length starts at once, and
	// Config.SmallRefusalRate bounds the refusals of the others.
	maxSmallBytes = 128 << 10
	// An upload spends uploadCPUFactor times the credit of a read.
	uploadCPUFactor = 4
	// Each class can spend the window divided by reserveDivisor before the earlier ones, so that none starves.
	reserveDivisor = 8
	// Light clients can always have the limit divided by lightDivisor in flight.
	lightDivisor = 2

	// A class becomes overloaded when it has over minOverloadCount requests, which one client's parallel transfers do not
	// reach, and needs over its maxBacklogTime to start those that wait. It stays so for overloadTime after that, and after each refusal.
	minOverloadCount = 64
	// With over maxBatchCount requests, one wait of checkInterval suffices, because their connections are a load too.
	maxBatchCount = 2048
	overloadTime  = 2 * time.Second
	// A waiting request is checked every checkInterval. An overloaded class refuses it at its first check.
	checkInterval = 400 * time.Millisecond
	// Reads are dropped early during an overload, and while dropShare, an average over about dropSampleCount, is minDropShare.
	// That needs over minDropCount reads in flight, so that a client can always read a slow holder's files.
	minDropCount    = 8
	minDropShare    = 0.08
	dropSampleCount = 64
	// continuationGrace is how much longer a continuation may take, because a refusal would waste the requests before it.
	continuationGrace = 15 * time.Second
	// A page's read is deferred while it has minDeferredSlack more time than it would have by itself.
	minDeferredSlack = time.Second
	// A deferred read waits like one of deferredFactor times its cost.
	deferredFactor = 4
	// New pages are refused when the deferred reads need deferredBacklogFactor times maxBacklogTime.
	deferredBacklogFactor = 8
	// maxStartDelay bounds the wait of a long transfer in a class that is not overloaded.
	maxStartDelay = 10 * time.Second
	// maxBodyTime is how long an upload counts as in flight while its body arrives. A slow client so holds no part of the limit.
	maxBodyTime = time.Second
	// MaxRequestCount bounds a class's requests that wait or are in flight.
	MaxRequestCount = 16384
)

// Results of a request that waited or was refused, for Config.CountResult.
const (
	ResultAdmitted  = "admitted"
	ResultRefused   = "refused"
	ResultDropped   = "dropped"
	ResultCancelled = "cancelled"
)

// Config configures a Controller.
type Config struct {
	// WindowBytes is the cost that starts for each call of AwaitMarker, which returns after one round trip.
	WindowBytes int64
	AwaitMarker func()
	// SmallRefusalRate is the most small reads that are refused in a second. The others keep their connections
	// waiting, because a flood would otherwise leave CPU time only for refusals.
	SmallRefusalRate int64
	// ComputeTimeout returns the time within which a request for length bytes should finish.
	ComputeTimeout func(length int64) time.Duration
	CountResult    func(class Class, result string)
}

// Controller is safe for concurrent use. It has a goroutine only while the marker is in flight.
type Controller struct {
	config Config

	mutex sync.Mutex
	// credit is what remains of the marker's window. It is positive only while no request waits in a class that has room.
	credit           int64
	isMarkerInFlight bool
	// refusalsDueAt is when the small reads that were refused so far would all have been at Config.SmallRefusalRate.
	refusalsDueAt time.Time
	// storeBeganAt is the time of the latest BeginStore.
	storeBeganAt time.Time
	classes      [ClassCount]classState
	bursts       map[uint64]*burst
}

// NewController returns a controller without requests.
func NewController(config Config) *Controller {
	c := &Controller{config: config, credit: config.WindowBytes, bursts: map[uint64]*burst{}}
	for class := range c.classes {
		c.classes[class].limit.minBytes = classConfigs[class].minLimit
	}
	return c
}

// Status describes a class.
type Status struct {
	WaitingCount, InFlightBytes int64
	// LimitBytes is 0 while the class has no limit.
	LimitBytes int64
}

// GetStatus returns the state of a class.
func (c *Controller) GetStatus(class Class) Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.classes[class]
	return Status{WaitingCount: int64(len(state.queue)), InFlightBytes: state.limit.usedBytes, LimitBytes: state.limit.maxBytes}
}

// IsFull reports whether a class has reached its limit.
func (c *Controller) IsFull(class Class) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.classes[class].limit.hasRoom()
}

// IsOverloaded reports whether a class is refusing requests.
func (c *Controller) IsOverloaded(class Class) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.classes[class].isOverloaded(time.Now())
}

// Admit returns nil when the request may start, or else an error that wraps ErrOverloaded or that of ctx.
// isContinuation marks a later part of a transfer. It may be called once.
func (p *Permit) Admit(ctx context.Context, class Class, isContinuation bool) error {
	c, state := p.controller, &p.controller.classes[class]
	p.class, p.isContinuation, p.position.priority = class, isContinuation, priorityOrdinary
	if class == ClassMemoryHit && p.isSmallRead() {
		return nil
	}
	c.mutex.Lock()
	if state.refusesPage(p) || len(state.queue)+state.inFlightCount >= MaxRequestCount {
		p.burst.recordRefusal(c)
		c.mutex.Unlock()
		c.config.CountResult(class, ResultRefused)
		return errTooMany
	}
	if state.limit.maxBytes > 0 || state.dropShare >= minDropShare || c.credit <= 0 {
		p.isLight = state.shares.addDemand(getClient(ctx).addressHash, p.costBytes)
	}
	if c.credit > 0 && state.limit.hasRoom() {
		c.startRequest(p)
		c.mutex.Unlock()
		return nil
	}
	p.queuedAt, p.servedBytes, p.result = time.Now(), state.servedBytes, make(chan error, 1)
	state.enqueue(p, p.queuedAt)
	c.startWaiters()
	state.trimQueue(p.queuedAt)
	c.mutex.Unlock()

	err, result := p.waitForResult(ctx), ResultAdmitted
	if p.waitTime = time.Since(p.queuedAt); errors.Is(err, ErrOverloaded) {
		result = ResultRefused
	} else if err != nil {
		result = ResultCancelled
	}
	c.config.CountResult(class, result)
	return err
}

func (p *Permit) waitForResult(ctx context.Context) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-p.result:
			return err
		case <-ticker.C:
		case <-ctx.Done():
		}
		p.controller.checkWaiter(p, ctx.Err())
	}
}

// checkWaiter refuses a waiting request if its class is overloaded. Otherwise it starts one that could not wait for another
// check, unless many wait or that would add to a congestion. Requests that hang because of their own holders so make no other late.
func (c *Controller) checkWaiter(p *Permit, cancellation error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.isWaiting {
		return
	}
	state, now := &c.classes[p.class], time.Now()
	state.checkBacklog(p, now)
	isOverloaded, latestStart := state.isOverloaded(now), p.getLatestStart()
	switch {
	case cancellation != nil:
		state.finishWait(p, cancellation)
	case state.refusesPage(p), isOverloaded && (p.isRefusable() || now.Sub(latestStart) > continuationGrace) && p.tryReserveRefusal(now):
		state.refuseWaiter(p, now)
	case !isOverloaded && state.countUrgentWaiters() <= minOverloadCount && p.isDue(now) &&
		(!state.limit.isCongested() || now.Sub(latestStart) > continuationGrace):
		c.startRequest(p)
		state.finishWait(p, nil)
	case p.isDeferred != p.mayDefer(now) || state.selectPriority(p, now) != p.position.priority:
		state.dequeue(p)
		state.enqueue(p, now)
		c.startWaiters()
	}
}

// selectClass returns nil if no request can start.
func (c *Controller) selectClass(now time.Time) (selected *classState) {
	for class := range c.classes {
		switch state := &c.classes[class]; {
		case !state.canStartWaiter():
		case selected == nil || state.reservedCredit > 0 || selected.countUrgentWaiters() == 0 && state.countUrgentWaiters() > 0 && !state.isOverloaded(now):
			selected = state
		}
	}
	return selected
}

// startWaiters requires the mutex, as does startRequest.
func (c *Controller) startWaiters() {
	for c.credit > 0 {
		now := time.Now()
		state := c.selectClass(now)
		if state == nil {
			return
		}
		p := state.queue.getNext()
		if state.refusesPage(p) {
			state.refuseWaiter(p, now)
			continue
		}
		if p.class.IsHit() {
			state.servedBytes += p.costBytes
		}
		if state.reservedCredit > 0 {
			state.reservedCredit -= p.getStartCredit()
		}
		c.startRequest(p)
		state.finishWait(p, nil)
	}
}

func (c *Controller) startRequest(p *Permit) {
	if c.spendCredit(p.getStartCredit()); p.class.IsHit() {
		return
	}
	c.classes[p.class].inFlightCount++
	p.setCounted(true)
	p.isInFlight, p.startedAt = true, time.Now()
	if p.burst.recordAdmission(); p.class == ClassUpload {
		p.timer = time.AfterFunc(maxBodyTime, p.excludeSlowBody)
	}
}

// getStartCredit leaves an upload's bytes to BeginStore. Uploads whose bodies do not arrive use little CPU time, so they
// are paced only while others are being stored.
func (p *Permit) getStartCredit() int64 {
	switch {
	case p.class != ClassUpload:
		return p.costBytes
	case time.Since(p.controller.storeBeganAt) < maxBodyTime:
		return uploadCPUFactor * requestCostBytes
	}
	return 0
}

// spendCredit sends the marker when half of the window is used, so that an idle process never runs out of credit.
func (c *Controller) spendCredit(credit int64) {
	if c.credit -= credit; !c.isMarkerInFlight && c.credit <= c.config.WindowBytes/2 {
		c.isMarkerInFlight = true
		go c.renewWindow()
	}
}

func (c *Controller) renewWindow() {
	c.config.AwaitMarker()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window := c.config.WindowBytes
	c.credit, c.isMarkerInFlight = min(c.credit, 0)+window, false
	for class := range c.classes {
		state := &c.classes[class]
		state.reservedCredit = min(state.reservedCredit, 0) + window/reserveDivisor
	}
	c.startWaiters()
	c.spendCredit(0)
}
