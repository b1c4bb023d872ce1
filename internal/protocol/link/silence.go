package link

import (
	"context"
	"time"
)

const (
	// maxRoundTripAllowance bounds the silence that a long round trip excuses.
	maxRoundTripAllowance = 10 * time.Second
	// ConfirmSilence needs a silence of confirmedSilenceTime plus two round trips.
	confirmedSilenceTime  = 2 * time.Second
	silenceSampleInterval = 250 * time.Millisecond
)

// socketProgress is a sample of the kernel's counters for a TCP connection.
type socketProgress struct {
	// receivedSegmentCount includes the segments that cannot be read until a lost one is retransmitted.
	receivedSegmentCount uint32
	// acknowledgedBytes have reached the remote side, and pendingBytes were written after them.
	acknowledgedBytes, pendingBytes uint64
	// roundTrip is the smoothed round trip plus four deviations, after which TCP retransmits a lost segment.
	roundTrip time.Duration
}

// isBusySince reports whether data has arrived since previous, or the bytes that were pending then are still draining.
// The kernel of a paused process acknowledges bytes too, but an uncongested path has done so by the next sample.
func (p socketProgress) isBusySince(previous socketProgress) bool {
	drainedBytes := p.acknowledgedBytes - previous.acknowledgedBytes
	return p.receivedSegmentCount != previous.receivedSegmentCount || drainedBytes > 0 && drainedBytes < previous.pendingBytes
}

// SilenceMeter tells a vanished remote side from one whose bytes wait for a modem's queue, behind a retransmission or a
// delayed acknowledgement. The zero value is ready, for one connection and one goroutine.
type SilenceMeter struct {
	sample            socketProgress
	sampledAt, busyAt time.Time
}

// MeasureSilence returns the idle time of conn. From minIdleTime on, each call samples the socket, and the result is
// at most the time since a sample showed it to be busy, less the time of one retransmission. Only Linux provides samples.
func (m *SilenceMeter) MeasureSilence(conn *Conn, minIdleTime time.Duration) time.Duration {
	idleTime := conn.GetIdleTime()
	if idleTime < minIdleTime {
		return idleTime
	}
	sample, ok := sampleProgress(conn.transport.Conn)
	if !ok {
		return idleTime
	}
	return m.addSample(time.Now(), idleTime, sample)
}

func (m *SilenceMeter) addSample(now time.Time, idleTime time.Duration, sample socketProgress) time.Duration {
	if now.Sub(m.sampledAt) < idleTime && sample.isBusySince(m.sample) {
		m.busyAt = now
	}
	m.sample, m.sampledAt = sample, now
	return max(min(idleTime, now.Sub(m.busyAt))-min(2*sample.roundTrip, maxRoundTripAllowance), 0)
}

// ConfirmSilence pings the remote side, and reports whether its kernel acknowledges every byte promptly while nothing arrives for
// confirmedSilenceTime. The network then works, and the process does not. After a late acknowledgement it could be either side's
// retransmission that is awaited, so the call returns false once a byte arrives or ctx ends. Without samples of the socket it does so at once.
func (c *Conn) ConfirmSilence(ctx context.Context) bool {
	var check pauseCheck
	for receivedBytes := c.GetReceivedBytes(); ; {
		sample, ok := sampleProgress(c.transport.Conn)
		if !ok || c.GetReceivedBytes() != receivedBytes {
			return false
		}
		if check.addSample(sample) {
			return true
		}
		pingContext, cancel := context.WithTimeout(ctx, silenceSampleInterval)
		_ = c.Ping(pingContext) // Only its timeout continues the loop.
		hasTimedOut := pingContext.Err() != nil
		if cancel(); !hasTimedOut || ctx.Err() != nil {
			return false
		}
	}
}

// pauseCheck takes samples that are silenceSampleInterval apart.
type pauseCheck struct {
	previous         socketProgress
	elapsed          time.Duration
	isNetworkInDoubt bool
}

// addSample reports whether the samples show a paused process.
func (c *pauseCheck) addSample(sample socketProgress) bool {
	isLate := sample.acknowledgedBytes < c.previous.acknowledgedBytes+c.previous.pendingBytes
	if isLate || c.elapsed > 0 && sample.receivedSegmentCount != c.previous.receivedSegmentCount {
		c.isNetworkInDoubt = true
	}
	isPaused := !c.isNetworkInDoubt && c.elapsed >= confirmedSilenceTime+2*sample.roundTrip
	c.previous, c.elapsed = sample, c.elapsed+silenceSampleInterval
	return isPaused
}
