package cache

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// Operations beyond these limits skip the disk, so that a slow or stalled one costs only hits.
	maxConcurrentReads  = 256
	maxConcurrentOffers = 32
	maxConcurrentPins   = 512
	// After stallTimeout in one operation, responses do without the disk until that operation ends.
	stallTimeout = 5 * time.Second
	// An index file is loaded up to maxTransferSlots beyond the slots of a full cache.
	maxTransferSlots = 1 << 20
)

// Disk holds encrypted segments in the slots of a few sparse files. Cached segments stay within a capacity and outlast
// the process. The pinned and retained segments of transfers use free space beyond it.
type Disk struct {
	directory string
	policy    policy
	// guard runs every operation after OpenDisk. None starts during a stall, so a late write cannot reach a reused slot.
	guard        fsutil.StallGuard
	measureSpace func() *diskSpace
	space        atomic.Pointer[diskSpace]
	// grantedBytes sums the lengths of the calls of WriteWithinSpace, and finishedBytes of those that have written.
	grantedBytes, finishedBytes atomic.Int64
	reads, offers, pins         admission.Budget
	errorCount                  atomic.Int64
	// hasGarbage wakes Run.
	hasGarbage chan struct{}
	// erasureLock has an element while eraseGarbage runs.
	erasureLock chan struct{}

	mutex sync.Mutex
	// index is replaced when its files have been removed.
	index *index
}

// OpenDisk returns the cache in directory, with the segments of earlier processes. Files that cannot be used leave it empty.
func OpenDisk(directory string, capacityBytes int64) (*Disk, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create cache directory: %w", err)
	}
	d := &Disk{
		directory: directory, policy: newPolicy(capacityBytes), guard: fsutil.StallGuard{Timeout: stallTimeout}, hasGarbage: make(chan struct{}, 1),
		measureSpace: func() *diskSpace { return measureSpace(directory) }, erasureLock: make(chan struct{}, 1),
		reads: admission.Budget{Limit: maxConcurrentReads}, offers: admission.Budget{Limit: maxConcurrentOffers}, pins: admission.Budget{Limit: maxConcurrentPins},
	}
	files, err := openSlotFiles(directory)
	d.countError(err)
	recordCount := min(files.countRecords(), d.policy.maxCachedCount+maxTransferSlots)
	d.index = newIndex(files, d.policy, recordCount)
	files.readRecords(recordCount, d.index.adoptRecord)
	d.index.trimGarbage()
	d.countError(files.truncateSlots(int64(len(d.index.entries))))
	return d, nil
}

func (d *Disk) countError(err error) {
	if err != nil {
		d.errorCount.Add(1)
	}
}

// editIndex calls edit with the current index locked. Run erases the slots that it gives up.
func (d *Disk) editIndex(edit func(*index)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	garbageCount := len(d.index.garbageSlots)
	if edit(d.index); len(d.index.garbageSlots) > garbageCount {
		d.reportGarbage()
	}
}

// HasCapacity reports whether the disk caches anything.
func (d *Disk) HasCapacity() bool { return d.policy.capacityBytes > 0 }

// RecordAccess counts a client's read of a segment, wherever it is served from.
func (d *Disk) RecordAccess(key Key) {
	if d.HasCapacity() {
		d.policy.frequencies.addAccess(key.getSegmentID())
	}
}

// Contains reports whether Get is likely to succeed.
func (d *Disk) Contains(key Key) (isWritten bool) {
	d.editIndex(func(x *index) { _, isWritten = x.findWritten(key.getSegmentID()) })
	return isWritten
}

// Get returns a segment, or nil if it is absent or damaged, or the disk is busy.
func (d *Disk) Get(key Key, cipher *crypt.FileCipher) *Buffer {
	pin, buffer := d.GetPinned(key, cipher)
	if buffer != nil {
		pin.Cancel()
	}
	return buffer
}

// WouldAdmit reports whether Offer is likely to cache a whole segment after one more access to it.
func (d *Disk) WouldAdmit(key Key, cost float32) (isAdmitted bool) {
	d.editIndex(func(x *index) { isAdmitted = x.wouldAdmit(newRecord(key, SegmentBytes, cost)) })
	return isAdmitted
}

// Offer caches a segment if it is worth more than those that it would evict. plain is the whole segment.
func (d *Disk) Offer(key Key, cipher *crypt.FileCipher, plain []byte, cost float32) {
	if !d.HasCapacity() || !d.offers.TryAcquire(1) {
		return
	}
	defer d.offers.Release(1)
	if d.guard.IsStalled() || d.relieveShortage(1) {
		return
	}
	r := newRecord(key, len(plain), cost)
	// A failure costs only a later hit.
	_ = d.WriteWithinSpace(r.getDiskBytes(), func() (err error) {
		var pin Pin
		d.editIndex(func(x *index) {
			if _, isPresent := x.slots[r.id]; !isPresent && x.evictFor(r) {
				pin = d.newPin(x, x.addEntry(r), key)
				x.cacheEntry(pin.slot)
			}
		})
		if pin.disk != nil {
			if err = pin.writeSegment(r, cipher, plain); err == nil {
				pin.Cancel()
			}
		}
		return err
	})
}

// SetHashed notes that the segments of chunks were part of a whole read that had the expected SHA-256. The note is
// kept in memory only, and ends with its segment.
func (d *Disk) SetHashed(id crypt.FileID, chunks crypt.ChunkRange) {
	for segment := range chunks.SplitAt(SegmentChunks) {
		d.editIndex(func(x *index) {
			if slot, ok := x.slots[GetKey(id, segment).getSegmentID()]; ok {
				x.entries[slot].isHashed = true
			}
		})
	}
}

// IsHashed reports whether the disk has every segment of chunks, each with the note of SetHashed.
func (d *Disk) IsHashed(id crypt.FileID, chunks crypt.ChunkRange) (isHashed bool) {
	for segment := range chunks.SplitAt(SegmentChunks) {
		if d.editIndex(func(x *index) {
			slot, ok := x.findWritten(GetKey(id, segment).getSegmentID())
			isHashed = ok && x.entries[slot].isHashed
		}); !isHashed {
			break
		}
	}
	return isHashed
}

// DropFile removes a file's segments, without waiting for the disk. Pinned ones stay readable through their pins.
func (d *Disk) DropFile(id crypt.FileID) {
	d.editIndex(func(x *index) { x.dropFile(getFileTag(id)) })
}

// GetCachedBytes returns the disk space of the cached segments.
func (d *Disk) GetCachedBytes() (size int64) {
	d.editIndex(func(x *index) { size = x.cachedBytes })
	return size
}

// GetPinnedBytes returns the disk space of the segments that cannot be removed.
func (d *Disk) GetPinnedBytes() (size int64) {
	d.editIndex(func(x *index) { size = x.pinnedBytes })
	return size
}

// GetTransferBytes returns the disk space of the segments that are only pinned or retained.
func (d *Disk) GetTransferBytes() (size int64) {
	d.editIndex(func(x *index) { size = x.totalBytes - x.cachedBytes })
	return size
}

// CountErrors returns the number of failed writes and damaged segments so far.
func (d *Disk) CountErrors() int64 { return d.errorCount.Load() }
