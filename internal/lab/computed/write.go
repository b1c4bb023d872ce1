package computed

import (
	"bytes"
	"cmp"
	"maps"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// WrongBytesMessage is logged when a gateway appends other bytes than a generated file has.
const WrongBytesMessage = "an append has wrong bytes"

type stagedKey struct {
	volumeID  uint64
	placement uint32
}

type stagedPack struct {
	generations seqset.Set
	sealedBytes int64
}

// writeKey identifies an unfinished file of several parts.
type writeKey struct {
	stagedKey
	generation, writerID uint64
}

// resolveEntry fails unless entry is a generated file of the volume. So content that was deleted cannot be uploaded again while
// its volume keeps it.
func (s *Store) resolveEntry(volumeID uint64, rows volumeRows, entry *wire.FileEntry) (*indexedFile, error) {
	if generation := entry.GetGeneration(); generation >= 1 && generation <= rows.countFiles() {
		if file := s.index.computeFile(rows, generation); bytes.Equal(file.id[:], entry.FileId) {
			return file, nil
		}
	}
	return nil, link.Errorf(link.CodeInvalid, "generation %d of file %x is not a generated file of volume %016x",
		entry.GetGeneration(), entry.GetFileId(), volumeID)
}

// Append implements peer.Store. It compares payload with the computed bytes, and keeps only the generation.
func (s *Store) Append(request *wire.AppendRequest, payload []byte) (isComplete bool, err error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.Append(request, payload)
	}
	rows, err := s.index.readRows(request.VolumeId)
	if err != nil {
		return false, err
	}
	file, err := s.resolveEntry(request.VolumeId, rows, request.File)
	if err != nil {
		return false, err
	}
	if err := s.verifyPart(file, request, payload); err != nil {
		return false, err
	}
	defer s.lockForChange()()
	v, key := s.disk.getOrCreateVolume(request.VolumeId), stagedKey{request.VolumeId, request.Placement}
	if err := v.checkFences(file.generation, request.Placement); err != nil {
		return false, err
	}
	if request.Staged || !v.hasCopy(file.generation) {
		if err := s.checkSpace(file.sealedSize, request.KeptFreeShare); err != nil {
			return false, err
		}
	}
	if !s.recordPart(writeKey{key, file.generation, request.WriterId}, request.Offset, file.sealedSize) {
		return false, nil
	}
	if request.Staged {
		s.stageFile(key, file)
	} else {
		s.disk.addCopies(v, rows, seqset.Of(file.generation), request.Placement)
	}
	return true, nil
}

func (s *Store) verifyPart(file *indexedFile, request *wire.AppendRequest, payload []byte) error {
	if request.Offset < 0 || request.Offset >= file.sealedSize || request.Offset%wire.PartSize != 0 {
		return link.Errorf(link.CodeInvalid, "offset is %d; expected a multiple of %d below sealed_size %d",
			request.Offset, wire.PartSize, file.sealedSize)
	}
	expected := s.index.sealRange(file, request.Offset, wire.PartSize)
	defer bufferpool.Put(expected)
	if request.File.SealedSize != file.sealedSize || !bytes.Equal(payload, expected) {
		s.logger.Error(WrongBytesMessage, "file_id", file.id.String(), "offset", request.Offset)
		return link.Errorf(link.CodeCorrupt, "payload at offset %d differs from file %s", request.Offset, file.id)
	}
	return nil
}

func (s *Store) checkSpace(size int64, keptFreeShare float64) error {
	freeBytes := s.quotaBytes - s.packBytes - s.disk.sealedBytes - s.stagedBytes
	if s.quotaBytes > 0 && float64(freeBytes-size) < keptFreeShare*float64(s.quotaBytes) {
		return link.Errorf(link.CodeFull, "file needs %d bytes; %d are free, and %.1f%% of the quota is kept",
			size, freeBytes, 100*keptFreeShare)
	}
	return nil
}

// recordPart reports whether the write now has every part.
func (s *Store) recordPart(key writeKey, offset, sealedSize int64) bool {
	parts := s.receivedParts[key].Union(seqset.Of(uint64(offset / wire.PartSize)))
	if parts.Count()*wire.PartSize < sealedSize {
		s.receivedParts[key] = parts
		return false
	}
	delete(s.receivedParts, key)
	return true
}

func (s *Store) stageFile(key stagedKey, file *indexedFile) {
	staged := cmp.Or(s.staged[key], &stagedPack{})
	if s.staged[key] = staged; !staged.generations.Contains(file.generation) {
		staged.generations = staged.generations.Union(seqset.Of(file.generation))
		staged.sealedBytes += file.sealedSize
		s.stagedBytes += file.sealedSize
	}
}

// endStaging returns the generations that were staged.
func (s *Store) endStaging(key stagedKey) seqset.Set {
	staged := cmp.Or(s.staged[key], &stagedPack{})
	s.stagedBytes -= staged.sealedBytes
	delete(s.staged, key)
	maps.DeleteFunc(s.receivedParts, func(write writeKey, _ seqset.Set) bool { return write.stagedKey == key })
	return staged.generations
}

// AppendFiles implements peer.Store.
func (s *Store) AppendFiles(request *wire.AppendFilesRequest, payload []byte) (fileErrors []error, err error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.AppendFiles(request, payload)
	}
	for index, file := range request.Files {
		size := file.GetSealedSize()
		if size < 1 || size > int64(len(payload)) {
			return nil, link.Errorf(link.CodeInvalid, "sealed_size of file %d is %d; expected 1 to the %d remaining bytes",
				index, size, len(payload))
		}
		_, err := s.Append(&wire.AppendRequest{VolumeId: request.VolumeId, Placement: request.Placement, File: file}, payload[:size])
		fileErrors, payload = append(fileErrors, err), payload[size:]
	}
	return fileErrors, nil
}

// ResumeWrite implements peer.Store. The write of a generated file takes over no part.
func (s *Store) ResumeWrite(request *wire.ResumeWriteRequest) (seqset.Set, error) {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.ResumeWrite(request)
	}
	return "", nil
}

// Activate implements peer.Store.
func (s *Store) Activate(volumeID uint64, placement uint32) (*wire.VolumeInventory, error) {
	if !s.index.hasVolume(volumeID) {
		return s.Store.Activate(volumeID, placement)
	}
	rows, err := s.index.readRows(volumeID)
	if err != nil {
		return nil, err
	}
	defer s.lockForChange()()
	v := s.disk.getOrCreateVolume(volumeID)
	if err := v.checkNotDropped(placement); err != nil {
		return nil, err
	}
	if s.disk.addCopies(v, rows, s.endStaging(stagedKey{volumeID, placement}), placement); len(v.copySets) > 0 {
		v.placement = max(v.placement, placement)
	}
	inventory := v.makeInventory()
	inventory.Placement = max(inventory.Placement, placement)
	return inventory, nil
}

// DiscardStaged implements peer.Store.
func (s *Store) DiscardStaged(request *wire.PlacementRequest) error {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.DiscardStaged(request)
	}
	defer s.lockForChange()()
	s.endStaging(stagedKey{request.VolumeId, request.Placement})
	return nil
}

// ListStagedPlacements implements peer.Store.
func (s *Store) ListStagedPlacements(shard uint32) []*wire.PlacementRequest {
	placements := s.Store.ListStagedPlacements(shard)
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	for key := range s.staged {
		if wire.GetVolumeShard(key.volumeID) == shard {
			placements = append(placements, &wire.PlacementRequest{VolumeId: key.volumeID, Placement: key.placement})
		}
	}
	return placements
}

// Remove implements peer.Store.
func (s *Store) Remove(request *wire.RemoveRequest) error {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.Remove(request)
	}
	rows, err := s.index.readRows(request.VolumeId)
	if err != nil {
		return err
	}
	entries, isFence, added := request.Files, len(request.FencedFiles) > 0, tombstone{lastPlacement: allPlacements}
	if isFence {
		entries = request.FencedFiles
	}
	if isFence || request.Surplus {
		added = tombstone{lastPlacement: cmp.Or(request.Placement, allPlacements), isSurplus: true}
	}
	defer s.lockForChange()()
	v := s.disk.getOrCreateVolume(request.VolumeId)
	for _, entry := range entries {
		// Any other file needs no tombstone, because Append refuses it.
		if file, _ := s.resolveEntry(v.id, rows, entry); file != nil && (!isFence || !v.hasCopy(file.generation)) {
			s.disk.addTombstone(v, rows, file.generation, added)
		}
	}
	return nil
}

// DropVolume implements peer.Store.
func (s *Store) DropVolume(request *wire.DropVolumeRequest) error {
	if !s.index.hasVolume(request.VolumeId) {
		return s.Store.DropVolume(request)
	}
	expectedAbsent, err := seqset.Parse(request.ExpectedAbsent)
	if err != nil {
		return link.Errorf(link.CodeInvalid, "expected_absent: %v", err)
	}
	rows, err := s.index.readRows(request.VolumeId)
	if err != nil {
		return err
	}
	defer s.lockForChange()()
	switch v := s.disk.getOrCreateVolume(request.VolumeId); {
	case v.placement > request.Placement:
		return link.Errorf(link.CodeFenced, "placement is %d; volume %016x has placement %d", request.Placement, v.id, v.placement)
	case v.checkNotDropped(request.Placement) != nil:
	case !v.listCopies().Intersect(expectedAbsent).IsEmpty():
		return link.Errorf(link.CodeConflict, "volume %016x has a copy of a generation in expected_absent", v.id)
	default:
		s.disk.removeCopies(v, rows, v.listCopies(), allPlacements)
		v.placement, v.droppedPlacement, v.hasDrop = 0, request.Placement, true
	}
	for key := range s.staged {
		if key.volumeID == request.VolumeId && key.placement <= request.Placement {
			s.endStaging(key)
		}
	}
	return nil
}
