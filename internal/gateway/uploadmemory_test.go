package gateway

import (
	"io"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// The test is not parallel, because it measures the process's heap.
func TestSlowUploadsTakeNoMemoryOutsideTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount, sentBytes, budgetBytes = 300, 600_000, 4 << 20
		g := newMockCluster(3).startGateway(t, withoutCache)
		g.UploadMemory.Limit = budgetBytes
		getHeapBytes := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		var uploads sync.WaitGroup
		defer uploads.Wait()
		data, initialBytes := make([]byte, sentBytes), getHeapBytes()
		for range uploadCount {
			body, client := io.Pipe()
			defer client.Close()
			uploads.Go(func() { _, _ = g.Receive(t.Context(), body, 1500_000) }) // The body ends early.
			if _, err := client.Write(data); err != nil {
				t.Fatal(err)
			}
		}
		// 32 uploads have a block of the background hash, and each has a small buffer.
		if grownBytes, maxBytes := getHeapBytes()-initialBytes, int64(budgetBytes+32<<20+uploadCount*32<<10); grownBytes > maxBytes {
			t.Errorf("%d unfinished uploads hold %d bytes; expected at most %d", uploadCount, grownBytes, maxBytes)
		}
	})
}
