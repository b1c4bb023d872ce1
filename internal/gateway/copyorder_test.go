package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/replicate"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSlowDestinationGetsFileBesideSmallerOnes(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const smallFileCount, partTime = 70, 8 * time.Second
		c.peers[1].downlink.Store(wire.PartSize / 8)
		var smallFiles []testFile
		for index := range uint64(smallFileCount) {
			smallFiles = append(smallFiles, c.addFile(2+index, peerwrite.PartBytes*9/10, 1))
		}
		file := c.addFile(1, 2*peerwrite.PartBytes, 1)
		var jobs sync.WaitGroup
		jobs.Go(func() {
			if !copyTestFiles(t.Context(), g, 1, 2, smallFiles...) {
				t.Error("the small files were not copied")
			}
		})
		time.Sleep(3 * partTime) // The clock is virtual.
		ctx, cancel := context.WithTimeout(t.Context(), smallFileCount*partTime/2)
		defer cancel()
		repair := &wire.CopyFilesRequest{VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, IsUrgent: true}
		if response, err := g.copier.CopyFiles(ctx, repair); err != nil || response.Failure != "" {
			t.Errorf("the urgent file waited for the smaller ones: %v, %v", response, err)
		}
		jobs.Wait()
		time.Sleep(10 * time.Minute) // The mock's messages in progress end.
	})
}

// copyWithUrgency copies one file, and returns nil if the gateway fails.
func copyWithUrgency(ctx context.Context, g *Gateway, file testFile, destinationID uint64, isLastCopy bool, sourceIDs ...uint64) *wire.CopyFilesResponse {
	response, _ := g.copier.CopyFiles(ctx, &wire.CopyFilesRequest{
		VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: sourceIDs, DestinationPeerId: destinationID,
		IsUrgent: isLastCopy || len(sourceIDs) > 1, IsLastCopy: isLastCopy, IsDeferrable: true,
	})
	return response
}

func TestSourceSendsLastCopiesFirstAndOneAtATime(t *testing.T) {
	const lastCopyCount, otherCount, partCount, partTime = 6, 12, 3, 5 * time.Second
	runSimulation(t, 2+lastCopyCount+otherCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].uplink.Store(wire.PartSize / int64(partTime/time.Second))
		ctx, cancel := context.WithCancel(t.Context())
		var others, lastCopies sync.WaitGroup
		for index := range uint64(otherCount) {
			file := c.addFile(100+index, partCount*peerwrite.PartBytes, 1, 2)
			others.Go(func() { copyWithUrgency(ctx, g, file, 3+lastCopyCount+index, false, []uint64{1, 2}[:1+index%2]...) })
		}
		time.Sleep(time.Second) // The clock is virtual.
		var copiedCount atomic.Int64
		for index := range uint64(lastCopyCount) {
			file := c.addFile(index, partCount*peerwrite.PartBytes, 1)
			lastCopies.Go(func() {
				response := copyWithUrgency(ctx, g, file, 3+index, true, 1)
				for response.GetIsDeferred() {
					response = copyWithUrgency(ctx, g, file, 3+index, true, 1)
				}
				if len(response.GetGenerations()) > 0 {
					copiedCount.Add(1)
				}
			})
		}
		// The margin covers the part that was being sent, and one of a file that begins between two others.
		time.Sleep(2*partTime + partTime/2)
		for expected := int64(1); expected <= lastCopyCount; expected++ {
			if time.Sleep(partCount * partTime); copiedCount.Load() < expected {
				t.Errorf("%d last copies are saved in the time for %d", copiedCount.Load(), expected)
			}
		}
		cancel()
		others.Wait()
		lastCopies.Wait()
		time.Sleep(10 * time.Minute) // The mock's messages in progress end.
	})
}

func TestRequestBehindLastCopyIsDeferredAndUnsent(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].uplink.Store(wire.PartSize / 5)
		video, photo := c.addFile(1, 20*peerwrite.PartBytes, 1), c.addFile(2, 1000, 1)
		var jobs sync.WaitGroup
		jobs.Go(func() {
			if response := copyWithUrgency(t.Context(), g, video, 2, true, 1); len(response.GetGenerations()) == 0 {
				t.Errorf("the last copy returned %v", response)
			}
		})
		time.Sleep(time.Second) // The clock is virtual.
		start := time.Now()
		response := copyWithUrgency(t.Context(), g, photo, 3, false, 1)
		if !response.GetIsDeferred() || len(response.GetUnsentGenerations()) == 0 || time.Since(start) != replicate.MaxQueueTime {
			t.Errorf("the routine request returned %v after %v; expected an unsent file and is_deferred after %v", response, time.Since(start), replicate.MaxQueueTime)
		}
		jobs.Wait()
	})
}
