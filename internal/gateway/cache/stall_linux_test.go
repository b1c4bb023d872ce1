package cache

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// createPipe makes a file whose opening blocks, as on a stalled disk.
func createPipe(t *testing.T, path string) {
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
}

func TestStalledDiskBlocksBoundedNumberOfPins(t *testing.T) {
	const pinCount = 600
	disk, key, results := openTestDisk(t, 0), makeKey(1, 0), make(chan bool, pinCount)
	path := disk.files.getPath(key, disk.files.newSerial()+1)
	createPipe(t, path)
	for range pinCount {
		go func() {
			_, err := disk.Pin(key, crypt.Key{}.NewFileCipher(key.ID, 1), []byte{1}, 1)
			results <- err == nil
		}()
	}
	select {
	case isPinned := <-results:
		if isPinned {
			t.Error("a pin succeeded on a stalled disk")
		}
	case <-time.After(20 * time.Second):
		t.Errorf("all %d pins block a thread", pinCount)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	testutil.RequireNoError(t, err)
	defer pipe.Close()
	for range pinCount - 1 {
		<-results
	}
}

func TestScanAdoptsOnlyRegularFiles(t *testing.T) {
	files := &openTestDisk(t, SegmentBytes).files
	createPipe(t, files.getPath(makeKey(1, 0), ^files.newSerial()))
	files.scanDirectory(nil, func(key Key, _ uint64, _ int64) { t.Errorf("a pipe was adopted as segment %v", key) })
}
