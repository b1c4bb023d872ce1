package cache

import (
	"bufio"
	"flag"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

var benchmarkCacheBytes = flag.Int64("cache-bytes", 2e12, "size of the cache that BenchmarkOpenDisk generates")

// BenchmarkOpenDisk starts with a full cache of photos. Its index is generated, and its data files are sparse: only one
// segment in 100,000 is stored, and is read back.
func BenchmarkOpenDisk(b *testing.B) {
	const photoSegments, storedPeriod = 6, 100_000
	directory, slotCount, plain := b.TempDir(), int32(*benchmarkCacheBytes/slotBytes), make([]byte, SegmentBytes)
	getKey := func(slot int32) Key { return makeKey(int(slot/photoSegments), int64(slot%photoSegments)) }
	getCipher := func(key Key) *crypt.FileCipher { return crypt.Key{}.NewFileCipher(key.ID, photoSegments*SegmentBytes) }
	files, err := openSlotFiles(directory)
	testutil.RequireNoError(b, err)
	records := bufio.NewWriter(io.NewOffsetWriter(files[dataFileCount], 0))
	for slot := range slotCount {
		key := getKey(slot)
		r := newRecord(key, SegmentBytes, 1)
		if _, _ = records.Write(r.encode()); slot%storedPeriod == 0 { // Flush reports a failure.
			testutil.RequireNoError(b, files.writeSlot(slot, r, getCipher(key).Seal(nil, plain, key.Index*SegmentChunks)))
		}
	}
	testutil.RequireNoError(b, records.Flush())
	testutil.RequireNoError(b, files.closeFiles())
	var disk *Disk
	for b.Loop() {
		disk = openDiskIn(b, directory, *benchmarkCacheBytes)
	}
	for slot := int32(0); slot < slotCount; slot += storedPeriod {
		if disk.Get(getKey(slot), getCipher(getKey(slot))) == nil || len(disk.index.cached) != int(slotCount) {
			b.Fatalf("slot %d is unreadable, or only %d of %d are cached", slot, len(disk.index.cached), slotCount)
		}
	}
	runtime.GC()
	startedAt := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, "gc-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	const offerCount = 100_000
	startedAt = time.Now()
	for number := range offerCount {
		disk.WouldAdmit(makeKey(-number, 0), 1)
	}
	b.ReportMetric(float64(time.Since(startedAt).Nanoseconds())/offerCount, "admission-ns")
}
