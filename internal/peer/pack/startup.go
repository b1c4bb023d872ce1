package pack

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Open reads the indexes of a store with up to eagerPackCount packs. Each costs seeks, so a larger store lists its copies
// from the checkpoint, and reads its indexes in the background or when a request needs one.
const eagerPackCount = 32

// packStartup is the progress of a pack that existed at start. It is first listed, and then loaded.
type packStartup struct {
	listing, load sync.Once
	isListed      atomic.Bool
	// section, if any, belongs to listing, and loadErr to load.
	section *section
	loadErr error
}

var errIndexNotLoaded = link.Errorf(link.CodeUnavailable, "the peer is still reading its packs' indexes")

// findPacks registers the packs on disk, removes temporary files, and reads the first indexes.
func (s *Store) findPacks() error {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var sections map[uint64]*section
	if _, hasCheckpoint := slices.BinarySearch(names, checkpointFileName); hasCheckpoint {
		if sections, err = s.checkpoint.readSections(); err != nil {
			s.logger.Warn("the checkpoint will be replaced", "error", err)
		}
	}
	for _, name := range names {
		if volumeID, ok := parsePackName(name); ok {
			p := s.registerPack(volumeID)
			p.startup, p.failure = &packStartup{section: sections[volumeID]}, errIndexNotLoaded
			s.unlistedPackCount.Add(1)
		} else if isStoreFile(name) && name != checkpointFileName && isLeftover(name, names) {
			if err := s.fileSystem.Remove(filepath.Join(s.directory, name)); err != nil {
				s.logger.Warn("a temporary file stays on disk until the next start", "error", err)
			}
		}
	}
	// A killed process may have left a creation or a rename unsynced. Without packs, the directory itself may be new.
	syncedDirectory := s.directory
	if len(s.packs) == 0 {
		syncedDirectory = filepath.Dir(s.directory)
	}
	for _, err := range []error{s.openProbeFile(), s.fileSystem.SyncDirectory(syncedDirectory)} {
		if IsReadOnly(err) {
			s.isReadOnly.Store(true)
		} else if err != nil && !IsDiskFull(err) {
			return err
		}
	}
	s.probeReadOnly()
	packs := s.listRegisteredPacks()
	if len(packs) > eagerPackCount {
		packs = packs[:1] // It shows whether a later release has written the directory.
	}
	for _, p := range packs {
		if err := p.loadOnce(); errors.As(err, new(unsupportedVersionError)) {
			return err
		}
	}
	return nil
}

// isLeftover reports whether a store's file is temporary, or the index copy of a pack that is not in sortedNames.
func isLeftover(name string, sortedNames []string) bool {
	if volumeText, ok := strings.CutSuffix(name, indexCopySuffix); ok {
		_, hasPack := slices.BinarySearch(sortedNames, volumeText+packSuffix)
		return !hasPack
	}
	return strings.HasSuffix(name, stagedSuffix) || strings.HasSuffix(name, temporarySuffix)
}

// loadRemainingPacks lists every pack, and then compares those of the checkpoint with their files, for half of the disk's time.
func (s *Store) loadRemainingPacks(ctx context.Context) {
	packs := s.listRegisteredPacks()
	for index := range packs {
		if s.waitUntilListed(ctx, packs[index:index+1]) != nil {
			return
		}
	}
	close(s.loaded)
	for _, p := range packs {
		start := time.Now()
		_ = p.loadOnce() // A failure is logged, and makes only that volume unavailable.
		if !syncutil.Sleep(ctx, time.Since(start)) {
			return
		}
	}
}

// waitUntilListed lists packs, one caller at a time. A read therefore shares the disk with at most one of these loads.
func (s *Store) waitUntilListed(ctx context.Context, packs []*pack) error {
	if !slices.ContainsFunc(packs, func(p *pack) bool { return p.startup != nil && !p.startup.isListed.Load() }) {
		return nil
	}
	select {
	case s.listingLock <- struct{}{}:
		defer func() { <-s.listingLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, p := range packs {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		p.listOnce()
	}
	return nil
}

// WaitForShard returns nil once a shard's inventory needs no disk operation, or CodeUnavailable if ctx ends first.
func (s *Store) WaitForShard(ctx context.Context, shard uint32) error {
	if s.isLoading() && s.waitUntilListed(ctx, s.selectShardPacks(shard)) != nil {
		return errIndexNotLoaded
	}
	return nil
}

// Loaded returns a channel that is closed once every pack's copies are known. Until then the store serves reads
// and removals, but does not know how much of its quota is used, so it takes no new files.
func (s *Store) Loaded() <-chan struct{} { return s.loaded }

func (s *Store) isLoading() bool { return s.unlistedPackCount.Load() > 0 }

// listOnce makes known the copies of a pack that existed at start, from the checkpoint if possible.
func (p *pack) listOnce() {
	if p.startup == nil {
		return
	}
	p.startup.listing.Do(func() {
		if p.startup.section == nil || !p.adoptSection(p.startup.section) {
			p.startup.load.Do(p.loadAtStart)
		}
		p.startup.section = nil
		p.startup.isListed.Store(true)
		p.store.unlistedPackCount.Add(-1)
	})
}

// loadOnce reads the index of a pack that existed at start, and returns the error of that first load.
func (p *pack) loadOnce() error {
	if p.startup == nil {
		return nil
	}
	p.listOnce()
	p.startup.load.Do(p.loadAtStart)
	return p.startup.loadErr
}

// loadAtStart precedes every read and write of the pack, so it needs no writeMu.
func (p *pack) loadAtStart() {
	if p.startup.loadErr = p.load(); p.startup.loadErr != nil {
		p.store.logger.Warn("pack is unavailable", "error", p.startup.loadErr)
	}
}
