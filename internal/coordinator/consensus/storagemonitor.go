package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	fullDiskRetryInterval = 250 * time.Millisecond
	// Stalls of reads are measured in heartbeats, so that a pause of the whole process is not taken for one.
	readStallHeartbeats = int(stallTimeout / (heartbeatTicks * tickInterval))
	// A stall stays a fault for readStallHoldHeartbeats, because a replica that has stepped down reads little.
	readStallHoldHeartbeats = 15 * readStallHeartbeats
)

var (
	errReadStalled  = fmt.Errorf("a read of the database took more than %v", stallTimeout)
	errWriteStalled = fmt.Errorf("a write of the log has taken more than %v", stallTimeout)
	errLoopBlocked  = fmt.Errorf("the replica has been blocked for more than %v", stallTimeout)
	errDiskFull     = errors.New("the disk is full, or no file descriptor is free; writes resume when that ends")
)

// abortProcess ends the process after a storage failure from which Pebble cannot continue. A panic would not do: a
// request's handler recovers it, and its exit code is that of invalid flags.
func abortProcess(logger *slog.Logger, err error) {
	logger.Error("catalog storage failed", "error", err)
	_, _ = fmt.Fprintln(os.Stderr, "catalog storage failed:", err)
	os.Exit(1)
}

// storageMonitor observes the file operations of one replica's database.
type storageMonitor struct {
	ctx    context.Context // the host's
	logger *slog.Logger
	// isOpen is set once the database has opened. Until then nothing can report a fault, so a failed write is fatal.
	isOpen atomic.Bool
	// readFailure is the first failed read or checksum. It stays until a restart: the next leadership would read the same block.
	readFailure       atomic.Pointer[error]
	waitingWriteCount atomic.Int32
	// A read counts in readCounts[readPhase] while it runs. The phase changes only when the other count is zero.
	readPhase  atomic.Uint32
	readCounts [2]atomic.Int64

	// These fields belong to the caller of checkReads.
	phaseHeartbeats, holdHeartbeats int
}

// observe makes options report to the monitor.
func (m *storageMonitor) observe(options *pebble.Options) {
	options.FS = monitoredFS{options.FS, m}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { m.recordReadFailure(info.Path, info.Details) }
	options.EventListener.BackgroundError = func(err error) {
		// Pebble repeats a failed flush without a delay or a limit, and Open waits for one.
		if errors.As(err, new(writeError)) {
			abortProcess(m.logger, err)
		}
		m.logger.Error("a background task of the database failed", "error", err)
	}
}

func (m *storageMonitor) recordReadFailure(path string, cause error) {
	err := fmt.Errorf("reading %s failed: %w", path, cause)
	if m.readFailure.CompareAndSwap(nil, &err) {
		m.logger.Error("the replica's database is damaged or unreadable; if the other replicas are healthy, stop the coordinator, "+
			"move the group's directory away and start it again", "error", err)
	}
}

// checkReads returns the fault of the database's reads, or nil. It must be called once per heartbeat.
func (m *storageMonitor) checkReads() error {
	m.holdHeartbeats = max(0, m.holdHeartbeats-1)
	if previous := 1 - m.readPhase.Load(); m.readCounts[previous].Load() == 0 {
		m.readPhase.Store(previous)
		m.phaseHeartbeats = 0
	} else if m.phaseHeartbeats++; m.phaseHeartbeats >= readStallHeartbeats {
		m.holdHeartbeats = readStallHoldHeartbeats
	}
	if failure := m.readFailure.Load(); failure != nil {
		return *failure
	}
	if m.holdHeartbeats > 0 {
		return errReadStalled
	}
	return nil
}

// runRead runs an operation on the table at path.
func (m *storageMonitor) runRead(path string, read func() error) {
	count := &m.readCounts[m.readPhase.Load()]
	count.Add(1)
	err := read()
	count.Add(-1)
	if err != nil && !errors.Is(err, io.EOF) && !isOutOfDescriptors(err) {
		m.recordReadFailure(path, err)
	}
}

// writeError is a failed write or sync of a database's file.
type writeError struct{ error }

func (e writeError) Unwrap() error { return e.error }

func isDiskFull(err error) bool { return vfs.IsNoSpaceError(err) || errors.Is(err, syscall.EDQUOT) }

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// runWrite repeats write while the disk is full or no descriptor is free. Pebble cannot continue after a failed write of its log, so a full disk
// is made a stalled one: the replica still serves reads, and resumes by itself.
func (m *storageMonitor) runWrite(write func() error) error {
	err := write()
	isTransient := func() bool { return isDiskFull(err) || isOutOfDescriptors(err) }
	if isTransient() && m.isOpen.Load() {
		m.waitingWriteCount.Add(1)
		defer m.waitingWriteCount.Add(-1)
		for isTransient() && syncutil.Sleep(m.ctx, fullDiskRetryInterval) {
			err = write()
		}
	}
	return markWriteError(err)
}

func markWriteError(err error) error {
	if err == nil || isOutOfDescriptors(err) {
		return err
	}
	return writeError{err}
}

// monitoredFS passes the reads of tables, and all writes, through a storageMonitor.
type monitoredFS struct {
	vfs.FS
	monitor *storageMonitor
}

func (fs monitoredFS) Unwrap() vfs.FS { return fs.FS }

func (fs monitoredFS) Open(name string, options ...vfs.OpenOption) (file vfs.File, err error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Open(name, options...)
	}
	fs.monitor.runRead(name, func() error {
		file, err = fs.FS.Open(name, options...)
		return err
	})
	return fs.wrapFile(name, file, err)
}

func (fs monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := fs.monitor.runWrite(func() (err error) {
		file, err = fs.FS.Create(name, category)
		return err
	})
	return fs.wrapFile(name, file, err)
}

func (fs monitoredFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := fs.monitor.runWrite(func() (err error) {
		// The rename precedes the open, and needs no descriptor.
		if file, err = fs.FS.ReuseForWrite(oldName, newName, category); isOutOfDescriptors(err) {
			oldName = newName
		}
		return err
	})
	return fs.wrapFile(newName, file, err)
}

func (fs monitoredFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, path, fs.monitor}, nil
}

type monitoredFile struct {
	vfs.File
	path    string
	monitor *storageMonitor
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	f.monitor.runRead(f.path, func() error {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

func (f *monitoredFile) Write(data []byte) (total int, err error) {
	err = f.monitor.runWrite(func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}

// Sync is not repeated, even on a full disk: a failed sync may have discarded the data that a second one would report as synced.
func (f *monitoredFile) Sync() error { return markWriteError(f.File.Sync()) }

func (f *monitoredFile) SyncData() error { return markWriteError(f.File.SyncData()) }

func (f *monitoredFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, markWriteError(err)
}
