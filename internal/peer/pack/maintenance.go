package pack

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	maintenanceInterval = time.Second
	// retryInterval is the delay after failed maintenance, and the first delay of a backoff.
	retryInterval = 10 * time.Second
	// writeTimeout ends a partial write that receives no part.
	writeTimeout = 2 * time.Minute
	// stagingTimeout ends a staged pack or a resumable write that receives no part.
	stagingTimeout = time.Hour
)

// pendingWork is what maintenance has yet to do for a pack.
type pendingWork struct {
	garbageTime      time.Time // when the oldest garbage arose; zero if there is none
	retryTime        time.Time
	reload           backoff // of a salvaged pack
	compaction       backoff // after a failure that is not due to a full disk
	needsPunch       bool
	needsRewrite     bool // the index on disk is damaged
	hasUnsavedDamage bool
	// hasUnerasedGarbage is set after a failed erasure, which a compaction replaces.
	hasUnerasedGarbage bool
	// erasedSpans has the unused ranges of the file that the last erasure left without data, with the bytes of their holes.
	erasedSpans map[span]int64
	// garbageShare is the unused part of the file at the last visit of maintenance.
	garbageShare float64
}

// noteGarbage requires mu.
func (p *pack) noteGarbage() {
	if p.pendingWork.garbageTime.IsZero() {
		p.pendingWork.garbageTime = time.Now()
	}
	p.pendingWork.needsPunch = true
	p.store.scheduleMaintenance(p)
}

func (s *Store) scheduleMaintenance(p *pack) {
	s.pendingMu.Lock()
	s.pendingPacks[p] = struct{}{}
	s.pendingMu.Unlock()
	syncutil.Notify(s.maintenanceWakeup)
}

// runMaintenance visits the packs that have pending work, and sets no timer while there are none.
func (s *Store) runMaintenance(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.maintenanceWakeup:
		}
		if !syncutil.Sleep(ctx, maintenanceInterval) {
			return
		}
		s.pendingMu.Lock()
		packs := slices.Collect(maps.Keys(s.pendingPacks))
		clear(s.pendingPacks)
		s.pendingMu.Unlock()
		sortByGarbageShare(packs)
		for _, p := range packs {
			if ctx.Err() == nil && p.maintain(ctx) {
				s.scheduleMaintenance(p)
			}
		}
	}
}

// sortByGarbageShare puts first the packs whose compaction frees the most for its part of the budget.
func sortByGarbageShare(packs []*pack) {
	shares := make(map[*pack]float64, len(packs))
	for _, p := range packs {
		shares[p] = p.getGarbageShare()
	}
	slices.SortFunc(packs, func(left, right *pack) int {
		return cmp.Or(cmp.Compare(shares[right], shares[left]), compareVolumeIDs(left, right))
	})
}

// maintain does the work that is due, and reports whether more remains.
func (p *pack) maintain(ctx context.Context) (isPending bool) {
	p.mu.Lock()
	for _, w := range p.writes {
		if p.isExpired(w) {
			p.unregisterWrite(w)
			p.noteGarbage()
		}
	}
	hasWrites, failure, idleTime := len(p.writes) > 0, p.failure, time.Since(p.lastWriteTime)
	isWaiting, isSuspended := p.isWaiting(), p.isSuspended
	p.mu.Unlock()

	hasReadErrors := !p.isStaged && p.retryFailedReads(ctx)
	var err error
	switch {
	case p.isStaged && (failure != nil || idleTime > stagingTimeout || isSuspended && !hasWrites):
		p.discard()
		return false
	case p.isStaged:
		return true
	case failure != nil && isWaiting:
		return true
	case failure != nil:
		if err = p.reload(); err != nil && p.recordReloadFailure(err) {
			return true
		}
	case p.store.isReadOnly.Load():
		return true
	default:
		p.punchHoles()
		if isWaiting {
			return true
		}
		if err = p.saveDamage(); err == nil {
			isPending, err = p.compactIfDue(ctx)
		}
		err = cmp.Or(err, p.saveIndexCopy())
	}
	if err != nil && ctx.Err() == nil {
		p.store.logger.Warn("pack maintenance failed", "path", p.path, "error", err)
		p.mu.Lock()
		// A pack that was just found deleted needs a reload, which has not failed yet.
		if failure != nil || p.failure == nil || !errors.Is(err, fs.ErrNotExist) {
			p.pendingWork.retryTime = time.Now().Add(retryInterval)
		}
		p.mu.Unlock()
	}
	return isPending || hasWrites || hasReadErrors || err != nil
}

// isWaiting reports whether failed maintenance must not be repeated yet. It requires mu.
func (p *pack) isWaiting() bool {
	return time.Now().Before(p.pendingWork.retryTime) || p.pendingWork.reload.isWaiting()
}

func (p *pack) reload() error {
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	if err := p.store.checkDirectory(); err != nil {
		return err
	}
	p.needsDirectorySync = true
	if err := p.syncDirectory(); err != nil && !IsReadOnly(err) {
		return err
	}
	if err := p.load(); err != nil {
		return err
	}
	p.store.inventoryVersion.Add(1)
	return nil
}

// recordReloadFailure reports whether the next round of maintenance should repeat the reload.
func (p *pack) recordReloadFailure(err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isFileSystemError(err) && p.pendingWork.reload.recordQuickFailure() {
		return true
	}
	if p.isSalvaged && len(p.listGenerations()) > 0 {
		p.pendingWork.reload.recordFailure()
	}
	return false
}

// saveDamage records which copies are damaged, so that a restart does not return them to the inventory.
func (p *pack) saveDamage() error {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	var damaged []record
	p.mu.Lock()
	if p.pendingWork.hasUnsavedDamage {
		damaged, p.pendingWork.hasUnsavedDamage = p.selectEntries(kindDamaged), false
	}
	p.mu.Unlock()
	if len(damaged) == 0 {
		return nil
	}
	err := p.commitRecords(damaged...)
	if err != nil {
		p.mu.Lock()
		p.pendingWork.hasUnsavedDamage = true
		p.mu.Unlock()
	}
	return err
}

type span struct{ offset, length int64 }

// visitLiveSpans visits the header, the index blocks and the extents. It requires mu, and commitLock or writeMu exclusively.
func (p *pack) visitLiveSpans(visit func(span)) {
	visit(span{0, min(p.size, firstBlockOffset)})
	for blockIndex, offset := range p.log.blockOffsets {
		visit(span{offset, getBlockSize(blockIndex)})
	}
	for i := range p.entries {
		if entry := &p.entries[i]; hasExtent(*entry) {
			visit(span{entry.offset, entry.getExtentSize()})
		}
	}
	for _, w := range p.writes {
		if w.target.offset != 0 && p.findEntry(w.target.fileID).offset != w.target.offset {
			visit(span{w.target.offset, w.target.getExtentSize()})
		}
	}
}

func (p *pack) computeLiveBytes() (liveBytes int64) {
	p.visitLiveSpans(func(live span) { liveBytes += live.length })
	return liveBytes
}
