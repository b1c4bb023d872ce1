package verifyjob

import (
	"sync"
	"time"
)

// pacer is a token bucket that accepts any size of request, and can go into debt. It is safe for concurrent use.
type pacer struct {
	// burst is the time for which unused capacity accumulates.
	burst time.Duration

	mutex sync.Mutex
	// paidUntil is when the bytes so far have been sent at their rates.
	paidUntil time.Time
}

// reserveBytes charges byteCount at a rate, and returns how long to wait until the earlier charges are paid.
func (p *pacer) reserveBytes(byteCount, bytesPerSecond int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if earliest := now.Add(-p.burst); p.paidUntil.Before(earliest) {
		p.paidUntil = earliest
	}
	delay := p.paidUntil.Sub(now)
	p.paidUntil = p.paidUntil.Add(computeSendTime(byteCount, bytesPerSecond))
	return delay
}

// addSentBytes charges bytes that were sent since the last reserveBytes, so all of that time pays for them.
func (p *pacer) addSentBytes(byteCount, bytesPerSecond int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.paidUntil = p.paidUntil.Add(computeSendTime(byteCount, bytesPerSecond))
}

func computeSendTime(byteCount, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second))
}
