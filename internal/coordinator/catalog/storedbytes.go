package catalog

import "sync/atomic"

// storedBytes follows the size of a shard's files on every replica. It is no part of the replicated state.
type storedBytes struct {
	total atomic.Int64
	// pending has the sizes of the uploads in progress that this replica has applied since Load, by volume and generation.
	pending map[uint64]map[uint64]int64
}

// GetStoredBytes returns the encrypted size of the shard's files and of its uploads in progress. It takes no lock.
func (s *Shard) GetStoredBytes() int64 { return s.storedBytes.total.Load() }

func (b *storedBytes) reset(total int64) {
	b.pending = nil
	b.total.Store(total)
}

// addUpload counts an upload until a putVolume that no longer has it pending.
func (b *storedBytes) addUpload(volumeID, generation uint64, sealedSize int64) {
	if b.pending == nil {
		b.pending = map[uint64]map[uint64]int64{}
	}
	if b.pending[volumeID] == nil {
		b.pending[volumeID] = map[uint64]int64{}
	}
	b.total.Add(sealedSize - b.pending[volumeID][generation])
	b.pending[volumeID][generation] = sealedSize
}

// putVolume follows the replacement of a volume's version. Either may be nil.
func (b *storedBytes) putVolume(id uint64, previous, next *Volume) {
	var delta int64
	if previous != nil {
		delta -= previous.LiveBytes
	}
	if next != nil {
		delta += next.LiveBytes
	}
	for generation, sealedSize := range b.pending[id] {
		if next == nil || !next.Pending.Contains(generation) {
			delta -= sealedSize
			delete(b.pending[id], generation)
		}
	}
	if len(b.pending[id]) == 0 {
		delete(b.pending, id)
	}
	b.total.Add(delta)
}
