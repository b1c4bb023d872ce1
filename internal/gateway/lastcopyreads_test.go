package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDownloadProgressesWhileItsHolderSendsLastCopies(t *testing.T) {
	var symptom error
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
			symptom = fmt.Errorf("a read of %d bytes with a timeout of %v returned: %w", fileBytes, readTimeout, err)
		}
	})
	testutil.ExpectFailure(t, "repairs of last copies starve clients' reads from their holder", symptom)
}
