package admission

import (
	"slices"
	"time"
)

// classState is guarded by the controller's mutex.
type classState struct {
	limit  limit
	queue  queue
	shares shares
	// enqueuedCount never falls. deferredCount is part of the queue's length.
	enqueuedCount                int64
	deferredCount, inFlightCount int
	// The waiting requests cost deferredBytes if they are deferred, and urgentBytes otherwise.
	urgentBytes, deferredBytes int64
	// servedBytes counts the cost of the requests that have finished, or of the hits that have left the queue in their turn.
	servedBytes int64
	// lightBytes is the part of limit.usedBytes that was admitted with priorityLight.
	lightBytes int64
	// waitingSince is when the queue was last empty.
	overloadedUntil, waitingSince time.Time
	// New pages are refused before pagesRefusedUntil.
	pagesRefusedUntil time.Time
	// dropShare is the share of the latest requests that were dropped early, or were late among over minOverloadCount.
	dropShare float64
	// reservedCredit is what the class can still spend before earlier classes.
	reservedCredit int64
}

func (s *classState) isOverloaded(now time.Time) bool { return now.Before(s.overloadedUntil) }

func (s *classState) addDropSample(isDropped bool) {
	if s.dropShare -= s.dropShare / dropSampleCount; isDropped {
		s.dropShare += 1.0 / dropSampleCount
	}
}

func (s *classState) countUrgentWaiters() int { return len(s.queue) - s.deferredCount }

// checkBacklog uses the rate at which requests were served while p waited. That must be long enough to outlast a short stall.
func (s *classState) checkBacklog(p *Permit, now time.Time) {
	waitTime, maxTime := now.Sub(p.queuedAt), classConfigs[p.class].maxBacklogTime
	if p.class < ClassUpload {
		// A longer backlog would make this read late.
		maxTime = min(maxTime, p.timeout*3/4)
	}
	if waitTime < maxTime/4 && len(s.queue)+s.inFlightCount <= maxBatchCount {
		return
	}
	maxBacklogBytes := int64(float64(s.servedBytes-p.servedBytes) * maxTime.Seconds() / max(waitTime, time.Millisecond).Seconds())
	if count := s.countUrgentWaiters() + s.inFlightCount; count > maxBatchCount || count > minOverloadCount && s.urgentBytes > maxBacklogBytes {
		s.overloadedUntil = now.Add(overloadTime)
	}
	if s.deferredCount > minOverloadCount && s.deferredBytes > deferredBacklogFactor*maxBacklogBytes {
		s.pagesRefusedUntil = now.Add(overloadTime)
	}
}

// refusesPage reports whether p is a read of a page that cannot begin.
func (s *classState) refusesPage(p *Permit) bool {
	b := p.burst
	return b != nil && !b.hasBegun && (b.hasRefusal && !p.class.IsHit() || b.memberCount > 1 && time.Now().Before(s.pagesRefusedUntil))
}

func (s *classState) refuseWaiter(p *Permit, now time.Time) {
	s.overloadedUntil = now.Add(overloadTime)
	if p.burst.recordRefusal(p.controller); s.limit.hasRoom() {
		s.finishWait(p, errNoCPUTime)
	} else {
		s.finishWait(p, errAtLimit)
	}
}

// trimQueue refuses the last of too many requests during an overload. It would not get a turn, and its client would
// meanwhile open further connections. A burst at a gateway that has caught up gets its time, or else such bursts would
// prolong the overload for ever.
func (s *classState) trimQueue(now time.Time) {
	if s.countUrgentWaiters() <= minOverloadCount || !s.isOverloaded(now) || now.Sub(s.waitingSince) <= checkInterval {
		return
	}
	index := slices.IndexFunc(s.queue, func(p *Permit) bool { return p.position.priority != priorityOrdinary || p.isRefusable() })
	if index < 0 {
		return
	}
	if last := s.queue[index]; last.position.priority == priorityOrdinary && last.tryReserveRefusal(now) {
		s.refuseWaiter(last, now)
	}
}

func (s *classState) selectPriority(p *Permit, now time.Time) priority {
	switch {
	case p.mayDefer(now):
	case p.isLight:
		return priorityLight
	case p.continuesTransfer(), p.isDue(now) && !s.isOverloaded(now):
		return priorityDue
	}
	return priorityOrdinary
}

// enqueue puts the newest of equal requests first during an overload, because in arrival order every admitted one would
// have waited until just before its refusal.
func (s *classState) enqueue(p *Permit, now time.Time) {
	if len(s.queue) == 0 {
		s.waitingSince = now
	}
	s.enqueuedCount++
	p.isWaiting, p.isDeferred, p.position = true, p.mayDefer(now), position{s.selectPriority(p, now), p.costBytes, s.enqueuedCount}
	switch {
	case p.position.priority != priorityOrdinary:
		p.position.costBytes = 0
	case p.isDeferred:
		p.position.costBytes *= deferredFactor
	case s.isOverloaded(now):
		p.position.sequence = -s.enqueuedCount
	}
	s.queue.insertPermit(p)
	s.addBacklog(p, 1)
}

func (s *classState) dequeue(p *Permit) {
	p.isWaiting = false
	s.queue.removePermit(p)
	s.addBacklog(p, -1)
}

func (s *classState) addBacklog(p *Permit, sign int) {
	if p.isDeferred {
		s.deferredCount, s.deferredBytes = s.deferredCount+sign, s.deferredBytes+int64(sign)*p.costBytes
	} else {
		s.urgentBytes += int64(sign) * p.costBytes
	}
}

func (s *classState) finishWait(p *Permit, err error) {
	s.dequeue(p)
	p.result <- err
}

// canStartWaiter gives light clients room beside the limit, so that they need not wait for a heavy one's backlog to drain.
func (s *classState) canStartWaiter() bool {
	return len(s.queue) > 0 && (s.limit.hasRoom() || s.queue.getNext().position.priority == priorityLight && s.lightBytes < s.limit.maxBytes/lightDivisor)
}
