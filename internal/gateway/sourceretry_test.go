package gateway

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/replicate"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLargeCopyContinuesAfterSourcesReconnect(t *testing.T) {
	for name, sourceIDs := range map[string][]uint64{"one source": {1}, "two sources": {1, 2}, "first source lacks the file": {4, 1}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 24*peerwrite.PartBytes, 1, 2)
				c.peers[0].uplink.Store(wire.PartSize / 2)
				c.peers[1].uplink.Store(wire.PartSize / 2)
				ctx, cancel := context.WithCancel(t.Context())
				var faults sync.WaitGroup
				faults.Go(func() {
					for step := 0; syncutil.Sleep(ctx, 10*time.Second); step++ {
						c.peers[step%2].isStopped.Store(true)
						time.Sleep(5 * time.Second)
						c.peers[step%2].isStopped.Store(false)
					}
				})
				response, err := g.copier.CopyFiles(ctx, &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, SourcePeerIds: sourceIDs, DestinationPeerId: 3, Files: []*wire.FileEntry{file.entry},
				})
				cancel()
				faults.Wait()
				if err != nil || response.TransferredBytes != file.entry.SealedSize || !bytes.Equal(c.peers[2].getCopy(file.id), c.peers[0].getCopy(file.id)) {
					t.Errorf("the copy returned %v, %v; expected a complete copy from %d bytes", response, err, file.entry.SealedSize)
				}
			})
		})
	}
}

func TestWaitForSourceIsBoundedAndHoldsNoBuffer(t *testing.T) {
	for name, test := range map[string]struct {
		partCount         int
		destinationID     uint64
		stopTime, maxWait time.Duration
		delaysActivation  bool
	}{
		"long transfer":     {40, 2, 100 * time.Second, replicate.MaxSourceWait, false},
		"staged files":      {40, 2, 100 * time.Second, 0, true},
		"short transfer":    {12, 2, 10 * time.Second, 20 * time.Second, false},
		"no delivered part": {12, 2, 0, 0, false},
		"verification":      {20, 0, 30 * time.Second, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				// The mock finishes the reads that began before it stopped.
				const drainTime = 10 * time.Second
				file := c.addFile(1, test.partCount*peerwrite.PartBytes, 1)
				c.peers[0].uplink.Store(wire.PartSize / 3)
				c.peers[0].isStopped.Store(test.stopTime == 0)
				var job sync.WaitGroup
				defer job.Wait()
				job.Go(func() {
					start, limit := time.Now(), test.stopTime+drainTime+test.maxWait
					response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
						VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: test.destinationID,
						Files: []*wire.FileEntry{file.entry}, AbandonsSlowDestination: test.destinationID != 0, DelaysActivation: test.delaysActivation,
					})
					if err != nil || response.Failure == "" || response.IsDestinationFull || time.Since(start) > limit {
						t.Errorf("the copy returned %v, %v after %v; expected the source's failure within %v", response, err, time.Since(start), limit)
					}
				})
				time.Sleep(test.stopTime)
				c.peers[0].isStopped.Store(true)
				time.Sleep(drainTime)
				if g.copier.GetBufferedBytes() > 0 {
					t.Fatal("a part that waits for its source holds a buffer")
				}
			})
		})
	}
}

func TestLargeCopyContinuesAfterLongAbsenceOfSource(t *testing.T) {
	var symptom error
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 24*peerwrite.PartBytes, 1)
		c.peers[0].uplink.Store(wire.PartSize / 2)
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, Files: []*wire.FileEntry{file.entry}}
		time.AfterFunc(24*time.Second, func() { c.peers[0].isStopped.Store(true) })
		if first, err := g.copier.CopyFiles(t.Context(), request); err != nil || first.Failure == "" || first.TransferredBytes == 0 {
			t.Fatalf("the first copy returned %v, %v; expected a failure after some parts", first, err)
		}
		c.peers[0].isStopped.Store(false)
		second, err := g.copier.CopyFiles(t.Context(), request)
		if err != nil || second.Failure != "" {
			t.Fatalf("the second copy returned %v, %v; expected success", second, err)
		}
		if second.TransferredBytes >= file.entry.SealedSize {
			symptom = fmt.Errorf("the second copy transferred all %d bytes", second.TransferredBytes)
		}
	})
	testutil.RequireNoError(t, symptom)
}

// checkInterruptedCopy returns an error if a large file's copy restarts after interrupt, which runs halfway through it.
// cancelRequest ends the first request. If that fails, the gateway that interrupt returns receives it again.
func checkInterruptedCopy(t *testing.T, delaysActivation bool, interrupt func(t *testing.T, c *mockCluster, g *Gateway, cancelRequest func()) *Gateway) (symptom error) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 24*peerwrite.PartBytes, 1)
		c.peers[0].uplink.Store(wire.PartSize / 2)
		request := &wire.CopyFilesRequest{
			VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, Files: []*wire.FileEntry{file.entry},
			Staged: delaysActivation, DelaysActivation: delaysActivation,
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var response *wire.CopyFilesResponse
		var err error
		var job sync.WaitGroup
		job.Go(func() { response, err = g.copier.CopyFiles(ctx, request) })
		time.Sleep(25 * time.Second)
		deliveredCount := c.peers[1].appendCount.Load()
		nextGateway := interrupt(t, c, g, cancel)
		job.Wait()
		if err != nil || deliveredCount == 0 {
			t.Fatalf("the first copy returned %v, and %d appends preceded the interruption; expected a response and some appends", err, deliveredCount)
		}
		if response.Failure != "" {
			if response, err = nextGateway.copier.CopyFiles(t.Context(), request); response.GetTransferredBytes() >= file.entry.SealedSize {
				symptom = fmt.Errorf("the second copy transferred all %d bytes", response.TransferredBytes)
			}
		}
		if err != nil || response.Failure != "" || !bytes.Equal(c.peers[1].getCopy(file.id), c.peers[0].getCopy(file.id)) {
			t.Fatalf("the last copy returned %v, %v; expected a complete copy", response, err)
		}
	})
	return symptom
}

// disconnectBriefly outlasts the reads in progress, which the mock finishes within 6 s, so the copy's next call fails.
func disconnectBriefly(peer *mockPeer) {
	peer.isStopped.Store(true)
	time.Sleep(12 * time.Second)
	peer.isStopped.Store(false)
}

func TestLargeCopyAfterStagedFilesContinuesAfterSourceReconnects(t *testing.T) {
	disconnectSource := func(_ *testing.T, c *mockCluster, g *Gateway, _ func()) *Gateway {
		disconnectBriefly(c.peers[0])
		return g
	}
	t.Run("no staged files", func(t *testing.T) { testutil.RequireNoError(t, checkInterruptedCopy(t, false, disconnectSource)) })
	t.Run("staged files", func(t *testing.T) {
		testutil.RequireNoError(t, checkInterruptedCopy(t, true, disconnectSource))
	})
}

func TestLargeCopyContinuesAfterInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(*testing.T, *mockCluster, *Gateway, func()) *Gateway{
		"destination disconnects": func(_ *testing.T, c *mockCluster, g *Gateway, _ func()) *Gateway {
			disconnectBriefly(c.peers[1])
			return g
		},
		// The end of a leader's term cancels its requests.
		"leader changes": func(_ *testing.T, _ *mockCluster, g *Gateway, cancelRequest func()) *Gateway {
			cancelRequest()
			return g
		},
		"gateway changes": func(t *testing.T, c *mockCluster, g *Gateway, _ func()) *Gateway {
			g.Close()
			return c.startGateway(t, withoutCache)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RequireNoError(t, checkInterruptedCopy(t, false, interrupt))
		})
	}
}
