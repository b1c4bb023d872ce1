package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// surplusTombstoneSize, which no encrypted file has, marks the tombstone of a copy whose file was not deleted.
const surplusTombstoneSize = 1

// Remove durably removes each file's generations up to the given one, and refuses later appends of them.
// Staged copies of those generations are removed at activation. A surplus removal does not affect higher placements.
func (s *Store) Remove(request *wire.RemoveRequest) (err error) {
	if len(request.FencedFiles) > 0 {
		return s.fenceAbsentFiles(request)
	}
	volumeID, files := request.VolumeId, request.Files
	tombstones := make([]record, len(files))
	for i, file := range files {
		if tombstones[i], err = parseFileEntry(file, kindRemoved); err != nil {
			return err
		}
		if request.Surplus {
			tombstones[i].size, tombstones[i].placement = surplusTombstoneSize, request.Placement
		}
	}
	if len(files) == 0 {
		// A leader sends an empty order before it commits an eviction, which this store could not carry out.
		if s.probeReadOnly() {
			return link.Errorf(link.CodeUnavailable, "disk is read-only, so no copy of volume %016x can be removed", volumeID)
		}
		return nil
	}
	if err := s.beginRequest(); err != nil {
		return err
	}
	defer s.endRequest(&err)
	p := s.getOrCreatePack(volumeID)
	p.writeMu.RLock()
	err = p.commitTombstones(slices.Clone(tombstones))
	p.writeMu.RUnlock()
	if isMediaError(err) {
		return p.removeByCompaction(tombstones, err)
	}
	return err
}

// removeByCompaction follows a commit of tombstones that failed with commitErr. A bad sector in the index would otherwise keep
// the copies, and their slots, for good.
func (p *pack) removeByCompaction(tombstones []record, commitErr error) error {
	p.mu.Lock()
	canCompact := p.size > 0 && p.failure == nil && !p.pendingWork.compaction.isWaiting()
	p.mu.Unlock()
	if !canCompact {
		return commitErr
	}
	if err := p.compact(context.Background(), tombstones...); err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pendingWork.compaction.recordFailure()
		return fmt.Errorf("%w; a compaction failed too: %v", commitErr, err)
	}
	_ = p.saveIndexCopy() // The tombstones are durable without it.
	return nil
}

// isMediaError reports whether err is an I/O error that another file on the same disk may not meet.
func isMediaError(err error) bool {
	return isFileSystemError(err) && !IsDiskFull(err) && !IsReadOnly(err) && !errors.Is(err, fs.ErrNotExist)
}

// commitTombstones omits those that change nothing. It requires writeMu.
func (p *pack) commitTombstones(tombstones []record) error {
	p.mu.Lock()
	tombstones = slices.DeleteFunc(tombstones, func(r record) bool {
		_, isNew := mergeRecord(p.findEntry(r.fileID), r)
		return p.failure == nil && !isNew
	})
	p.mu.Unlock()
	if len(tombstones) == 0 {
		return p.confirmDurable()
	}
	return p.commitInParts(tombstones)
}

// sortByFileID sorts records in place, because ascending insertions move the fewest entries.
func sortByFileID(records []record) []record {
	slices.SortFunc(records, compareFileIDs)
	return records
}

// commitInParts halves tombstones that a full disk has no room for, so that the space which the first half frees holds the
// second. After an error some may be committed. It requires writeMu.
func (p *pack) commitInParts(tombstones []record) error {
	err := p.commitRemoval(sortByFileID(tombstones)...)
	if !IsDiskFull(err) || len(tombstones) == 1 {
		return err
	}
	p.sortByExtent(tombstones)
	for part := range slices.Chunk(tombstones, (len(tombstones)+1)/2) {
		p.punchGarbage()
		if err := p.commitInParts(part); err != nil {
			return err
		}
	}
	return nil
}

// sortByExtent orders tombstones by their files' offsets, since a hole needs adjacent extents. Those without one are last.
func (p *pack) sortByExtent(tombstones []record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	getOffset := func(tombstone record) int64 {
		if entry := p.findEntry(tombstone.fileID); hasExtent(entry) {
			return entry.offset
		}
		return math.MaxInt64
	}
	slices.SortFunc(tombstones, func(left, right record) int { return cmp.Compare(getOffset(left), getOffset(right)) })
}

// commitRemoval commits records, with the space of the reserve file if the disk is full.
func (p *pack) commitRemoval(records ...record) error {
	err := p.commitRecords(records...)
	// The last attempt follows a failed release, because a concurrent removal may have freed the last step.
	for isReleased := true; IsDiskFull(err) && isReleased; err = p.commitRecords(records...) {
		isReleased = p.store.releaseReserve()
	}
	return err
}

// DropVolume removes a volume's copies, and durably refuses placements up to the given one.
// It fails with CodeFenced if a higher placement has written to the volume, and with CodeConflict if it has a copy,
// even a damaged one, of a generation in request.ExpectedAbsent.
func (s *Store) DropVolume(request *wire.DropVolumeRequest) (err error) {
	volumeID, placement := request.VolumeId, request.Placement
	expectedAbsent, err := seqset.Parse(request.ExpectedAbsent)
	if err != nil {
		return link.Errorf(link.CodeInvalid, "expected_absent: %v", err)
	}
	if err := s.beginRequest(); err != nil {
		return err
	}
	defer s.endRequest(&err)
	if err := s.getOrCreatePack(volumeID).drop(placement, expectedAbsent); err != nil {
		return err
	}
	for key, staged := range s.listStagedPacks() {
		if key.volumeID == volumeID && key.placement <= placement {
			staged.discard()
		}
	}
	return nil
}

// drop holds writeMu exclusively, so that a drop record is written only if no higher placement precedes it.
func (p *pack) drop(placement uint32, expectedAbsent seqset.Set) error {
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	p.mu.Lock()
	packPlacement, isDropped := p.placement, p.isDropped(placement) && p.failure == nil
	hasUnexpectedCopy := slices.ContainsFunc(p.entries, func(entry record) bool { return hasExtent(entry) && expectedAbsent.Contains(entry.generation) })
	p.mu.Unlock()
	if packPlacement > placement {
		return link.Errorf(link.CodeFenced, "placement is %d; volume %016x has placement %d", placement, p.volumeID, packPlacement)
	}
	if isDropped {
		return p.confirmDurable()
	}
	if hasUnexpectedCopy {
		return link.Errorf(link.CodeConflict, "volume %016x has a copy of a generation in expected_absent", p.volumeID)
	}
	if err := p.commitRemoval(record{kind: kindDrop, generation: uint64(placement)}); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.writes {
		if w.target.placement <= placement && (!p.isStaged || !p.canResume(w)) {
			p.unregisterWrite(w)
		}
	}
	return nil
}
