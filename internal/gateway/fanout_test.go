package gateway

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const fanOutUplink = 2_000_000

// makeFanOutRequest adds small and large files to peer 1, and returns their copy to peers 2 to 4.
func makeFanOutRequest(c *mockCluster) (request *wire.CopyFilesRequest, files []testFile, sealedBytes int64) {
	request = &wire.CopyFilesRequest{
		VolumeId: mockVolumeID, SourcePeerIds: []uint64{1}, DestinationPeerId: 2, Staged: true,
		ExtraDestinations: []*wire.ExtraDestination{{PeerId: 3}, {PeerId: 4}},
	}
	for seed, size := range []int{1000, 12 * peerwrite.PartBytes, 300_000, 2*peerwrite.PartBytes + 1, 50_000, 9 * peerwrite.PartBytes} {
		file := c.addFile(uint64(1+seed), size, 1)
		files, request.Files, sealedBytes = append(files, file), append(request.Files, file.entry), sealedBytes+file.entry.SealedSize
	}
	c.peers[0].uplink.Store(fanOutUplink)
	return request, files, sealedBytes
}

// requireExactResults checks each destination's result against its disk, and returns the results.
func requireExactResults(t *testing.T, c *mockCluster, response *wire.CopyFilesResponse, files []testFile) []*wire.CopyFilesResponse {
	t.Helper()
	results := append([]*wire.CopyFilesResponse{response}, response.ExtraResults...)
	for index, result := range results {
		for _, file := range files {
			stored, generation := c.peers[1+index].getCopy(file.id), file.entry.Generation
			if seqset.Set(result.Generations).Contains(generation) && !bytes.Equal(stored, c.peers[0].getCopy(file.id)) ||
				seqset.Set(result.UnsentGenerations).Contains(generation) && stored != nil {
				t.Errorf("destination %d has %d bytes of generation %d, and the result %v", index, len(stored), generation, result)
			}
		}
	}
	return results
}

func TestOneReadReachesSeveralDestinations(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		request, files, sealedBytes := makeFanOutRequest(c)
		// All are faster than the source, but not equally so.
		for index, peer := range c.peers[1:] {
			peer.downlink.Store(int64(index+1) * 3 * fanOutUplink / 2)
		}
		response, err := g.copier.CopyFiles(t.Context(), request)
		if err != nil || len(response.ExtraResults) != 2 {
			t.Fatalf("CopyFiles returned %v, %v; expected three results", response, err)
		}
		for index, result := range requireExactResults(t, c, response, files) {
			if seqset.Set(result.Generations).Count() != int64(len(files)) || result.Failure != "" {
				t.Errorf("destination %d has the result %v; expected every file", index, result)
			}
		}
		if readBytes := c.peers[0].readBytes.Load(); readBytes != sealedBytes || response.TransferredBytes != sealedBytes || g.copier.GetBufferedBytes() != 0 {
			t.Errorf("the source sent %d bytes, transferred_bytes is %d, and %d bytes are buffered; expected %d, the same and 0",
				readBytes, response.TransferredBytes, g.copier.GetBufferedBytes(), sealedBytes)
		}
	})
}

func TestFaultyDestinationDoesNotDelayTheOthers(t *testing.T) {
	refuseAppends := func(code link.Code) func(*mockPeer) {
		return func(peer *mockPeer) {
			wire.Append.Handle(peer.mux, func(context.Context, *wire.AppendRequest) (*wire.AppendResponse, error) {
				return nil, link.Errorf(code, "the append is refused")
			})
		}
	}
	for name, injectFault := range map[string]func(*mockPeer){
		"slow":    func(peer *mockPeer) { peer.downlink.Store(fanOutUplink / 10) },
		"stopped": func(peer *mockPeer) { peer.isStopped.Store(true) },
		"full":    refuseAppends(link.CodeFull),
		"failing": refuseAppends(link.CodeInternal),
		"hung": func(peer *mockPeer) {
			wire.Append.Handle(peer.mux, func(ctx context.Context, _ *wire.AppendRequest) (*wire.AppendResponse, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		},
	} {
		for faultyIndex := range 2 {
			for isLastCopy, maxDelay := range map[bool]time.Duration{false: 8 * time.Second, true: 2 * time.Second} {
				checkOthers := func(t *testing.T, c *mockCluster, g *Gateway) {
					request, files, sealedBytes := makeFanOutRequest(c)
					request.IsUrgent, request.IsLastCopy = isLastCopy, isLastCopy
					injectFault(c.peers[1+faultyIndex])
					start := time.Now() // The clock is virtual.
					response, err := g.copier.CopyFiles(t.Context(), request)
					if delay := time.Since(start) - time.Duration(sealedBytes)*time.Second/fanOutUplink; err != nil || delay > maxDelay {
						t.Fatalf("CopyFiles returned %v after a delay of %v; expected at most %v", err, delay, maxDelay)
					}
					for index, result := range requireExactResults(t, c, response, files) {
						isComplete, isFaulty := seqset.Set(result.Generations).Count() == int64(len(files)), index == faultyIndex
						if isComplete == isFaulty || result.Failure != "" != isFaulty || result.IsDestinationFull != (isFaulty && name == "full") ||
							result.IsLagging != (isFaulty && (name == "slow" || name == "hung")) {
							t.Errorf("destination %d has the result %v", index, result)
						}
					}
					time.Sleep(time.Minute) // The mocks' messages in progress end.
				}
				t.Run(fmt.Sprint(name, " ", faultyIndex, isLastCopy), func(t *testing.T) { runSimulation(t, 4, withoutCache, checkOthers) })
			}
		}
	}
}

func TestEquallySlowDestinationsAreKept(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		request, files, _ := makeFanOutRequest(c)
		for index, peer := range c.peers[1:] {
			peer.downlink.Store(int64(index+10) * fanOutUplink / 50)
		}
		response, err := g.copier.CopyFiles(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		for index, result := range requireExactResults(t, c, response, files) {
			if result.Failure != "" {
				t.Errorf("destination %d failed: %s", index, result.Failure)
			}
		}
	})
}

func TestCopyFilesRejectsInvalidExtraDestinations(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for _, peerIDs := range [][3]uint64{{2, 2, 3}, {2, 3, 3}, {2, 0, 3}, {0, 3, 4}} {
			request, _, _ := makeFanOutRequest(c)
			request.DestinationPeerId, request.ExtraDestinations[0].PeerId, request.ExtraDestinations[1].PeerId = peerIDs[0], peerIDs[1], peerIDs[2]
			if _, err := g.copier.CopyFiles(t.Context(), request); link.GetCode(err) != link.CodeInvalid {
				t.Errorf("the destinations %v gave %v; expected CodeInvalid", peerIDs, err)
			}
		}
	})
}

// A part that held its buffer while it waited for another destination's admission would stop these jobs.
func TestJobsWithSharedDestinationsEndInFullBuffers(t *testing.T) {
	const sourceCount, destinationCount = 40, 5
	runSimulation(t, sourceCount+destinationCount, Config{RepairBufferBytes: 1}, func(t *testing.T, c *mockCluster, g *Gateway) {
		var jobs sync.WaitGroup
		for index := range uint64(sourceCount) {
			file := c.addFile(1+index, 3*peerwrite.PartBytes, 1+index)
			c.peers[index].uplink.Store(fanOutUplink)
			jobs.Go(func() {
				getDestinationID := func(offset uint64) uint64 { return sourceCount + 1 + (index+offset)%destinationCount }
				response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{1 + index}, DestinationPeerId: getDestinationID(0),
					ExtraDestinations: []*wire.ExtraDestination{{PeerId: getDestinationID(1)}, {PeerId: getDestinationID(3)}},
				})
				if err != nil || response.Failure+response.ExtraResults[0].Failure+response.ExtraResults[1].Failure != "" {
					t.Errorf("job %d returned %v, %v; expected no failure", index, response, err)
				}
			})
		}
		jobs.Wait()
	})
}

// Each destination's reservations here belong to parts that wait for busy sources.
func TestDestinationOfManyJobsDoesNotLag(t *testing.T) {
	const sourceCount, jobCount = 3, 24
	runSimulation(t, sourceCount+1+jobCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var jobs sync.WaitGroup
		for index := range uint64(jobCount) {
			sourceID := 1 + index%sourceCount
			file := c.addFile(1+index, 3*peerwrite.PartBytes, sourceID)
			c.peers[sourceID-1].uplink.Store(fanOutUplink / 4)
			jobs.Go(func() {
				response, err := g.copier.CopyFiles(t.Context(), &wire.CopyFilesRequest{
					VolumeId: mockVolumeID, Files: []*wire.FileEntry{file.entry}, SourcePeerIds: []uint64{sourceID}, DestinationPeerId: sourceCount + 1,
					ExtraDestinations: []*wire.ExtraDestination{{PeerId: sourceCount + 2 + index}},
				})
				if err != nil || response.Failure+response.ExtraResults[0].Failure != "" {
					t.Errorf("job %d returned %v, %v; expected no failure", index, response, err)
				}
			})
		}
		jobs.Wait()
	})
}
