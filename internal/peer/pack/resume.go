package pack

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ResumeWrite begins a write that outlasts an interruption, and returns the indexes of the parts that it took over from
// an earlier one. If the pack refuses the write it returns none, and the first Append reports the cause.
func (s *Store) ResumeWrite(request *wire.ResumeWriteRequest) (receivedParts seqset.Set, err error) {
	target, err := parseFileEntry(request.File, kindCopy)
	if err != nil || target.size <= wire.PartSize {
		return "", err
	}
	target.placement = request.Placement
	if err := s.beginRequest(); err != nil {
		return "", err
	}
	defer s.endRequest(&err)
	if p, refusal := s.selectWrittenPack(request.VolumeId, target, request.Staged); refusal == nil {
		receivedParts = p.resumeWrite(target, request.WriterId)
	}
	return receivedParts, nil
}

// resumeWrite holds writeMu exclusively and changes the write's key, so that no delayed part of the earlier writer can
// complete the file. A writer that omits a missing part therefore knows that it has stored no copy.
func (p *pack) resumeWrite(target record, writerID uint64) seqset.Set {
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	p.takeOverWrite(target, writerID)
	w, _, err := p.beginPart(target, writerID, 0)
	if err != nil {
		return ""
	}
	defer p.endPart(w, 0, false, nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	w.isResumable = true
	var parts []uint64
	for part := range countParts(target.size) {
		if w.received.contains(part) {
			parts = append(parts, uint64(part))
		}
	}
	return seqset.Of(parts...)
}

// takeOverWrite gives writerID the resumable write of target, unless a higher placement has it.
func (p *pack) takeOverWrite(target record, writerID uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := writeKey{target.fileID, target.generation, writerID}
	for _, w := range p.listResumableWrites() {
		isSameFile := w.key.fileID == key.fileID && w.key.generation == key.generation && w.target.size == target.size
		if isSameFile && w.target.placement <= target.placement && p.writes[key] == nil {
			delete(p.writes, w.key)
			w.key, p.writes[key] = key, w
		}
	}
}

// canResume reports whether a write has parts on disk that a later writer may take over. It requires mu.
func (p *pack) canResume(w *write) bool {
	return w.isResumable && w.target.offset != 0 && w.syncEpoch == p.syncEpoch
}

// listResumableWrites requires mu.
func (p *pack) listResumableWrites() (writes []*write) {
	for _, w := range p.writes {
		if p.canResume(w) {
			writes = append(writes, w)
		}
	}
	return writes
}

// isExpired reports whether an unfinished write must be discarded. It requires mu.
func (p *pack) isExpired(w *write) bool {
	timeout := writeTimeout
	if p.isSuspended {
		timeout = 0
	}
	entry := p.findEntry(w.key.fileID)
	isDeleted := entry.kind == kindRemoved && entry.placement == 0 && entry.generation >= w.key.generation
	if p.canResume(w) && !isDeleted && !p.store.hasLackedSpaceSince(w.lastPartTime) {
		timeout = stagingTimeout
	}
	return w.activeCount == 0 && time.Since(w.lastPartTime) >= timeout
}

// hasLackedSpaceSince reports whether the store is short of space, or has refused a file for lack of it since start.
func (s *Store) hasLackedSpaceSince(start time.Time) bool {
	refusalTime := s.lastFullTime.Load()
	return s.isNearQuota() || s.isLowOnSpace.Load() || refusalTime != nil && !refusalTime.Before(start)
}

// suspend ends the placement of a staged pack that has resumable writes: it drops the finished files, and keeps those
// writes for a later placement. It reports false if the pack is of no use to one.
func (p *pack) suspend(placement uint32) bool {
	p.mu.Lock()
	isUseful := len(p.listResumableWrites()) > 0
	p.mu.Unlock()
	if !isUseful || p.drop(placement, "") != nil {
		return false
	}
	p.mu.Lock()
	p.isSuspended = true
	p.mu.Unlock()
	p.punchHoles()
	return true
}

// inheritStagedPack gives a placement without a staged pack that of an earlier placement, if it has resumable writes.
// A peer has one placement of a volume at a time, so the earlier one has ended even if no request said so.
func (p *pack) inheritStagedPack(key stagedKey) {
	p.activateMu.Lock()
	defer p.activateMu.Unlock()
	s := p.store
	for earlierKey, staged := range s.listStagedPacks() {
		if earlierKey.volumeID != key.volumeID || earlierKey.placement >= key.placement || s.getStagedPack(key) != nil || !staged.suspend(earlierKey.placement) {
			continue
		}
		staged.mu.Lock()
		staged.isSuspended = false
		staged.mu.Unlock()
		s.mu.Lock()
		if s.stagedPacks[earlierKey] == staged && s.stagedPacks[key] == nil {
			delete(s.stagedPacks, earlierKey)
			s.stagedPacks[key] = staged
		}
		s.mu.Unlock()
	}
}

// adoptWrites registers the resumable writes of the staged pack whose synced file the pack has just loaded. It requires
// writeMu exclusively.
func (p *pack) adoptWrites(writes []*write) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range writes {
		w.syncEpoch, w.unwrittenBytes = p.syncEpoch, w.missingCount*wire.PartSize
		p.store.unwrittenBytes.Add(w.unwrittenBytes)
		p.store.writeCount.Add(1)
		p.registerWrite(w)
		p.setSize(max(p.size, w.target.offset+w.target.getExtentSize()))
	}
}
