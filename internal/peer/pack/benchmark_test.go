package pack

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// BenchmarkOpen loads 300,000 files from the page cache.
func BenchmarkOpen(b *testing.B) {
	const packCount, filesPerPack = 1500, 200
	f := &fixture{t: b, dataDirectory: b.TempDir()}
	directory := filepath.Join(f.dataDirectory, packDirectoryName)
	f.expectCode(os.Mkdir(directory, 0o700), link.CodeOK)
	for volumeID := range uint64(packCount) {
		file, err := OSFileSystem{}.Create(filepath.Join(directory, formatPackName(volumeID)))
		f.expectCode(err, link.CodeOK)
		log, err := initializeLog(file, volumeID)
		output := &compaction{size: log.getEndOffset()}
		records := make([]record, filesPerPack)
		for i := range records {
			records[i] = record{kind: kindCopy, fileID: makeFile(i, 0, 0).id, generation: uint64(i + 1), size: 60, offset: output.allocate(slotSize)}
		}
		f.expectCode(errors.Join(err, log.writeRecords(file, records, output.allocate), log.advance(file, filesPerPack), file.Close()), link.CodeOK)
	}
	for b.Loop() {
		store, err := Open(f.dataDirectory, Options{Logger: slog.New(slog.DiscardHandler)})
		f.expectCode(err, link.CodeOK)
		store.Close()
		f.Store = store
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(len(f.packs)*filesPerPack), "heap-B/file")
}

// BenchmarkAppend stores 16 KiB files in one volume.
func BenchmarkAppend(b *testing.B) {
	for _, writersPerCPU := range []int{1, 32} {
		b.Run(fmt.Sprintf("writers-per-cpu=%d", writersPerCPU), func(b *testing.B) {
			f := &fixture{t: b, dataDirectory: b.TempDir(), volumeID: testVolume}
			f.open()
			defer f.Close()
			var fileCount atomic.Int64
			b.SetParallelism(writersPerCPU)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					number := fileCount.Add(1)
					if err := f.appendFile(makeFile(int(number), uint64(number), 16<<10)); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
