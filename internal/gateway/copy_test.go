package gateway

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/replicate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// copyTestFiles reports whether all files were copied from one peer to another, or verified if destinationID is 0.
func copyTestFiles(ctx context.Context, g *Gateway, sourceID, destinationID uint64, files ...testFile) bool {
	request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{sourceID}, DestinationPeerId: destinationID}
	for _, file := range files {
		request.Files = append(request.Files, file.entry)
	}
	response, err := g.copier.CopyFiles(ctx, request)
	return err == nil && seqset.Set(response.Generations).Count() == int64(len(files))
}

// expirePartialWrites makes a peer discard its partial writes after 2 minutes without a part, as a real one does.
func expirePartialWrites(peer *mockPeer) {
	var appendTime time.Time
	peer.mux = link.NewMux()
	wire.Locate.Handle(peer.mux, func(context.Context, *wire.LocateRequest) (*wire.LocateResponse, error) {
		return &wire.LocateResponse{}, nil
	})
	wire.Append.HandleWithPayload(peer.mux, func(ctx context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
		peer.mutex.Lock()
		if time.Since(appendTime) > 2*time.Minute {
			clear(peer.partial)
		}
		appendTime = time.Now()
		peer.mutex.Unlock()
		return peer.handleAppend(ctx, request, payload)
	})
}

func TestCopyFromSlowSourceOutlastsWriteTimeoutOfDestination(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 2*peerwrite.PartBytes, 1)
		expirePartialWrites(c.peers[1])
		c.peers[0].uplink.Store(wire.PartSize / 140)
		if !copyTestFiles(t.Context(), g, 1, 2, file) || !bytes.Equal(c.peers[1].getCopy(file.id), c.peers[0].getCopy(file.id)) {
			t.Error("the file was not copied from a source that needs 140 s for each part")
		}
	})
}

func TestSourceThatExceedsPartTimeoutIsReadInChunks(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 3*peerwrite.PartBytes, 1)
		c.peers[0].uplink.Store(wire.PartSize / 200)
		copyTestFiles(t.Context(), g, 1, 2, file) // This attempt shows that the source is slow.
		if !copyTestFiles(t.Context(), g, 1, 2, file) {
			t.Error("the second attempt did not copy the file from a source that needs 200 s for each part")
		}
	})
}

func TestSlowSourceDoesNotDelayCopiesFromOthers(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		large, small := c.addFile(1, 3*peerwrite.PartBytes, 1), c.addFile(2, 50_000, 2)
		c.peers[0].uplink.Store(wire.PartSize / 8)
		ctx, cancel := context.WithCancel(t.Context())
		var jobs sync.WaitGroup
		for range replicate.DefaultBufferBytes / wire.PartSize {
			jobs.Go(func() { copyTestFiles(ctx, g, 1, 0, large) })
		}
		synctest.Wait()
		if start := time.Now(); !copyTestFiles(ctx, g, 2, 0, small) || time.Since(start) > time.Second {
			t.Errorf("the copy from the idle peer failed or took %v; expected at most 1 s", time.Since(start))
		}
		cancel()
		jobs.Wait()
		time.Sleep(time.Minute) // The mock's message in progress ends.
	})
}

func TestSlowDestinationDoesNotDelayCopiesToOthers(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		large, small := c.addFile(1, 3*peerwrite.PartBytes, 1), c.addFile(2, 50_000, 1)
		c.peers[1].downlink.Store(wire.PartSize / 8)
		ctx, cancel := context.WithCancel(t.Context())
		var jobs sync.WaitGroup
		for range replicate.DefaultBufferBytes / wire.PartSize / 2 {
			jobs.Go(func() { copyTestFiles(ctx, g, 1, 2, large) })
		}
		time.Sleep(10 * time.Second)
		if start := time.Now(); !copyTestFiles(ctx, g, 1, 3, small) || time.Since(start) > time.Second {
			t.Errorf("the copy to the idle peer failed or took %v; expected at most 1 s", time.Since(start))
		}
		cancel()
		jobs.Wait()
		time.Sleep(time.Minute) // The mock's message in progress ends.
	})
}

func TestSlowSourceDoesNotOccupyItsDestination(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		large, small := c.addFile(1, 3*peerwrite.PartBytes, 1), c.addFile(2, 50_000, 2)
		c.peers[0].uplink.Store(wire.PartSize / 50)
		ctx, cancel := context.WithCancel(t.Context())
		var jobs sync.WaitGroup
		for range 8 {
			jobs.Go(func() { copyTestFiles(ctx, g, 1, 3, large) })
		}
		time.Sleep(10 * time.Second)
		if start := time.Now(); !copyTestFiles(ctx, g, 2, 3, small) || time.Since(start) > time.Second {
			t.Errorf("the copy from the idle peer failed or took %v; expected at most 1 s", time.Since(start))
		}
		cancel()
		jobs.Wait()
		time.Sleep(time.Minute) // The mock's message in progress ends.
	})
}

func TestCopiesLeaveRequestSlotsToClients(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const jobCount, maxReadCount = 48, 128
		var files []testFile
		for seed := range uint64(replicate.CopyFileWindow) {
			files = append(files, c.addFile(seed, 16_000, 1))
		}
		c.peers[0].readDelay.Store(int64(100 * time.Millisecond))
		var jobs sync.WaitGroup
		var copiedCount atomic.Int64
		for range jobCount {
			jobs.Go(func() {
				if copyTestFiles(t.Context(), g, 1, 0, files...) {
					copiedCount.Add(1)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		if readCount := c.peers[0].readCount.Load(); readCount == 0 || readCount > maxReadCount {
			t.Errorf("%d reads are in progress; expected 1 to %d", readCount, maxReadCount)
		}
		if jobs.Wait(); copiedCount.Load() != jobCount {
			t.Errorf("%d jobs succeeded; expected %d", copiedCount.Load(), jobCount)
		}
	})
}

func TestCopyNamesBootOfDestination(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const bootID = 7
		var actual atomic.Uint64
		c.peers[1].mux = link.NewMux()
		wire.Append.Handle(c.peers[1].mux, func(_ context.Context, request *wire.AppendRequest) (*wire.AppendResponse, error) {
			actual.Store(request.BootId)
			return &wire.AppendResponse{Complete: true}, nil
		})
		request := &wire.CopyFilesRequest{
			VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, DestinationBootId: bootID, Files: []*wire.FileEntry{c.addFile(1, 100, 1).entry},
		}
		if _, err := g.copier.CopyFiles(t.Context(), request); err != nil || actual.Load() != bootID {
			t.Errorf("the copy returned %v, and its append had boot_id %d; expected %d", err, actual.Load(), bootID)
		}
	})
}

func TestCopyReportsFullDestination(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[1].mux = link.NewMux()
		wire.Append.Handle(c.peers[1].mux, func(context.Context, *wire.AppendRequest) (*wire.AppendResponse, error) {
			return nil, link.Errorf(link.CodeFull, "the quota is used")
		})
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, Files: []*wire.FileEntry{c.addFile(1, 100, 1).entry}}
		if response, err := g.copier.CopyFiles(t.Context(), request); err != nil || !response.IsDestinationFull {
			t.Errorf("the copy returned %v, %v; expected is_destination_full", response, err)
		}
	})
}
