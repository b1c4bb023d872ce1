package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// pack is one volume's pack file, or one staged pack. Its locks are declared in the order in which they are taken.
type pack struct {
	store    *Store
	volumeID uint64
	path     string
	isStaged bool
	// startup is nil unless the pack existed at start.
	startup *packStartup
	// sectionOutdatedAt is the time from the store's openTime to the last change that the checkpoint lacks, or 0.
	sectionOutdatedAt atomic.Int64

	// activateMu serializes the activation, suspension and inheritance of the volume's staged packs.
	activateMu sync.Mutex
	// compactMu serializes compactions, and is locked before writeMu.
	compactMu sync.Mutex
	// writeMu is shared by writers. Holding it exclusively freezes the pack's content.
	writeMu sync.RWMutex
	// allocateMu serializes the allocation of extents.
	allocateMu sync.Mutex
	// commitLock, a mutex that can be waited for in a select, guards log and needsDirectorySync.
	commitLock         chan struct{}
	log                recordLog
	needsDirectorySync bool
	// fileMu is shared by readers. The file at path is replaced only with writeMu and fileMu held exclusively.
	fileMu sync.RWMutex
	// indexCopyMu serializes the saves of the index copy.
	indexCopyMu sync.Mutex

	// mu guards the rest. Logging is the only I/O during which it is held.
	mu sync.Mutex
	index
	size          int64 // end of the last allocation; 0 while there is no file
	holeBytes     int64 // the part of size that is known to occupy no disk space, and so no quota
	copyCount     int64 // entries with an extent, as included in the store's tombstoneBytes
	commitQueue   []*commitRequest
	writes        map[writeKey]*write
	finishedParts []finishedPart
	fileEpoch     uint64 // counts replacements of the file
	syncEpoch     uint64 // counts failed syncs, each of which may have discarded any unsynced data
	lastWriteTime time.Time
	// isSuspended is set while a staged pack belongs to no placement, and stays only for its resumable writes.
	isSuspended bool
	// failure is set while the in-memory state does not describe the file. Maintenance reloads the pack.
	failure error
	// isSalvaged is set with failure if the index holds what was readable of the file. Its copies are served and listed.
	isSalvaged bool
	// isListedFromCheckpoint is set with failure until the first load. The index's copies are listed, but not served.
	isListedFromCheckpoint bool
	// erasureCount is the number of running erasures.
	erasureCount int
	// incompleteFileSize is the size at which a reload last found the file incomplete, plus one.
	incompleteFileSize int64
	// readErrors has the copies whose last read met an I/O error, or may have before the load. Maintenance reads them again.
	readErrors  map[crypt.FileID]*readError
	pendingWork pendingWork
	indexCopy   indexCopyState
}

func (s *Store) newPack(volumeID uint64, path string) *pack {
	return &pack{store: s, volumeID: volumeID, path: path, commitLock: make(chan struct{}, 1), lastWriteTime: time.Now()}
}

func (p *pack) lockCommits()   { p.commitLock <- struct{}{} }
func (p *pack) unlockCommits() { <-p.commitLock }

// setSize requires mu.
func (p *pack) setSize(size int64) {
	p.store.usedBytes.Add(size - p.size)
	p.size = size
}

// setHoleBytes requires mu.
func (p *pack) setHoleBytes(holeBytes int64) {
	p.store.usedBytes.Add(p.holeBytes - holeBytes)
	p.holeBytes = holeBytes
}

// allocateBlock is exempt from the quota, so that a full peer can store tombstones.
func (p *pack) allocateBlock(size int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setSize(p.size + size)
	return p.size - size
}

// withFile runs use on the pack's file. It requires writeMu or fileMu.
func (p *pack) withFile(use func(File) error) error {
	opened, err := p.store.handles.acquire(p.path)
	if err == nil {
		err = use(opened.File)
		p.store.handles.release(opened)
	}
	if errors.Is(err, fs.ErrNotExist) {
		p.setFailure(err)
	}
	return err
}

func (p *pack) setFailure(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failure == nil || p.isSalvaged && errors.Is(err, fs.ErrNotExist) {
		p.store.logger.Warn("pack is unavailable", "path", p.path, "error", err)
		p.store.inventoryVersion.Add(1)
	}
	p.failure = link.Errorf(link.CodeUnavailable, "pack %s is unavailable: %v", p.path, err)
	if errors.Is(err, fs.ErrNotExist) {
		p.isSalvaged, p.pendingWork.reload = false, backoff{}
	}
	p.store.scheduleMaintenance(p)
}

// isListed reports whether the index's copies belong in inventories. It requires mu.
func (p *pack) isListed() bool { return p.failure == nil || p.isSalvaged || p.isListedFromCheckpoint }

// isUnavailable reports whether the pack may have copies that its index lacks. It requires mu.
func (p *pack) isUnavailable() bool { return p.failure != nil && !p.isListedFromCheckpoint }

// checkFileSize fails if the file has bytes beyond the last allocation, as when another program has put a file in its
// place. A write would overwrite them. It requires writeMu.
func (p *pack) checkFileSize(file File) error {
	fileSize, err := file.GetSize()
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && fileSize > p.size {
		return fmt.Errorf("%s has %d bytes, of which the store wrote at most %d: %w", p.path, fileSize, p.size, fs.ErrNotExist)
	}
	return err
}

// createFile creates the pack's file unless it exists. It requires writeMu.
func (p *pack) createFile() error {
	if exists, err := p.checkFile(); exists || err != nil {
		return err
	}
	p.lockCommits()
	defer p.unlockCommits()
	if exists, err := p.checkFile(); exists || err != nil {
		return err
	}
	if err := p.store.checkDirectory(); err != nil {
		return err
	}
	file, err := p.store.fileSystem.Create(p.path)
	if err != nil {
		if errors.Is(err, fs.ErrExist) {
			p.setFailure(err)
		}
		return err
	}
	log, err := initializeLog(file, p.volumeID)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, p.store.fileSystem.Remove(p.path))
	}
	p.log, p.needsDirectorySync = log, true
	p.allocateBlock(log.getEndOffset())
	return nil
}

func (p *pack) checkFile() (exists bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size > 0, p.failure
}
