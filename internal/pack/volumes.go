package pack

// ListVolumeIDs returns the volumes that have a copy or a tombstone, in ascending order.
func (s *Store) ListVolumeIDs() (volumeIDs []uint64) {
	for _, p := range s.listPacks() {
		p.mu.Lock()
		if len(p.entries) > 0 {
			volumeIDs = append(volumeIDs, p.volumeID)
		}
		p.mu.Unlock()
	}
	return volumeIDs
}
