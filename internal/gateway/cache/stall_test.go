package cache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// stalledFile blocks its writes until resume is closed.
type stalledFile struct {
	openFile
	resume chan struct{}
}

func (f stalledFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.resume
	return f.openFile.WriteAt(data, offset)
}

func stallDataFiles(disk *Disk) (resume chan struct{}) {
	resume = make(chan struct{})
	for index := range dataFileCount {
		disk.index.files[index] = stalledFile{disk.index.files[index], resume}
	}
	return resume
}

func TestStalledDiskBlocksBoundedNumberOfPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pinCount = 600
		disk, s, results := openTestDisk(t, 0), makeSegment(0), make(chan error, pinCount)
		defer close(stallDataFiles(disk))
		for range pinCount {
			go func() {
				_, err := disk.Pin(s.key, s.cipher, s.plain, 1)
				results <- err
			}()
		}
		if synctest.Wait(); len(results) != pinCount-maxConcurrentPins {
			t.Errorf("%d pins block a thread; expected %d", pinCount-len(results), maxConcurrentPins)
		}
		for range pinCount {
			if <-results == nil {
				t.Fatal("a pin succeeded on a stalled disk")
			}
		}
	})
}

func TestStalledDiskFailsPinsUntilItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, first, second := openTestDisk(t, 0), makeSegment(1), makeSegment(3)
		resume := stallDataFiles(disk)
		runDisk(t, disk)
		_, err := disk.Pin(first.key, first.cipher, first.plain, 1)
		_, laterErr := disk.Pin(second.key, second.cipher, second.plain, 1)
		if !errors.Is(err, fsutil.ErrStalled) || !errors.Is(laterErr, fsutil.ErrStalled) {
			t.Errorf("the pins returned %v and %v; expected %v", err, laterErr, fsutil.ErrStalled)
		}
		close(resume)
		time.Sleep(maintenanceInterval)
		if dataCount, _ := countStoredSlots(disk); dataCount != 0 || disk.GetTransferBytes() != 0 {
			t.Errorf("the late write left %d slots with data and %d bytes of transfers", dataCount, disk.GetTransferBytes())
		}
		if pin, err := disk.Pin(second.key, second.cipher, second.plain, 1); err != nil || !second.isIn(pin.Read(second.cipher)) {
			t.Errorf("after the stall, a pin returned %v or other bytes", err)
		}
	})
}
