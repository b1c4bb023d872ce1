package peertable

import "time"

const (
	// maxPartitionAbsence is the real time for which the history can have a peer as offline before a partition was detected.
	maxPartitionAbsence = 2 * maxRecordInterval
	// maxOnlineAge only prevents an overflow. The source applies a shorter limit.
	maxOnlineAge = 24 * time.Hour
)

// listOnlineTimes returns the peers that were not observed to leave, with the real time from which each has been
// unknown. Every peer must be unknown.
func (r *PeerTable) listOnlineTimes() map[uint64]time.Time {
	onlineTimes, population := map[uint64]time.Time{}, r.table.Population
	for _, peer := range r.table.Peers {
		changeTime, hasBeenOnline := population.GetChangeTime(peer.Index)
		if hasBeenOnline && r.ConvertToRealTime(population.GetAbsence(peer.Index), maxPartitionAbsence) < maxPartitionAbsence {
			onlineTimes[peer.ID] = time.Now().Add(-r.ConvertToRealTime(r.table.Now-changeTime, maxOnlineAge))
		}
	}
	return onlineTimes
}
