package cache

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	// The cache shrinks while less than a twentieth of the disk, and less than maxLowSpaceBytes, is free.
	lowSpaceDivisor  = 20
	maxLowSpaceBytes = 8 << 30
	// All writes leave a reserve for the log store: a hundredth of the disk, and at most maxReservedBytes.
	reservedDivisor  = 100
	maxReservedBytes = 1 << 30
	spaceLifetime    = 50 * time.Millisecond
)

// ErrNoSpace means that the disk cannot hold a transfer.
var ErrNoSpace = errors.New("the gateway's disk is full")

type diskSpace struct {
	freeBytes, totalBytes int64
	measuredAt            time.Time
	// finishedBytes is Disk.finishedBytes from before the measurement, which includes those writes.
	finishedBytes int64
	// erasedBytes were freed by erasures that began after the measurement.
	erasedBytes atomic.Int64
}

// measureSpace reports no free space for a disk that cannot be measured.
func measureSpace(directory string) *diskSpace {
	space := &diskSpace{measuredAt: time.Now()}
	if os.MkdirAll(directory, 0o700) == nil {
		space.freeBytes, space.totalBytes, _ = fsutil.GetDiskSpace(directory)
	}
	return space
}

// IsSpaceLow reports whether the disk of directory has too little free space for a cache to grow.
func IsSpaceLow(directory string) bool { return measureSpace(directory).isLow() }

// getShortageBytes is positive while the space is low.
func (s *diskSpace) getShortageBytes() int64 {
	return min(s.totalBytes/lowSpaceDivisor, maxLowSpaceBytes) - s.freeBytes
}

func (s *diskSpace) isLow() bool { return s.getShortageBytes() > 0 }

// computeUsableBytes returns the free space beyond the reserve. It counts every write that space may not include.
func (d *Disk) computeUsableBytes(space *diskSpace) int64 {
	freeBytes := space.freeBytes + space.erasedBytes.Load() - (d.grantedBytes.Load() - space.finishedBytes)
	return freeBytes - min(space.totalBytes/reservedDivisor, maxReservedBytes)
}

func (d *Disk) getSpace() *diskSpace { return d.getRecentSpace(spaceLifetime) }

// getRecentSpace returns a measurement of at most maxAge, or the last one of a stalled disk.
func (d *Disk) getRecentSpace(maxAge time.Duration) *diskSpace {
	space := d.space.Load()
	if space != nil && time.Since(space.measuredAt) < maxAge {
		return space
	}
	var measured *diskSpace
	finishedBytes := d.finishedBytes.Load()
	if d.guard.Run(func() error { measured = d.measureSpace(); return nil }) != nil {
		return cmp.Or(space, &diskSpace{})
	}
	measured.finishedBytes = finishedBytes
	d.space.Store(measured)
	return measured
}

// relieveShortage reports whether the disk's space is low, and then frees as many bytes of parts and cached segments
// as it lacks, but stops after maxBytes.
func (d *Disk) relieveShortage(maxBytes int64) bool {
	shortageBytes := d.getSpace().getShortageBytes()
	if length := min(shortageBytes, maxBytes); length > 0 && !d.guard.IsStalled() {
		d.editIndex(func(x *index) { x.discardBytes(length, false) })
		for erasedBytes := int64(1); erasedBytes > 0 && length > 0; length -= erasedBytes {
			erasedBytes, _ = d.eraseGarbage()
		}
	}
	return shortageBytes > 0
}

// restoreReserve removes segments that are not pinned until the reserve and all granted writes fit, and reports whether they do.
func (d *Disk) restoreReserve() bool {
	for {
		missingBytes := -d.computeUsableBytes(d.getSpace())
		if missingBytes <= 0 {
			return true
		}
		if d.guard.IsStalled() {
			return false
		}
		var hasUnusedSlots bool
		d.editIndex(func(x *index) {
			x.discardBytes(missingBytes, true)
			hasUnusedSlots = x.unusedBytes > 0
		})
		if !hasUnusedSlots {
			return d.computeUsableBytes(d.getRecentSpace(0)) >= 0
		}
		d.eraseGarbage()
	}
}

// CheckSpace fails with ErrNoSpace if length bytes would not fit even after the removal of every segment that is not pinned.
func (d *Disk) CheckSpace(length int64) error {
	unpinnedBytes := -d.GetPinnedBytes()
	d.editIndex(func(x *index) { unpinnedBytes += x.totalBytes + x.unusedBytes })
	if usableBytes := d.computeUsableBytes(d.getSpace()) + unpinnedBytes; length > usableBytes {
		return fmt.Errorf("%w: the request needs %d bytes, and %d are free", ErrNoSpace, length, max(usableBytes, 0))
	}
	return nil
}

// WriteWithinSpace calls write, which adds at most length bytes to the disk, if that leaves the reserve free. It removes
// retained and cached segments as needed, or fails with ErrNoSpace. Every write of the cache and the spool passes here.
func (d *Disk) WriteWithinSpace(length int64, write func() error) error {
	if d.grantedBytes.Add(length); !d.restoreReserve() {
		d.grantedBytes.Add(-length)
		return ErrNoSpace
	}
	defer d.finishedBytes.Add(length)
	return write()
}
