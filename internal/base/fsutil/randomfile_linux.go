package fsutil

import (
	"errors"
	"math/bits"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RandomFile is a file that is read at random offsets. The methods of its zero value fail.
type RandomFile struct {
	*os.File
	// raw is nil if a read of cached bytes could wait for the file system.
	raw syscall.RawConn
	// readFlags are those of preadv2.
	readFlags uintptr
}

// OpenRandomFile is os.OpenFile for a private file, without readahead or access times.
func OpenRandomFile(path string, flags int) (RandomFile, error) {
	// Without O_NOATIME, a read may wait for the journal to record its time. Only the file's owner may set the flag.
	file, err := os.OpenFile(path, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) {
		if file, err = os.OpenFile(path, flags, 0o600); err == nil {
			return RandomFile{File: file}, nil
		}
	}
	if err != nil {
		return RandomFile{}, err
	}
	// With readahead, a read of cached bytes may wait for the disk's queue to take the request for the next ones.
	raw, err := file.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { err = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) }) != nil || err != nil {
		raw = nil
	}
	return RandomFile{file, raw, selectReadFlags(path)}, nil
}

// selectReadFlags omits RWF_NOWAIT for tmpfs, which refuses it. There only a page that is swapped out would wait.
func selectReadFlags(path string) uintptr {
	if status := new(unix.Statfs_t); unix.Statfs(path, status) == nil && status.Type == unix.TMPFS_MAGIC {
		return 0
	}
	return unix.RWF_NOWAIT
}

// ReadCached fills buffer if that needs no wait for the disk or the file system, and reports whether it did.
//
// It uses raw system calls, because an ordinary one wakes the runtime's monitor thread, which costs more than the
// read. A raw call that waits stops a process with one processor, and RWF_NOWAIT still starts the I/O for a missing
// page, so cachestat (Linux 6.5) is asked first. See journal/link-cost.md.
func (f RandomFile) ReadCached(buffer []byte, offset int64) (isFilled bool) {
	if f.raw == nil || len(buffer) == 0 || offset < 0 {
		return false
	}
	_ = f.raw.Control(func(fd uintptr) {
		if !isCached(fd, offset, int64(len(buffer))) {
			return
		}
		vector := unix.Iovec{Base: &buffer[0]}
		vector.SetLen(len(buffer))
		offsetHigh := uintptr(uint64(offset) >> (bits.UintSize - 1) >> 1)
		count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), offsetHigh, f.readFlags)
		isFilled = errno == 0 && int(count) == len(buffer)
	})
	return isFilled
}

// isCached reports whether the page cache holds every page of a range that is not empty.
func isCached(fd uintptr, offset, length int64) bool {
	pageSize := int64(os.Getpagesize())
	byteRange, status := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, unix.Cachestat_t{}
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&byteRange)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	return errno == 0 && int64(status.Cache) > (offset+length-1)/pageSize-offset/pageSize
}
