package peer

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// isLastPageCached starts no read.
func isLastPageCached(t *testing.T, file *os.File, size int) bool {
	var status unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(size - 1), Len: 1}, &status, 0); err != nil {
		t.Skipf("cachestat is unavailable: %v", err)
	}
	return status.Cache > 0
}

func TestMoveReadsBackFromDisk(t *testing.T) {
	const size = 64 << 20 // exceeds the readahead
	m, _ := prepareMove(t)
	var fileSystem unix.Statfs_t
	if unix.Statfs(m.Destination, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs has no disk behind its cache")
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(m.Source, movedPackPath), bytes.Repeat([]byte{1}, size), 0o600))
	isEvicted := false
	testutil.RequireNoError(t, m.CopyFiles(t.Context(), func(fraction float64) {
		if fraction > 0.5 && !isEvicted {
			file, err := os.Open(filepath.Join(m.Destination, movedPackPath))
			testutil.RequireNoError(t, err)
			defer file.Close()
			isEvicted = !isLastPageCached(t, file, size)
		}
	}))
	if !isEvicted {
		t.Fatal("the end of the new pack stayed in the page cache throughout the read-back")
	}
}

// A directory is opened only to sync it, which inotify reports.
func TestMoveSyncsParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	testutil.RequireNoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, root, unix.IN_OPEN)
	testutil.RequireNoError(t, err)
	m := &Move{Source: t.TempDir(), Destination: filepath.Join(root, "first", "second", "third")}
	testutil.RequireNoError(t, m.CheckDestination())

	events := make([]byte, 4096)
	byteCount, _ := unix.Read(watcher, events) // Without an event it fails with EAGAIN.
	var openedNames []string
	for events = events[:max(byteCount, 0)]; len(events) > 0; {
		end := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(events[unix.SizeofInotifyEvent-4:]))
		openedNames, events = append(openedNames, unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])), events[end:]
	}
	if !slices.Contains(openedNames, "") || !slices.Contains(openedNames, "first") {
		t.Fatalf("the opened directories are %q; expected the watched one, whose name is empty, and \"first\"", openedNames)
	}
}
