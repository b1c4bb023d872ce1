package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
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
