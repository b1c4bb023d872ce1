package peertable

// Distrust marks a peer that fails audits, for every shard that this coordinator leads, until each caller has called
// its restore function once.
func (r *PeerTable) Distrust(peerID uint64) (restore func()) {
	return r.markPeer(r.distrustCounts, peerID)
}

// MarkSlow is like Distrust for a peer whose uplink is too slow to serve reads.
func (r *PeerTable) MarkSlow(peerID uint64) (restore func()) { return r.markPeer(r.slowCounts, peerID) }

func (r *PeerTable) markPeer(counts map[uint64]int, peerID uint64) (restore func()) {
	addCount := func(delta int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if counts[peerID] += delta; counts[peerID] == 0 {
			delete(counts, peerID)
		}
		r.refresh(peerID, false)
	}
	addCount(1)
	return func() { addCount(-1) }
}

// NotePassedProbe tells every subscriber that a distrusted or slow peer has stored a new copy, and returned it in time.
func (r *PeerTable) NotePassedProbe(peerID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer := r.putPeer(peerID, nil)
	peer.PassedProbeCount++
	r.publish(peer)
}

// NoteLostDisk tells the policy that a peer was found without any of a shard's copies.
func (r *PeerTable) NoteLostDisk(peerID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.Population.NoteLostDisk(r.putPeer(peerID, nil).Index)
}
