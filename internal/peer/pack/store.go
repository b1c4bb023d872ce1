// Package pack stores a peer's encrypted copies, in one pack file per volume. README.md describes the format.
//
// Invariants:
//   - A record becomes visible, and its request succeeds, only after the record and its data are synced.
//   - Live bytes are never overwritten, and offsets are not reused within one file.
//   - Only Remove, DropVolume and a newer copy of the same file end a copy.
//   - The checkpoint only lists copies. No read, proof or write relies on it.
//   - No bytes are discarded or overwritten because of an I/O error.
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
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Options configures a Store.
type Options struct {
	// QuotaBytes bounds the total size of the packs, without their holes. Zero means unlimited.
	QuotaBytes int64
	// KeptFreeBytes is the free disk space that appends leave. At least 1 MiB is left.
	KeptFreeBytes int64
	// FileSystem defaults to OSFileSystem. Another one must already have the subdirectory "packs".
	FileSystem FileSystem
	Logger     *slog.Logger
}

// Store is the set of packs in one data directory. Only one Store may use a directory at a time.
type Store struct {
	directory     string
	quotaBytes    atomic.Int64
	keptFreeBytes atomic.Int64
	fileSystem    *monitor
	handles       handleCache
	logger        *slog.Logger
	locator       locator
	progress      progressFile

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
	replaced          chan struct{}

	// lastRequestTime is the time from openTime to the last request that could use the disk, in nanoseconds.
	lastRequestTime atomic.Int64
	openTime        time.Time
	// lastFullTime is when a request last failed with CodeFull, or nil.
	lastFullTime atomic.Pointer[time.Time]

	unlistedPackCount atomic.Int64
	// listingLock is a mutex that can be waited for in a select. It is taken before any lock of a pack.
	listingLock      chan struct{}
	checkpoint       checkpointFile
	checkpointWakeup chan struct{}
	loaded           chan struct{}

	reserveMu             sync.Mutex           // serializes reserveBytes
	probeMu               sync.Mutex           // serializes probeDisk
	probeFile             atomic.Pointer[File] // nil while a full disk prevents its creation
	usedBytes, writeCount atomic.Int64
	// unwrittenBytes is the part of the unfinished files' extents that occupies no disk space yet.
	unwrittenBytes atomic.Int64
	// tombstoneBytes is the sum of computeTombstoneBytes over all packs.
	tombstoneBytes atomic.Int64
	// reserveFileMu serializes changes of the reserve file. reserveFileBytes is its size, or 0 if that is unknown.
	reserveFileMu    sync.Mutex
	reserveFileBytes atomic.Int64
	// failedPackCount counts the packs with a new read error since the last successful read. lastFailedPack is the latest.
	failedPackCount atomic.Int64
	lastFailedPack  atomic.Pointer[pack]
	// uncheckedBytes is what may be appended before the free space is checked again.
	uncheckedBytes                          atomic.Int64
	inventoryVersion                        atomic.Uint64
	isFailing, hasRecentError, isLowOnSpace atomic.Bool
	// diskCapacityBytes is the usedBytes at which the disk would be full, as of the last probe. It is 0 before the first.
	diskCapacityBytes atomic.Int64
	isReadOnly        atomic.Bool
	// hasDeferredCompaction is set while a compaction waits for the next day's budget. wasOverQuota belongs to the probes.
	hasDeferredCompaction atomic.Bool
	wasOverQuota          bool
}

// Open finds the packs in dataDirectory, and starts the reading of their indexes, compaction, scrubbing and disk probes.
// An unreadable pack makes only its volume unavailable.
func Open(dataDirectory string, options Options) (*Store, error) {
	s, err := newStore(dataDirectory, options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	for _, run := range []func(context.Context){s.loadRemainingPacks, s.runMaintenance, s.runScrubber, s.runProbes, s.runCheckpoints} {
		s.workers.Go(func() { run(ctx) })
	}
	return s, nil
}

func newStore(dataDirectory string, options Options) (*Store, error) {
	directory := filepath.Join(dataDirectory, packDirectoryName)
	if options.FileSystem == nil {
		options.FileSystem = OSFileSystem{}
		if err := fsutil.CreateDirectory(directory); err != nil {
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
		loaded:            make(chan struct{}),
		listingLock:       make(chan struct{}, 1),
		checkpointWakeup:  make(chan struct{}, 1),
		probeWakeup:       make(chan struct{}, 1),
		replaced:          make(chan struct{}, 1),
		openTime:          time.Now(),
	}
	s.checkpoint.store = s
	s.SetQuota(options.QuotaBytes)
	s.SetKeptFreeBytes(options.KeptFreeBytes)
	s.handles.fileSystem, s.handles.writeCounts = s.fileSystem, map[string]int{}
	if err := s.findPacks(); err != nil {
		s.closeFiles()
		return nil, fmt.Errorf("open pack directory %s: %w", directory, err)
	}
	s.loadProgress()
	s.updateFreeSpace()
	return s, nil
}

// Close waits for running requests and background work, completes the checkpoint, and closes all files.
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
		return link.Errorf(link.CodeUnavailable, "the store is closed")
	}
	s.lastRequestTime.Store(int64(time.Since(s.openTime)))
	return nil
}

func (s *Store) endRequest(err *error) {
	s.closeMu.RUnlock()
	*err = s.classifyError(*err)
}

// classifyError gives a file system error its link code, and records it in the store's health. It omits the data
// directory from every error, because the path can name the volunteer and gateways pass the message to clients.
func (s *Store) classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case IsDiskFull(err):
		s.isLowOnSpace.Store(true)
		err = link.Errorf(link.CodeFull, "disk is full: %v", err)
	case link.GetCode(err) == link.CodeInternal || isFileSystemError(err):
		s.hasRecentError.Store(true)
		syncutil.Notify(s.probeWakeup)
		err = link.Errorf(link.CodeUnavailable, "disk error: %v", err)
	}
	if link.GetCode(err) == link.CodeFull {
		s.lastFullTime.Store(new(time.Now()))
	}
	if message := err.Error(); strings.Contains(message, s.directory) {
		return link.Errorf(link.GetCode(err), "%s", strings.ReplaceAll(message, s.directory, packDirectoryName))
	}
	return err
}

func isFileSystemError(err error) bool { return IsDiskFull(err) || errors.As(err, new(*fs.PathError)) }

// getPack returns a volume's pack, with its index loaded, or nil.
func (s *Store) getPack(volumeID uint64) *pack {
	s.mu.RLock()
	p := s.packs[volumeID]
	s.mu.RUnlock()
	if p != nil {
		_ = p.loadOnce() // The pack remembers its failure.
	}
	return p
}

// getOrCreatePack creates no file; the first write does.
func (s *Store) getOrCreatePack(volumeID uint64) *pack {
	if p := s.getPack(volumeID); p != nil {
		return p
	}
	return s.registerPack(volumeID)
}

// registerPack is getOrCreatePack without the load.
func (s *Store) registerPack(volumeID uint64) *pack {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.packs[volumeID] == nil {
		s.packs[volumeID] = s.newPack(volumeID, filepath.Join(s.directory, formatPackName(volumeID)))
	}
	return s.packs[volumeID]
}

func compareVolumeIDs(left, right *pack) int { return cmp.Compare(left.volumeID, right.volumeID) }

// listRegisteredPacks returns the packs without touching the disk. Those that are not loaded yet have a failure.
func (s *Store) listRegisteredPacks() []*pack {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.packs), compareVolumeIDs)
}

// selectShardPacks is listRegisteredPacks for one shard.
func (s *Store) selectShardPacks(shard uint32) (packs []*pack) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for volumeID, p := range s.packs {
		if wire.GetVolumeShard(volumeID) == shard {
			packs = append(packs, p)
		}
	}
	slices.SortFunc(packs, compareVolumeIDs)
	return packs
}

// listShardPacks returns a shard's packs once their copies are known.
func (s *Store) listShardPacks(shard uint32) []*pack {
	packs := s.selectShardPacks(shard)
	_ = s.waitUntilListed(context.Background(), packs) // Only the context fails it.
	return packs
}

// listPacks returns the packs once their copies are known. It lets the inventories go first.
func (s *Store) listPacks() []*pack {
	packs := s.listRegisteredPacks()
	for index := range packs {
		_ = s.waitUntilListed(context.Background(), packs[index:index+1]) // Only the context fails it.
	}
	return packs
}
