package hub

import (
	"maps"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// recentPeerWindow is how long after its departure a peer counts as recent. It covers a reconnection, and the gateway's stop.
const recentPeerWindow = 10 * time.Second

// selectRecentPeers returns the entries of bootIDs whose peers, according to timesMs, were online within recentPeerWindow before now.
func selectRecentPeers(bootIDs map[uint64]uint64, timesMs map[uint64]int64, now time.Time) map[uint64]uint64 {
	recent := maps.Clone(bootIDs)
	maps.DeleteFunc(recent, func(peerID, _ uint64) bool { return now.Sub(time.UnixMilli(timesMs[peerID])) > recentPeerWindow })
	return recent
}

// SetWitnessBootID notes that the process bootID of a peer keeps a record of revocations. Zero means that the peer keeps none.
// No peer confirms a disk that lists none, so it waits until the first one is saved, for at most minSaveInterval.
func (h *Hub) SetWitnessBootID(peerID, bootID uint64) {
	l := h.log
	l.mutex.Lock()
	if l.witnessBootIDs[peerID] != bootID {
		l.witnessChangeCount++
		if l.witnessBootIDs[peerID] = bootID; bootID == 0 {
			delete(l.witnessBootIDs, peerID)
		}
	}
	needsSave := !l.hasSavedWitness && bootID != 0 && l.online[peerID] != nil
	l.mutex.Unlock()
	if needsSave && h.config.LastSeenPath != "" && h.canReplaceRecentPeers() {
		syncutil.Notify(l.saveHints)
		select {
		case <-l.witnessSaved:
		case <-time.After(minSaveInterval):
		}
	}
}

// canReplaceRecentPeers is false while the disk may be old: the current peers, which may have missed a change, would confirm it after a restart.
func (h *Hub) canReplaceRecentPeers() bool {
	return h.isDirectoryConfirmed() && (h.config.AreTombstonesConfirmed == nil || h.config.AreTombstonesConfirmed())
}

// markWitnessSaved follows each attempt to save a witness.
func (l *changeLog) markWitnessSaved() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasSavedWitness {
		l.hasSavedWitness = true
		close(l.witnessSaved)
	}
}

// GetStoredBootIDs returns, by peer ID, the processes that kept a record and, according to the disk at the gateway's start,
// were online when the gateway last ran with a confirmed directory. The caller must not modify the result.
func (h *Hub) GetStoredBootIDs() map[uint64]uint64 { return h.log.storedBootIDs }
