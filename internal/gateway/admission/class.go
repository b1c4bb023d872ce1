package admission

import (
	"container/heap"
	"sync/atomic"
	"time"
)

// Class groups the requests that need the same resources. Earlier classes get CPU time first.
type Class uint8

// The classes.
const (
	// ClassMemoryHit is a read that this gateway has in memory, and ClassHit one that it has on disk.
	ClassMemoryHit Class = iota
	ClassHit
	ClassRead
	ClassUpload
	ClassDownload
	ClassCount
)

// IsHit reports whether a class needs only CPU time. Its requests count only while they wait.
func (c Class) IsHit() bool { return c <= ClassHit }

// String returns the value of a metric's label.
func (c Class) String() string {
	return [ClassCount]string{"memory_hit", "hit", "read", "upload", "download"}[c]
}

const (
	// A class is overloaded when its queue would need over the time that belongs to its oldest request. A client prefers a
	// late upload or download to a refused one, and sends them in batches.
	maxSmallReadBacklog = 400 * time.Millisecond
	maxReadBacklog      = 1500 * time.Millisecond
	maxTransferBacklog  = 3 * time.Second
	// That prediction needs a queue that has existed for these times.
	readMeasurementTime     = 500 * time.Millisecond
	transferMeasurementTime = time.Second
	// The rate at which requests start is an average over about rateTickCount ticks.
	rateTickCount = 16
	// An overloaded class refuses a request that has waited for a quarter of its timeout, or for maxOverloadWait.
	maxOverloadWait = 750 * time.Millisecond
	// It also refuses small requests on arrival, while those that wait need over arrivalBacklog.
	arrivalBacklog = 100 * time.Millisecond
	// Those refusals can empty the queue for a moment, so one that forms within resumeTime of that backlog is overloaded too.
	resumeTime = time.Second
	// A queue of over maxUploadWaitingCount uploads is overloaded at any rate, because their connections are a load too.
	maxUploadWaitingCount = 2048
	// New pages are refused while the deferred reads need over maxDeferredBacklog.
	maxDeferredBacklog = 12 * time.Second
)

// backlog counts waiting requests.
type backlog struct{ count, costBytes int64 }

// classState is guarded by the controller's mutex, except for loads of its atomic fields and changes of requestCount.
type classState struct {
	// requestCount includes the waiting requests.
	requestCount atomic.Int64
	// isOverloaded is set only while urgent has a request, and hasSmallBacklog only while isOverloaded is.
	isOverloaded, hasSmallBacklog, hasDeferredBacklog atomic.Bool

	queue queue
	// Each waiting request is in urgent or in deferred. small is a part of urgent.
	urgent, deferred, small backlog
	enqueuedCount           int64
	// backloggedAt is the last tick that found hasSmallBacklog set.
	backloggedAt time.Time
	// urgentTime is for how long urgent has had a request.
	urgentTime time.Duration
	// startedBytes have left the queue in measuredTime. Both decay, and restart with an empty queue.
	startedBytes int64
	measuredTime time.Duration
	allowance    allowance
	// reservedCredit is what the class can still spend before earlier classes.
	reservedCredit int64
}

// exceedsTime reports whether the requests of b need over maxTime at the measured rate.
func (s *classState) exceedsTime(b backlog, maxTime time.Duration) bool {
	return float64(b.costBytes)*s.measuredTime.Seconds() > float64(s.startedBytes)*maxTime.Seconds()
}

// measureBacklog is called for each tick in which requests wait. A tick counts as tickInterval however late it is, so the
// time for which the host paused the process does not lower the measured rate.
func (s *classState) measureBacklog(now time.Time) {
	s.startedBytes -= s.startedBytes / rateTickCount
	s.measuredTime -= s.measuredTime / rateTickCount
	s.measuredTime += tickInterval
	s.hasDeferredBacklog.Store(s.measuredTime > readMeasurementTime && s.deferred.count > minOverloadCount && s.exceedsTime(s.deferred, maxDeferredBacklog))
	var oldest *Permit
	for _, p := range s.queue {
		if !p.isDeferred && (oldest == nil || p.position.sequence < oldest.position.sequence) {
			oldest = p
		}
	}
	if oldest == nil {
		return
	}
	allowedBytes := s.allowance.spendTick(now, s.urgentTime == 0)
	s.urgentTime += tickInterval
	if maxTime, measurementTime := oldest.getBacklogTimes(); s.requestCount.Load()-s.deferred.count <= minOverloadCount {
		s.isOverloaded.Store(false)
	} else if isLong := s.exceedsTime(s.urgent, maxTime) || oldest.class == ClassUpload && s.urgent.count > maxUploadWaitingCount; now.Sub(s.backloggedAt) < resumeTime ||
		s.urgentTime >= measurementTime && s.urgent.costBytes > allowedBytes && isLong {
		s.isOverloaded.Store(true)
	}
	if s.publishSmallBacklog(); s.hasSmallBacklog.Load() {
		s.backloggedAt = now
	}
}

func (s *classState) publishSmallBacklog() {
	if hasBacklog := s.isOverloaded.Load() && s.small.count > minOverloadCount && s.exceedsTime(s.small, arrivalBacklog); hasBacklog != s.hasSmallBacklog.Load() {
		s.hasSmallBacklog.Store(hasBacklog)
	}
}

// refusesPage reports whether p is a read of a page that cannot begin.
func (s *classState) refusesPage(p *Permit) bool {
	b := p.burst
	return b != nil && !b.hasBegun.Load() && (b.hasRefusal.Load() && !p.class.IsHit() || b.memberCount.Load() > 1 && s.hasDeferredBacklog.Load())
}

func (s *classState) selectPriority(p *Permit, now time.Time) priority {
	switch {
	case p.mayDefer(now):
	case p.isLight:
		return priorityLight
	case p.continuesTransfer(), p.isDue(now) && !s.isOverloaded.Load():
		return priorityDue
	}
	return priorityOrdinary
}

func (s *classState) enqueue(p *Permit, now time.Time) {
	s.enqueuedCount++
	p.isWaiting, p.position.sequence = true, s.enqueuedCount
	s.assignPosition(p, now)
	heap.Push(&s.queue, p)
	s.addBacklog(p, 1)
}

// assignPosition gives all small requests one cost, so that they keep their arrival order.
func (s *classState) assignPosition(p *Permit, now time.Time) {
	p.isDeferred, p.position.priority, p.position.costBytes = p.mayDefer(now), s.selectPriority(p, now), max(p.costBytes, maxSmallCostBytes)
	if p.position.priority != priorityOrdinary {
		p.position.costBytes = 0
	} else if p.isDeferred {
		p.position.costBytes *= deferredFactor
	}
}

// updatePosition moves a request that has come closer to its deadline.
func (s *classState) updatePosition(p *Permit, now time.Time) {
	if p.isDeferred != p.mayDefer(now) || p.position.priority != s.selectPriority(p, now) {
		s.addBacklog(p, -1)
		s.assignPosition(p, now)
		s.addBacklog(p, 1)
		heap.Fix(&s.queue, p.queueIndex)
	}
}

// finishWait removes a request from the queue. All that was measured of a queue ends with its last request.
func (s *classState) finishWait(p *Permit, err error) {
	heap.Remove(&s.queue, p.queueIndex)
	if p.isWaiting = false; err == nil {
		s.startedBytes += p.costBytes
	}
	if s.addBacklog(p, -1); s.urgent.count == 0 {
		s.urgentTime = 0
		s.isOverloaded.Store(false)
		s.publishSmallBacklog()
	}
	if len(s.queue) == 0 {
		s.startedBytes, s.measuredTime = 0, 0
		s.hasDeferredBacklog.Store(false)
	}
	if err != nil || p.class.IsHit() {
		s.requestCount.Add(-1)
	}
	p.result <- err
}

func (s *classState) addBacklog(p *Permit, sign int64) {
	add := func(b *backlog) { b.count, b.costBytes = b.count+sign, b.costBytes+sign*p.costBytes }
	if p.isDeferred {
		add(&s.deferred)
		return
	}
	if add(&s.urgent); p.isSmall() {
		add(&s.small)
		s.publishSmallBacklog()
	}
}
