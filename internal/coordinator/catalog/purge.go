package catalog

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxPurgedGenerations bounds the work of one command.
const maxPurgedGenerations = 1024

// ListPurgeable returns the dead generations that are on record, and whose removal every holder has confirmed.
func (v *Volume) ListPurgeable() seqset.Set {
	generations := v.ListDead().Subtract(v.Purged)
	for index := 0; index < len(v.Holders) && !generations.IsEmpty(); index++ {
		generations = generations.Subtract(v.Holders[index].Unremoved)
	}
	return generations
}

// IsUnused reports whether a volume has no holder, and no generation that is or may become live.
func (v *Volume) IsUnused() bool {
	return len(v.Holders) == 0 && v.ListFiles().IsEmpty() && v.Unknown.IsEmpty()
}

// IsVolumePurged reports whether a volume existed, and all of its generations are dead. An absent volume for which
// this is false may be one that the catalog has forgotten.
func (s *Shard) IsVolumePurged(id uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.purgedVolumes.Contains(truncateVolumeID(id))
}

// truncateVolumeID drops the highest bit, which a seqset.Set cannot hold. It is the same for all volumes of a shard.
func truncateVolumeID(id uint64) uint64 { return id & seqset.MaxValue }

func readPurgedVolumes(reader pebble.Reader) (seqset.Set, error) {
	record := &wrapperspb.BytesValue{}
	_, err := readRecord(reader, makeKey(prefixPurged), record)
	return seqset.Set(record.Value), err
}

func (t *shardTransaction) purgeRecords(command *catalogpb.PurgeRecords) {
	if t.getVolume(command.VolumeId) == nil {
		return
	}
	volume := t.editVolume(command.VolumeId)
	purgeable := volume.ListPurgeable()
	generations := t.listManifestGenerations(volume.ID, purgeable)
	for _, generation := range generations {
		fileID := t.readManifestEntry(volume.ID, generation).FileId
		// Only a peer assigned an adopted generation, so its entry stays to tell the file from another that has the generation.
		// The record of the adoption ends with the file's record, so it proves nothing once the file has had another generation.
		file := t.readFile(fileID)
		isLatest := file.VolumeId == volume.ID && file.Generation == generation
		mayBeAdopted := t.hasCatalogVersion4() && volume.Inherited.Contains(generation) &&
			(t.hasCatalogVersion5() && !isLatest || t.read(makeIDKey(prefixRecovered, fileID), &wire.Empty{}))
		if isLatest && !t.isNeededByRecovery(file) {
			t.remove(makeFileKey(fileID))
			t.forgetRecoveredHash(fileID)
		}
		if !mayBeAdopted {
			t.remove(makeKey(prefixManifest, volume.ID, generation))
		}
	}
	if len(generations) == maxPurgedGenerations {
		volume.Purged = volume.Purged.Union(seqset.Of(generations...))
		return
	}
	volume.Purged = volume.Purged.Union(purgeable)
	if volume.IsUnused() {
		t.shard.nextVolumes[volume.ID] = nil
		delete(t.editedVolumes, volume.ID)
		t.remove(makeKey(prefixVolume, volume.ID))
		t.setPurgedVolumes(t.shard.nextPurgedVolumes.Union(seqset.Of(truncateVolumeID(volume.ID))))
	}
}

func (t *shardTransaction) setPurgedVolumes(volumeIDs seqset.Set) {
	t.shard.nextPurgedVolumes = volumeIDs
	t.write(makeKey(prefixPurged), wrapperspb.Bytes([]byte(volumeIDs)))
}

// isNeededByRecovery reports whether a deleted file's record keeps RecoverVolume from bringing its content back.
func (t *shardTransaction) isNeededByRecovery(file *catalogpb.FileRecord) bool {
	return t.meta.GenerationBase > 0 && file.DeletedEpoch == t.meta.Epoch
}

// listManifestGenerations returns the first maxPurgedGenerations of generations that have a manifest entry.
func (t *shardTransaction) listManifestGenerations(volumeID uint64, generations seqset.Set) (found []uint64) {
	iterator, err := pebbleutil.NewIterator(t.batch, &pebble.IterOptions{LowerBound: makeKey(prefixManifest, volumeID), UpperBound: makeKey(prefixManifest, volumeID+1)})
	if err != nil {
		t.fail(err)
		return nil
	}
	for !generations.IsEmpty() && len(found) < maxPurgedGenerations && iterator.SeekGE(makeKey(prefixManifest, volumeID, generations.GetMinimum())) {
		generation := binary.BigEndian.Uint64(iterator.Key()[9:])
		if generations.Contains(generation) {
			found = append(found, generation)
		}
		generations = generations.Subtract(seqset.Range(0, generation+1))
	}
	t.fail(iterator.Close())
	return found
}
