package cache

import (
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	maintenanceInterval = RetentionTime / 8
	// erasedBatchCount is the number of slots that one guarded operation erases.
	erasedBatchCount = 16
)

// Run erases unused slots, ends retentions and keeps space free until done is closed. Then it closes the files.
func (d *Disk) Run(done <-chan struct{}) {
	var removal sync.WaitGroup
	removal.Go(func() { removeSegmentFiles(d.directory, done) })
	defer removal.Wait()
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	// Only this goroutine assigns d.index.
	var replaced []*index
	for {
		if _, hasMore := d.eraseGarbage(); hasMore {
			d.reportGarbage()
		}
		select {
		case <-d.hasGarbage:
		case now := <-ticker.C:
			replaced = slices.DeleteFunc(append(replaced, d.replaceRemovedFiles()...), d.closeIfUnpinned)
			d.editIndex(func(x *index) {
				x.expireRetentions(now)
				x.discardSpareSlots()
			})
			d.relieveShortage(math.MaxInt64)
			d.restoreReserve()
		case <-done:
			for _, x := range append(replaced, d.index) {
				_ = d.guard.Run(x.files.closeFiles) // Nothing is synced, so a failure loses nothing.
			}
			return
		}
	}
}

func (d *Disk) reportGarbage() {
	select {
	case d.hasGarbage <- struct{}{}:
	default:
	}
}

// eraseGarbage erases a batch of slots, after any batch in progress. hasMore is false once none remains or the disk has stalled.
func (d *Disk) eraseGarbage() (erasedBytes int64, hasMore bool) {
	d.erasureLock <- struct{}{}
	defer func() { <-d.erasureLock }()
	var erased *index
	diskBytesBySlot := map[int32]int64{}
	d.editIndex(func(x *index) {
		for erased = x; len(x.garbageSlots) > 0 && len(diskBytesBySlot) < erasedBatchCount; {
			slot := popSlot(&x.garbageSlots)
			diskBytesBySlot[slot] = x.entries[slot].getDiskBytes()
		}
	})
	if len(diskBytesBySlot) == 0 {
		return 0, false
	}
	space := d.space.Load()
	err := d.guard.Run(func() error {
		for slot, diskBytes := range diskBytesBySlot {
			if erased.files.eraseSlot(slot, diskBytes) && space != nil {
				space.erasedBytes.Add(diskBytes)
			}
		}
		return nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		erased.garbageSlots = slices.AppendSeq(erased.garbageSlots, maps.Keys(diskBytesBySlot))
		return 0, false
	}
	for slot, diskBytes := range diskBytesBySlot {
		erased.emptySlots, erasedBytes = append(erased.emptySlots, slot), erasedBytes+diskBytes
	}
	erased.unusedBytes -= erasedBytes
	return erasedBytes, len(erased.garbageSlots) > 0
}

// replaceRemovedFiles starts an empty cache if an operator has removed any file, and then returns the former index.
func (d *Disk) replaceRemovedFiles() (replaced []*index) {
	former := d.index
	var files *slotFiles
	if d.guard.Run(func() (err error) {
		if !former.files.isReplaced(d.directory) {
			return nil
		}
		if err := os.RemoveAll(filepath.Join(d.directory, slotDirectoryName)); err != nil {
			return err
		}
		if files, err = openSlotFiles(d.directory); err != nil {
			_ = files.closeFiles()
		}
		return err
	}) != nil || files == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.index = newIndex(files, d.policy, 0)
	return []*index{former}
}

// closeIfUnpinned reports whether it has closed the files of a replaced index, which frees their space.
func (d *Disk) closeIfUnpinned(replaced *index) bool {
	var isPinned bool
	d.editIndex(func(*index) { isPinned = replaced.pinnedBytes > 0 })
	return !isPinned && !errors.Is(d.guard.Run(replaced.files.closeFiles), fsutil.ErrStalled)
}
