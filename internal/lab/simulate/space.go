package simulate

import "github.com/selwyn-commons/holdfast/internal/policy"

// reportSpace tells the policy a peer's used and free bytes, and whether it accepts copies.
func (s *simulation) reportSpace(index policy.PeerIndex) {
	p, capacity := &s.peers[index], s.trace.Peers[index].CapacityBytes
	if capacity > 0 {
		s.population.SetSpace(index, p.usedBytes, max(capacity-p.usedBytes, 0))
	}
	s.population.SetAccepting(index, (capacity <= 0 || p.usedBytes < capacity) && !p.budget.isReadOnly)
}

func (s *simulation) updateCapacity() {
	s.population.UpdateCapacity()
	s.capacityUpdatedAt = s.now
}

// isFull reports whether the capacity has no room for another volume. That is up to an hour old, but a refusal uses the current one.
func (s *simulation) isFull() bool {
	hasRoom := func() bool { return s.options.VolumeBytes <= s.population.GetCapacity().LimitBytes-s.storedBytes }
	if !hasRoom() && s.capacityUpdatedAt != s.now {
		s.updateCapacity()
	}
	return !hasRoom()
}

// stageCopy takes a volume's space on a peer, unless that leaves less than keptFreeShare. A real peer enforces that too, because one
// plan can assign it several volumes.
func (h *shard) stageCopy(index policy.PeerIndex, keptFreeShare float64) bool {
	s := h.simulation
	capacity := s.trace.Peers[index].CapacityBytes
	if capacity > 0 && float64(capacity-s.peers[index].usedBytes-s.options.VolumeBytes) < keptFreeShare*float64(capacity) {
		return false
	}
	h.addLoad(index, 1)
	h.mergeLoads()
	return true
}

// mergeLoads applies the shard's writes and removals to the disks.
func (h *shard) mergeLoads() {
	s := h.simulation
	for _, load := range h.loadChanges {
		p, capacity := &s.peers[load.peer], s.trace.Peers[load.peer].CapacityBytes
		p.usedBytes += int64(load.volumeCount) * s.options.VolumeBytes
		p.budget.spentBytes += float64(int64(max(load.volumeCount, 0)) * s.options.VolumeBytes)
		p.exceededQuota = p.exceededQuota || capacity > 0 && p.usedBytes > capacity
		s.reportSpace(load.peer)
	}
	h.loadChanges = h.loadChanges[:0]
}
