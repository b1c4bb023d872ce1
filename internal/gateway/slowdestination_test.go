package gateway

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestOnlySlowDestinationIsAbandoned(t *testing.T) {
	const slowRate, fastRate = wire.PartSize / 8, wire.PartSize / 2
	for name, test := range map[string]struct {
		uplink, downlink               int64
		mayAbandon, expectsAbandonment bool
	}{
		"slow destination":     {0, slowRate, true, true},
		"only destination":     {0, slowRate, false, false},
		"ordinary destination": {0, fastRate, true, false},
		"slow source":          {slowRate, 0, true, false},
		"both slow":            {slowRate, slowRate, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 20*partBytes, 1)
				c.peers[0].uplink.Store(test.uplink)
				c.peers[1].downlink.Store(test.downlink)
				start := time.Now()
				response, err := g.copyFiles(t.Context(), &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1}, DestinationPeerId: 2,
					AbandonsSlowDestination: test.mayAbandon,
				})
				duration := time.Since(start)
				if err != nil || response.IsDestinationFull != test.expectsAbandonment || (response.Failure != "") != test.expectsAbandonment ||
					(duration < 35*time.Second) != test.expectsAbandonment {
					t.Errorf("the request returned %v, %v after %v; expected abandonment: %t", response, err, duration, test.expectsAbandonment)
				}
				time.Sleep(10 * time.Minute) // The mock's messages in progress end. The clock is virtual.
			})
		})
	}
}
