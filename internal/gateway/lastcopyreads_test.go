package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The mock peers have no reserved share, like those of earlier releases. Package link tests that share.
func TestDownloadProgressesWhileItsHolderSendsLastCopies(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The download needs 16 s of the uplink, and the backlog 160 s. The clock is virtual.
		const uplinkBytesPerSecond, fileBytes, backlogCount, readTimeout = 1_000_000, 16_000_000, 10, 100 * time.Second
		file := c.addFile(1, fileBytes, 1)
		c.peers[0].uplink.Store(uplinkBytesPerSecond)
		repairContext, cancelRepairs := context.WithCancel(t.Context())
		var repairs sync.WaitGroup
		defer time.Sleep(time.Minute) // The mock link cannot cancel a message that has started.
		defer repairs.Wait()
		defer cancelRepairs()
		for seed := range uint64(backlogCount) {
			request := &wire.CopyFilesRequest{
				VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, IsUrgent: true, IsLastCopy: true,
				Files: []*wire.FileEntry{c.addFile(2+seed, fileBytes, 1).entry},
			}
			repairs.Go(func() {
				for repairContext.Err() == nil {
					response, err := g.copier.CopyFiles(repairContext, request)
					if repairContext.Err() == nil && (err != nil || !response.IsDeferred) {
						if err != nil || response.Failure != "" {
							t.Errorf("CopyFiles returned %v, %v; expected no failure", response, err)
						}
						return
					}
				}
			})
		}
		time.Sleep(time.Second)
		readContext, cancelRead := context.WithTimeout(t.Context(), readTimeout)
		defer cancelRead()
		if _, err := readRange(readContext, g, file, 0, -1); err != nil {
			t.Errorf("a read of %d bytes with a timeout of %v returned: %v", fileBytes, readTimeout, err)
		}
	})
}

func TestLastCopiesKeepTheirShareBesideReaders(t *testing.T) {
	const fileCount, fileBytes = 20, 1_000_000
	for _, uplinkBytesPerSecond := range []int64{250_000, 2_500_000} {
		for readerCount, minShare := range map[int]float64{0: 0.97, 8: 0.7} {
			checkShares := func(t *testing.T, c *mockCluster, g *Gateway) {
				c.peers[0].uplink.Store(uplinkBytesPerSecond)
				request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, IsUrgent: true, IsLastCopy: true}
				for seed := range uint64(fileCount) {
					request.Files = append(request.Files, c.addFile(1+seed, fileBytes, 1).entry)
				}
				readContext, cancelReads := context.WithCancel(t.Context())
				var readers sync.WaitGroup
				var readCount atomic.Int64
				for seed := range uint64(readerCount) {
					photo := c.addFile(100+seed, 50_000, 1)
					readers.Go(func() {
						for ; readContext.Err() == nil; time.Sleep(time.Millisecond) {
							if _, err := readRange(readContext, g, photo, 0, -1); err == nil {
								readCount.Add(1)
							}
						}
					})
				}
				time.Sleep(time.Second) // The clock is virtual.
				start, initialReadCount := time.Now(), readCount.Load()
				response, err := g.copier.CopyFiles(t.Context(), request)
				share := fileCount * fileBytes / time.Since(start).Seconds() / float64(uplinkBytesPerSecond)
				if err != nil || response.Failure != "" || share < minShare || readerCount > 0 && readCount.Load()-initialReadCount < 40 {
					t.Errorf("at %d bytes/s, CopyFiles returned %v, %v with %.2f of the uplink, while %d readers got %d photos",
						uplinkBytesPerSecond, response, err, share, readerCount, readCount.Load()-initialReadCount)
				}
				cancelReads()
				readers.Wait()
				time.Sleep(time.Minute) // The mock link cannot cancel a message that has started.
			}
			t.Run(fmt.Sprint(uplinkBytesPerSecond, readerCount), func(t *testing.T) { runSimulation(t, 2, withoutCache, checkShares) })
		}
	}
}
