package gateway

import (
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

// blockedWriter adds the length of its first write to heldBytes, and fails it when release is closed.
type blockedWriter struct {
	heldBytes *atomic.Int64
	release   chan struct{}
}

func (w blockedWriter) Write(data []byte) (int, error) {
	w.heldBytes.Add(int64(len(data)))
	<-w.release
	return 0, io.ErrClosedPipe
}

func TestSlowReadersHoldBoundedMemory(t *testing.T) {
	const readerCount, limitBytes, sliceBytes = 100, 1 << 20, 16 << 10
	for _, fileSize := range []int{60_000, 300_000} {
		t.Run(strconv.Itoa(fileSize), func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				g.reader.ResponseMemory.Limit, g.reader.SendMemory.Limit = limitBytes, limitBytes
				file, writer := c.addFile(1, fileSize, 1), blockedWriter{new(atomic.Int64), make(chan struct{})}
				var readers sync.WaitGroup
				defer readers.Wait()
				defer close(writer.release)
				for range readerCount {
					content, err := g.Read(t.Context(), file.sha256, 0, -1)
					testutil.RequireNoError(t, err)
					readers.Go(func() { defer content.Close(); _, _ = content.WriteTo(writer) }) // The write fails.
				}
				synctest.Wait()
				if held, limit := writer.heldBytes.Load(), int64(2*limitBytes+readerCount*sliceBytes); held > limit {
					t.Errorf("%d blocked responses of %d bytes hold %d; expected at most %d", readerCount, fileSize, held, limit)
				}
				expectRead(t, g, file, nil)
			})
		})
	}
}

func TestSlowClientLeavesResponseMemoryToOthers(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const fileSize, fileCount = 100_000, 100
		g.reader.ResponseMemory.Limit = fileCount * fileSize
		file := c.addFile(1, fileSize, 1)
		holdResponses := func(host byte, count int) (addedBytes int64) {
			ctx, before := admission.WithClient(t.Context(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}, false), g.reader.ResponseMemory.GetUsed()
			for range count {
				content, err := g.Read(ctx, file.sha256, 0, -1)
				testutil.RequireNoError(t, err)
				t.Cleanup(content.Close)
			}
			return g.reader.ResponseMemory.GetUsed() - before
		}
		holdResponses(1, fileCount)
		if addedBytes := holdResponses(2, 2); addedBytes != 2*fileSize {
			t.Errorf("another client got %d bytes of response memory; expected %d", addedBytes, 2*fileSize)
		}
	})
}
