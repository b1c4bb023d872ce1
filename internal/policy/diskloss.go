package policy

import "time"

const (
	// Shards notice one loss at different times, so all reports within diskLossResolution are one.
	diskLossResolution = 6 * time.Hour
	// A peer is volatile for volatileDuration after a loss that followed another within diskLossRetention. That is longer,
	// so that a peer which loses the next copies too is volatile again at once.
	volatileDuration  = 30 * day
	diskLossRetention = 2 * volatileDuration
	// volatilePrice exceeds the score of every other peer that is under its own load limit.
	volatilePrice = 1e9
)

// diskLosses holds the times of a peer's latest loss of its copies, and of the latest that repeated one. 0 means none.
type diskLosses struct{ latest, repeated time.Duration }

// NoteLostDisk records that a peer has just been found without its copies. It needs exclusive access.
func (p *Population) NoteLostDisk(index PeerIndex) {
	losses := &p.peers[index].diskLosses
	if losses.latest > 0 && p.now-losses.latest < diskLossResolution {
		return
	}
	if losses.latest > 0 && p.now-losses.latest < diskLossRetention {
		losses.repeated = p.now
	}
	losses.latest = p.now
}

// isVolatile reports whether a peer keeps losing its copies, like a container without a volume. It is the last choice for new ones.
func (p *Population) isVolatile(index PeerIndex) bool {
	repeated := p.peers[index].diskLosses.repeated
	return repeated > 0 && p.now-repeated < volatileDuration
}

// listLabels returns the losses in the form in which coordinators store and merge them.
func (l *diskLosses) listLabels(now time.Duration) (labels []LearnedLabel) {
	for _, label := range [...]LearnedLabel{{Kind: labelDiskLoss, Time: l.latest}, {Kind: labelRepeatedDiskLoss, Time: l.repeated}} {
		if label.Time > 0 && now-label.Time < diskLossRetention {
			labels = append(labels, label)
		}
	}
	return labels
}

func (l *diskLosses) mergeLabels(labels []LearnedLabel) {
	for _, label := range labels {
		if label.Kind == labelDiskLoss {
			l.latest = max(l.latest, label.Time)
		}
		if label.Kind == labelRepeatedDiskLoss {
			l.repeated = max(l.repeated, label.Time)
		}
	}
}
