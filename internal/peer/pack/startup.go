package pack

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// eagerPackCount is the number of indexes that Open reads. Each costs seeks, so the rest are read in the background,
// or when a request needs one.
const eagerPackCount = 32

var errIndexNotLoaded = link.Errorf(link.CodeUnavailable, "the peer is still reading its packs' indexes")

// findPacks registers the packs on disk, removes temporary files, and reads the first indexes.
func (s *Store) findPacks() error {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if volumeID, ok := parsePackName(name); ok {
			p := s.getOrCreatePack(volumeID)
			p.existedAtStart, p.failure = true, errIndexNotLoaded
			s.unloadedPackCount.Add(1)
		} else if isStoreFile(name) && isLeftover(name, names) {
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
	for _, p := range packs[:min(len(packs), eagerPackCount)] {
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

func (s *Store) loadRemainingPacks(ctx context.Context) {
	for _, p := range s.listRegisteredPacks() {
		if ctx.Err() != nil {
			return
		}
		_ = p.loadOnce() // A failure is logged, and makes only that volume unavailable.
	}
	close(s.loaded)
}

// Loaded returns a channel that is closed once every pack's index has been read. Until then the store serves reads
// and removals, but does not know how much of its quota is used, so it takes no new files.
func (s *Store) Loaded() <-chan struct{} { return s.loaded }

func (s *Store) isLoading() bool { return s.unloadedPackCount.Load() > 0 }

// loadOnce reads the index of a pack that existed at start. Only the call that reads it returns the error.
// It precedes every other use of the pack, so it needs no writeMu.
func (p *pack) loadOnce() (err error) {
	if p.existedAtStart {
		p.firstLoad.Do(func() {
			if err = p.load(); err != nil {
				p.store.logger.Warn("pack is unavailable", "error", err)
			}
			p.store.unloadedPackCount.Add(-1)
		})
	}
	return err
}
