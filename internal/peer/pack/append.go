package pack

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxWrites bounds a store's unfinished files. One more is refused with CodeOverloaded.
	maxWrites = 4096
	// partsPerSync bounds a large file's unsynced data, and so the duration of one sync.
	partsPerSync = 16
	// maxFinishedParts is the number of finished multi-part writes per pack whose last part can be retried.
	maxFinishedParts = 16
)

type writeKey struct {
	fileID               crypt.FileID
	generation, writerID uint64
}

type finishedPart struct {
	key    writeKey
	offset int64
}

// write is a file that is being received. The pack's mu guards it.
type write struct {
	key writeKey
	// target is the record to commit. Its offset is 0 until a part differs from the stored copy, if there is one.
	target record
	// received parts are either written to target's extent or equal to the stored copy's.
	received, written bitmap
	// unwrittenBytes is the write's share of the store's unwrittenBytes.
	unwrittenBytes int64
	missingCount   int64
	activeCount    int
	syncEpoch      uint64
	lastPartTime   time.Time
	done           chan struct{}
	err            error
	// isResumable is set if ResumeWrite began the write.
	isResumable bool
}

type bitmap []byte

func (b bitmap) contains(index int64) bool { return b[index/8]&(1<<(index%8)) != 0 }
func (b bitmap) add(index int64)           { b[index/8] |= 1 << (index % 8) }

func countParts(size int64) int64 { return (size + wire.PartSize - 1) / wire.PartSize }

// Append stores one part of a file, and reports true once the whole file is durable.
// Appending a stored generation again replaces the stored copy, unless that verifies and is identical.
func (s *Store) Append(request *wire.AppendRequest, payload []byte) (isComplete bool, err error) {
	target, err := validateAppend(request, payload)
	if err != nil {
		return false, err
	}
	if err := s.beginRequest(); err != nil {
		return false, err
	}
	defer s.endRequest(&err)
	p, err := s.selectWrittenPack(request.VolumeId, target, request.Staged)
	if err != nil {
		return false, err
	}
	return p.appendPart(target, request.WriterId, request.Offset, payload, request.KeptFreeShare)
}

// selectWrittenPack returns the volume's pack, or the staged pack of target's placement.
func (s *Store) selectWrittenPack(volumeID uint64, target record, isStaged bool) (*pack, error) {
	p := s.getOrCreatePack(volumeID)
	if !isStaged {
		p.reloadBeforeRewrite(target)
		return p, nil
	}
	p.mu.Lock()
	err := p.checkFences(target)
	p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	key := stagedKey{volumeID, target.placement}
	if s.getStagedPack(key) == nil {
		p.inheritStagedPack(key)
	}
	return s.getOrCreateStagedPack(key)
}

func parseFileEntry(file *wire.FileEntry, kind recordKind) (record, error) {
	fileID, err := parseFileID(file.GetFileId())
	switch {
	case err != nil:
		return record{}, err
	case !isValidGeneration(file.Generation):
		return record{}, link.Errorf(link.CodeInvalid, "generation is %d; expected 1 to 2^63-2", file.Generation)
	case file.SealedSize < 0 || file.SealedSize > MaxFileBytes:
		return record{}, link.Errorf(link.CodeInvalid, "sealed_size is %d; expected 0 to %d", file.SealedSize, int64(MaxFileBytes))
	}
	return record{kind: kind, fileID: fileID, generation: file.Generation, size: file.SealedSize}, nil
}

func parseFileID(data []byte) (crypt.FileID, error) {
	fileID, err := crypt.ParseFileID(data)
	if err != nil {
		return fileID, link.Errorf(link.CodeInvalid, "file_id: %v", err)
	}
	return fileID, nil
}

func validateAppend(request *wire.AppendRequest, payload []byte) (record, error) {
	target, err := parseFileEntry(request.File, kindCopy)
	if err != nil {
		return target, err
	}
	target.placement = request.Placement
	if request.Offset < 0 || request.Offset >= target.size || request.Offset%wire.PartSize != 0 {
		return target, link.Errorf(link.CodeInvalid, "offset is %d; expected a multiple of %d below sealed_size %d",
			request.Offset, wire.PartSize, target.size)
	}
	if expected := min(wire.PartSize, target.size-request.Offset); int64(len(payload)) != expected {
		return target, link.Errorf(link.CodeInvalid, "payload at offset %d has %d bytes; expected %d", request.Offset, len(payload), expected)
	}
	return target, verifyPayload(payload, request.PayloadCrc32C)
}

func verifyPayload(payload []byte, expected uint32) error {
	if actual := crc32.Checksum(payload, castagnoli); actual != expected {
		return link.Errorf(link.CodeCorrupt, "payload has CRC-32C %08x; payload_crc32c is %08x", actual, expected)
	}
	return nil
}

// checkFences requires mu.
func (p *pack) checkFences(target record) error {
	if p.failure != nil {
		return p.failure
	}
	if p.isDropped(target.placement) {
		return p.newDroppedError(target.placement)
	}
	if entry, ok := mergeRecord(p.findEntry(target.fileID), target); !ok {
		return link.Errorf(link.CodeFenced, "generation %d of file %s is obsolete; generation %d is stored or removed",
			target.generation, target.fileID, entry.generation)
	}
	return nil
}

func (p *pack) newDroppedError(placement uint32) error {
	return link.Errorf(link.CodeFenced, "placement is %d; volume %016x was dropped up to placement %d", placement, p.volumeID, p.droppedPlacement)
}

func (p *pack) appendPart(target record, writerID uint64, offset int64, payload []byte, keptFreeShare float64) (isComplete bool, err error) {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	w, isDuplicate, err := p.beginPart(target, writerID, offset)
	if err != nil {
		return false, err
	}
	isWritten := false
	if !isDuplicate && !p.matchesStoredCopy(target, offset, payload) {
		isWritten, err = true, p.writePart(w, offset, payload, keptFreeShare)
	}

	p.mu.Lock()
	part := offset / wire.PartSize
	isNew := err == nil && !w.received.contains(part)
	if isNew {
		w.received.add(part)
		w.missingCount--
		if isWritten {
			w.written.add(part)
			p.releaseUnwrittenBytes(w, int64(len(payload)))
		}
	}
	missingCount := w.missingCount
	// The part that finished this write is confirmed again if every repeated part equals the stored copy's.
	isRetry := !isDuplicate && !isWritten && w.target.offset == 0 &&
		slices.Contains(p.finishedParts, finishedPart{w.key, offset}) && p.findEntry(target.fileID).kind == kindCopy
	p.mu.Unlock()

	switch {
	case err != nil:
	case missingCount == 0 && isNew:
		err = p.finishWrite(w)
	case missingCount == 0:
		<-w.done
		err = w.err
	case isWritten && missingCount%partsPerSync == 0:
		err = p.commit(w)
	}
	p.endPart(w, offset, missingCount == 0 && isNew, err)
	return err == nil && (missingCount == 0 || isRetry), err
}

func (p *pack) beginPart(target record, writerID uint64, offset int64) (w *write, isDuplicate bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.checkFences(target); err != nil {
		return nil, false, err
	}
	key := writeKey{target.fileID, target.generation, writerID}
	if w = p.writes[key]; w == nil {
		if p.store.writeCount.Add(1) > maxWrites {
			p.store.writeCount.Add(-1)
			return nil, false, link.Errorf(link.CodeOverloaded, "%d files are already being written", maxWrites)
		}
		partCount := countParts(target.size)
		w = &write{key: key, target: target, missingCount: partCount, syncEpoch: p.syncEpoch, done: make(chan struct{})}
		w.received, w.written = make(bitmap, partCount/8+1), make(bitmap, partCount/8+1)
		p.registerWrite(w)
	}
	if w.target.size != target.size {
		return nil, false, link.Errorf(link.CodeInvalid, "sealed_size is %d; earlier parts had %d", target.size, w.target.size)
	}
	w.target.placement = max(w.target.placement, target.placement)
	w.activeCount++
	p.lastWriteTime = time.Now()
	return w, w.received.contains(offset / wire.PartSize), nil
}

// endPart unregisters a write once it is finished, or has failed and has no part in progress.
// The extent of a registered write is never reclaimed.
func (p *pack) endPart(w *write, offset int64, isFinished bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w.activeCount--
	w.lastPartTime = time.Now()
	if isFinished {
		w.err = err
		close(w.done)
	}
	if isFinished && err == nil && w.target.size > wire.PartSize {
		p.finishedParts = append(p.finishedParts[max(0, len(p.finishedParts)-maxFinishedParts+1):], finishedPart{w.key, offset})
	}
	if isFinished || (w.activeCount == 0 && (err != nil || p.writes[w.key] != w)) {
		p.unregisterWrite(w)
	}
	if err != nil && w.target.offset != 0 {
		p.noteGarbage()
	}
}

// registerWrite requires mu. The caller has added w to the store's writeCount.
func (p *pack) registerWrite(w *write) {
	if p.writes == nil {
		p.writes = map[writeKey]*write{}
	}
	p.store.handles.addWriteCount(p.path, 1)
	if p.writes[w.key] = w; w.target.size > wire.PartSize {
		p.store.scheduleMaintenance(p)
	}
}

// unregisterWrite requires mu.
func (p *pack) unregisterWrite(w *write) {
	if p.writes[w.key] == w {
		delete(p.writes, w.key)
		p.store.writeCount.Add(-1)
		p.store.handles.addWriteCount(p.path, -1)
	}
	p.releaseUnwrittenBytes(w, w.unwrittenBytes)
}

// releaseUnwrittenBytes ends the reservation of disk space that a write has filled or no longer needs. It requires mu.
func (p *pack) releaseUnwrittenBytes(w *write, byteCount int64) {
	byteCount = min(byteCount, w.unwrittenBytes)
	w.unwrittenBytes -= byteCount
	p.store.unwrittenBytes.Add(-byteCount)
}

// discardWrites requires mu.
func (p *pack) discardWrites() {
	for _, w := range p.writes {
		p.unregisterWrite(w)
	}
	p.writes = nil
}

// findStoredCopy returns the entry of target's generation, if it has target's size.
func (p *pack) findStoredCopy(target record) (record, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stored := p.findEntry(target.fileID)
	return stored, hasExtent(stored) && stored.generation == target.generation && stored.size == target.size
}

// reloadBeforeRewrite lets a write succeed if the index has target only because the pack's deletion is unnoticed.
func (p *pack) reloadBeforeRewrite(target record) {
	if _, isStored := p.findStoredCopy(target); isStored {
		_ = p.reloadIfReplaced() // The write reports a failure that remains.
	}
}

func (p *pack) matchesStoredCopy(target record, offset int64, payload []byte) bool {
	stored, ok := p.findStoredCopy(target)
	if !ok {
		return false
	}
	buffer := make([]byte, len(payload))
	return p.withFile(func(file File) error { return stored.readChunks(file, buffer, offset) }) == nil && bytes.Equal(buffer, payload)
}

func (p *pack) writePart(w *write, offset int64, payload []byte, keptFreeShare float64) error {
	if p.getTarget(w).offset == 0 {
		if err := p.allocateExtents(keptFreeShare, w); err != nil {
			return err
		}
	}
	target := p.getTarget(w)
	return p.withFile(func(file File) error { return target.writeChunks(file, payload, offset) })
}

func (p *pack) getTarget(w *write) record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return w.target
}

// allocateExtents reserves adjacent extents for writes that have none, or does nothing for one write that has.
func (p *pack) allocateExtents(keptFreeShare float64, writes ...*write) error {
	// Concurrent parts of one file must not each reserve its space.
	p.allocateMu.Lock()
	defer p.allocateMu.Unlock()
	if p.getTarget(writes[0]).offset != 0 {
		return nil
	}
	var size int64
	for _, w := range writes {
		size += w.target.getExtentSize() // The size never changes, so it needs no lock.
	}
	if err := p.store.reserveBytes(size, keptFreeShare); err != nil {
		return err
	}
	defer p.store.releaseBytes(size) // The pack's size and the writes then include the extents.
	if err := p.createFile(); err != nil {
		return err
	}
	if err := p.withFile(p.checkFileSize); err != nil {
		return err
	}
	if err := p.store.resizeReserve(); IsDiskFull(err) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range writes {
		w.target.offset, w.unwrittenBytes = p.size, w.target.getExtentSize()
		p.store.unwrittenBytes.Add(w.unwrittenBytes)
		p.setSize(p.size + w.target.getExtentSize())
	}
	return nil
}

// finishWrite commits a file whose parts have all arrived.
func (p *pack) finishWrite(w *write) error {
	target := p.getTarget(w)
	stored, hasStored := p.findStoredCopy(target)
	var buffer []byte
	for offset := int64(0); offset < target.size; offset += wire.PartSize {
		if w.written.contains(offset / wire.PartSize) {
			continue
		}
		if !hasStored {
			return link.Errorf(link.CodeFenced, "generation %d of file %s was removed or superseded", target.generation, target.fileID)
		}
		if target.offset == 0 {
			return p.confirmStoredCopy(stored, target.placement)
		}
		length := int(min(wire.PartSize, target.size-offset))
		buffer = slices.Grow(buffer[:0], length)[:length]
		err := p.withFile(func(file File) error {
			if err := stored.readChunks(file, buffer, offset); err != nil {
				return err
			}
			return target.writeChunks(file, buffer, offset)
		})
		if err != nil {
			return err
		}
	}
	return p.commit(w, target)
}

// confirmStoredCopy acknowledges a file whose parts all equalled the stored copy's.
func (p *pack) confirmStoredCopy(stored record, placement uint32) error {
	if stored.kind == kindDamaged || placement > stored.placement {
		stored.kind, stored.placement = kindVerified, placement
		return p.commitRecords(stored)
	}
	return p.confirmDurable()
}

// confirmDurable acknowledges a request that adds no record. It requires writeMu and an existing file.
func (p *pack) confirmDurable() error {
	p.lockCommits()
	defer p.unlockCommits()
	if err := p.withFile(p.checkUnchanged); err != nil {
		return err
	}
	return p.syncDirectory()
}
