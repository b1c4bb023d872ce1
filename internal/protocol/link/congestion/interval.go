package congestion

import "time"

const (
	// An interval spans at least this time and this many samples, so that one late timer cannot raise its minimum.
	minIntervalDuration = 60 * time.Millisecond
	minIntervalSamples  = 3
)

// Sample describes one answered marker.
type Sample struct {
	SentAt time.Time
	// Delay is an upper bound of the time that the marker spent in the modem's queue.
	Delay         time.Duration
	BaseRoundTrip time.Duration
	// kernelWait is the part of Delay that is known to have passed before the marker left the host.
	kernelWait time.Duration
	// ByteCount is the bytes between the connection's previous marker and this one. It is 0 for a probe.
	ByteCount int
	// MayIncludeKernelWait is set if the marker may have waited for TCP's congestion window. In slow start, it probably has.
	MayIncludeKernelWait, IsInSlowStart bool
	// FollowsIdle is set if the sender had nothing to send before these bytes.
	FollowsIdle bool
}

// SeparateKernelWait bounds the modem's part of the delay with TCP's own round trips, which omit the wait for its window.
// It ignores unknown ones, and those of a connection that ends at a proxy before the modem.
func (s *Sample) SeparateKernelWait(smoothed, least time.Duration) {
	if least > 0 && least <= smoothed && 2*least+maxLocalRoundTrip >= s.BaseRoundTrip {
		s.kernelWait, s.MayIncludeKernelWait = max(s.Delay-(smoothed-least), 0), false
	}
}

func (s *Sample) getQueueDelay() time.Duration { return s.Delay - s.kernelWait }

// interval aggregates consecutive samples of all connections.
type interval struct {
	startedAt   time.Time
	sampleCount int
	// delay is the minimum. The modem's queue delays every connection, whereas a loss or a busy receiver delays one.
	delay, baseRoundTrip time.Duration
	maxDelay             time.Duration
	// A direct sample cannot have waited in the kernel, and a steady one was sent after slow start.
	hasDirectSample, hasSteadySample bool
	hasIdleTime                      bool
	// byteCount is the bytes that left the modem after first and up to last.
	byteCount   int
	first, last progress
	// orderedBytes is the part of byteCount that was also sent after first.
	orderedBytes int
}

// progress is when the newest delivered byte was sent, and when it left the modem.
type progress struct{ sentAt, departedAt time.Time }

func (i *interval) addSample(sample Sample, now time.Time) {
	delay := sample.getQueueDelay()
	if i.sampleCount++; i.sampleCount == 1 {
		i.startedAt, i.delay = now, delay
	}
	i.delay, i.baseRoundTrip = min(i.delay, delay), max(i.baseRoundTrip, sample.BaseRoundTrip)
	i.maxDelay = max(i.maxDelay, delay)
	i.hasDirectSample = i.hasDirectSample || !sample.MayIncludeKernelWait
	i.hasSteadySample = i.hasSteadySample || !sample.IsInSlowStart
	if sample.ByteCount == 0 {
		return
	}
	i.hasIdleTime = i.hasIdleTime || sample.FollowsIdle
	i.last = progress{getLater(i.last.sentAt, sample.SentAt), getLater(i.last.departedAt, sample.SentAt.Add(sample.Delay))}
	if i.first.sentAt.IsZero() {
		i.first = i.last
	} else {
		i.byteCount += sample.ByteCount
		if !sample.SentAt.Before(i.first.sentAt) {
			i.orderedBytes += sample.ByteCount
		}
	}
}

// isComplete also requires that the answers arrived over some time: those behind a lost segment arrive together.
func (i *interval) isComplete(now time.Time) bool {
	return i.sampleCount >= minIntervalSamples && i.getDuration() >= minIntervalDuration &&
		now.Sub(i.startedAt) >= minIntervalDuration/2
}

func (i *interval) getDuration() time.Duration { return i.last.departedAt.Sub(i.first.departedAt) }

func (i *interval) getDeliveryRate() float64 { return float64(i.byteCount) / i.getDuration().Seconds() }

// getSustainedRate is the lower of the rates of sending and of delivery, which a burst of late answers cannot inflate.
func (i *interval) getSustainedRate() float64 {
	return float64(i.orderedBytes) / max(i.getDuration(), i.last.sentAt.Sub(i.first.sentAt)).Seconds()
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
