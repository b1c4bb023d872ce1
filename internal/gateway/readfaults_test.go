package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// injectReadFaults makes a peer report extreme numbers, and answer reads late, wrongly or with errors.
func (p *mockPeer) injectReadFaults(seed uint64) {
	extremes := []int64{math.MinInt64, -1, 0, 1, 1 << 40, math.MaxInt64}
	p.spec, p.mux = &wire.PeerSpec{UplinkBytesPerSecond: extremes[(seed+p.id)%uint64(len(extremes))]}, link.NewMux()
	wire.Locate.Handle(p.mux, func(context.Context, *wire.LocateRequest) (*wire.LocateResponse, error) {
		return &wire.LocateResponse{}, nil
	})
	wire.Read.HandleWithPayload(p.mux, func(ctx context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
		random := rand.New(rand.NewPCG(seed<<32|p.id, uint64(request.Offset+p.readCount.Load())))
		_, payload, err := p.handleRead(ctx, request, nil)
		switch random.IntN(8) {
		case 0:
			payload = payload[:random.IntN(len(payload)+1)]
		case 1:
			payload = bytes.Repeat(payload, 2)
		case 2:
			payload = make([]byte, len(payload))
		case 3:
			codes := []link.Code{link.CodeNotFound, link.CodeCorrupt, link.CodeOverloaded, link.CodeUnavailable, link.CodeFull}
			err = link.Errorf(codes[random.IntN(len(codes))], "injected fault")
		case 4:
			syncutil.Sleep(ctx, time.Hour)
		}
		return &wire.ReadResponse{QueuedBytes: extremes[random.IntN(len(extremes))], DeferredBytes: extremes[random.IntN(len(extremes))]}, payload, err
	})
}

// checkRandomRead reads a random range as a player or a download, and sometimes cancels it.
func checkRandomRead(t *testing.T, random *rand.Rand, g *Gateway, file testFile) {
	offset, length, isPlayer, timeout := int64(0), int64(len(file.data)), random.IntN(3) == 0, time.Hour
	if random.IntN(3) > 0 {
		offset = random.Int64N(length)
		length = 1 + random.Int64N(length-offset)
	}
	if random.IntN(4) == 0 {
		timeout = time.Duration(random.IntN(300)) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	content, err := g.ReadRange(ctx, file.sha256, offset, length, isPlayer)
	if err != nil {
		if ctx.Err() == nil || timeout == time.Hour {
			t.Errorf("offset %d, length %d, isPlayer %v: %v", offset, length, isPlayer, err)
		}
		return
	}
	defer content.Close()
	// Other reads meanwhile reuse any buffer that was released too early.
	time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
	if isPlayer {
		length = min(length, max(content.Length, 1))
	}
	var body bytes.Buffer
	if _, err := content.WriteTo(&body); err != nil || !bytes.Equal(body.Bytes(), file.data[offset:offset+length]) {
		t.Errorf("offset %d, length %d, isPlayer %v: WriteTo wrote %d bytes that differ, or returned %v", offset, length, isPlayer, body.Len(), err)
	}
}

func TestConcurrentReadsSurviveFaultyHoldersAndDiskDamage(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			config := Config{CacheDirectory: t.TempDir(), CacheBytes: 2 << 20, DiskCacheBytes: int64(seed%2) * 4 << 20}
			runSimulation(t, []int{2, 5, 70}[seed%3], config, func(t *testing.T, c *mockCluster, owner *Gateway) {
				// Only the last holder is correct.
				for _, peer := range c.peers[:len(c.peers)-1] {
					peer.injectReadFaults(seed)
				}
				c.peers[len(c.peers)-1].latency.Store(int64(20 * time.Millisecond))
				gateways := []*Gateway{owner, c.startForwardingGateway(t, owner)}
				var files []testFile
				for index, size := range []int{1, 70_000, 3 * cache.SegmentBytes, 2_000_000, maxBufferedBytes + 300_000} {
					files = append(files, c.addFile(uint64(index), size, c.ListOnlinePeers()...))
				}
				var readers sync.WaitGroup
				for readerIndex := range uint64(6) {
					readers.Go(func() {
						random := rand.New(rand.NewPCG(seed, readerIndex))
						for range 12 {
							checkRandomRead(t, random, gateways[random.IntN(len(gateways))], files[random.IntN(len(files))])
							if paths, _ := filepath.Glob(filepath.Join(config.CacheDirectory, "*", "*")); len(paths) > 0 {
								_ = os.Truncate(paths[random.IntN(len(paths))], random.Int64N(cache.SegmentBytes)) // The file may be evicted.
							}
						}
					})
				}
				readers.Wait()
				time.Sleep(2 * cache.RetentionTime)
				for _, g := range gateways {
					if transferBytes, flightCount := g.reader.Disk.GetTransferBytes(), g.reader.CountFlights(); transferBytes != 0 || flightCount != 0 {
						t.Errorf("%s still has %d bytes of transfers and %d flights", g.address, transferBytes, flightCount)
					}
				}
			})
		})
	}
}
