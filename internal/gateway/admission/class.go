package admission

import (
	"container/list"
	"time"
)

// priority indexes a class's queues.
type priority uint8

const (
	// priorityLight is that of a client that asks for much less than the others.
	priorityLight priority = iota
	priorityContinuation
	priorityOrdinary
	// priorityDeferred is that of a page's read that is not yet due. It uses what the others leave.
	priorityDeferred
	priorityCount
)

// classState is guarded by the controller's mutex.
type classState struct {
	limit limit
	// queues hold *Permit, in arrival order.
	queues                      [priorityCount]list.List
	shares                      shares
	waitingCount, inFlightCount int
	// backlogBytes is the cost of the waiting requests, with that of deferred ones divided by deferredDivisor.
	backlogBytes int64
	// servedBytes counts the cost of the requests that have finished, or of the hits that have left the queues in their turn.
	servedBytes int64
	// lightBytes is the part of limit.usedBytes that was admitted with priorityLight.
	lightBytes int64
	// waitingSince is when the queues were last empty.
	overloadedUntil, waitingSince time.Time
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

func (s *classState) hasUrgentWaiter() bool { return s.waitingCount > s.queues[priorityDeferred].Len() }

// isBacklogged uses the rate at which requests were served while p waited. That must be long enough to outlast a short stall.
func (s *classState) isBacklogged(p *Permit, now time.Time) bool {
	if p.priority != priorityDeferred && s.waitingCount+s.inFlightCount > maxBatchCount {
		return true
	}
	waitTime, maxTime := now.Sub(p.queuedAt), classConfigs[p.class].maxBacklogTime
	return s.waitingCount+s.inFlightCount > minOverloadCount && waitTime >= maxTime/4 &&
		float64(s.backlogBytes)*waitTime.Seconds() > float64(s.servedBytes-p.servedBytes)*maxTime.Seconds()
}

func (s *classState) refuseWaiter(p *Permit, now time.Time) {
	s.overloadedUntil = now.Add(overloadTime)
	if p.burst.recordRefusal(); s.limit.hasRoom() {
		s.finishWait(p, errNoCPUTime)
	} else {
		s.finishWait(p, errAtLimit)
	}
}

// trimQueue refuses the oldest of too many ordinary requests during an overload. It would not get a turn, and its
// client would meanwhile open further connections. A burst at a gateway that has caught up gets its time, or else
// such bursts would prolong the overload for ever.
func (s *classState) trimQueue(now time.Time) {
	if queue := &s.queues[priorityOrdinary]; queue.Len() > minOverloadCount && s.isOverloaded(now) && now.Sub(s.waitingSince) > checkInterval {
		if oldest := queue.Front().Value.(*Permit); !oldest.continuesTransfer() {
			s.refuseWaiter(oldest, now)
		}
	}
}

// selectPriority lets a new page compete like a new read during an overload.
func (s *classState) selectPriority(p *Permit, now time.Time) priority {
	switch {
	case p.Deadline.Sub(now) > p.timeout+minDeferredSlack && (p.continuesTransfer() || !s.isOverloaded(now)):
		return priorityDeferred
	case p.isLight:
		return priorityLight
	case p.continuesTransfer():
		return priorityContinuation
	}
	return priorityOrdinary
}

func (s *classState) enqueue(p *Permit, rank priority) {
	if s.waitingCount == 0 {
		s.waitingSince = time.Now()
	}
	p.priority, p.element = rank, s.queues[rank].PushBack(p)
	s.waitingCount, s.backlogBytes = s.waitingCount+1, s.backlogBytes+p.getBacklogBytes()
}

func (s *classState) dequeue(p *Permit) {
	s.queues[p.priority].Remove(p.element)
	p.element, s.waitingCount, s.backlogBytes = nil, s.waitingCount-1, s.backlogBytes-p.getBacklogBytes()
}

func (p *Permit) getBacklogBytes() int64 {
	if p.priority == priorityDeferred {
		return p.costBytes / deferredDivisor
	}
	return p.costBytes
}

func (s *classState) finishWait(p *Permit, err error) {
	s.dequeue(p)
	p.result <- err
}

// canStartWaiter gives light clients room beside the limit, so that they need not wait for a heavy one's backlog to drain.
func (s *classState) canStartWaiter() bool {
	return s.waitingCount > 0 && s.limit.hasRoom() || s.queues[priorityLight].Len() > 0 && s.lightBytes < s.limit.maxBytes/lightDivisor
}

// selectWaiter requires a waiting request. During an overload the pages that have begun go before new requests. Of those the
// newest goes first, because in arrival order every admitted one would have waited until just before its refusal.
func (s *classState) selectWaiter(now time.Time) *Permit {
	order, isOverloaded := [...]priority{priorityLight, priorityContinuation, priorityOrdinary, priorityDeferred}, s.isOverloaded(now)
	if isOverloaded {
		order[2], order[3] = priorityDeferred, priorityOrdinary
	}
	var element *list.Element
	for index := 0; element == nil; index++ {
		if element = s.queues[order[index]].Front(); isOverloaded && order[index] == priorityOrdinary {
			element = s.queues[priorityOrdinary].Back()
		}
	}
	return element.Value.(*Permit)
}
