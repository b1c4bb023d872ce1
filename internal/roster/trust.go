package roster

// Distrust marks a peer that fails audits, for every shard that this coordinator leads, until each caller has called
// its restore function once.
func (r *Roster) Distrust(peerID uint64) (restore func()) {
	r.addDistrust(peerID, 1)
	return func() { r.addDistrust(peerID, -1) }
}

func (r *Roster) addDistrust(peerID uint64, delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.distrustCounts[peerID] += delta; r.distrustCounts[peerID] == 0 {
		delete(r.distrustCounts, peerID)
	}
	r.refresh(peerID, false)
}
