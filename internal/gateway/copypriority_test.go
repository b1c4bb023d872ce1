package gateway

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOnlyRepairOfLastReachableCopyHasDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		sourcePeerIDs []uint64
		isUrgent      bool
		expectedMs    int64
	}{
		"last copy":   {[]uint64{1}, true, link.EarliestDeadline.Milliseconds()},
		"two sources": {[]uint64{1, 2}, true, 0},
		"not at risk": {[]uint64{1}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 1000, 1, 2)
				response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, SourcePeerIds: test.sourcePeerIDs, DestinationPeerId: 3, Files: []*wire.FileEntry{file.entry}, IsUrgent: test.isUrgent,
				})
				if actualMs := int64(c.peers[0].lastDeadlineMs.Load()); err != nil || response.Failure != "" || actualMs != test.expectedMs {
					t.Errorf("the copy returned %v, %v after a read with deadline_ms %d; expected %d", response, err, actualMs, test.expectedMs)
				}
			})
		})
	}
}
