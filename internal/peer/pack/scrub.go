package pack

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	scrubBytesPerSecond = 4 << 20
	// minScrubReadBytes is what a smaller read counts as, which bounds seeks per second.
	minScrubReadBytes = 16 << 10
	// The first pass starts at a random time between minScrubDelay and maxScrubDelay.
	minScrubDelay = 5 * time.Second
	maxScrubDelay = 30 * time.Second
	// The pause between passes is scrubPauseFactor times a pass's duration, and at least minScrubPause.
	minScrubPause    = 5 * time.Minute
	scrubPauseFactor = 10
	// While the store is idle, a shorter pause is extended to idleScrubPause, so that the disk can spin down. No pause is longer.
	idleScrubPause = 12 * time.Hour
	// In a day, the scrubber reads 1/scrubBudgetDivisor of the stored bytes, or minScrubBudgetBytes.
	scrubBudgetDivisor  = 30
	minScrubBudgetBytes = 4 << 30
	// scrubSaveBytes is what a restart makes the scrubber read again, at most.
	scrubSaveBytes = 16 << 20
)

// scrubber verifies every copy and index, at a bounded rate. It visits them in a cycle, by volume ID and generation.
type scrubber struct {
	store                      *Store
	buffer                     []byte
	unpacedBytes, unsavedBytes int64
}

func (s *Store) runScrubber(ctx context.Context) {
	var idleDueTime time.Time
	for pause := minScrubDelay + rand.N(maxScrubDelay-minScrubDelay); syncutil.Sleep(ctx, pause); {
		if s.isLoading() || s.IsIdle() && time.Now().Before(idleDueTime) {
			pause = idleTimeout / 2
			continue
		}
		start := time.Now()
		if !(&scrubber{store: s}).scrubPacks(ctx) {
			return
		}
		pause = min(max(minScrubPause, scrubPauseFactor*time.Since(start)), idleScrubPause)
		idleDueTime = time.Now().Add(idleScrubPause)
	}
}

// scrubPacks makes one pass, from the saved position round to it again. It reports false if ctx ended.
func (s *scrubber) scrubPacks(ctx context.Context) bool {
	var start scrubPosition
	s.store.progress.update(func(state *progress) { start = state.ScrubPosition })
	packs := s.store.listRegisteredPacks()
	firstIndex, isFound := slices.BinarySearchFunc(packs, &pack{volumeID: start.VolumeID}, compareVolumeIDs)
	for index, p := range slices.Concat(packs[firstIndex:], packs[:firstIndex]) {
		from := scrubPosition{VolumeID: p.volumeID}
		if index == 0 && isFound {
			from = start
		}
		if !s.scrubPack(ctx, p, from, math.MaxUint64) {
			return false
		}
	}
	if isFound && start.Generation > 0 && !s.scrubPack(ctx, packs[firstIndex], scrubPosition{VolumeID: start.VolumeID}, start.Generation) {
		return false
	}
	s.store.progress.update(func(state *progress) { state.ScrubPosition = start })
	return true
}

// scrubPack verifies the copies between from and the end of lastGeneration. It reports false if ctx ended.
func (s *scrubber) scrubPack(ctx context.Context, p *pack, from scrubPosition, lastGeneration uint64) bool {
	if !s.advance(ctx, from, 0) {
		return false
	}
	_ = p.loadOnce() // The pack remembers its failure.
	p.verifyIndex()
	p.mu.Lock()
	entries := slices.Clone(p.entries)
	p.mu.Unlock()
	entries = slices.DeleteFunc(entries, func(entry record) bool {
		return !hasExtent(entry) || entry.generation < from.Generation || entry.generation > lastGeneration
	})
	slices.SortFunc(entries, func(left, right record) int { return cmp.Compare(left.generation, right.generation) })
	for _, entry := range entries {
		var offset int64
		// Only a read of all its bytes restores a damaged copy.
		if entry.generation == from.Generation && entry.kind == kindCopy {
			offset = max(from.Offset, 0) / scanSize * scanSize
		}
		var err error
		for ; offset < entry.size && err == nil; offset += scanSize {
			if !s.advance(ctx, scrubPosition{p.volumeID, entry.generation, offset}, min(scanSize, entry.size-offset)) {
				return false
			}
			s.buffer, err = p.readRange(entry.fileID, offset, scanSize, s.buffer)
		}
		if err == nil && entry.kind == kindDamaged {
			p.restoreCopy(entry)
		}
	}
	return true
}

// advance records the position, and waits until the budget and the rate allow a read of byteCount there.
// It reports false if ctx ended.
func (s *scrubber) advance(ctx context.Context, position scrubPosition, byteCount int64) bool {
	byteCount = max(byteCount, minScrubReadBytes)
	for {
		isAllowed, limitBytes := false, max(s.store.usedBytes.Load()/scrubBudgetDivisor, minScrubBudgetBytes)
		s.store.progress.update(func(state *progress) {
			state.ScrubPosition, isAllowed = position, state.ScrubBudget.spend(byteCount, limitBytes)
		})
		if s.unsavedBytes >= scrubSaveBytes || s.unsavedBytes > 0 && !isAllowed {
			s.unsavedBytes = 0
			s.store.saveProgress()
		}
		if isAllowed {
			break
		}
		// The budget follows the wall clock, which also runs while the computer sleeps.
		if !syncutil.Sleep(ctx, idleTimeout/2) {
			return false
		}
	}
	s.unsavedBytes += byteCount
	if s.unpacedBytes += byteCount; s.unpacedBytes < scanSize {
		return ctx.Err() == nil
	}
	duration := time.Duration(s.unpacedBytes) * time.Second / scrubBytesPerSecond
	s.unpacedBytes = 0
	return syncutil.Sleep(ctx, duration)
}

// restoreCopy returns a damaged copy that has passed verification to the inventory, and reports whether it did.
func (p *pack) restoreCopy(entry record) bool {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	if current, _ := p.findStoredCopy(entry); current != entry {
		return false
	}
	entry.kind = kindVerified
	if p.commitRecords(entry) != nil {
		// Without the record, the copy is listed until the next start.
		p.mu.Lock()
		defer p.mu.Unlock()
		if _, ok := p.applyRecord(entry); !ok {
			return false
		}
	}
	p.store.inventoryVersion.Add(1)
	return true
}

// verifyIndex has a pack rewritten from memory if its index on disk is damaged.
func (p *pack) verifyIndex() {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	if exists, failure := p.checkFile(); !exists || failure != nil {
		return
	}
	p.lockCommits()
	defer p.unlockCommits()
	_ = p.withFile(func(file File) error {
		if err := p.checkUnchanged(file); err != nil {
			return err
		}
		if log, err := readLog(file, p.volumeID); err != nil || log.isDamaged || log.recordCount < p.log.recordCount {
			p.store.logger.Warn("pack index is damaged and will be rewritten", "path", p.path)
			p.mu.Lock()
			p.pendingWork.needsRewrite = true
			p.mu.Unlock()
			p.store.scheduleMaintenance(p)
		}
		return nil
	})
}
