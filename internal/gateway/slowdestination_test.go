package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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
				file := c.addFile(1, 20*peerwrite.PartBytes, 1)
				c.peers[0].uplink.Store(test.uplink)
				c.peers[1].downlink.Store(test.downlink)
				start := time.Now()
				response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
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

// countAbandonments runs one copy job for each of downlinks at the same time, each to its own destination.
func countAbandonments(t *testing.T, downlinks ...int64) int32 {
	t.Helper()
	var count atomic.Int32
	runSimulation(t, 1+len(downlinks), withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 10*peerwrite.PartBytes, 1)
		var requests sync.WaitGroup
		for index, peer := range c.peers[1:] {
			peer.downlink.Store(downlinks[index])
			requests.Go(func() {
				response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1}, DestinationPeerId: peer.id,
					AbandonsSlowDestination: true,
				})
				if response.GetIsDestinationFull() {
					count.Add(1)
				} else if err != nil || response.Failure != "" {
					t.Errorf("the request for peer %d returned %v, %v", peer.id, response, err)
				}
			})
		}
		requests.Wait()
		time.Sleep(10 * time.Minute) // The mock's messages in progress end. The clock is virtual.
	})
	return count.Load()
}

// Destinations that share the gateway's saturated uplink are all slow.
func TestDestinationsThatShareUplinkAreKept(t *testing.T) {
	const rate = wire.PartSize / 8
	if count := countAbandonments(t, rate, rate, rate); count != 0 {
		t.Errorf("%d of 3 equally slow destinations were abandoned; expected 0", count)
	}
}

func TestDestinationsWithUnequalSharesOfUplinkAreKept(t *testing.T) {
	const rate = wire.PartSize / 8
	if count := countAbandonments(t, rate/2, rate, 3*rate/2); count != 0 {
		t.Errorf("%d of 3 destinations with unequal shares were abandoned; expected 0", count)
	}
}

func TestSlowDestinationBesideAnotherIsAbandoned(t *testing.T) {
	if count := countAbandonments(t, wire.PartSize/64, wire.PartSize/2); count != 1 {
		t.Errorf("%d destinations were abandoned; expected the one with 1/32 of the other's rate", count)
	}
}

func TestSlowDestinationsDoNotExcuseEachOther(t *testing.T) {
	if count := countAbandonments(t, wire.PartSize/64, wire.PartSize/8, 4*wire.PartSize); count != 2 {
		t.Errorf("%d destinations were abandoned; expected both slow ones, after a brief transfer to a fast one", count)
	}
}

func TestDestinationOfSeveralJobsIsJudgedByTheirSum(t *testing.T) {
	const jobCount = 4
	for downlink, expectsAbandonment := range map[int64]bool{wire.PartSize / 2: false, wire.PartSize / 16: true} {
		t.Run(fmt.Sprint(downlink, " bytes per second"), func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				c.peers[1].downlink.Store(downlink)
				var requests sync.WaitGroup
				var abandonedCount atomic.Int32
				for index := range jobCount {
					file := c.addFile(uint64(1+index), 10*peerwrite.PartBytes, 1)
					requests.Go(func() {
						response, _ := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
							VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1}, DestinationPeerId: 2,
							AbandonsSlowDestination: true,
						})
						if response.GetIsDestinationFull() {
							abandonedCount.Add(1)
						}
					})
				}
				if requests.Wait(); (abandonedCount.Load() > 0) != expectsAbandonment {
					t.Errorf("%d jobs were abandoned at %d bytes/s; expected abandonment: %t", abandonedCount.Load(), downlink, expectsAbandonment)
				}
				time.Sleep(10 * time.Minute) // The mock's messages in progress end. The clock is virtual.
			})
		})
	}
}

func TestOlderJobDoesNotHideSlowDestination(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[1].downlink.Store(wire.PartSize / 8)
		copyFile := func(file *wire.FileEntry, mayAbandon bool) *wire.CopyFilesResponse {
			response, _ := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
				VolumeId: mockVolumeID, Files: []*wire.FileEntry{file}, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, AbandonsSlowDestination: mayAbandon,
			})
			return response
		}
		older, later := c.addFile(1, 20*peerwrite.PartBytes, 1), c.addFile(2, 10*peerwrite.PartBytes, 1)
		var requests sync.WaitGroup
		requests.Go(func() { copyFile(older.entry, false) })
		time.Sleep(70 * time.Second) // The clock is virtual.
		if response := copyFile(later.entry, true); !response.GetIsDestinationFull() {
			t.Errorf("the later job returned %v; expected its abandonment", response)
		}
		requests.Wait()
		time.Sleep(10 * time.Minute) // The mock's messages in progress end.
	})
}
