package pack

// VolumeUsage is what one volume occupies.
type VolumeUsage struct {
	VolumeID uint64
	// FileCount is the number of intact copies, and ExtentBytes the space of all copies, damaged ones included.
	FileCount, ExtentBytes int64
	// PackBytes is the length of the volume's pack, which includes the index, garbage and holes.
	PackBytes int64
	// IsUnavailable is set while the pack cannot be read, so that its content is unknown.
	IsUnavailable bool
}

// ListUsage returns the usage of each volume in order of ID, without touching the disk. It also works after Close.
func (s *Store) ListUsage() (volumes []VolumeUsage) {
	for _, p := range s.listRegisteredPacks() {
		volumes = append(volumes, p.measureUsage())
	}
	return volumes
}

// HasExtents reports whether a volume's VolumeUsage.ExtentBytes is above zero. It reads no other volume's index, and does not touch the disk.
func (s *Store) HasExtents(volumeID uint64) bool {
	s.mu.RLock()
	p := s.packs[volumeID]
	s.mu.RUnlock()
	return p != nil && p.measureUsage().ExtentBytes > 0
}

func (p *pack) measureUsage() VolumeUsage {
	p.mu.Lock()
	defer p.mu.Unlock()
	usage := VolumeUsage{VolumeID: p.volumeID, PackBytes: p.size, IsUnavailable: p.isUnavailable()}
	for i := range p.entries {
		if hasExtent(p.entries[i]) {
			usage.ExtentBytes += p.entries[i].getExtentSize()
		}
		if p.entries[i].kind == kindCopy {
			usage.FileCount++
		}
	}
	return usage
}

// SetQuota replaces Options.QuotaBytes. A quota below the current use refuses appends and removes nothing.
func (s *Store) SetQuota(quotaBytes int64) { s.quotaBytes.Store(quotaBytes) }

// SetKeptFreeBytes replaces Options.KeptFreeBytes. With less free space, the store refuses appends and removes nothing.
func (s *Store) SetKeptFreeBytes(keptFreeBytes int64) {
	s.keptFreeBytes.Store(max(keptFreeBytes, minKeptFreeBytes))
	s.uncheckedBytes.Store(0)
}

// ListVolumeIDs returns the volumes that have a copy or a tombstone, or may have because their pack is unavailable, in ascending order.
func (s *Store) ListVolumeIDs() (volumeIDs []uint64) {
	for _, p := range s.listPacks() {
		p.mu.Lock()
		if len(p.entries) > 0 || p.isUnavailable() {
			volumeIDs = append(volumeIDs, p.volumeID)
		}
		p.mu.Unlock()
	}
	return volumeIDs
}
