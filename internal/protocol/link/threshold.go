package link

import "time"

// A home link delivers a few packets at a time, and waking a reader for them costs more than their bytes do. A marker
// therefore announces how many bytes precede the next one. The receiver sleeps until those have arrived or a message
// is complete, so neither a marker nor a response waits. See journal/receive-path.md.
const (
	// thresholdLifetime bounds the delay of anything that was not announced: a small message, or the end of an aborted
	// one. It is below markerInterval, after which a marker follows fewer bytes than were announced.
	thresholdLifetime = markerInterval - quantumDuration
	// A threshold below minThresholdBytes saves no wake-up.
	minThresholdBytes = 2 * segmentSize
)

// wakeThreshold is the number of further plaintext bytes that a reader waits for, until expiresAt. Zero means any byte.
type wakeThreshold struct {
	byteCount int
	expiresAt time.Time
}

// announceMarker records that the next marker follows spacing bytes.
func (r *frameReader) announceMarker(spacing uint64) {
	r.markerOffset, r.markerExpiresAt = r.offset+int64(min(spacing, bufferSize)), time.Now().Add(thresholdLifetime)
}

// computeWakeThreshold returns the least bytes after which the next marker or the end of a partial message can arrive.
func (r *frameReader) computeWakeThreshold() wakeThreshold {
	if r.markerOffset-r.offset < minThresholdBytes || time.Until(r.markerExpiresAt) < time.Millisecond {
		return wakeThreshold{}
	}
	byteCount, hasPartial := r.markerOffset-r.offset, false
	frameBytes := max(r.frameEnd-r.offset, 0)
	for _, partial := range r.lanes {
		if partial != nil {
			byteCount, hasPartial = min(byteCount, frameBytes+int64(partial.getSize()-partial.receivedSize)), true
		}
	}
	if !hasPartial || frameBytes > 0 && r.isLastFrame {
		byteCount = frameBytes
	}
	return wakeThreshold{int(byteCount), r.markerExpiresAt}
}
