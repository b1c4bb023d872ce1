package gateway

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPlayerStartsQuicklyAndDoesNotStall(t *testing.T) {
	const bytesPerSecond, size = 500_000, 20_000_000
	for _, isForwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("isForwarded=", isForwarded), func(t *testing.T) {
			runSimulation(t, 3, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				if isForwarded {
					g = c.startForwardingGateway(t, g)
				}
				for _, peer := range c.peers {
					peer.uplink.Store(400_000)
					peer.latency.Store(int64(100 * time.Millisecond))
					peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: 400_000}
				}
				file, playedBytes := c.addFile(1, size, 1, 2, 3), int64(0)
				// The second span crosses the end of a block, and the third reaches the end of the file.
				for _, span := range [][2]int64{{0, 3_000_000}, {6_000_001, 10_000_000}, {18_000_000, size}} {
					dueAt := time.Now().Add(600 * time.Millisecond)
					for offset := span[0]; offset < span[1]; {
						content, err := g.ReadRange(t.Context(), file.sha256, offset, -1, true)
						testutil.RequireNoError(t, err)
						var body bytes.Buffer
						_, err = content.WriteTo(&body)
						content.Close()
						if err != nil || content.Length == 0 || !bytes.Equal(body.Bytes(), file.data[offset:offset+content.Length]) || time.Now().After(dueAt) {
							t.Fatalf("%d bytes at %d returned %v, %v after they were due", content.Length, offset, err, time.Since(dueAt))
						}
						offset, playedBytes = offset+content.Length, playedBytes+content.Length
						dueAt = dueAt.Add(time.Duration(content.Length) * time.Second / bytesPerSecond)
						time.Sleep(time.Until(dueAt) - 2*time.Second)
					}
					time.Sleep(10 * time.Second)
				}
				if wastedBytes := c.countReadBytes() - playedBytes; wastedBytes > 4<<20 {
					t.Errorf("two stops wasted %d bytes", wastedBytes)
				}
			})
		})
	}
}

func TestForwardedPlayerGetsTheMinimumLengthAtAnyOffset(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		g := c.startForwardingGateway(t, owner)
		for seed, offset := range []int64{0, 128<<10 - 1, 128 << 10, 128<<10 + 1, 192<<10 - 1, 256<<10 - 1} {
			content, err := g.ReadRange(t.Context(), c.addFile(uint64(seed), 1<<20, 1).sha256, offset, -1, true)
			testutil.RequireNoError(t, err)
			if content.Close(); content.Length < 128<<10 || content.Length > 384<<10 {
				t.Errorf("Length is %d at offset %d; expected 128 to 384 KiB", content.Length, offset)
			}
		}
	})
}

// expectReadAhead plays the first range of file, and requires that g then has the second.
func expectReadAhead(t *testing.T, g *Gateway, file testFile) {
	t.Helper()
	first, err := g.ReadRange(t.Context(), file.sha256, 0, -1, true)
	testutil.RequireNoError(t, err)
	first.Close()
	time.Sleep(time.Second)
	second, err := g.ReadRange(t.Context(), file.sha256, first.Length, -1, true)
	testutil.RequireNoError(t, err)
	if second.Close(); !second.CacheHit {
		t.Errorf("the range at offset %d was not read ahead", first.Length)
	}
}

func TestPlayerReadsAheadLocallyIfOwnerRefusesItsRange(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		// Release 1 ignores the kind, and accepts at most 1 MiB.
		oldOwner := link.NewMux()
		wire.ReadSegment.HandleWithBorrowedPayload(oldOwner, func(ctx context.Context, request *wire.ReadSegmentRequest) (*wire.ReadSegmentResponse, link.BorrowedPayload, error) {
			if request.Kind = wire.ReadSegmentRequest_KIND_UNSPECIFIED; request.Length > 1<<20 {
				return nil, link.BorrowedPayload{}, link.Errorf(link.CodeInvalid, "length is %d", request.Length)
			}
			return owner.serveSegment(ctx, request)
		})
		g := c.startGateway(t, Config{GetCacheOwner: func(uint64) link.Caller { return oldOwner }})
		expectReadAhead(t, g, c.addFile(1, 4<<20, 1))
	})
}

func TestSlowDownloadsDoNotDisableReadAhead(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].readDelay.Store(int64(4 * time.Second))
		download := c.addFile(1, maxBufferedBytes+1, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 68 {
			go func() { _, _ = readRange(ctx, g, download, 0, -1) }() // The read is cancelled.
		}
		time.Sleep(100 * time.Millisecond)
		expectReadAhead(t, g, c.addFile(2, 4<<20, 2))
	})
}
