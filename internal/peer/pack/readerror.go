package pack

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// maxBackoffSteps is how often retryInterval doubles for work that keeps meeting I/O errors. A copy that is still
// unreadable after the longest delay is left to the scrubber.
const maxBackoffSteps = 7

// A failed read is first repeated quickRetryCount times at maintenanceInterval. Until one succeeds, leaders replace the
// copies, so a passing error should end with its cause.
const quickRetryCount = 20

// maxFailedPacks is the number of unreadable packs in a row at which a read-only disk counts as failing.
const maxFailedPacks = 4

// backoff delays the repetition of failed work.
type backoff struct {
	failureCount, quickFailureCount int
	retryTime                       time.Time
}

func (b *backoff) isWaiting() bool { return time.Now().Before(b.retryTime) }

func (b *backoff) recordFailure() {
	b.retryTime = time.Now().Add(retryInterval << min(b.failureCount, maxBackoffSteps))
	b.failureCount++
}

// recordQuickFailure reports whether a failed read has a quick repetition left, which needs no retryTime.
func (b *backoff) recordQuickFailure() bool {
	b.quickFailureCount++
	return b.quickFailureCount <= quickRetryCount
}

// readError is a range of a copy whose read met an I/O error. The pack's mu guards its backoff, and the writes of failedRange.
type readError struct {
	failedRange span
	// isAssumed is set for a copy that was loaded with a mark, whose cause is unknown.
	isAssumed bool
	backoff
}

// noteReadError has maintenance read a range again, and returns the error for the request that failed to read it.
//
// An I/O error is no damage: the drive may be unplugged, or the next read may succeed. Only a copy that has left the
// inventory answers CodeCorrupt, which makes a gateway ask for its other chunks one by one.
func (p *pack) noteReadError(entry record, failedRange span, cause error) error {
	if errors.Is(cause, fs.ErrNotExist) {
		return cause
	}
	p.store.hasRecentError.Store(true)
	syncutil.Notify(p.store.probeWakeup)
	if entry.kind == kindDamaged && !p.store.isFailing.Load() {
		return link.Errorf(link.CodeCorrupt, "file %s in volume %016x is unreadable: %v", entry.fileID, p.volumeID, cause)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if entry.kind == kindCopy && p.readErrors[entry.fileID] == nil {
		if p.readErrors == nil {
			p.readErrors = map[crypt.FileID]*readError{}
		}
		p.readErrors[entry.fileID] = &readError{failedRange: failedRange}
		p.store.scheduleMaintenance(p)
		if p.store.lastFailedPack.Swap(p) != p {
			p.store.failedPackCount.Add(1)
		}
	}
	return cause
}

// noteMarkedCopyRead follows a successful read of a marked copy. If that included the range that failed, the error has passed, and
// maintenance verifies the copy at once.
func (p *pack) noteMarkedCopyRead(entry record, read span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if failed := p.readErrors[entry.fileID]; failed != nil && failed.isWaiting() && read.offset <= failed.failedRange.offset &&
		min(failed.failedRange.offset+failed.failedRange.length, entry.size) <= read.offset+read.length {
		failed.retryTime = time.Time{}
		p.store.scheduleMaintenance(p)
	}
}

// scheduleMarkedCopyReads has maintenance verify the marked copies that lie within fileSize. A pack does not store the cause
// of a mark, so each counts as unreadable until a read finds it intact or damaged. It requires mu.
func (p *pack) scheduleMarkedCopyReads(fileSize int64) {
	for _, entry := range p.selectEntries(kindDamaged) {
		if entry.getDataOffset()+entry.size > fileSize {
			continue
		}
		if p.readErrors == nil {
			p.readErrors = map[crypt.FileID]*readError{}
			p.store.scheduleMaintenance(p)
		}
		p.readErrors[entry.fileID] = &readError{isAssumed: true}
	}
}

func (p *pack) hasReadErrors() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.readErrors) > 0
}

// retryFailedReads repeats the failed reads that are due, and reports whether any remain.
func (p *pack) retryFailedReads(ctx context.Context) (isPending bool) {
	p.mu.Lock()
	due := maps.Clone(p.readErrors)
	maps.DeleteFunc(due, func(_ crypt.FileID, failed *readError) bool { return failed.isWaiting() })
	p.mu.Unlock()
	// A read of a bad sector can take many seconds, and other packs wait for their maintenance.
	deadline := time.Now().Add(maintenanceInterval)
	for fileID, failed := range due {
		if ctx.Err() != nil || time.Now().After(deadline) {
			break
		}
		isFinished := p.retryRead(ctx, fileID, failed)
		p.mu.Lock()
		if !failed.recordQuickFailure() {
			failed.recordFailure()
		}
		if isFinished {
			if delete(p.readErrors, fileID); failed.isAssumed && len(p.readErrors) == 0 {
				// The inventory at the peer's connection was incomplete, and a recovery waits for the next.
				p.store.inventoryVersion.Add(1)
			}
		}
		p.mu.Unlock()
	}
	return p.hasReadErrors()
}

// retryRead takes a copy out of the inventory if it is still unreadable although the disk works, and returns it once
// all of it has been verified.
func (p *pack) retryRead(ctx context.Context, fileID crypt.FileID, failed *readError) (isFinished bool) {
	entry, _ := p.findStoredCopy(record{fileID: fileID})
	buffer, err := p.readRange(fileID, failed.failedRange.offset, failed.failedRange.length, nil)
	if entry.kind == kindDamaged {
		for offset := int64(0); offset < entry.size && err == nil; offset += scanSize {
			if err = ctx.Err(); err == nil {
				if buffer, err = p.readRange(fileID, offset, scanSize, buffer); err != nil {
					p.mu.Lock()
					failed.failedRange = span{offset, scanSize}
					p.mu.Unlock()
				}
			}
		}
		return err == nil && p.restoreCopy(entry) || failed.isAssumed && errors.Is(err, errDamaged) || failed.failureCount > maxBackoffSteps
	}
	if !isFileSystemError(err) {
		return true
	}
	if s := p.store; !s.isFailing.Load() && s.checkDirectory() == nil && s.checkDisk() == nil {
		p.markDamaged(entry, err)
	}
	return false
}
