package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestManySlowPeersDoNotDelayOtherCopies(t *testing.T) {
	for name, test := range map[string]struct {
		slowCount  int
		areSources bool
		// warmUp lets the gateway measure the peers.
		warmUp time.Duration
	}{
		"new sources":        {48, true, time.Second},
		"new destinations":   {48, false, time.Second},
		"known sources":      {140, true, 70 * time.Second},
		"known destinations": {140, false, 70 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 3+test.slowCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				const fastSourceID, idleSourceID, idleDestinationID = 1, 2, 3
				large, small := c.addFile(1, 8*peerwrite.PartBytes, fastSourceID), c.addFile(2, 50_000, idleSourceID)
				ctx, cancel := context.WithCancel(t.Context())
				var jobs sync.WaitGroup
				for index, peer := range c.peers[idleDestinationID:] {
					peerID := uint64(idleDestinationID + 1 + index)
					if test.areSources {
						peer.setCopy(large.id, c.peers[fastSourceID-1].getCopy(large.id))
						peer.uplink.Store(wire.PartSize / 30)
						jobs.Go(func() { copyTestFiles(ctx, g, peerID, 0, large) })
					} else {
						peer.downlink.Store(wire.PartSize / 30)
						jobs.Go(func() { copyTestFiles(ctx, g, fastSourceID, peerID, large) })
					}
				}
				time.Sleep(test.warmUp)
				if start := time.Now(); !copyTestFiles(ctx, g, idleSourceID, idleDestinationID, small) || time.Since(start) > time.Second {
					t.Errorf("the copy between the idle peers failed or took %v; expected at most 1 s", time.Since(start))
				}
				cancel()
				jobs.Wait()
				time.Sleep(time.Minute) // The mocks' messages in progress end.
			})
		})
	}
}

func TestSlowDestinationGetsPhotoBesideVideo(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const videoPartCount, partTime = 40, 8 * time.Second
		c.peers[1].downlink.Store(wire.PartSize / 8)
		video, photo := c.addFile(1, videoPartCount*peerwrite.PartBytes, 1), c.addFile(2, 2*peerwrite.PartBytes, 1)
		var jobs sync.WaitGroup
		jobs.Go(func() {
			if !copyTestFiles(t.Context(), g, 1, 2, video) {
				t.Error("the video was not copied")
			}
		})
		time.Sleep(3 * partTime) // The clock is virtual.
		ctx, cancel := context.WithTimeout(t.Context(), videoPartCount*partTime*3/4)
		defer cancel()
		if !copyTestFiles(ctx, g, 1, 2, photo) {
			t.Error("the photo waited for the video")
		}
		jobs.Wait()
		time.Sleep(10 * time.Minute) // The mock's messages in progress end.
	})
}

func TestSlowDestinationGetsNoRepeatedParts(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const fileCount, partCount = 12, 3
		c.peers[1].downlink.Store(wire.PartSize / 8)
		ctx, cancel := context.WithTimeout(t.Context(), fileCount*partCount*10*time.Second)
		defer cancel()
		var jobs sync.WaitGroup
		for seed := range uint64(fileCount) {
			file := c.addFile(seed, partCount*peerwrite.PartBytes, 1)
			jobs.Go(func() {
				if !copyTestFiles(ctx, g, 1, 2, file) {
					t.Errorf("file %d was not copied in 125%% of the link's time", seed)
				}
			})
		}
		if jobs.Wait(); c.peers[1].appendCount.Load() != fileCount*partCount {
			t.Errorf("the peer got %d parts; expected %d", c.peers[1].appendCount.Load(), fileCount*partCount)
		}
		time.Sleep(10 * time.Minute) // The mock's messages in progress end.
	})
}

func TestVerificationOfLargeFileKeepsToItsRate(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const partCount, partSeconds = 11, 4
		file, start := c.addFile(1, partCount*peerwrite.PartBytes, 1), time.Now()
		response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
			VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1}, MaxBytesPerSecond: wire.PartSize / partSeconds,
		})
		if expected := (partCount - 1) * partSeconds * time.Second; err != nil || response.Failure != "" || time.Since(start).Round(time.Second) != expected {
			t.Errorf("the verification returned %v, %v after %v; expected %v", response, err, time.Since(start), expected)
		}
	})
}
