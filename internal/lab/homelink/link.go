// Package homelink emulates home Internet links below TCP, outside the programs that use them.
//
// Each home is a Linux network namespace whose only route is a TUN device. This package moves the packets between that
// device and a second one on the host, through a rate limit, a drop-tail queue, random loss and a delay.
// The devices keep TCP's segmentation offload, so one packet is a burst of about a millisecond of the sender's rate.
package homelink

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// ModemQueue is the capacity of each direction's queue, as transmission time.
	ModemQueue = 500 * time.Millisecond
	// MinKernelBurstBytes holds two packets.
	MinKernelBurstBytes = 3200

	downlinkFactor = 8
	mtu            = 1500
)

// Link describes a home's connection. Rates count IP bytes, and a rate of 0 is unlimited.
type Link struct {
	UplinkBytesPerSecond, DownlinkBytesPerSecond int64
	RoundTrip                                    time.Duration
	// LossRate is the probability that a segment is lost, in each direction.
	LossRate float64
	// HasIdealDownlink removes the downlink's rate limit and loss, and lets new connections receive 64 KB packets.
	HasIdealDownlink bool
	// HasLargeMTU lets new connections send 32 KB packets, which cost less CPU time between hosts.
	HasLargeMTU bool
	// KernelBurstBytes, unless 0, replaces the emulated queues with the kernel's tbf, whose buckets have this size.
	// Both rates must then be set, and Statistics has no delays.
	KernelBurstBytes int
}

// NewLink returns a link whose downlink is 8 times its uplink.
func NewLink(uplinkBytesPerSecond int64, roundTrip time.Duration, lossRate float64) Link {
	return Link{UplinkBytesPerSecond: uplinkBytesPerSecond, DownlinkBytesPerSecond: downlinkFactor * uplinkBytesPerSecond, RoundTrip: roundTrip, LossRate: lossRate}
}

// RemoveLimits returns the link without rate limits and loss. It keeps the round trip, because TCP remembers the minimum.
func (l Link) RemoveLimits() Link { return Link{RoundTrip: l.RoundTrip, HasLargeMTU: l.HasLargeMTU} }

func (l Link) validate() error {
	if l.UplinkBytesPerSecond < 0 || l.DownlinkBytesPerSecond < 0 || l.RoundTrip < 0 || !(l.LossRate >= 0 && l.LossRate <= 1) {
		return fmt.Errorf("link is %+v; expected no negative value, and a loss rate of at most 1", l)
	}
	isLimited := l.UplinkBytesPerSecond > 0 && l.DownlinkBytesPerSecond > 0 && !l.HasIdealDownlink && !l.HasLargeMTU
	if l.KernelBurstBytes != 0 && (l.KernelBurstBytes < MinKernelBurstBytes || !isLimited) {
		return fmt.Errorf("link is %+v; kernel queues need both rates, and a burst of at least %d bytes", l, MinKernelBurstBytes)
	}
	return nil
}

// Statistics describes a link over an interval.
type Statistics struct{ Uplink, Downlink Traffic }

// Traffic describes one direction of a link over an interval.
type Traffic struct {
	Duration time.Duration
	// DeliveredBytes counts the IP bytes that left the queue and were not lost.
	DeliveredBytes int64
	// LostCount counts random losses, and OverflowCount the bursts that found the queue full.
	LostCount, OverflowCount int64
	// TimeByDelay is the time for which the queueing delay, rounded up to milliseconds, had each value.
	TimeByDelay [2 * ModemQueue / time.Millisecond]time.Duration
}

// Add pools the traffic of another link or interval.
func (t *Traffic) Add(other *Traffic) {
	t.Duration += other.Duration
	t.DeliveredBytes += other.DeliveredBytes
	t.LostCount += other.LostCount
	t.OverflowCount += other.OverflowCount
	for milliseconds, duration := range &other.TimeByDelay {
		t.TimeByDelay[milliseconds] += duration
	}
}

// GetDelayQuantile returns the queueing delay that was not exceeded for the given share of the time.
// A household's packet that is sent at a random time sees this distribution.
func (t *Traffic) GetDelayQuantile(share float64) time.Duration {
	remaining := time.Duration(share * float64(t.Duration))
	for milliseconds, duration := range &t.TimeByDelay {
		if remaining -= duration; remaining <= 0 {
			return time.Duration(milliseconds) * time.Millisecond
		}
	}
	return ModemQueue
}

// queue is the model of one direction. It does no I/O, and its times are offsets from any fixed origin.
type queue struct {
	bytesPerSecond int64
	delay          time.Duration
	lossRate       float64
	random         *rand.Rand

	// emptyAt is when the last queued byte is transmitted.
	emptyAt, recordedUntil time.Duration
	traffic                Traffic
}

// enqueue returns when a burst reaches the other end, or false when it is dropped.
func (q *queue) enqueue(now time.Duration, wireBytes int) (time.Duration, bool) {
	q.recordDelays(now)
	if q.emptyAt-now > ModemQueue {
		q.traffic.OverflowCount++
		return 0, false
	}
	q.emptyAt = max(q.emptyAt, now)
	if q.bytesPerSecond > 0 {
		q.emptyAt += time.Duration(int64(wireBytes) * int64(time.Second) / q.bytesPerSecond)
	}
	return q.emptyAt + q.delay, true
}

// drawFirstLoss returns the index of the first of segmentCount segments that is lost, or segmentCount.
func (q *queue) drawFirstLoss(segmentCount int) int {
	if q.lossRate == 0 {
		return segmentCount
	}
	return int(min(q.random.ExpFloat64()/-math.Log1p(-q.lossRate), float64(segmentCount)))
}

// recordDelays accounts for the time since the last arrival, during which the queueing delay fell linearly.
func (q *queue) recordDelays(now time.Duration) {
	for q.recordedUntil < now {
		step, bucket := now-q.recordedUntil, 0
		if backlog := q.emptyAt - q.recordedUntil; backlog > 0 {
			step = min(step, (backlog-1)%time.Millisecond+1)
			bucket = min(int((backlog-1)/time.Millisecond)+1, len(q.traffic.TimeByDelay)-1)
		}
		q.traffic.TimeByDelay[bucket] += step
		q.traffic.Duration += step
		q.recordedUntil += step
	}
}

func (q *queue) takeTraffic(now time.Duration) Traffic {
	q.recordDelays(now)
	traffic := q.traffic
	q.traffic = Traffic{}
	return traffic
}
