package pack

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

const sectorSize = 512

var errWriteBack = errors.New("write-back error")

// memoryFileSystem is one directory that separates synced from unsynced state.
type memoryFileSystem struct {
	mu            sync.Mutex
	files, synced map[string]*memoryInode
	// capacity bounds the allocated sectors, in bytes; 0 is unlimited.
	capacity int64
	// hidesFullDisk makes GetFreeBytes report space that is not there.
	hidesFullDisk bool
	// intercept runs before each operation, without the lock. Its error fails the operation.
	intercept                          func(operation string) error
	readBytes, writtenBytes, openCount int64
}

// memoryInode stores sectors that are never modified, so that a sync only copies references.
type memoryInode struct {
	sectors, syncedSectors map[int64][]byte
	size, syncedSize       int64
	// badOffset, unless 0, is one more than the offset of a byte whose read fails.
	badOffset int64
	// cachedSectors are readable, but no sync writes them.
	cachedSectors map[int64]bool
	// hasWriteError fails the next sync.
	hasWriteError bool
	// modifiedNanos changes only when a test sets it, as on a file system whose clock is coarse or whose attributes are lost.
	modifiedNanos int64
}

func newMemoryFileSystem() *memoryFileSystem {
	return &memoryFileSystem{files: map[string]*memoryInode{}, synced: map[string]*memoryInode{}}
}

func (m *memoryFileSystem) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *memoryFileSystem) setIntercept(intercept func(operation string) error) {
	m.update(func() { m.intercept = intercept })
}

func (m *memoryFileSystem) execute(operation, path string, action func() error) (err error) {
	m.mu.Lock()
	intercept := m.intercept
	m.mu.Unlock()
	if intercept != nil {
		err = intercept(operation)
	}
	if err == nil {
		m.update(func() { err = action() })
	}
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// losePower returns the disk after a power loss. Each unsynced name, size and sector survives independently.
func (m *memoryFileSystem) losePower(random *rand.Rand) *memoryFileSystem {
	m.mu.Lock()
	defer m.mu.Unlock()
	result := newMemoryFileSystem()
	survivalRate := []float64{0, 0.5, 0.98, 1}[random.IntN(4)]
	paths := slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.synced))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		inode := m.synced[path]
		if random.IntN(2) == 0 {
			inode = m.files[path]
		}
		if inode == nil {
			continue
		}
		sectors, size := maps.Clone(inode.syncedSectors), inode.syncedSize
		if random.IntN(4) != 0 {
			size = inode.size
		}
		for index := int64(0); index*sectorSize < size; index++ {
			if random.Float64() < survivalRate {
				if sectors[index] = inode.sectors[index]; sectors[index] == nil {
					delete(sectors, index)
				}
			}
		}
		result.files[path] = &memoryInode{sectors, maps.Clone(sectors), size, size, 0, nil, false, inode.modifiedNanos}
	}
	result.synced = maps.Clone(result.files)
	return result
}

func (m *memoryFileSystem) computeAllocatedBytes() (byteCount int64) {
	for _, inode := range m.files {
		byteCount += int64(len(inode.sectors)) * sectorSize
	}
	return byteCount
}

// computePackBytes returns the space that the packs occupy.
func (m *memoryFileSystem) computePackBytes() (byteCount int64) {
	for path, inode := range m.files {
		if filepath.Ext(path) == packSuffix {
			byteCount += int64(len(inode.sectors)) * sectorSize
		}
	}
	return byteCount
}

func (m *memoryFileSystem) getReadBytes() (byteCount int64) {
	m.update(func() { byteCount = m.readBytes })
	return byteCount
}

func (m *memoryFileSystem) Create(path string) (file File, err error) {
	err = m.execute("create", path, func() error {
		if m.files[path] != nil {
			return fs.ErrExist
		}
		m.files[path] = &memoryInode{sectors: map[int64][]byte{}, syncedSectors: map[int64][]byte{}}
		file = &memoryFile{fileSystem: m, path: path, inode: m.files[path]}
		m.openCount++
		return nil
	})
	return file, err
}

func (m *memoryFileSystem) Open(path string) (file File, err error) {
	err = m.execute("open", path, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		file = &memoryFile{fileSystem: m, path: path, inode: m.files[path]}
		m.openCount++
		return nil
	})
	return file, err
}

func (m *memoryFileSystem) Rename(oldPath, newPath string) error {
	return m.execute("rename", oldPath, func() error {
		if m.files[oldPath] == nil {
			return fs.ErrNotExist
		}
		m.files[newPath] = m.files[oldPath]
		delete(m.files, oldPath)
		return nil
	})
}

func (m *memoryFileSystem) Remove(path string) error {
	return m.execute("remove", path, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, path)
		return nil
	})
}

func (m *memoryFileSystem) ListDirectory(path string) (names []string, err error) {
	err = m.execute("list", path, func() error {
		for name := range m.files {
			names = append(names, filepath.Base(name))
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (m *memoryFileSystem) ReadStamp(path string) (stamp Stamp, err error) {
	err = m.execute("stamp", path, func() error {
		inode := m.files[path]
		if inode == nil {
			return fs.ErrNotExist
		}
		stamp = Stamp{inode.size, inode.modifiedNanos, int64(len(inode.sectors)) * sectorSize}
		return nil
	})
	return stamp, err
}

func (m *memoryFileSystem) SyncDirectory(path string) error {
	return m.execute("sync-directory", path, func() error { m.synced = maps.Clone(m.files); return nil })
}

func (m *memoryFileSystem) GetFreeBytes(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.capacity == 0 || m.hidesFullDisk {
		return 1 << 50, nil
	}
	return m.capacity - m.computeAllocatedBytes(), nil
}

type memoryFile struct {
	fileSystem *memoryFileSystem
	path       string
	inode      *memoryInode
	isClosed   bool
}

func (f *memoryFile) execute(operation string, action func() error) error {
	return f.fileSystem.execute(operation, f.path, func() error {
		if f.isClosed {
			panic("use of closed file " + f.path)
		}
		return action()
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.execute("read", func() error {
		if offset < f.inode.badOffset && f.inode.badOffset <= offset+int64(len(buffer)) {
			return syscall.EIO
		}
		byteCount = int(max(0, min(int64(len(buffer)), f.inode.size-offset)))
		f.fileSystem.readBytes += int64(byteCount)
		clear(buffer[:byteCount])
		for position := offset; position < offset+int64(byteCount); position += sectorSize - position%sectorSize {
			if sector := f.inode.sectors[position/sectorSize]; sector != nil {
				copy(buffer[position-offset:byteCount], sector[position%sectorSize:])
			}
		}
		if byteCount < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return byteCount, err
}

func (*memoryFile) ReadCached([]byte, int64) bool { return false }

func (f *memoryFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.execute("write", func() error {
		m := f.fileSystem
		m.writtenBytes += int64(len(data))
		for byteCount < len(data) {
			position, sector := offset+int64(byteCount), make([]byte, sectorSize)
			if copy(sector, f.inode.sectors[position/sectorSize]) == 0 && m.capacity > 0 && m.computeAllocatedBytes() >= m.capacity {
				return syscall.ENOSPC
			}
			byteCount += copy(sector[position%sectorSize:], data[byteCount:])
			f.inode.sectors[position/sectorSize] = sector
			f.inode.size = max(f.inode.size, offset+int64(byteCount))
		}
		return nil
	})
	return byteCount, err
}

// Sync discards new sectors after errInjected, as Linux may after a failed sync. After errWriteBack it keeps them in the cache.
func (f *memoryFile) Sync() error {
	err := f.execute("sync", func() error {
		if f.inode.hasWriteError {
			f.inode.hasWriteError = false
			return errInjected
		}
		f.inode.syncedSectors, f.inode.syncedSize = maps.Clone(f.inode.sectors), f.inode.size
		maps.DeleteFunc(f.inode.syncedSectors, func(index int64, _ []byte) bool { return f.inode.cachedSectors[index] })
		return nil
	})
	if errors.Is(err, errWriteBack) {
		f.fileSystem.update(func() {
			f.inode.cachedSectors = map[int64]bool{}
			for index := range f.inode.sectors {
				if f.inode.syncedSectors[index] == nil {
					f.inode.cachedSectors[index] = true
				}
			}
		})
	}
	if errors.Is(err, errInjected) {
		f.fileSystem.update(func() {
			maps.DeleteFunc(f.inode.sectors, func(index int64, _ []byte) bool {
				return f.inode.syncedSectors[index] == nil
			})
		})
	}
	return err
}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.execute("size", func() error { size = f.inode.size; return nil })
	return size, err
}

func (f *memoryFile) CheckLinked() error {
	return f.execute("stat", func() error {
		if f.fileSystem.files[f.path] != f.inode {
			return fs.ErrNotExist
		}
		return nil
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.execute("truncate", func() error {
		maps.DeleteFunc(f.inode.sectors, func(index int64, _ []byte) bool { return index*sectorSize >= size })
		f.inode.size = size
		return nil
	})
}

func (f *memoryFile) PunchHole(offset, length int64) error {
	return f.execute("punch", func() error {
		maps.DeleteFunc(f.inode.sectors, func(index int64, _ []byte) bool {
			return index*sectorSize >= offset && index*sectorSize < offset+length
		})
		return nil
	})
}

func (f *memoryFile) Close() error {
	f.fileSystem.update(func() {
		if !f.isClosed {
			f.isClosed = true
			f.fileSystem.openCount--
		}
	})
	return nil
}

// EvictCache discards the sectors that a failed sync has left only in the cache.
func (m *memoryFileSystem) EvictCache(path string) error {
	return m.execute("evict", path, func() error {
		if inode := m.files[path]; inode != nil {
			for index := range inode.cachedSectors {
				if inode.sectors[index] = inode.syncedSectors[index]; inode.sectors[index] == nil {
					delete(inode.sectors, index)
				}
			}
			inode.cachedSectors = nil
		}
		return nil
	})
}
