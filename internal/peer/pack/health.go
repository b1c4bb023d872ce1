package pack

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// stallTimeout is the age of an unfinished disk operation at which the disk counts as stalled.
	stallTimeout = 10 * time.Second
	// maxWriteStall is the age of an unfinished write or sync at which the disk counts as read-only instead, so that repair can read it.
	maxWriteStall = time.Minute
	// minProbeInterval bounds the rate of probes, which GetHealth triggers.
	minProbeInterval = 2 * time.Second
	// syncProbeInterval is the time between the probes of a healthy disk that also write and sync.
	syncProbeInterval = 30 * time.Second
	// idleTimeout is the time without a request after which probes stop writing, so that the disk can spin down.
	idleTimeout = 2 * time.Minute

	probeFileName    = "probe"
	minKeptFreeBytes = 1 << 20
	// A store accepts new volumes while the disk has minAcceptingBytes beyond the space that it keeps free.
	minAcceptingBytes = 3 << 20
	// A store accepts new volumes while 1/quotaHeadroomDivisor of its quota, or maxQuotaHeadroom, is unused.
	quotaHeadroomDivisor = 32
	maxQuotaHeadroom     = 256 << 20
)

// GetHealth returns the last known health without touching the disk, and triggers a probe in the background.
func (s *Store) GetHealth() *wire.PeerHealth {
	syncutil.Notify(s.probeWakeup)
	readAge, writeAge := s.fileSystem.getOldestAges()
	isWriteStalled := writeAge >= stallTimeout
	isServing := !s.isFailing.Load() && readAge < stallTimeout && (!isWriteStalled || writeAge >= maxWriteStall)
	return &wire.PeerHealth{
		FreeBytes:        new(s.estimateFreeBytes()),
		Serving:          isServing,
		Accepting:        isServing && !isWriteStalled && !s.isReadOnly.Load() && !s.isLoading() && !s.isLowOnSpace.Load() && !s.isNearQuota(),
		UsedBytes:        s.usedBytes.Load(),
		InventoryVersion: s.inventoryVersion.Load(),
	}
}

// IsIdle reports whether the disk should be left to spin down, because no recent request has used it.
func (s *Store) IsIdle() bool {
	return time.Since(s.openTime)-time.Duration(s.lastRequestTime.Load()) >= idleTimeout
}

// estimateFreeBytes returns what the quota and the disk leave for further copies, without touching the disk.
func (s *Store) estimateFreeBytes() int64 {
	limit := int64(wire.MaxDeclaredBytes)
	for _, other := range [...]int64{s.quotaBytes.Load(), s.diskCapacityBytes.Load()} {
		if other > 0 {
			limit = min(limit, other)
		}
	}
	return max(limit-s.usedBytes.Load(), 0)
}

func (s *Store) isNearQuota() bool {
	quotaBytes := s.quotaBytes.Load()
	return quotaBytes > 0 && quotaBytes-s.usedBytes.Load() < min(quotaBytes/quotaHeadroomDivisor, maxQuotaHeadroom)
}

// reserveBytes adds size to usedBytes and unwrittenBytes, or fails with CodeFull. keptFreeShare is as in wire.AppendRequest.
func (s *Store) reserveBytes(size int64, keptFreeShare float64) error {
	if s.isLoading() {
		return errIndexNotLoaded
	}
	s.reserveMu.Lock()
	defer s.reserveMu.Unlock()
	if err := s.checkFreeBytes(size); err != nil {
		return err
	}
	if usedBytes, quotaBytes := s.usedBytes.Load(), s.quotaBytes.Load(); quotaBytes > 0 && usedBytes+size > quotaBytes {
		return link.Errorf(link.CodeFull, "file needs %d bytes; %d of the quota of %d are used", size, usedBytes, quotaBytes)
	}
	if freeBytes := s.estimateFreeBytes(); keptFreeShare > 0 && float64(freeBytes-size) < keptFreeShare*float64(s.usedBytes.Load()+freeBytes) {
		return link.Errorf(link.CodeFull, "file needs %d bytes; %d are free, and %.1f%% of the space is kept for more urgent repairs", size, freeBytes, 100*keptFreeShare)
	}
	s.usedBytes.Add(size)
	s.unwrittenBytes.Add(size)
	return nil
}

func (s *Store) releaseBytes(size int64) {
	s.usedBytes.Add(-size)
	s.unwrittenBytes.Add(-size)
}

// getAvailableBytes returns the disk's free space, less what the unfinished files will fill.
func (s *Store) getAvailableBytes() (int64, error) {
	unwrittenBytes := s.unwrittenBytes.Load() // Read first, so that a concurrent part is never omitted from both.
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	return freeBytes - unwrittenBytes, err
}

// checkFreeBytes asks a disk that is far from full only once for each maxUncheckedBytes.
func (s *Store) checkFreeBytes(size int64) error {
	const maxUncheckedBytes, minUncheckedFreeBytes = 4 << 20, 8 << 30
	if s.uncheckedBytes.Add(-size) >= 0 {
		return nil
	}
	freeBytes, err := s.getAvailableBytes()
	keptFreeBytes := s.keptFreeBytes.Load()
	if err == nil && freeBytes < size+keptFreeBytes {
		return link.Errorf(link.CodeFull, "file needs %d bytes; the disk has %d free, of which %d stay unused", size, freeBytes, keptFreeBytes)
	}
	if err == nil && freeBytes >= size+keptFreeBytes+minUncheckedFreeBytes {
		s.uncheckedBytes.Store(maxUncheckedBytes)
	}
	return nil
}

// checkDirectory fails if the pack directory is no longer the one that the store opened.
func (s *Store) checkDirectory() error {
	file := s.probeFile.Load()
	if file == nil {
		return nil
	}
	if err := (*file).CheckLinked(); err != nil {
		s.setFailing(err)
		return link.Errorf(link.CodeUnavailable, "directory %s was deleted or replaced: %v", s.directory, err)
	}
	return nil
}

func (s *Store) setFailing(err error) {
	if wasFailing := s.isFailing.Swap(err != nil); err != nil && !wasFailing {
		s.logger.Error("disk is failing", "directory", s.directory, "error", err)
	} else if err == nil && wasFailing {
		s.logger.Info("disk has recovered", "directory", s.directory)
	}
}

func (s *Store) runProbes(ctx context.Context) {
	syncTime, wasReplaced := time.Now().Add(rand.N(syncProbeInterval)), false
	for probeTime := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.probeWakeup:
		}
		if time.Since(probeTime) < minProbeInterval {
			continue
		}
		probeTime = time.Now()
		err := s.checkDirectory()
		isReplaced := err != nil && s.hasStoreFiles()
		if isReplaced && wasReplaced {
			syncutil.Notify(s.replaced)
		}
		if wasReplaced = isReplaced; err != nil {
			continue
		}
		if isSuspect := s.hasRecentError.Swap(false) || s.isFailing.Load(); isSuspect || probeTime.After(syncTime) {
			syncTime = probeTime.Add(syncProbeInterval)
			if isSuspect || s.isReadOnly.Load() || !s.IsIdle() {
				err = s.checkDisk()
			}
			if err == nil {
				err = s.findChangedPacks()
			}
			s.setFailing(err)
		} else if s.isReadOnly.Load() {
			// Leaders omit this peer from uploads until it reports a writable disk.
			s.setFailing(s.checkDisk())
		}
		s.updateFreeSpace()
		s.resumeCompactions()
	}
}

// Replaced returns a channel that is signalled whenever two probes in a row find another pack directory at the store's
// path. The store never uses that directory; the caller may close it and open a new one.
func (s *Store) Replaced() <-chan struct{} { return s.replaced }

func (s *Store) hasStoreFiles() bool {
	names, err := s.fileSystem.ListDirectory(s.directory)
	return err == nil && slices.ContainsFunc(names, isStoreFile)
}

// openProbeFile opens the file whose identity stands for the directory's.
func (s *Store) openProbeFile() error {
	file, err := s.openOrCreateFile(probeFileName)
	if err == nil {
		s.probeFile.Store(&file)
	}
	return err
}

// checkDisk returns an error if the disk is failing. One that fails only writes counts as read-only, because it may have a
// file's last copy. It is failing once reads of several packs in a row have failed.
func (s *Store) checkDisk() error {
	writeErr, readErr := s.probeDisk()
	if wasReadOnly := s.isReadOnly.Swap(writeErr != nil && readErr == nil); writeErr != nil && readErr == nil && !wasReadOnly {
		s.logger.Error("disk is read-only, so the peer takes and removes no copies", "directory", s.directory, "error", writeErr)
	}
	if readErr == nil && s.failedPackCount.Load() < maxFailedPacks {
		return nil
	}
	return errors.Join(writeErr, readErr)
}

// probeReadOnly reports whether the disk is read-only, even if nothing was written since it became so. It does not sync,
// and so does not wait for a sleeping disk.
func (s *Store) probeReadOnly() bool {
	if file := s.probeFile.Load(); file != nil && IsReadOnly(writeAt(*file, make([]byte, slotSize), 0)) {
		s.isReadOnly.Store(true)
	}
	return s.isReadOnly.Load()
}

// probeDisk writes, syncs and reads one slot. A full disk is not a failing one.
func (s *Store) probeDisk() (writeErr, readErr error) {
	s.probeMu.Lock()
	defer s.probeMu.Unlock()
	if s.probeFile.Load() == nil {
		if writeErr = s.openProbeFile(); writeErr != nil {
			_, readErr = s.fileSystem.ListDirectory(s.directory)
		}
	}
	if writeErr == nil {
		file, buffer := *s.probeFile.Load(), make([]byte, slotSize)
		if writeErr = writeAt(file, buffer, 0); writeErr == nil {
			writeErr = file.Sync()
		}
		readErr = readPadded(file, buffer, 0)
	}
	if IsDiskFull(writeErr) {
		writeErr = nil
	}
	return writeErr, readErr
}

// findChangedPacks has the packs reloaded that another program has deleted or put back. It reads only the directory and
// file attributes, which the operating system caches.
func (s *Store) findChangedPacks() error {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	s.reserveFileBytes.Store(0) // WriteWithReserve or another program may have changed it.
	for _, p := range s.listRegisteredPacks() {
		if _, found := slices.BinarySearch(names, filepath.Base(p.path)); !found {
			_ = p.loadOnce() // The checkpoint may list it.
			p.verifyIndex()
		}
	}
	for _, name := range names {
		if volumeID, ok := parsePackName(name); ok && !s.isLoading() {
			s.registerPack(volumeID).findReturnedFile()
		}
	}
	return nil
}

// findReturnedFile fails a pack without copies if its file has bytes that the store did not write.
func (p *pack) findReturnedFile() {
	if !p.writeMu.TryRLock() {
		return
	}
	defer p.writeMu.RUnlock()
	p.mu.Lock()
	isEmpty := p.failure == nil && len(p.writes) == 0 && !slices.ContainsFunc(p.entries, hasExtent)
	p.mu.Unlock()
	if !isEmpty {
		return
	}
	p.lockCommits() // createFile holds it until the size includes the new file.
	defer p.unlockCommits()
	// A cached handle may be that of a replaced file.
	if file, err := p.store.fileSystem.Open(p.path); err == nil {
		if err := p.checkFileSize(file); errors.Is(err, fs.ErrNotExist) {
			p.setFailure(err)
		}
		_ = file.Close()
	}
}

// updateFreeSpace also resizes the reserve file.
func (s *Store) updateFreeSpace() {
	isFull := IsDiskFull(s.resizeReserve())
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	s.isLowOnSpace.Store(isFull || err == nil && freeBytes < s.keptFreeBytes.Load()+minAcceptingBytes)
	if err == nil && !s.isLoading() {
		s.diskCapacityBytes.Store(max(s.usedBytes.Load()-s.unwrittenBytes.Load()+freeBytes-s.keptFreeBytes.Load(), 1))
	}
}
