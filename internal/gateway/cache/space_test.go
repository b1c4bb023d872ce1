package cache

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const testReserveBytes = 10 << 20

// meteredIndexFile charges a full slot from the write of its record until the record's erasure. Each takes 1 ms.
type meteredIndexFile struct {
	openFile
	t         *testing.T
	freeBytes *atomic.Int64
}

func (f meteredIndexFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Millisecond)
	if bytes.Equal(data, make([]byte, recordBytes)) {
		f.freeBytes.Add(slotBytes)
	} else {
		chargeBytes(f.t, f.freeBytes, slotBytes)
	}
	return f.openFile.WriteAt(data, offset)
}

func chargeBytes(t *testing.T, freeBytes *atomic.Int64, length int64) {
	if remainingBytes := freeBytes.Add(-length); remainingBytes < testReserveBytes {
		t.Errorf("a write left %d bytes free; expected at least %d", remainingBytes, testReserveBytes)
	}
}

// openMeteredDisk returns a running cache whose file system has room for slotCount slots beside its reserve.
func openMeteredDisk(t *testing.T, slotCount int64) (disk *Disk, freeBytes *atomic.Int64) {
	if !fsutil.CanPunchHoles {
		t.Skip("an erased slot keeps its space on this platform")
	}
	disk, freeBytes = openTestDisk(t, 0), new(atomic.Int64)
	freeBytes.Store(testReserveBytes + slotCount*slotBytes)
	disk.index.files[dataFileCount] = meteredIndexFile{disk.index.files[dataFileCount], t, freeBytes}
	disk.measureSpace = func() *diskSpace {
		return &diskSpace{freeBytes: freeBytes.Load(), totalBytes: testReserveBytes * reservedDivisor, measuredAt: time.Now()}
	}
	runDisk(t, disk)
	return disk, freeBytes
}

func retainSegment(disk *Disk, number int) error {
	s := makeSegment(2*number + 1)
	pin, err := disk.Pin(s.key, s.cipher, s.plain, 0)
	if err == nil {
		pin.Release(true)
	}
	return err
}

func TestConcurrentTransfersLeaveTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, writeCount = 8, 12
		disk, freeBytes := openMeteredDisk(t, 4*writerCount)
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			writers.Go(func() {
				for writeIndex := range writeCount {
					if err := retainSegment(disk, writerIndex*writeCount+writeIndex); err != nil {
						t.Errorf("a transfer beside retained segments returned %v", err)
					}
				}
			})
		}
		writers.Wait()
		var spooledCount atomic.Int64
		for range writerCount {
			writers.Go(func() {
				for !errors.Is(disk.WriteWithinSpace(slotBytes, func() error {
					time.Sleep(2 * spaceLifetime)
					chargeBytes(t, freeBytes, slotBytes)
					return nil
				}), ErrNoSpace) && spooledCount.Add(1) < writerCount*writeCount {
				}
			})
		}
		if writers.Wait(); spooledCount.Load() <= 2*writerCount || disk.GetTransferBytes() != 0 {
			t.Errorf("the spool was refused after %d slots, with %d bytes retained", spooledCount.Load(), disk.GetTransferBytes())
		}
	})
}

func TestRetentionsEndWhenOtherFilesUseTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, freeBytes := openMeteredDisk(t, 4)
		for number := range 4 {
			testutil.RequireNoError(t, retainSegment(disk, number))
		}
		freeBytes.Add(-3 * slotBytes)
		if time.Sleep(maintenanceInterval + time.Second); freeBytes.Load() != testReserveBytes {
			t.Errorf("%d bytes are free; expected the reserve of %d", freeBytes.Load(), testReserveBytes)
		}
	})
}
