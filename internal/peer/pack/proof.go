package pack

import (
	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Prove returns the proof of possession of a range. Unlike Read, it answers only from an undamaged copy of the exact
// generation, in a pack file that no other program has deleted or replaced.
func (s *Store) Prove(request *wire.ProveRequest) ([]byte, error) {
	if err := s.checkCopy(request.VolumeId, request.File); err != nil {
		return nil, err
	}
	sealed, err := s.Read(&wire.ReadRequest{VolumeId: request.VolumeId, FileId: request.File.FileId, Offset: request.Offset, Length: request.Length})
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(sealed)
	return wire.ComputeProof(request.Nonce, sealed), nil
}

func (s *Store) checkCopy(volumeID uint64, file *wire.FileEntry) (err error) {
	expected, err := parseFileEntry(file, kindCopy)
	if err != nil {
		return err
	}
	if err := s.beginRequest(); err != nil {
		return err
	}
	defer s.endRequest(&err)
	var entry record
	if p := s.getPack(volumeID); p != nil {
		if err := p.reloadIfReplaced(); err != nil {
			return err
		}
		p.mu.Lock()
		entry = p.findEntry(expected.fileID)
		p.mu.Unlock()
	}
	switch {
	case !hasExtent(entry) || entry.generation != expected.generation:
		return link.Errorf(link.CodeNotFound, "generation %d of file %s is not in volume %016x", expected.generation, expected.fileID, volumeID)
	case entry.kind != kindCopy || entry.size != expected.size:
		return link.Errorf(link.CodeCorrupt, "file %s in volume %016x is damaged", expected.fileID, volumeID)
	}
	return nil
}

// reloadIfReplaced makes the index describe the file at the pack's path. An open handle would keep a deleted file
// readable until the next restart.
func (p *pack) reloadIfReplaced() error {
	// Without activateMu, concurrent proofs wait for the same commit, not each for the next one.
	if p.checkFileUnchanged() == nil {
		return nil
	}
	// Only one of concurrent callers reloads, because a reload discards the writes in progress.
	p.activateMu.Lock()
	defer p.activateMu.Unlock()
	if p.checkFileUnchanged() == nil {
		return nil
	}
	p.mu.Lock()
	needsReload := p.failure != nil && !p.isWaiting()
	p.mu.Unlock()
	if needsReload {
		return p.reload()
	}
	// Maintenance may have reloaded the pack since the first check.
	return p.checkFileUnchanged()
}

func (p *pack) checkFileUnchanged() error {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	if exists, failure := p.checkFile(); !exists || failure != nil {
		return failure
	}
	p.lockCommits()
	defer p.unlockCommits()
	return p.withFile(p.checkUnchanged)
}
