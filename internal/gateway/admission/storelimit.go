package admission

import (
	"container/list"
	"math"
	"time"
)

const (
	// The limit is reached when the average upload takes storeFraction of its timeout, from the end of its body.
	storeFraction = 0.4
	// Uploads that cost minStoreBytes together are never limited, so that a batch of small ones shares its syncs.
	minStoreBytes = 12 << 20
	// throughputTime is the time constant of the measured throughput.
	throughputTime = time.Second
	// An upload stops counting when one that began overtakeTime later has been stored.
	overtakeTime = time.Second
	// maxBodyTime is how long a reservation lasts while the body arrives. A slow client so holds no part of the limit.
	maxBodyTime = 750 * time.Millisecond
)

// storeLimit bounds the uploads that wait for peers and for the catalog, which all uploads share. The limit is
// minOverloadCount plus the present throughput times the permitted latency, so by Little's law it is reached only while
// uploads take longer than that. A saturated resource has the same throughput at any limit that keeps it busy, so refusals
// do not lower it. The controller's mutex guards it.
type storeLimit struct {
	// permits has the uploads that count, in the order of their countedAt. reservedCount of them still receive their bodies.
	permits       list.List
	reservedCount int
	costBytes     int64
	// sustainedCount is the throughput times the permitted latency, as of sampledAt.
	sustainedCount float64
	sampledAt      time.Time
}

func (l *storeLimit) getSustainedCount(now time.Time) float64 {
	return l.sustainedCount * math.Exp(-max(now.Sub(l.sampledAt), 0).Seconds()/throughputTime.Seconds())
}

func (l *storeLimit) computeLimit(now time.Time) int {
	return minOverloadCount + int(l.getSustainedCount(now))
}

func (l *storeLimit) hasRoom(now time.Time) bool {
	return l.costBytes < minStoreBytes || l.permits.Len() < l.computeLimit(now)
}

// addPermit ignores an upload above maxCostBytes, whose time depends on its length rather than on a queue.
func (l *storeLimit) addPermit(p *Permit, now time.Time) {
	if p.length <= maxCostBytes {
		p.countedAt, p.element, l.costBytes = now, l.permits.PushBack(p), l.costBytes+p.costBytes
	}
}

func (l *storeLimit) removePermit(p *Permit) {
	if p.element != nil {
		l.permits.Remove(p.element)
		p.element, l.costBytes = nil, l.costBytes-p.costBytes
	}
	if p.bodyTimer != nil {
		p.bodyTimer.Stop()
		p.bodyTimer, l.reservedCount = nil, l.reservedCount-1
	}
}

// recordSuccess also removes the uploads that p has overtaken: they wait for their own peers or shards, not in a shared queue.
func (l *storeLimit) recordSuccess(p *Permit, now time.Time) {
	latency := storeFraction * p.controller.config.ComputeTimeout(min(p.length, maxCostBytes)).Seconds()
	l.sustainedCount, l.sampledAt = l.getSustainedCount(now)+latency/throughputTime.Seconds(), now
	for l.permits.Len() > 0 {
		oldest := l.permits.Front().Value.(*Permit)
		if p.countedAt.Sub(oldest.countedAt) < overtakeTime {
			return
		}
		l.removePermit(oldest)
	}
}

// reserveStore counts an upload before its body if over half of the limit is in use, or else every waiting upload would
// start for one free slot. It requires the controller's mutex.
func (p *Permit) reserveStore() {
	c, l, now := p.controller, &p.controller.storeLimit, time.Now()
	if 2*(l.permits.Len()-l.reservedCount) <= l.computeLimit(now) {
		return
	}
	if l.addPermit(p, now); p.element == nil {
		return
	}
	l.reservedCount++
	p.bodyTimer = time.AfterFunc(maxBodyTime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if p.bodyTimer != nil {
			l.removePermit(p)
			c.startWaiters(time.Now())
		}
	})
}

// BeginStore reports that an admitted upload's body has arrived, with length bytes. The time before that was the client's,
// and most of the upload's CPU time follows.
func (p *Permit) BeginStore(length int64) {
	c := p.controller
	c.spendCredit(uploadCPUFactor * min(length, maxCostBytes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.length = length
	c.storeLimit.removePermit(p)
	c.storeLimit.addPermit(p, time.Now())
}

func (p *Permit) finishStore(isSuccess bool) {
	c := p.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.storeLimit.removePermit(p); isSuccess {
		c.storeLimit.recordSuccess(p, now)
	}
	// Above the limit nothing starts, but the queue's turn still comes closer.
	if state := &c.classes[ClassUpload]; len(state.queue) > 0 && !c.storeLimit.hasRoom(now) {
		state.startedBytes += p.costBytes
	}
	c.startWaiters(now)
}
