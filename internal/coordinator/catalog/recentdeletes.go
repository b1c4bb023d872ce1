package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listRecentDeletes adds to page the tombstones of at most limit logged deletes that follow the first afterCount.
func (s *Shard) listRecentDeletes(reader pebble.Reader, afterCount uint64, limit int, page *wire.ListDeadCopiesResponse) error {
	meta := s.GetMeta()
	lastCount := min(afterCount+uint64(limit), meta.DeleteCount)
	for count := afterCount + 1; count <= lastCount; count++ {
		entry := &wire.LocatedFile{}
		isFound, err := readRecord(reader, makeKey(prefixDelete, count), entry)
		if err != nil {
			return err
		}
		// A recovery can make a deleted generation live again; see reopenDeadGenerations.
		if isFound && s.isGenerationDead(entry.VolumeId, entry.File.GetGeneration()) {
			page.Tombstones = append(page.Tombstones, &wire.Tombstone{
				Epoch: meta.Epoch, FileId: entry.File.GetFileId(), VolumeId: entry.VolumeId, Generation: entry.File.GetGeneration(),
			})
		}
	}
	if page.NextCursor = makeKey(prefixVolume, 0); lastCount < meta.DeleteCount {
		page.NextCursor = makeKey(prefixDelete, lastCount)
	}
	return nil
}

// isGenerationDead takes a generation that the shard has issued.
func (s *Shard) isGenerationDead(volumeID, generation uint64) bool {
	if volume := s.GetVolume(volumeID); volume != nil {
		return !volume.Live.Contains(generation) && !volume.Unknown.Contains(generation)
	}
	return s.IsVolumePurged(volumeID)
}
