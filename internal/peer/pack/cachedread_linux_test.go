package pack

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// readCached reports false only after three refusals, because cachestat can undercount on a busy machine.
func (f *fixture) readCached(file testFile, offset, length int) (data []byte, ok bool) {
	for attempt := 0; attempt < 3 && !ok; attempt++ {
		data, ok = f.ReadCached(&wire.ReadRequest{VolumeId: f.volumeID, FileId: file.id[:], Offset: int64(offset), Length: int64(length)})
	}
	return data, ok
}

// reloadPages follows a refusal. It waits for any page that the kernel has evicted or is moving, so that one such event
// counts as one refusal.
func (f *fixture) reloadPages(file testFile) {
	_, err := f.readRange(file, 0, len(file.data))
	f.expectCode(err, link.CodeOK)
}

// newCachedFixture stores file, and returns a second descriptor of its pack.
func newCachedFixture(t *testing.T, file testFile) (*fixture, *os.File) {
	f := newDiskFixture(t)
	f.storeFiles(file)
	packFile, err := os.OpenFile(f.getPack(f.volumeID).path, os.O_RDWR, 0)
	f.expectCode(err, link.CodeOK)
	t.Cleanup(func() { _ = packFile.Close() })
	_, err = unix.Preadv2(int(packFile.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT)
	if err != nil || unix.Cachestat(uint(packFile.Fd()), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0) != nil {
		t.Skip("the kernel or the file system lacks cachestat or RWF_NOWAIT")
	}
	return f, packFile
}

func TestCachedReadEqualsRead(t *testing.T) {
	file := makeFile(1, 1, 3*chunkSize+100)
	f, _ := newCachedFixture(t, file)
	// cachestat can undercount, so all ranges together may be refused maxRefusalCount times. Each must then be served.
	const maxRefusalCount = 2
	random, refusalCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 200 {
		offset, length := random.IntN(len(file.data)), 1+random.IntN(1<<random.IntN(20))
		request := &wire.ReadRequest{VolumeId: f.volumeID, FileId: file.id[:], Offset: int64(offset), Length: int64(length)}
		actual, ok := f.ReadCached(request)
		for ; !ok && refusalCount < maxRefusalCount; refusalCount++ {
			f.reloadPages(file)
			actual, ok = f.ReadCached(request)
		}
		f.expectTrue(ok && bytes.Equal(actual, file.data[offset:min(offset+length, len(file.data))]), "%d bytes at %d differ; served: %v", length, offset, ok)
	}
	for _, test := range []struct{ offset, length int }{{-1, 1}, {0, -1}, {0, wire.PartSize + 1}, {len(file.data) + 1, 1}} {
		_, ok := f.readCached(file, test.offset, test.length)
		f.expectTrue(!ok, "range %+v was served", test)
	}
	f.expectCode(f.removeFile(file), link.CodeOK)
	_, ok := f.readCached(file, 0, 1)
	f.expectTrue(!ok, "a removed file was served")
}

// TestCachedReadIsRarelyRefused bounds the refusals that the retries of readCached conceal.
func TestCachedReadIsRarelyRefused(t *testing.T) {
	const callCount, maxRefusalCount = 2000, 10
	file := makeFile(1, 1, chunkSize)
	f, _ := newCachedFixture(t, file)
	refusalCount := 0
	for range callCount {
		if _, ok := f.ReadCached(&wire.ReadRequest{VolumeId: f.volumeID, FileId: file.id[:], Length: chunkSize}); !ok {
			refusalCount++
			f.reloadPages(file)
		}
	}
	f.expectTrue(refusalCount <= maxRefusalCount, "%d of %d calls were refused; expected at most %d", refusalCount, callCount, maxRefusalCount)
}

// TestCachedReadStartsNoDiskOperation checks the three ways in which a read with RWF_NOWAIT could wait for a stalled disk.
func TestCachedReadStartsNoDiskOperation(t *testing.T) {
	file := makeFile(1, 1, 16*chunkSize)
	f, packFile := newCachedFixture(t, file)
	fd := packFile.Fd()
	getState := func() (accessTime unix.Timespec, cachedPageCount uint64) {
		var status unix.Stat_t
		var cache unix.Cachestat_t
		f.expectCode(unix.Fstat(int(fd), &status), link.CodeOK)
		f.expectCode(unix.Cachestat(uint(fd), &unix.CachestatRange{}, &cache, 0), link.CodeOK)
		return status.Atim, cache.Cache
	}
	f.expectCode(unix.UtimesNano(packFile.Name(), []unix.Timespec{{Sec: 1}, {Sec: 2}}), link.CodeOK)
	f.expectCode(packFile.Sync(), link.CodeOK)
	f.expectCode(unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED), link.CodeOK)
	if _, pageCount := getState(); pageCount > 0 {
		t.Skip("the file system keeps its pages")
	}
	_, ok := f.readCached(file, 0, chunkSize)
	_, pageCount := getState()
	f.expectTrue(!ok && pageCount == 0, "a miss loaded %d pages; served: %v", pageCount, ok)

	_, err := f.readRange(file, 0, chunkSize)
	f.expectCode(err, link.CodeOK)
	_, ok = f.readCached(file, 0, chunkSize)
	accessTime, pageCount := getState()
	f.expectTrue(ok && int(pageCount) <= chunkSize/os.Getpagesize()+2, "%d pages are cached after reads of one chunk; served: %v", pageCount, ok)
	f.expectTrue(accessTime.Sec == 1, "a read set the access time")
}

func TestCachedReadWaitsForNoLockAndSkipsDamagedCopy(t *testing.T) {
	file := makeFile(1, 1, 100)
	f, packFile := newCachedFixture(t, file)
	p := f.getPack(f.volumeID)
	for name, lock := range map[string]sync.Locker{"closeMu": &f.closeMu, "Store.mu": &f.mu, "fileMu": &p.fileMu, "pack.mu": &p.mu} {
		lock.Lock()
		_, ok := f.readCached(file, 0, 100)
		lock.Unlock()
		f.expectTrue(!ok, "a read was served while %s was held", name)
	}
	entry := p.findIntactCopy(file.id)
	f.expectCode(writeAt(packFile, []byte{^file.data[0]}, entry.getDataOffset()), link.CodeOK)
	_, err := f.readRange(file, 0, 100)
	f.expectCode(err, link.CodeCorrupt)
	_, ok := f.readCached(file, 0, 100)
	f.expectTrue(!ok, "a damaged copy was served")
}
