package gateway

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
)

func TestSlowClientPinsOnlyWhatItHasNotReceived(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const remainingBytes = 2 * cache.SegmentBytes
		file, disk := c.addFile(1, maxBufferedBytes+remainingBytes, 1), g.reader.Disk
		content, err := g.Read(t.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(t, err)
		reader, writer := io.Pipe()
		go func() {
			defer content.Close()
			_, _ = content.WriteTo(writer) // The client leaves.
		}()
		_, err = io.CopyN(io.Discard, reader, maxBufferedBytes)
		testutil.RequireNoError(t, err)
		if synctest.Wait(); disk.GetPinnedBytes() > remainingBytes+cache.SegmentBytes {
			t.Errorf("%d bytes are pinned; expected only the %d that remain to be sent", disk.GetPinnedBytes(), remainingBytes)
		}
		time.Sleep(cache.RetentionTime * 3 / 4)
		testutil.RequireNoError(t, reader.Close())
		time.Sleep(cache.RetentionTime * 3 / 4)
		readCount := c.countReads()
		if expectRead(t, g, file, nil); c.countReads() != readCount {
			t.Errorf("the retry sent %d requests to the holder; expected 0", c.countReads()-readCount)
		}
		if synctest.Wait(); disk.GetTransferBytes() != 0 {
			t.Errorf("%d bytes remain after a complete download; expected 0", disk.GetTransferBytes())
		}
	})
}
