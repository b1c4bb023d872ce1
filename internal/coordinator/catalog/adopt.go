package catalog

// After an accepted loss, peers have copies that the shard has no record of. The commands of this file record them. They never
// change a recorded generation into a dead one, so they cause the removal of no copy.

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// copyClassifier compares the copies in one volume with a state of the shard.
type copyClassifier struct {
	reader    pebble.Reader
	meta      *catalogpb.ShardMeta
	getVolume func(id uint64) *Volume
	volumeID  uint64
	isPurged  bool
}

// ClassifyCopies returns the class of each of a volume's listed files.
func (s *Shard) ClassifyCopies(reader pebble.Reader, volumeID uint64, files []*wire.FileEntry) (classes []wire.CopyClass, err error) {
	classifier := copyClassifier{reader, s.GetMeta(), s.GetVolume, volumeID, s.IsVolumePurged(volumeID)}
	classes = make([]wire.CopyClass, len(files))
	for index := 0; index < len(files) && err == nil; index++ {
		classes[index], err = classifier.classifyCopy(files[index])
	}
	return classes, err
}

func (c *copyClassifier) classifyCopy(entry *wire.FileEntry) (wire.CopyClass, error) {
	volume := cmp.Or(c.getVolume(c.volumeID), &Volume{})
	if isRecorded, err := c.isRecorded(volume, entry); isRecorded || err != nil {
		return wire.CopyClass_COPY_CLASS_RECORDED, err
	}
	if isDeleted, err := isFoundCopyDeleted(c.reader, c.meta, entry.FileId, entry.Generation); isDeleted || err != nil {
		return wire.CopyClass_COPY_CLASS_DELETED, err
	}
	if record, err := ReadTakedown(c.reader, entry.FileId); record.GetTakedown().IsBlocking() || err != nil {
		return wire.CopyClass_COPY_CLASS_BLOCKED, err
	}
	file, err := ReadFile(c.reader, entry.FileId)
	if err == nil && HasGeneration(file) {
		if isAdopted, err := readRecord(c.reader, makeIDKey(prefixRecovered, entry.FileId), &wire.Empty{}); isAdopted || err != nil {
			return wire.CopyClass_COPY_CLASS_DISPUTED, err
		}
	}
	// Only an upload counts the slots of a dead generation, and avoids the volume in which its removal covers lower ones.
	previous := cmp.Or(c.getVolume(file.VolumeId), &Volume{})
	isBeingRemoved := previous.countUnremoved(file.Generation) > 0 || file.VolumeId == c.volumeID && file.Generation > entry.Generation
	if HasGeneration(file) || isBeingRemoved || !isRecoverable(c.meta, c.volumeID) || !volume.listUnrecorded(c.meta.GenerationBase).Contains(entry.Generation) {
		return wire.CopyClass_COPY_CLASS_MISPLACED, err
	}
	return wire.CopyClass_COPY_CLASS_ADOPTABLE, err
}

// isRecorded reports whether the shard has decided entry's generation, unless the manifest assigns that to another file.
func (c *copyClassifier) isRecorded(volume *Volume, entry *wire.FileEntry) (bool, error) {
	switch {
	case wire.GetVolumeShard(c.volumeID) != c.meta.Shard:
		return false, nil
	case c.isPurged:
		return true, nil
	case entry.Generation > volume.LastGeneration, volume.Unknown.Contains(entry.Generation):
		return false, nil
	}
	recorded, err := ReadManifestEntry(c.reader, c.volumeID, entry.Generation)
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	}
	return bytes.Equal(recorded.FileId, entry.FileId), err
}

// adoptFiles makes unknown generations live. Repeating the command changes nothing.
func (t *shardTransaction) adoptFiles(command *wire.AdoptFilesRequest) (result Result) {
	classifier := copyClassifier{t.batch, t.meta, t.getVolume, command.VolumeId, t.shard.nextPurgedVolumes.Contains(truncateVolumeID(command.VolumeId))}
	generationsByPeer := map[uint64][]uint64{}
	for _, found := range command.Files {
		class, err := classifier.classifyCopy(found.Entry)
		if t.fail(err); class != wire.CopyClass_COPY_CLASS_ADOPTABLE {
			continue
		}
		volume := t.editVolume(command.VolumeId)
		t.skipEarlierNumbers(volume)
		t.adoptFile(volume, found)
		result.Generations = append(result.Generations, found.Entry.Generation)
		for _, peerID := range found.PeerIds {
			generationsByPeer[peerID] = append(generationsByPeer[peerID], found.Entry.Generation)
		}
	}
	// A new holder starts without a slot, so the copy limit holds. The leader admits it as a returning one.
	for _, peerID := range slices.Sorted(maps.Keys(generationsByPeer)) {
		t.applyCopyUpdate(t.getVolume(command.VolumeId), &catalogpb.CopyUpdate{PeerId: peerID, Listed: []byte(seqset.Of(generationsByPeer[peerID]...))})
	}
	return result
}

func (t *shardTransaction) adoptFile(volume *Volume, found *wire.FoundFile) {
	entry, adopted := found.Entry, seqset.Of(found.Entry.Generation)
	volume.Unknown, volume.Live, volume.Inherited = volume.Unknown.Subtract(adopted), volume.Live.Union(adopted), volume.Inherited.Union(adopted)
	volume.addBytes(entry.SealedSize, 1)
	for index := range volume.Holders {
		volume.Holders[index].Missing = volume.Holders[index].Missing.Union(adopted)
	}
	t.write(makeKey(prefixManifest, volume.ID, entry.Generation), &wire.FileEntry{FileId: entry.FileId, Generation: entry.Generation, SealedSize: entry.SealedSize})
	// Packs have no names, so the hash reference is what keeps the file.
	file := &catalogpb.FileRecord{
		State: catalogpb.FileRecord_STATE_COMMITTED, VolumeId: volume.ID, Generation: entry.Generation, SealedSize: entry.SealedSize, HasHashReference: true,
	}
	t.attachDanglingReferences(entry.FileId, file)
	t.write(makeFileKey(entry.FileId), file)
	t.recordRecoveredHash(entry, found.Sha256)
}

// forgetFiles makes live generations from before the loss unknown, so that a copy which returns can be adopted.
func (t *shardTransaction) forgetFiles(command *wire.ForgetFilesRequest) (result Result) {
	for _, generation := range command.Generations {
		if volume := t.getVolume(command.VolumeId); volume == nil || !volume.Live.Contains(generation) || !volume.Inherited.Contains(generation) {
			continue
		}
		volume, entry, forgotten := t.editVolume(command.VolumeId), t.readManifestEntry(command.VolumeId, generation), seqset.Of(generation)
		t.abortReplacement(entry.FileId, t.readFile(entry.FileId))
		volume.addBytes(entry.SealedSize, -1)
		volume.killGeneration(generation)
		volume.Unknown = volume.Unknown.Union(forgotten)
		for index := range volume.Holders {
			volume.Holders[index].Unremoved = volume.Holders[index].Unremoved.Subtract(forgotten)
		}
		for _, key := range append(t.listReferenceKeys(entry.FileId), makeFileKey(entry.FileId), makeKey(prefixManifest, volume.ID, generation)) {
			t.remove(key)
		}
		t.forgetRecoveredHash(entry.FileId)
		result.Generations = append(result.Generations, generation)
	}
	return result
}

func (t *shardTransaction) listReferenceKeys(fileID []byte) (keys [][]byte) {
	for _, reference := range t.listAllKeySuffixes(makeReferenceKey(fileID, nil)) {
		keys = append(keys, makeReferenceKey(fileID, reference))
	}
	return keys
}
