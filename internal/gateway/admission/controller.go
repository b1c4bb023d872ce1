// Package admission decides once, at the gateway that a client asks, whether a request starts, waits or is refused.
//
// A request waits for three resources, each of which is measured by itself:
//
//   - CPU time. One window of bytes starts for each round trip of a Marker, which waits behind the process's pending work.
//     An idle process returns it within microseconds.
//   - For an uncached read, the gateway's network; see networkLimit.
//   - For an upload, the peers and the catalog; see storeLimit.
//
// Only a queue refuses: one that is too long for the rate at which it is being served. That judgment ends with the queue,
// and a refusal only shortens the queue, so no refusal outlasts the saturation of its resource. A read's holders are no
// shared resource, and package fetch judges them for each read. journal/admission-by-queue.md has the measurements.
package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request costs its length, up to maxCostBytes, plus requestCostBytes. A longer transfer has no more in flight.
	maxCostBytes     = 8 << 20
	requestCostBytes = 64 << 10
	// A read of up to 128 KiB costs little more than its lookups. So a memory hit of that length starts at once, and CheckRead
	// refuses the others before their lookups.
	maxSmallCostBytes = 128<<10 + requestCostBytes
	// An upload spends uploadCPUFactor times the credit of a read.
	uploadCPUFactor = 4
	// Each class can spend the window divided by reserveDivisor before the earlier ones, so that none starves.
	reserveDivisor = 8

	// A class refuses nothing while it has at most minOverloadCount requests, which one client's parallel transfers do not exceed.
	minOverloadCount = 64
	// The queues are checked every tickInterval.
	tickInterval = 50 * time.Millisecond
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
	// ComputeTimeout returns the time within which a request for length bytes should finish.
	ComputeTimeout func(length int64) time.Duration
	CountResult    func(class Class, result string)
}

// Controller is safe for concurrent use. It has a goroutine only while the marker is in flight. A read that need not wait
// takes no lock, unless it is one of a burst.
type Controller struct {
	config Config
	shares shares
	bursts burstTable
	// transferCount counts the reads in progress, and those of a burst as one.
	transferCount atomic.Int64
	networkLimit  networkLimit
	// droppedAt is nil before the first drop.
	droppedAt atomic.Pointer[time.Time]
	// credit is what remains of the marker's window. It stays positive only while no request waits that could start.
	credit           atomic.Int64
	isMarkerInFlight atomic.Bool

	mutex      sync.Mutex
	classes    [ClassCount]classState
	storeLimit storeLimit
	isTicking  bool
}

// NewController returns a controller without requests.
func NewController(config Config) *Controller {
	c := &Controller{config: config, bursts: burstTable{entries: map[uint64]*burst{}}}
	c.credit.Store(config.WindowBytes)
	return c
}

// Status describes a class.
type Status struct{ WaitingCount, InFlightCount int64 }

// GetStatus returns the state of a class.
func (c *Controller) GetStatus(class Class) Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.classes[class]
	return Status{WaitingCount: int64(len(state.queue)), InFlightCount: state.requestCount.Load() - int64(len(state.queue))}
}

// GetUploadLimit returns how many uploads may be stored at once.
func (c *Controller) GetUploadLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.storeLimit.computeLimit(time.Now()))
}

// IsOverloaded reports whether a class is refusing requests.
func (c *Controller) IsOverloaded(class Class) bool { return c.classes[class].isOverloaded.Load() }

// CheckRead returns a Refusal if a read that arrives now should be refused before its lookups, because enough small ones
// wait to keep the gateway busy. Only then is isInMemory called, which spares the read. CheckRead takes no lock, and a
// read that passes is still subject to Admit.
func (c *Controller) CheckRead(ctx context.Context, isInMemory func() bool) error {
	if !c.classes[ClassRead].hasSmallBacklog.Load() && !c.classes[ClassHit].hasSmallBacklog.Load() || isInMemory() ||
		c.shares.addDemand(time.Now(), getClient(ctx).addressHash, requestCostBytes) {
		return nil
	}
	c.config.CountResult(ClassRead, ResultRefused)
	return c.selectRefusal(ClassRead, time.Now())
}

// Admit returns nil when the request may start, or else an error that wraps ErrOverloaded or that of ctx.
// isContinuation marks a later part of a transfer. It may be called once.
func (p *Permit) Admit(ctx context.Context, class Class, isContinuation bool) error {
	c, state := p.controller, &p.controller.classes[class]
	p.class, p.isContinuation = class, isContinuation
	if class == ClassMemoryHit && p.isSmall() {
		return nil
	}
	now := time.Now()
	p.isLight = c.shares.addDemand(now, getClient(ctx).addressHash, p.costBytes)
	switch {
	case state.requestCount.Add(1) > MaxRequestCount:
		return p.refuseArrival(errTooMany)
	// A small read has passed CheckRead instead, and its lookups would be wasted.
	case state.refusesPage(p), class == ClassUpload && p.isSmall() && !p.isLight && state.hasSmallBacklog.Load():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return p.refuseArrival(c.selectRefusal(class, now))
	}
	if class != ClassUpload && c.credit.Load() > 0 && (class != ClassRead || c.networkLimit.getCongestion(now) == nil) {
		c.startArrival(p)
		return nil
	}
	c.mutex.Lock()
	if len(state.queue) == 0 && c.credit.Load() > 0 && c.hasRoom(class, now) {
		c.startArrival(p)
		c.mutex.Unlock()
		return nil
	}
	p.queuedAt, p.result = now, make(chan error, 1)
	state.enqueue(p, now)
	c.startWaiters(now)
	c.scheduleTick()
	c.mutex.Unlock()

	err, result := p.waitForResult(ctx), ResultAdmitted
	if p.waitTime = time.Since(now); errors.Is(err, ErrOverloaded) {
		result = ResultRefused
	} else if err != nil {
		result = ResultCancelled
	}
	c.config.CountResult(class, result)
	return err
}

func (c *Controller) startArrival(p *Permit) {
	if c.startRequest(p); p.class.IsHit() {
		c.classes[p.class].requestCount.Add(-1)
	}
}

func (p *Permit) refuseArrival(refusal error) error {
	c := p.controller
	c.classes[p.class].requestCount.Add(-1)
	c.bursts.recordRefusal(p.burst)
	c.config.CountResult(p.class, ResultRefused)
	return refusal
}

func (p *Permit) waitForResult(ctx context.Context) error {
	select {
	case err := <-p.result:
		return err
	case <-ctx.Done():
	}
	c := p.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.isWaiting {
		c.classes[p.class].finishWait(p, ctx.Err())
	}
	return <-p.result
}

// scheduleTick requires the mutex, as do the methods up to startWaiters.
func (c *Controller) scheduleTick() {
	if c.isTicking {
		return
	}
	c.isTicking = true
	time.AfterFunc(tickInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isTicking = false
		now := time.Now()
		c.startWaiters(now)
		for class := range ClassCount {
			if state := &c.classes[class]; len(state.queue) > 0 {
				state.measureBacklog(now)
				for _, p := range slices.Clone(state.queue) {
					c.checkWaiter(p, now)
				}
				c.scheduleTick()
			}
		}
	})
}

// checkWaiter refuses a request that has waited for long in an overloaded class. A class with few requests instead starts
// one that is due, even without credit.
func (c *Controller) checkWaiter(p *Permit, now time.Time) {
	switch state := &c.classes[p.class]; {
	case state.refusesPage(p), state.isOverloaded.Load() && p.hasWaitedTooLong(now):
		c.refuseWaiter(p, now)
	case state.requestCount.Load() <= minOverloadCount && p.isDue(now):
		c.startRequest(p)
		state.finishWait(p, nil)
	default:
		state.updatePosition(p, now)
	}
}

func (c *Controller) refuseWaiter(p *Permit, now time.Time) {
	c.bursts.recordRefusal(p.burst)
	c.classes[p.class].finishWait(p, c.selectRefusal(p.class, now))
}

// selectRefusal names the resource for which a class waits. It requires the mutex only for uploads.
func (c *Controller) selectRefusal(class Class, now time.Time) error {
	switch {
	case class == ClassUpload && !c.storeLimit.hasRoom(now):
		return errSlowStores
	// A queue outlasts the congestion that caused it.
	case class == ClassRead && c.networkLimit.getCongestion(now.Add(-maxOverloadWait)) != nil:
		return errSlowNetwork
	}
	return errNoCPUTime
}

// hasRoom reports whether a class's requests wait for nothing but CPU time.
func (c *Controller) hasRoom(class Class, now time.Time) bool {
	if class == ClassRead {
		return c.networkLimit.hasRoom(now)
	}
	return class != ClassUpload || c.storeLimit.hasRoom(now)
}

// selectClass returns nil if no request can start.
func (c *Controller) selectClass(now time.Time) (selected *classState) {
	for class := range ClassCount {
		switch state := &c.classes[class]; {
		case len(state.queue) == 0 || !c.hasRoom(class, now):
		case selected == nil || state.reservedCredit > 0 || selected.urgent.count == 0 && state.urgent.count > 0 && !state.isOverloaded.Load():
			selected = state
		}
	}
	return selected
}

func (c *Controller) startWaiters(now time.Time) {
	for c.credit.Load() > 0 {
		state := c.selectClass(now)
		if state == nil {
			return
		}
		p := state.queue[0]
		if state.refusesPage(p) {
			c.refuseWaiter(p, now)
			continue
		}
		if state.reservedCredit > 0 {
			state.reservedCredit -= p.getStartCredit()
		}
		c.startRequest(p)
		state.finishWait(p, nil)
	}
}

// startRequest requires the mutex for an upload.
func (c *Controller) startRequest(p *Permit) {
	if p.class < ClassUpload {
		c.classes[p.class].allowance.newBytes.Add(p.costBytes)
	}
	if c.spendCredit(p.getStartCredit()); p.class.IsHit() {
		return
	}
	if p.class == ClassRead {
		c.networkLimit.inFlightBytes.Add(p.costBytes)
	}
	switch p.isInFlight = true; {
	case p.class == ClassUpload:
		p.reserveStore()
	case p.burst != nil:
		p.burst.hasBegun.Store(true)
	case p.class == ClassRead:
		c.transferCount.Add(1)
	}
}

// spendCredit sends the marker when half of the window is used, so that an idle process never runs out of credit.
func (c *Controller) spendCredit(credit int64) {
	if c.credit.Add(-credit) <= c.config.WindowBytes/2 && c.isMarkerInFlight.CompareAndSwap(false, true) {
		go c.renewWindow()
	}
}

func (c *Controller) renewWindow() {
	c.config.AwaitMarker()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window, now := c.config.WindowBytes, time.Now()
	c.credit.Add(window - max(c.credit.Load(), 0))
	for class := range c.classes {
		state := &c.classes[class]
		state.reservedCredit = min(state.reservedCredit, 0) + window/reserveDivisor
		state.allowance.sampleRate(now)
	}
	c.startWaiters(now)
	c.isMarkerInFlight.Store(false)
	c.spendCredit(0)
}
