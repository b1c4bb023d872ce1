// Package congestion chooses the rate at which a peer sends, so that the queue in its modem stays short.
//
// The controller paces just below the link's remembered capacity, and raises the rate while no queue forms. A queue
// shows that the link is full, so the delivery rate at that time is the capacity that the household leaves. The package
// does no I/O and reads no clock, and its types are not safe for concurrent use. See journal/uplink-control.md.
package congestion

import (
	"time"
)

const (
	// From mildDelay, a link that runs near its capacity is full. Below severeDelay, other delay counts as noise.
	mildDelay   = 8 * time.Millisecond
	severeDelay = 20 * time.Millisecond
	// maxFastKernelWait is the time that a connection of a fast link needs for the kernel's unsent bytes.
	maxFastKernelWait = 80 * time.Millisecond
	// drainTime is the time in which the rate aims to empty the queue. It exceeds the feedback's delay.
	drainTime = 400 * time.Millisecond
	// cruiseGain is the share of the capacity at which sending resumes after congestion.
	cruiseGain = 0.96
	// minGainStep is the least growth of the gain for each round of feedback.
	minGainStep = 0.015
	// maxMeasurementError is the share of the capacity by which a plausible delivery rate can exceed the pacing rate.
	maxMeasurementError = 0.12
	// smoothingTime is the time over which delivery rates are averaged.
	smoothingTime = 250 * time.Millisecond
	// A rate below outlierShare of the capacity replaces it only if another one confirms it within confirmationTime.
	outlierShare     = 0.7
	confirmationTime = 15 * time.Second
	// The rate stays above minShare of the capacity and above minRate, so that files remain readable.
	minShare = 1.0 / 16
	minRate  = 12e3
	// The household's traffic lowers the capacity, and short bursts cannot show that it has ended. After restoreDelay
	// without a queue, the capacity therefore returns to restoreShare of its highest value within formerCapacityTime.
	restoreDelay       = 30 * time.Second
	restoreShare       = 0.9
	formerCapacityTime = 2 * time.Hour
	// After feedbackTimeout without a sample, the state of the queue is unknown.
	feedbackTimeout = 2 * time.Second
	packetSize      = 1400
)

// FastRate is the rate from which TCP's window, and not the modem, usually limits a connection. Such a link is rarely
// full, so a false alarm costs more than a short queue.
const FastRate = 4e6

// Controller computes a pacing rate from samples. Rates are in bytes per second. The zero value does not limit the rate.
type Controller struct {
	// capacity is the delivery rate of the full link, or 0 if it was never full.
	capacity    float64
	updateCount int
	// formerCapacity is the highest capacity since formerAt.
	formerCapacity float64
	formerAt       time.Time
	// provenRate is the highest rate without a queue since capacity was set.
	provenRate float64
	// gain is the ratio of the pacing rate to capacity outside an episode.
	gain float64
	// lastMeasured is the delivery rate of the last episode that the sender caused.
	lastMeasured float64
	// outlier is an unconfirmed measurement of the capacity.
	outlier   float64
	outlierAt time.Time

	shaper            shaper
	current, previous interval
	// hasSeenEmptyQueue is set if a sample since the last idle period had no severe delay.
	hasSeenEmptyQueue      bool
	sampledAt, congestedAt time.Time
	episode                *episode
}

// episode is a period in which the modem has a queue.
type episode struct {
	rate float64
	// isThrottled is set if the rate was lowered before the sender had a backlog. initialDelivery then only repeats that rate.
	isThrottled bool
	// initialDelivery and recentDelivery are the delivery rates in the first and the last smoothingTime.
	initialDelivery, recentDelivery float64
	// byteCount and duration sum the intervals in which the link was full and the sender had a backlog.
	byteCount int
	duration  time.Duration
	isSevere  bool
	// isForeign is set if the queue existed before the sender started.
	isForeign bool
	// shaper is the controller's at the episode's start, when the last sampled byte left the modem at departedAt.
	shaper     shaper
	departedAt time.Time
}

// SetCapacity replaces the capacity, such as with that of an earlier run.
func (c *Controller) SetCapacity(capacity float64) {
	c.capacity, c.provenRate, c.gain, c.outlier = max(capacity, minRate), 0, cruiseGain, 0
	c.updateCount++
	if c.capacity >= c.formerCapacity || c.sampledAt.Sub(c.formerAt) > formerCapacityTime {
		c.formerCapacity, c.formerAt = c.capacity, c.sampledAt
	}
}

// GetUpdateCount returns how often the capacity was measured or set.
func (c *Controller) GetUpdateCount() int { return c.updateCount }

// GetCapacity returns what the link can carry. Unless isSaturated is set, that is only a lower bound.
func (c *Controller) GetCapacity() (capacity float64, isSaturated bool) {
	return max(c.capacity, c.provenRate), c.capacity > 0
}

// IsCongested reports whether the modem is known to have a queue.
func (c *Controller) IsCongested(now time.Time) bool {
	return c.episode != nil && now.Sub(c.sampledAt) <= feedbackTimeout
}

// GetRate returns the pacing rate, or 0 for no limit.
func (c *Controller) GetRate(now time.Time) float64 {
	if c.IsCongested(now) {
		return c.episode.rate
	}
	return c.capacity * c.gain
}

// IsAmbiguous reports whether the controller may have to ignore a sample's delay, because a wait in the kernel could explain
// it. On a slow link of known capacity, it lowers the rate for either.
func (c *Controller) IsAmbiguous(sample Sample) bool {
	capacity, isSaturated := c.GetCapacity()
	return sample.MayIncludeKernelWait && sample.Delay >= mildDelay && (capacity >= FastRate || !isSaturated)
}

// AddSample updates the rate with a sample that arrived at now.
func (c *Controller) AddSample(sample Sample, now time.Time) {
	if now.Sub(c.sampledAt) > feedbackTimeout {
		c.endEpisode()
		c.current, c.previous, c.hasSeenEmptyQueue = interval{}, interval{}, false
	}
	if restored := restoreShare * c.formerCapacity; restored > c.capacity*c.gain/cruiseGain && now.Sub(c.congestedAt) > restoreDelay {
		c.capacity, c.gain = restored, cruiseGain
	}
	if c.sampledAt = now; sample.getQueueDelay() < severeDelay+c.getPacketAllowance() {
		c.hasSeenEmptyQueue = true
	}
	c.shaper.addSample(sample, c.capacity)
	if c.current.addSample(sample, now); !c.current.isComplete(now) {
		return
	}
	c.current.delay -= c.getPacketAllowance()
	switch {
	case c.current.delay < mildDelay && c.episode != nil:
		c.endEpisode()
	case c.current.delay < mildDelay:
		c.raiseRate()
	case !c.isDelayReliable(&c.current):
	case c.episode == nil && c.capacity == 0 && c.current.hasIdleTime:
		// Without a capacity, the minimum rate is a share of an episode's first delivery rate. Light traffic must not set that.
		c.hasSeenEmptyQueue = c.hasSeenEmptyQueue && c.current.delay < severeDelay
	case c.episode == nil && c.capacity == 0 && !c.hasSeenEmptyQueue && !c.current.hasSteadySample:
		// Nor must slow start behind another flow's queue.
	case c.episode != nil || c.isCongestionEvident():
		c.lowerRate()
	}
	c.previous, c.current = c.current, interval{first: c.current.last, last: c.current.last}
}

// getPacketAllowance returns the delay that is no queue. A marker waits for the packet before it even on an idle link,
// 12 ms at 1 Mbit/s, and mildDelay covers only a part of that.
func (c *Controller) getPacketAllowance() time.Duration {
	capacity := max(c.capacity, c.provenRate)
	if c.episode != nil {
		capacity = max(capacity, c.episode.initialDelivery)
	}
	if capacity == 0 {
		return 0
	}
	return max(time.Duration(packetSize/max(capacity, minRate)*float64(time.Second))-mildDelay*3/4, 0)
}

// isDelayReliable reports whether an interval's delay is that of the modem. Waits in the kernel differ widely between
// connections.
func (c *Controller) isDelayReliable(i *interval) bool {
	if capacity, _ := c.GetCapacity(); capacity >= FastRate && i.delay < maxFastKernelWait {
		return i.hasDirectSample
	}
	return i.hasDirectSample || i.hasSteadySample && i.maxDelay < i.delay*3/2+severeDelay
}

// isCongestionEvident requires more evidence when the delay is unexpected, because a busy machine also causes delay.
func (c *Controller) isCongestionEvident() bool {
	isNearCapacity := c.capacity > 0 && c.current.getDeliveryRate() >= outlierShare*c.capacity
	return isNearCapacity || c.isDelayReliable(&c.previous) && min(c.previous.delay, c.current.delay) >= severeDelay
}

// raiseRate follows an interval without a queue. The gain grows slowly near the capacity, and faster beyond it.
func (c *Controller) raiseRate() {
	sustainedRate := c.current.getSustainedRate()
	mayHideQueue := c.shaper.mayHideQueue(c.capacity)
	if c.previous.byteCount > 0 && !mayHideQueue {
		both := interval{orderedBytes: c.previous.orderedBytes + c.current.orderedBytes, first: c.previous.first, last: c.current.last}
		c.provenRate = max(c.provenRate, both.getSustainedRate())
	}
	if c.capacity == 0 || sustainedRate < outlierShare*c.capacity*c.gain {
		return // The present rate is untested.
	}
	if mayHideQueue && c.gain >= shaperGain {
		return
	}
	step := minGainStep
	if excess := c.gain - 1; excess > 0 && c.current.delay < mildDelay/2 && !mayHideQueue {
		step = min(max(step, excess/2+2*excess*excess), c.gain)
	}
	feedbackDelay := c.current.baseRoundTrip + 2*minIntervalDuration
	c.gain += step * min(c.current.getDuration().Seconds()/feedbackDelay.Seconds(), 1)
}

// lowerRate follows an interval with a queue, and sends less than was delivered. If the queue is the sender's own, the
// delivery rate stays at the capacity and the queue drains. If another flow keeps it full, the rate falls to its minimum.
func (c *Controller) lowerRate() {
	isSevere := c.current.delay >= severeDelay
	capacity, _ := c.GetCapacity()
	if c.episode == nil {
		c.episode = &episode{rate: max(capacity, c.current.getDeliveryRate()), isForeign: !c.hasSeenEmptyQueue}
		c.episode.shaper, c.episode.departedAt = c.shaper, c.current.last.departedAt
		if c.previous.delay >= severeDelay && !c.previous.hasIdleTime {
			c.episode.addInterval(&c.previous)
		}
	} else if !isSevere {
		if c.sampledAt.Sub(c.congestedAt) > feedbackTimeout {
			c.endEpisode() // Jitter may never let the delay fall below mildDelay.
		}
		return
	}
	e := c.episode
	rate := e.rate
	if !c.current.hasIdleTime {
		e.addInterval(&c.current)
		rate = min(e.recentDelivery, c.current.getDeliveryRate())
		// The minimum is a share of a capacity that may be unknown or out of date.
		if c.capacity == 0 {
			capacity = 2 * e.initialDelivery
		} else if !e.isThrottled {
			capacity = min(capacity, 2*e.initialDelivery)
		}
	} else if e.duration == 0 {
		e.isThrottled = true
	}
	if c.capacity > 0 {
		rate = min(rate, c.capacity*c.gain)
	}
	rate *= max(0.98-c.current.delay.Seconds()/drainTime.Seconds(), 0.5)
	e.rate, c.congestedAt, e.isSevere = max(rate, minShare*capacity, minRate), c.sampledAt, e.isSevere || isSevere
}

func (e *episode) addInterval(full *interval) {
	isInitial := e.duration < smoothingTime
	e.byteCount, e.duration = e.byteCount+full.byteCount, e.duration+full.getDuration()
	if isInitial {
		e.initialDelivery = float64(e.byteCount) / e.duration.Seconds()
		e.recentDelivery = e.initialDelivery
	} else {
		e.recentDelivery += (full.getDeliveryRate() - e.recentDelivery) * min(full.getDuration().Seconds()/smoothingTime.Seconds(), 1)
	}
}

// endEpisode updates the capacity if the sender itself had filled the link.
func (c *Controller) endEpisode() {
	e := c.episode
	if e == nil {
		return
	}
	c.episode = nil
	if hasYielded := e.isForeign || e.recentDelivery < e.initialDelivery/2; e.duration > 0 && !hasYielded {
		c.updateCapacity(e)
	}
	if c.capacity > 0 {
		c.gain = cruiseGain * max(c.provenRate/c.capacity, 1)
	}
}

func (c *Controller) updateCapacity(e *episode) {
	measured := float64(e.byteCount) / e.duration.Seconds()
	c.estimateBucket(e, measured)
	capacity, isSaturated := c.GetCapacity()
	if isSaturated {
		// A bound at the pacing rate would cut off only errors upwards, and the capacity would sink with each episode.
		measured = min(measured, c.capacity*(c.gain+maxMeasurementError))
	}
	isConfirmed := c.sampledAt.Sub(c.outlierAt) < confirmationTime && min(measured, c.outlier) > outlierShare*max(measured, c.outlier)
	isRepeated := min(measured, c.lastMeasured) > cruiseGain*max(measured, c.lastMeasured)
	c.lastMeasured = measured
	switch isOutlier := measured < outlierShare*capacity; {
	case isOutlier && !isConfirmed:
		c.outlier, c.outlierAt = measured, c.sampledAt
	case isOutlier, !isSaturated, outlierShare*measured > c.capacity:
		c.SetCapacity(measured)
	case !e.isSevere && c.capacity >= FastRate && measured < c.capacity && !isRepeated:
		// One interval of a busy machine is inexact, and the short bursts of a fast link would not correct the error.
	case e.isSevere, c.gain > cruiseGain+minGainStep, measured < cruiseGain*c.gain*c.capacity:
		// The remaining case is jitter, in which the delivery rate merely repeats the pacing rate.
		weight := min(e.duration.Seconds()/(2*smoothingTime.Seconds()), 0.5)
		c.SetCapacity(max(c.capacity+weight*(measured-c.capacity), min(measured, c.provenRate)))
	}
}

// estimateBucket follows an episode in which the link delivered measured. Whatever it delivered beyond that rate before
// the queue formed came from a shaper's bucket, unless the capacity has changed.
func (c *Controller) estimateBucket(e *episode, measured float64) {
	isUnchanged := c.capacity == 0 || measured > (1-maxMeasurementError)*c.capacity && outlierShare*measured < c.capacity
	bucketBytes := e.shaper.computeExcessBytes(measured, e.departedAt)
	if e.isSevere && isUnchanged && bucketBytes > measured*mildDelay.Seconds()/2 {
		c.shaper.bucketBytes, c.provenRate = min(max(c.shaper.bucketBytes, bucketBytes), maxShaperBytes), 0
	}
}
