package cache

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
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

func TestStalledDiskFailsPinsUntilItResumes(t *testing.T) {
	disk, key := openTestDisk(t, 0), makeKey(1, 0)
	cipher, path := crypt.Key{}.NewFileCipher(key.ID, 1), disk.files.getPath(key, disk.files.newSerial()+1)
	createPipe(t, path)
	result := make(chan error, 1)
	go func() {
		_, err := disk.Pin(key, cipher, []byte{1}, 1)
		result <- err
	}()
	testutil.WaitUntil(t, "the pin has failed", func() bool { return len(result) > 0 })
	_, laterErr := disk.Pin(makeKey(2, 0), cipher, []byte{1}, 1)
	if err := <-result; !errors.Is(err, fsutil.ErrStalled) || !errors.Is(laterErr, fsutil.ErrStalled) {
		t.Errorf("the pins returned %v and %v; expected %v", err, laterErr, fsutil.ErrStalled)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	testutil.RequireNoError(t, err)
	defer pipe.Close()
	testutil.WaitUntil(t, "the late write's file is removed", func() bool {
		transferBytes := disk.GetTransferBytes()
		_, err := os.Stat(path)
		return transferBytes == 0 && errors.Is(err, os.ErrNotExist)
	})
}
