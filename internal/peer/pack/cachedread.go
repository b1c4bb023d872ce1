package pack

import (
	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ReadCached is Read for a range of an intact copy that is in the page cache. It never waits for the disk, or for a lock
// that is held during I/O. In any other case it reports false, and Read gives the result or the error.
//
// It compares no checksum. Append and Read check the bytes that they bring into the cache, the scrubber checks all, and
// the gateway authenticates every chunk and reports a damaged copy.
func (s *Store) ReadCached(request *wire.ReadRequest) (data []byte, ok bool) {
	if request.IsVerification || len(request.FileId) != len(crypt.FileID{}) || request.Offset < 0 || request.Length < 0 || request.Length > wire.PartSize {
		return nil, false
	}
	if !s.closeMu.TryRLock() {
		return nil, false
	}
	defer s.closeMu.RUnlock()
	if s.isClosed || !s.mu.TryRLock() {
		return nil, false
	}
	p := s.packs[request.VolumeId]
	s.mu.RUnlock()
	if p == nil || !p.fileMu.TryRLock() {
		return nil, false
	}
	defer p.fileMu.RUnlock()
	entry := p.findIntactCopy(crypt.FileID(request.FileId))
	if entry.kind != kindCopy || request.Offset >= entry.size {
		return nil, false
	}
	opened := s.handles.findOrInsert(p.path, nil)
	if opened == nil {
		return nil, false
	}
	defer s.handles.unpin(opened)
	data = bufferpool.Get(int(min(request.Length, entry.size-request.Offset)))
	// A copy that was removed during the read may already be a hole.
	if !opened.ReadCached(data, entry.getDataOffset()+request.Offset) || p.findIntactCopy(entry.fileID) != entry {
		bufferpool.Put(data)
		return nil, false
	}
	return data, true
}

// findIntactCopy returns the zero record unless the pack is usable and has an intact copy of the file.
func (p *pack) findIntactCopy(fileID crypt.FileID) record {
	if !p.mu.TryLock() { // Its holder may be logging, which can block.
		return record{}
	}
	defer p.mu.Unlock()
	if entry := p.findEntry(fileID); entry.kind == kindCopy && p.failure == nil {
		return entry
	}
	return record{}
}
