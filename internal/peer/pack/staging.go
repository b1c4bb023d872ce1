package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxStagedPacks bounds a store's staged packs. One more is refused with CodeOverloaded.
const maxStagedPacks = 1024

var errStagingEnded = link.Errorf(link.CodeAborted, "the staged pack was activated or discarded during the request")

type stagedKey struct {
	volumeID  uint64
	placement uint32
}

func (s *Store) getOrCreateStagedPack(key stagedKey) (*pack, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if staged := s.stagedPacks[key]; staged != nil {
		return staged, nil
	}
	if len(s.stagedPacks) >= maxStagedPacks {
		return nil, link.Errorf(link.CodeOverloaded, "%d volumes are already staged", maxStagedPacks)
	}
	name := fmt.Sprintf("%016x-%d-%08x%s", key.volumeID, key.placement, rand.Uint32(), stagedSuffix)
	staged := s.newPack(key.volumeID, filepath.Join(s.directory, name))
	staged.isStaged = true
	s.stagedPacks[key] = staged
	s.scheduleMaintenance(staged)
	return staged, nil
}

func (s *Store) getStagedPack(key stagedKey) *pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.stagedPacks[key]
}

func (s *Store) listStagedPacks() map[stagedKey]*pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.stagedPacks)
}

// DiscardStaged deletes the staged files of a placement, if there are any.
func (s *Store) DiscardStaged(request *wire.PlacementRequest) (err error) {
	if err := s.beginRequest(); err != nil {
		return err
	}
	defer s.endRequest(&err)
	p := s.getPack(request.VolumeId)
	if p == nil {
		return nil
	}
	p.activateMu.Lock()
	defer p.activateMu.Unlock()
	staged := s.getStagedPack(stagedKey{request.VolumeId, request.Placement})
	if staged != nil && (!request.KeepsResumableWrites || !staged.suspend(request.Placement)) {
		staged.discard()
	}
	return nil
}

// discard ends a staged pack and deletes its file, if that was not renamed.
func (p *pack) discard() {
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	p.fileMu.Lock()
	defer p.fileMu.Unlock()
	p.store.mu.Lock()
	maps.DeleteFunc(p.store.stagedPacks, func(_ stagedKey, staged *pack) bool { return staged == p })
	p.store.mu.Unlock()
	p.endStaging()
	p.store.handles.evict(p.path)
	if err := removeIfExists(p.store.fileSystem, p.path); err != nil {
		p.store.logger.Warn("staged pack stays on disk until the next start", "path", p.path, "error", err)
	}
}

func (p *pack) endStaging() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure, p.index = errStagingEnded, index{}
	p.discardWrites()
	p.setSize(0)
	p.setHoleBytes(0)
	p.updateCopyCount(0)
}

// Activate durably adds a placement's staged files to the volume, and returns the volume's inventory.
func (s *Store) Activate(volumeID uint64, placement uint32) (inventory *wire.VolumeInventory, err error) {
	if err := s.beginRequest(); err != nil {
		return nil, err
	}
	defer s.endRequest(&err)
	p := s.getOrCreatePack(volumeID)
	p.activateMu.Lock()
	defer p.activateMu.Unlock()
	if staged := s.getStagedPack(stagedKey{volumeID, placement}); staged != nil {
		isAdopted, err := p.adoptStagedFile(staged, placement)
		if err == nil && !isAdopted {
			err = p.copyStagedFiles(staged, placement)
		}
		if err != nil {
			return nil, err
		}
		staged.discard()
	}
	return p.raisePlacement(placement)
}

// adoptStagedFile renames the staged pack to the volume's pack, unless that has data. Tombstones and fences carry over.
func (p *pack) adoptStagedFile(staged *pack, placement uint32) (isAdopted bool, err error) {
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	staged.writeMu.Lock()
	defer staged.writeMu.Unlock()
	p.mu.Lock()
	hasData := len(p.writes) > 0 || slices.ContainsFunc(p.entries, hasExtent)
	records := append(p.selectEntries(kindRemoved), p.makeFenceRecord())
	if err = p.failure; p.isDropped(placement) {
		err = p.newDroppedError(placement)
	}
	p.mu.Unlock()
	if exists, failure := staged.checkFile(); err != nil || hasData || !exists || failure != nil {
		return false, err
	}
	if err := p.checkReplaceable(); err != nil {
		return false, err
	}
	staged.mu.Lock()
	records = append(records, staged.selectEntries(kindDamaged)...)
	writes := staged.listResumableWrites()
	staged.mu.Unlock()
	if err := staged.commitRecords(records...); err != nil {
		return false, err
	}
	staged.fileMu.Lock()
	p.store.handles.evict(staged.path)
	staged.fileMu.Unlock()
	if err := p.replaceFile(staged.path, func() {}); err != nil {
		return false, err
	}
	staged.endStaging()
	if err := p.syncDirectory(); err != nil {
		p.setFailure(err)
		return true, err
	}
	if err := p.load(); err != nil {
		return true, err
	}
	if exists, _ := p.checkFile(); exists {
		p.adoptWrites(writes)
	}
	_ = p.saveIndexCopy() // The records are durable without it.
	return true, nil
}

// checkReplaceable fails if the pack's path has a file that the index does not describe, such as one that another
// program has put back. It requires writeMu exclusively.
func (p *pack) checkReplaceable() error {
	if exists, _ := p.checkFile(); exists {
		return p.withFile(func(file File) error { return errors.Join(p.checkUnchanged(file), p.checkFileSize(file)) })
	}
	file, err := p.store.fileSystem.Open(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		_ = file.Close()
		err = &fs.PathError{Op: "replace", Path: p.path, Err: fs.ErrExist}
		p.setFailure(err)
	}
	return err
}

// replaceFile renames source to the pack's path, and runs update with mu held before any read sees the new file.
// It requires writeMu exclusively. The caller syncs the directory.
func (p *pack) replaceFile(source string, update func()) error {
	if err := p.store.checkDirectory(); err != nil {
		return err
	}
	if err := p.invalidateSection(); err != nil {
		return err
	}
	p.fileMu.Lock()
	defer p.fileMu.Unlock()
	p.store.handles.evict(p.path) // Windows cannot replace an open file.
	if err := p.store.fileSystem.Rename(source, p.path); err != nil {
		return err
	}
	p.needsDirectorySync = true
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fileEpoch++
	update()
	return nil
}

// copyStagedFiles appends the intact staged files to the volume's pack.
func (p *pack) copyStagedFiles(staged *pack, placement uint32) error {
	staged.mu.Lock()
	entries := staged.selectEntries(kindCopy)
	staged.mu.Unlock()
	var part []byte
	writerID := rand.Uint64()
	for _, target := range entries {
		target.offset, target.placement = 0, placement
		var err error
		for offset := int64(0); offset < target.size && err == nil; offset += wire.PartSize {
			if part, err = staged.readRange(target.fileID, offset, wire.PartSize, part); err == nil {
				_, err = p.appendPart(target, writerID, offset, part, 0)
			}
		}
		if code := link.GetCode(err); err != nil && code != link.CodeFenced && code != link.CodeCorrupt && code != link.CodeNotFound {
			return err
		}
	}
	return nil
}

// raisePlacement returns the inventory, after protecting its copies from drops of lower placements.
func (p *pack) raisePlacement(placement uint32) (*wire.VolumeInventory, error) {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	p.mu.Lock()
	hasData, isLower, err := slices.ContainsFunc(p.entries, hasExtent), p.placement < placement, p.failure
	if p.isDropped(placement) {
		err = p.newDroppedError(placement)
	}
	p.mu.Unlock()
	switch {
	case err != nil || !hasData:
	case isLower:
		err = p.commitRecords(record{kind: kindFence, placement: placement})
	default:
		err = p.confirmDurable()
	}
	if err != nil {
		return nil, err
	}
	inventory := p.getInventory()
	inventory.Placement = max(inventory.Placement, placement)
	return inventory, nil
}
