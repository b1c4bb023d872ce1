package pack

import (
	"context"
	"time"
)

const (
	// A compaction copies at most maxCopiedPerFreedByte times the garbage that it removes. With the erasure of that garbage
	// and the index copy, the store then writes less than ten times the bytes that it frees.
	maxCopiedPerFreedByte = 7
	// A store above its quota accepts maxCopiedPerExcessByte instead.
	maxCopiedPerExcessByte = 512
	// A store of up to smallStoreBytes costs no more to copy than a compaction's syncs, so it keeps no garbage.
	smallStoreBytes = 1 << 20
	// A pack with up to smallPackBytes of live data, such as a dropped volume's, does not wait for the budget.
	smallPackBytes = 256 << 10
	// In a day, compactions copy 1/compactionBudgetDivisor of the stored bytes, or minCompactionBudgetBytes.
	compactionBudgetDivisor  = 32
	minCompactionBudgetBytes = 2 << 30
	// A compaction waits one second per compactionBytesPerSecond of live data, which batches deletes and bounds the
	// rate at which one pack is rewritten.
	compactionBytesPerSecond = 8 << 20
)

// isOverQuota reports whether the packs exceed the quota by more than tombstones can explain, as after it was lowered.
func (s *Store) isOverQuota() bool {
	quotaBytes := s.quotaBytes.Load()
	return quotaBytes > 0 && s.usedBytes.Load()-s.tombstoneBytes.Load() > quotaBytes
}

// compactIfDue reports whether a compaction must wait for something other than the budget.
func (p *pack) compactIfDue(ctx context.Context) (isPending bool, err error) {
	p.writeMu.RLock()
	p.lockCommits()
	p.mu.Lock()
	liveBytes := p.computeLiveBytes()
	garbageBytes, holeBytes, unfinishedBytes, pending := p.size-liveBytes, p.holeBytes, p.computeUnfinishedBytes(), p.pendingWork
	if garbageBytes <= 0 {
		p.pendingWork.garbageTime = time.Time{}
	}
	p.pendingWork.garbageShare = float64(garbageBytes) / float64(max(p.size, 1))
	p.mu.Unlock()
	p.unlockCommits()
	p.writeMu.RUnlock()

	s := p.store
	// The repair of an index, the erasure of deleted bytes and the quota come before the bounds on writes.
	isRequired := pending.needsRewrite || garbageBytes > 0 && pending.hasUnerasedGarbage ||
		garbageBytes-holeBytes > liveBytes/maxCopiedPerExcessByte && s.isOverQuota()
	isEconomical := garbageBytes*maxCopiedPerFreedByte >= liveBytes || s.usedBytes.Load() <= smallStoreBytes
	if !isRequired && (garbageBytes <= 0 || !isEconomical) {
		return false, nil
	}
	delay := time.Duration(liveBytes/compactionBytesPerSecond) * time.Second
	if pending.compaction.isWaiting() || unfinishedBytes > maxRelocatedBytes || (garbageBytes < liveBytes && time.Since(pending.garbageTime) < delay) {
		return true, nil
	}
	if freeBytes, err := s.getAvailableBytes(); err == nil && freeBytes < liveBytes {
		return true, nil
	}
	if !isRequired && liveBytes > smallPackBytes && !s.spendCompactionBudget(liveBytes) {
		return false, nil
	}
	if err = p.compact(ctx); err != nil && !IsDiskFull(err) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pendingWork.compaction.recordFailure()
	}
	return false, err
}

// spendCompactionBudget reports whether a compaction may copy byteCount. If not, resumeCompactions follows it up.
func (s *Store) spendCompactionBudget(byteCount int64) (isAllowed bool) {
	limitBytes := max(s.usedBytes.Load()/compactionBudgetDivisor, minCompactionBudgetBytes)
	s.progress.update(func(state *progress) { isAllowed = state.CompactionBudget.spend(byteCount, limitBytes) })
	if isAllowed {
		s.saveProgress()
	} else {
		s.hasDeferredCompaction.Store(true)
	}
	return isAllowed
}

// resumeCompactions has maintenance visit the packs with garbage, once the budget is renewed or the quota is exceeded.
// It does not touch the disk, and only the probes' goroutine calls it.
func (s *Store) resumeCompactions() {
	isRenewed, isOverQuota := false, s.isOverQuota()
	s.progress.update(func(state *progress) {
		state.CompactionBudget.renew(time.Now())
		isRenewed = state.CompactionBudget.SpentBytes == 0
	})
	if isRenewed && s.hasDeferredCompaction.Swap(false) || isOverQuota && !s.wasOverQuota {
		for _, p := range s.listRegisteredPacks() {
			if p.getGarbageShare() > 0 {
				s.scheduleMaintenance(p)
			}
		}
	}
	s.wasOverQuota = isOverQuota
}

func (p *pack) getGarbageShare() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pendingWork.garbageShare
}
