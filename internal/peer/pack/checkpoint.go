package pack

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// checkpointInterval is how long a pack must stay unchanged before the checkpoint describes it again.
	checkpointInterval = time.Minute
	// finalCheckpointTime bounds the delay of Close for the packs that have changed recently.
	finalCheckpointTime = 2 * time.Second
	// maxObsoleteCheckpointBytes is by how much the checkpoint may exceed twice its sections before it is started again.
	maxObsoleteCheckpointBytes = 1 << 20
	// allocationSlackBytes covers the blocks with which a file system maps a file.
	allocationSlackBytes = 64 << 10
)

// noteOutdatedSection has the checkpoint describe the pack again.
func (p *pack) noteOutdatedSection() {
	if !p.isStaged {
		p.sectionOutdatedAt.Store(max(int64(time.Since(p.store.openTime)), 1))
		syncutil.Notify(p.store.checkpointWakeup)
	}
}

// invalidateSection precedes every change of the records in the pack's file. It requires commitLock, or writeMu exclusively.
func (p *pack) invalidateSection() error {
	if p.isStaged {
		return nil
	}
	p.noteOutdatedSection()
	return p.store.checkpoint.invalidate(p.volumeID)
}

// runCheckpoints sets no timer while no pack has changed. A store that loads all packs at once needs no checkpoint.
func (s *Store) runCheckpoints(ctx context.Context) {
	if s.fileSystem.stampReader == nil {
		return
	}
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
		case <-s.checkpointWakeup:
		}
		minAge, shouldStop := checkpointInterval, func() bool { return ctx.Err() != nil }
		if isRunning = syncutil.Sleep(ctx, checkpointInterval); !isRunning {
			deadline := time.Now().Add(finalCheckpointTime)
			minAge, shouldStop = 0, func() bool { return time.Now().After(deadline) }
		}
		readAge, writeAge := s.fileSystem.getOldestAges()
		isStalled := max(readAge, writeAge) > finalCheckpointTime
		if isStalled || s.isFailing.Load() || s.isReadOnly.Load() || isRunning && s.isLoading() {
			syncutil.Notify(s.checkpointWakeup)
		} else if len(s.listRegisteredPacks()) > eagerPackCount {
			if err := s.saveCheckpoint(minAge, shouldStop); err != nil {
				s.logger.Warn("the checkpoint is incomplete, so the next start may be slower", "error", err)
			}
		}
	}
}

// saveCheckpoint describes the packs whose sections have been outdated for minAge.
func (s *Store) saveCheckpoint(minAge time.Duration, shouldStop func() bool) (err error) {
	packs, maxBytes := s.listRegisteredPacks(), int64(maxObsoleteCheckpointBytes)
	hasUnloadedPack := false
	for _, p := range packs {
		p.mu.Lock()
		maxBytes += 2 * slotSize * int64(2+len(p.entries))
		hasUnloadedPack = hasUnloadedPack || errors.Is(p.failure, errIndexNotLoaded)
		p.mu.Unlock()
	}
	// A section can be written again only after its pack's load, and Close has no time for all.
	if minAge > 0 && !hasUnloadedPack {
		if err := s.checkpoint.removeIfUnusable(maxBytes); err != nil {
			return err
		}
	}
	isChanged := false
	for _, p := range packs {
		outdatedAt := time.Duration(p.sectionOutdatedAt.Load())
		if outdatedAt == 0 {
			continue
		}
		if minAge > 0 && time.Since(s.openTime)-outdatedAt < minAge || err != nil || shouldStop() || !s.canGrowReserve() {
			syncutil.Notify(s.checkpointWakeup)
			continue
		}
		isChanged, err = true, p.saveSection()
	}
	if !isChanged {
		return nil
	}
	return errors.Join(err, s.checkpoint.syncFile())
}

// saveSection describes the pack if it is intact, and its garbage is erased. The repair or erasure marks the section again.
// It returns only the errors of the checkpoint's file.
func (p *pack) saveSection() error {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	p.lockCommits()
	defer p.unlockCommits()
	p.sectionOutdatedAt.Store(0)
	p.mu.Lock()
	work := p.pendingWork
	isSettled := p.failure == nil && p.size > 0 && !work.needsPunch && !work.needsRewrite && !work.hasUnerasedGarbage
	isBusy := len(p.writes) > 0 || len(p.readErrors) > 0 || p.erasureCount > 0 || p.needsDirectorySync
	hasGarbage := p.size > p.computeLiveBytes()
	p.mu.Unlock()
	if isBusy {
		p.noteOutdatedSection()
	}
	if isBusy || !isSettled {
		return nil
	}
	described, ok := p.describeFile(hasGarbage)
	if !ok {
		return nil
	}
	return p.store.checkpoint.appendSection(described)
}

// describeFile reads the file again, so that a section never pairs the index in memory with the stamp of a file that
// another program has changed. It requires writeMu and commitLock.
func (p *pack) describeFile(hasGarbage bool) (described section, ok bool) {
	stamp, err := p.store.fileSystem.ReadStamp(p.path)
	if err != nil {
		return section{}, false
	}
	var content *packContent
	err = p.withFile(func(file File) (err error) {
		if hasGarbage { // A start that uses the section does not repeat the erasure.
			err = p.syncFile(file)
		}
		if err == nil {
			content, err = p.readContent(file, file)
		}
		return errors.Join(err, p.checkUnchanged(file))
	})
	if err != nil || content.log.mayLackBlocks() || content.isRestored || uint64(content.log.nextSlot) != content.log.syncedSlotCount {
		return section{}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	header := sectionHeader{VolumeID: p.volumeID, FileSize: stamp.Size, ModifiedNanos: stamp.ModifiedNanos, PackSize: p.size, HoleBytes: p.holeBytes}
	return section{header, content.index}, p.hasContent(content) && len(content.selectEntries(kindDamaged)) == 0
}

// hasContent reports whether the state in memory equals content. It requires mu.
func (p *pack) hasContent(content *packContent) bool {
	return p.size == content.size && p.makeFenceRecord() == content.makeFenceRecord() && slices.Equal(p.entries, content.entries)
}

// adoptSection lists the pack's copies from the checkpoint, and reports false if the file has changed since. The pack keeps
// its failure, so every read and write still loads it first.
func (p *pack) adoptSection(saved *section) bool {
	stamp, err := p.store.fileSystem.ReadStamp(p.path)
	if err != nil || stamp.Size != saved.FileSize || stamp.ModifiedNanos != saved.ModifiedNanos {
		return false
	}
	// A program that has copied the file may have filled its holes.
	if saved.HoleBytes > 0 && stamp.AllocatedBytes > stamp.Size-saved.HoleBytes/2+allocationSlackBytes {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.index, p.isListedFromCheckpoint = saved.index, true
	p.setSize(saved.PackSize)
	p.setHoleBytes(saved.HoleBytes)
	p.updateCopyCount(countExtents(p.entries...))
	p.noteNewCopy()
	return true
}

// confirmSection compares an adopted section with the content that a load has read, which is nil after an error. Only
// damage that changed no attribute of the file makes them differ. The section is then withdrawn. It requires mu.
func (p *pack) confirmSection(content *packContent) bool {
	if !p.isListedFromCheckpoint {
		return false
	}
	p.isListedFromCheckpoint = false
	if content != nil && p.hasContent(content) {
		return true
	}
	p.index = index{}
	p.updateCopyCount(0)
	p.store.inventoryVersion.Add(1)
	return false
}

// skipErasure follows the load of a pack whose section says that its garbage is erased. It requires mu.
func (p *pack) skipErasure(holeBytes int64) {
	p.pendingWork.needsPunch = false
	if p.setHoleBytes(holeBytes); holeBytes > 0 {
		return // The next erasure counts each hole again, which reads only its edges.
	}
	p.pendingWork.erasedSpans = map[span]int64{}
	for _, gap := range listGaps(p.listLiveSpans()) {
		p.pendingWork.erasedSpans[gap] = 0
	}
}
