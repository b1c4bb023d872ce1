package peertable

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// minPause is the real time without a tick from which the process counts as paused.
	minPause = 2 * time.Second
	// maxGapWait is the real time for which a gap keeps absences in doubt. The root group may have no leader.
	maxGapWait = 3 * maxRecordInterval
)

// gap is a period that the peer table did not observe, and that another coordinator may have recorded.
type gap struct {
	// end is in policy time, and endedAt in real time. The zero value means that no gap is open.
	end     time.Duration
	endedAt time.Time
}

// openGap requires mutex.
func (r *PeerTable) openGap() { r.gap = gap{r.table.Now, time.Now()} }

// skipPause marks the time since the last tick as unobserved. It requires mutex, and a following refreshAll.
func (r *PeerTable) skipPause() {
	for index := range r.table.Peers {
		r.noteOnlineTime(&r.table.Peers[index])
		r.table.Population.Observe(policy.PeerIndex(index), policy.Unknown, r.table.Now)
	}
	clear(r.reports)
	r.advance(r.clock.getTime())
	r.openGap()
}

// noteOnlineTime must be called before a row leaves the online state. It requires mutex.
func (r *PeerTable) noteOnlineTime(peer *Peer) {
	if peer.IsOnline() && r.onlineTimes != nil {
		r.onlineTimes[peer.ID] = r.table.Now
	}
}

// HasRecentGap reports whether the absences may still lack what the history knows about an unobserved period.
func (r *PeerTable) HasRecentGap() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.gap != gap{} && time.Since(r.gap.endedAt) < maxGapWait
}

// CanCloseGap reports whether a history that ends at lastObservation covers an open gap.
func (r *PeerTable) CanCloseGap(lastObservation time.Duration) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.gap != gap{} && lastObservation >= r.gap.end.Truncate(time.Millisecond)
}

// CloseGap takes the missed peers, the learned labels and the absences of the peers that are not online from a history for
// which CanCloseGap holds.
func (r *PeerTable) CloseGap(history History) error {
	r.mutex.RLock()
	closed := r.gap
	r.mutex.RUnlock()
	recorded, err := history.replayToEnd()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.earliestSilence = min(r.earliestSilence, time.Duration(history.Root.Meta.LastObservationMs-history.Root.Meta.ExpiryDelayMs)*time.Millisecond)
	r.delayExpiry()
	r.mergeRecordedPeers(&recorded.table)
	for _, peer := range r.table.Peers {
		index := recorded.table.Find(peer.ID).Index
		if peer.IsOnline() || index < 0 {
			continue
		}
		absence := recorded.table.Population.GetAbsence(index)
		if absence > 0 && peer.State != policy.StateUnknown {
			absence += max(r.table.Now-recorded.table.Now, 0)
		}
		if onlineTime, ok := r.onlineTimes[peer.ID]; ok { // The history lags, and may have gaps of its own.
			absence = min(absence, r.table.Now-onlineTime)
		}
		r.table.Population.SetAbsence(peer.Index, absence)
		r.publish(peer)
	}
	if r.gap == closed && time.Duration(history.Root.Meta.LastObservationMs)*time.Millisecond >= closed.end.Truncate(time.Millisecond) {
		r.gap = gap{}
	}
	return nil
}
