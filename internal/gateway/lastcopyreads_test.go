package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A file takes 16 s of its holder's uplink. The clock is virtual.
const backlogUplinkBytesPerSecond, backlogFileBytes = 1_000_000, 16_000_000

// startLastCopies has peer 1 send a backlog of last copies. waitForBacklog returns its share of the uplink.
func startLastCopies(t *testing.T, c *mockCluster, g *Gateway, fileCount uint64) (waitForBacklog func() float64) {
	c.peers[0].uplink.Store(backlogUplinkBytesPerSecond)
	var repairs sync.WaitGroup
	start, durations := time.Now(), make([]time.Duration, fileCount)
	for index := range fileCount {
		request := &wire.CopyFilesRequest{
			VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, IsUrgent: true, IsLastCopy: true,
			Files: []*wire.FileEntry{c.addFile(2+index, backlogFileBytes, 1).entry},
		}
		repairs.Go(func() {
			response, err := g.copier.CopyFiles(t.Context(), request)
			for err == nil && response.IsDeferred {
				response, err = g.copier.CopyFiles(t.Context(), request)
			}
			if durations[index] = time.Since(start); err != nil || response.Failure != "" {
				t.Errorf("CopyFiles returned %v, %v; expected no failure", response, err)
			}
		})
	}
	return func() float64 {
		repairs.Wait()
		time.Sleep(time.Minute) // The mock link cannot cancel a message that has started.
		return float64(fileCount*backlogFileBytes) / backlogUplinkBytesPerSecond / slices.Max(durations).Seconds()
	}
}

func TestDownloadProgressesWhileItsHolderSendsLastCopies(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// A file of up to 8 MiB would be read with the priority of a photo. This one needs 9 s of the uplink, and the backlog 160 s.
		const fileBytes, readTimeout = 9_000_000, 100 * time.Second
		file := c.addFile(1, fileBytes, 1)
		waitForBacklog := startLastCopies(t, c, g, 10)
		defer waitForBacklog()
		time.Sleep(time.Second)
		readContext, cancelRead := context.WithTimeout(t.Context(), readTimeout)
		defer cancelRead()
		if _, err := readRange(readContext, g, file, 0, -1); err != nil {
			t.Errorf("a read of %d bytes with a timeout of %v returned %v", fileBytes, readTimeout, err)
		}
	})
}

func TestLastCopiesFillUplinkWithoutDownloads(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const minShare = 0.97
		if share := startLastCopies(t, c, g, 3)(); share < minShare {
			t.Errorf("the last copies got %.3f of the uplink; expected at least %v", share, minShare)
		}
	})
}
