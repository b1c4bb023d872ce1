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

// wakeThreshold is the number of further plaintext bytes that a reader waits for, until expiresAt. It also waits for
// the end of a TLS record that has begun. The zero value means any byte.
type wakeThreshold struct {
	byteCount int
	expiresAt time.Time
}

// announceMarker records that the next marker follows spacing bytes.
func (r *frameReader) announceMarker(spacing uint64) {
	r.markerOffset, r.markerExpiresAt = r.offset+int64(min(spacing, bufferSize)), time.Now().Add(thresholdLifetime)
	r.hasSpacing = r.hasSpacing || spacing > 0
}

// computeWakeThreshold returns the least bytes after which the next marker or the end of a partial message can arrive.
// Without an announcement, as in TCP's slow start, that is the rest of the current frame.
func (r *frameReader) computeWakeThreshold() wakeThreshold {
	if !r.hasSpacing {
		return wakeThreshold{}
	}
	now, frameBytes := time.Now(), max(r.frameEnd-r.offset, 0)
	if announcedBytes := r.countAnnouncedBytes(frameBytes); announcedBytes > frameBytes && r.markerExpiresAt.Sub(now) >= time.Millisecond {
		return wakeThreshold{int(announcedBytes), r.markerExpiresAt}
	}
	// This expiry only shows that a slow sender is alive.
	return wakeThreshold{int(frameBytes), now.Add(thresholdLifetime)}
}

// countAnnouncedBytes returns the plaintext before the announced marker or the end of a partial message.
func (r *frameReader) countAnnouncedBytes(frameBytes int64) int64 {
	byteCount, hasPartial := r.markerOffset-r.offset, false
	for _, partial := range r.lanes {
		if partial != nil {
			byteCount, hasPartial = min(byteCount, frameBytes+int64(partial.getSize()-partial.receivedSize)), true
		}
	}
	if !hasPartial || frameBytes > 0 && r.isLastFrame {
		byteCount = frameBytes
	}
	return byteCount
}
