package cache

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	// The cache shrinks while less than a twentieth of the disk, and less than maxLowSpaceBytes, is free.
	lowSpaceDivisor  = 20
	maxLowSpaceBytes = 8 << 30
	// Transfers leave a hundredth of the disk free, and at most maxReservedBytes.
	reservedDivisor  = 100
	maxReservedBytes = 1 << 30
	spaceLifetime    = 50 * time.Millisecond
)

// ErrNoSpace means that the disk cannot hold a transfer.
var ErrNoSpace = errors.New("the gateway's disk is full")

type diskSpace struct {
	freeBytes, totalBytes int64
	measuredAt            time.Time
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

func (s *diskSpace) getUsableBytes() int64 {
	return s.freeBytes - min(s.totalBytes/reservedDivisor, maxReservedBytes)
}

// getSpace returns the last measurement of a stalled disk.
func (d *Disk) getSpace() *diskSpace {
	space := d.space.Load()
	if space != nil && time.Since(space.measuredAt) <= spaceLifetime {
		return space
	}
	var measured *diskSpace
	if d.guard.Run(func() error { measured = measureSpace(d.directory); return nil }) != nil {
		return cmp.Or(space, &diskSpace{})
	}
	d.space.Store(measured)
	return measured
}

// relieveShortage reports whether the disk's space is low, and then frees as many bytes of parts and cached segments
// as it lacks, but stops after maxBytes.
func (d *Disk) relieveShortage(maxBytes int64) bool {
	shortageBytes := d.getSpace().getShortageBytes()
	if shortageBytes > 0 && !d.guard.IsStalled() {
		d.freeBytes(min(shortageBytes, maxBytes), false)
	}
	return shortageBytes > 0
}

// freeBytes reports whether it has returned length bytes to the file system. It takes unused slots first, then parts,
// then with endsRetentions the retained segments of reads, and then cached ones.
func (d *Disk) freeBytes(length int64, endsRetentions bool) (isFreed bool) {
	d.editIndex(func(x *index) {
		for isFreed = true; x.unusedBytes < length && isFreed; {
			switch {
			case x.partRetentions.Len() > 0:
				x.expireOldestRetention(&x.partRetentions)
			case x.retentions.Len() > 0 && endsRetentions:
				x.expireOldestRetention(&x.retentions)
			case len(x.cached) > 0:
				victim, _ := x.selectVictim()
				x.evictEntry(victim)
			default:
				isFreed = false
			}
		}
		x.discardSpareSlots()
	})
	for erasedBytes := int64(1); erasedBytes > 0 && length > 0; length -= erasedBytes {
		erasedBytes, _ = d.eraseGarbage()
	}
	return isFreed
}

// CheckSpace fails with ErrNoSpace if length bytes would not fit even after the removal of every segment that is not pinned.
func (d *Disk) CheckSpace(length int64) error {
	var unpinnedBytes int64
	d.editIndex(func(x *index) { unpinnedBytes = x.totalBytes + x.unusedBytes - x.pinnedBytes })
	if usableBytes := d.getSpace().getUsableBytes() + unpinnedBytes; length > usableBytes {
		return fmt.Errorf("%w: the request needs %d bytes, and %d are free", ErrNoSpace, length, max(usableBytes, 0))
	}
	return nil
}

// ReclaimSpace precedes a write of length bytes for a transfer. If the disk is full, it removes as many bytes of
// retained and cached segments, or fails with ErrNoSpace.
func (d *Disk) ReclaimSpace(length int64) error {
	if d.getSpace().getUsableBytes() < length && !d.freeBytes(length, true) {
		return ErrNoSpace
	}
	return nil
}
