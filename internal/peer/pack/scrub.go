package pack

import (
	"cmp"
	"context"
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
	// While the store is idle, a shorter pause is extended to idleScrubPause, so that the disk can spin down.
	idleScrubPause = 12 * time.Hour
)

// scrubber verifies every copy and index, at a bounded rate.
type scrubber struct {
	buffer       []byte
	unpacedBytes int64
}

func (s *Store) runScrubber(ctx context.Context) {
	var idleDueTime time.Time
	for pause := minScrubDelay + rand.N(maxScrubDelay-minScrubDelay); syncutil.Sleep(ctx, pause); {
		if s.IsIdle() && time.Now().Before(idleDueTime) {
			pause = idleTimeout / 2
			continue
		}
		start, packs, pass := time.Now(), s.listPacks(), &scrubber{}
		// A pass can outlast the process, so a fixed order would never reach the last volumes.
		rand.Shuffle(len(packs), func(i, j int) { packs[i], packs[j] = packs[j], packs[i] })
		for _, p := range packs {
			if !pass.scrubPack(ctx, p) {
				return
			}
		}
		pause = max(minScrubPause, scrubPauseFactor*time.Since(start))
		idleDueTime = time.Now().Add(idleScrubPause)
	}
}

// scrubPack reports false if ctx ended.
func (s *scrubber) scrubPack(ctx context.Context, p *pack) bool {
	p.verifyIndex()
	p.mu.Lock()
	entries := slices.Clone(p.entries)
	p.mu.Unlock()
	entries = slices.DeleteFunc(entries, func(entry record) bool { return !hasExtent(entry) })
	slices.SortFunc(entries, func(left, right record) int { return cmp.Compare(left.offset, right.offset) })
	for _, entry := range entries {
		var err error
		for offset := int64(0); offset < entry.size && err == nil; offset += scanSize {
			s.buffer, err = p.readRange(entry.fileID, offset, scanSize, s.buffer)
			if !s.limitRate(ctx, int64(len(s.buffer))) {
				return false
			}
		}
		if err == nil && entry.kind == kindDamaged {
			p.restoreCopy(entry)
		}
	}
	return s.limitRate(ctx, 0)
}

func (s *scrubber) limitRate(ctx context.Context, byteCount int64) bool {
	if s.unpacedBytes += max(byteCount, minScrubReadBytes); s.unpacedBytes < scanSize {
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
