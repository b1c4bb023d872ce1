package pack

import (
	"errors"
	"sync/atomic"
	"time"
)

// Each blocked system call occupies a thread. The limits are separate so that slow writes never delay reads.
const (
	maxConcurrentReads  = 8
	maxConcurrentWrites = 4
	maxConcurrentSyncs  = 8
)

// limiter bounds concurrent disk operations and records when each began.
type limiter struct {
	origin      time.Time
	freeIndexes chan int
	startTimes  []atomic.Int64 // nanoseconds since origin, plus one; zero when unused
}

func newLimiter(limit int) *limiter {
	l := &limiter{origin: time.Now(), freeIndexes: make(chan int, limit), startTimes: make([]atomic.Int64, limit)}
	for index := range limit {
		l.freeIndexes <- index
	}
	return l
}

func (l *limiter) acquire() int {
	index := <-l.freeIndexes
	l.startTimes[index].Store(int64(time.Since(l.origin)) + 1)
	return index
}

func (l *limiter) release(index int) {
	l.startTimes[index].Store(0)
	l.freeIndexes <- index
}

func (l *limiter) getOldestAge() (age time.Duration) {
	for index := range l.startTimes {
		if start := l.startTimes[index].Load(); start != 0 {
			age = max(age, time.Since(l.origin)-time.Duration(start-1))
		}
	}
	return age
}

// monitor is a FileSystem that bounds concurrency and reveals stalled operations.
type monitor struct {
	inner                FileSystem
	stampReader          StampReader // nil unless inner is one
	reads, writes, syncs *limiter
}

func newMonitor(inner FileSystem) *monitor {
	stampReader, _ := inner.(StampReader)
	return &monitor{inner, stampReader, newLimiter(maxConcurrentReads), newLimiter(maxConcurrentWrites), newLimiter(maxConcurrentSyncs)}
}

// getOldestAges returns how long the oldest unfinished read has run, and the oldest write or sync.
func (m *monitor) getOldestAges() (readAge, writeAge time.Duration) {
	return m.reads.getOldestAge(), max(m.writes.getOldestAge(), m.syncs.getOldestAge())
}

func (m *monitor) wrapFile(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m}, nil
}

func (m *monitor) Create(path string) (File, error) {
	defer m.writes.release(m.writes.acquire())
	return m.wrapFile(m.inner.Create(path))
}

func (m *monitor) Open(path string) (File, error) {
	defer m.reads.release(m.reads.acquire())
	return m.wrapFile(m.inner.Open(path))
}

func (m *monitor) Rename(oldPath, newPath string) error {
	defer m.writes.release(m.writes.acquire())
	return m.inner.Rename(oldPath, newPath)
}

func (m *monitor) Remove(path string) error {
	defer m.writes.release(m.writes.acquire())
	return m.inner.Remove(path)
}

func (m *monitor) ListDirectory(path string) ([]string, error) {
	defer m.reads.release(m.reads.acquire())
	return m.inner.ListDirectory(path)
}

func (m *monitor) SyncDirectory(path string) error {
	defer m.syncs.release(m.syncs.acquire())
	return m.inner.SyncDirectory(path)
}

func (m *monitor) GetFreeBytes(path string) (int64, error) {
	defer m.reads.release(m.reads.acquire())
	return m.inner.GetFreeBytes(path)
}

func (m *monitor) EvictCache(path string) error {
	defer m.reads.release(m.reads.acquire())
	return m.inner.EvictCache(path)
}

func (m *monitor) ReadStamp(path string) (Stamp, error) {
	if m.stampReader == nil {
		return Stamp{}, errors.ErrUnsupported
	}
	defer m.reads.release(m.reads.acquire())
	return m.stampReader.ReadStamp(path)
}

type monitoredFile struct {
	File
	monitor *monitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.reads.release(f.monitor.reads.acquire())
	return f.File.ReadAt(buffer, offset)
}

func (f monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.writes.release(f.monitor.writes.acquire())
	return f.File.WriteAt(data, offset)
}

func (f monitoredFile) Sync() error {
	defer f.monitor.syncs.release(f.monitor.syncs.acquire())
	return f.File.Sync()
}

func (f monitoredFile) CheckLinked() error {
	defer f.monitor.reads.release(f.monitor.reads.acquire())
	return f.File.CheckLinked()
}

func (f monitoredFile) Truncate(size int64) error {
	defer f.monitor.writes.release(f.monitor.writes.acquire())
	return f.File.Truncate(size)
}

func (f monitoredFile) PunchHole(offset, length int64) error {
	defer f.monitor.writes.release(f.monitor.writes.acquire())
	return f.File.PunchHole(offset, length)
}
