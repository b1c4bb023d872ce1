// Package pack stores a peer's encrypted copies, in one pack file per volume. docs/pack-format.md describes the format.
//
// Invariants:
//   - A record becomes visible, and its request succeeds, only after the record and its data are synced.
//   - Live bytes are never overwritten, and offsets are not reused within one file.
//   - Only Remove, DropVolume and a newer copy of the same file end a copy.
//
// Store's methods may be called concurrently. Their errors carry link codes.
package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/link"
)

// Options configures a Store.
type Options struct {
	// QuotaBytes bounds the total size of the packs. Zero means unlimited.
	QuotaBytes int64
	// FileSystem defaults to OSFileSystem. Another one must already have the subdirectory "packs".
	FileSystem FileSystem
	Logger     *slog.Logger
}

// Store is the set of packs in one data directory. Only one Store may use a directory at a time.
type Store struct {
	directory  string
	quotaBytes atomic.Int64
	fileSystem *monitor
	handles    handleCache
	logger     *slog.Logger

	cancel  context.CancelFunc
	workers sync.WaitGroup
	// closeMu is shared by requests, so that Close waits for them.
	closeMu  sync.RWMutex
	isClosed bool

	mu          sync.RWMutex
	packs       map[uint64]*pack
	stagedPacks map[stagedKey]*pack

	pendingMu         sync.Mutex // taken last
	pendingPacks      map[*pack]struct{}
	maintenanceWakeup chan struct{}
	probeWakeup       chan struct{}

	probeFile                                           atomic.Pointer[File] // nil while a full disk prevents its creation
	usedBytes, writeCount                               atomic.Int64
	inventoryVersion                                    atomic.Uint64
	isFailing, hasRecentError, isLowOnSpace, hasReserve atomic.Bool
}

// Open reads the indexes of the packs in dataDirectory, and starts compaction, scrubbing and disk probes.
// An unreadable pack makes only its volume unavailable.
func Open(dataDirectory string, options Options) (*Store, error) {
	directory := filepath.Join(dataDirectory, packDirectoryName)
	if options.FileSystem == nil {
		options.FileSystem = OSFileSystem{}
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	s := &Store{
		directory:         directory,
		fileSystem:        newMonitor(options.FileSystem),
		logger:            cmp.Or(options.Logger, slog.Default()),
		packs:             map[uint64]*pack{},
		stagedPacks:       map[stagedKey]*pack{},
		pendingPacks:      map[*pack]struct{}{},
		maintenanceWakeup: make(chan struct{}, 1),
		probeWakeup:       make(chan struct{}, 1),
	}
	s.SetQuota(options.QuotaBytes)
	s.handles.fileSystem = s.fileSystem
	if err := s.loadPacks(); err != nil {
		s.closeFiles()
		return nil, fmt.Errorf("open pack directory %s: %w", directory, err)
	}
	s.updateFreeSpace()
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	for _, run := range []func(context.Context){s.runMaintenance, s.runScrubber, s.runProbes} {
		s.workers.Go(func() { run(ctx) })
	}
	return s, nil
}

func (s *Store) loadPacks() error {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if volumeID, ok := parsePackName(name); ok {
			s.getOrCreatePack(volumeID)
		} else if strings.HasSuffix(name, stagedSuffix) || strings.HasSuffix(name, temporarySuffix) {
			if err := s.fileSystem.Remove(filepath.Join(s.directory, name)); err != nil {
				return err
			}
		}
	}
	s.hasReserve.Store(slices.Contains(names, reserveFileName))
	// A killed process may have left a creation or a rename unsynced. Without packs, the directory itself may be new.
	syncedDirectory := s.directory
	if len(s.packs) == 0 {
		syncedDirectory = filepath.Dir(s.directory)
	}
	for _, err := range []error{s.openProbeFile(), s.fileSystem.SyncDirectory(syncedDirectory)} {
		if err != nil && !isDiskFull(err) {
			return err
		}
	}
	for _, p := range s.listPacks() {
		if err := p.load(); errors.As(err, new(unsupportedVersionError)) {
			return err
		}
	}
	return nil
}

// Close waits for running requests and background work, and closes all files. It writes nothing.
func (s *Store) Close() {
	s.cancel()
	s.workers.Wait()
	s.closeMu.Lock()
	defer s.closeMu.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.closeFiles()
	}
}

func (s *Store) closeFiles() {
	s.handles.closeAll()
	if file := s.probeFile.Load(); file != nil {
		_ = (*file).Close()
	}
}

func (s *Store) beginRequest() error {
	s.closeMu.RLock()
	if s.isClosed {
		s.closeMu.RUnlock()
		return link.Errorf(link.CodeUnavailable, "store %s is closed", s.directory)
	}
	return nil
}

// endRequest gives a file system error its link code.
func (s *Store) endRequest(err *error) {
	s.closeMu.RUnlock()
	switch {
	case *err == nil || link.GetCode(*err) != link.CodeInternal && !isFileSystemError(*err):
	case isDiskFull(*err):
		s.isLowOnSpace.Store(true)
		*err = link.Errorf(link.CodeFull, "disk is full: %v", *err)
	default:
		s.hasRecentError.Store(true)
		signal(s.probeWakeup)
		*err = link.Errorf(link.CodeUnavailable, "disk error: %v", *err)
	}
}

func isFileSystemError(err error) bool { return isDiskFull(err) || errors.As(err, new(*fs.PathError)) }

func (s *Store) getPack(volumeID uint64) *pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.packs[volumeID]
}

// getOrCreatePack creates no file; the first write does.
func (s *Store) getOrCreatePack(volumeID uint64) *pack {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.packs[volumeID] == nil {
		s.packs[volumeID] = s.newPack(volumeID, filepath.Join(s.directory, formatPackName(volumeID)))
	}
	return s.packs[volumeID]
}

func compareVolumeIDs(left, right *pack) int { return cmp.Compare(left.volumeID, right.volumeID) }

func (s *Store) listPacks() []*pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.packs), compareVolumeIDs)
}
