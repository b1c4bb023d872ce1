package shardleader

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A volume of batchFileCount files of batchFileSize is copied in three batches, each of which takes batchTime.
	batchFileCount, batchFileSize = 6, maxBatchBytes / 2
	batchedVolumeBytes            = batchFileCount * batchFileSize
	batchTime                     = 400 * time.Millisecond
)

// uploadBatchedVolume returns the files of one volume, and its holders.
func (s *simulation) uploadBatchedVolume() (files []*simulatedFile, holderIDs []uint64) {
	s.stopLeader()
	s.settings.MaxVolumeBytes = 2 * batchedVolumeBytes
	s.startLeader()
	// The size limit of a volume grows with the stored bytes.
	filler := s.uploadFiles(1, 1<<40)[0]
	time.Sleep(time.Second)
	files = s.uploadFiles(batchFileCount, batchFileSize)
	s.require(s.deleteFile(filler))
	// An audit begins at each sweep. One that found a lost file before the inventories would give that file a repair of its own.
	time.Sleep(policyHour + sweepInterval/2)
	if slices.ContainsFunc(files, func(file *simulatedFile) bool { return file.volumeID != files[0].volumeID }) {
		s.t.Fatal("the files are in several volumes")
	}
	s.editPeers(func(peer *mockPeer) { peer.uplink = int64(maxBatchBytes / (batchTime - mockBatchTime).Seconds()) }, s.ListOnlinePeers()...)
	return files, s.listDiskCopies(files[0])
}

func (s *simulation) getSentBytes() (byteCount int64) {
	s.withLock(func() { byteCount = s.sentBytes })
	return byteCount
}

// waitForSharedBatch returns the destinations of the next request that has several, when it begins.
func (s *simulation) waitForSharedBatch() (peerIDs []uint64) {
	s.t.Helper()
	requests := make(chan *wire.CopyFilesRequest, 1)
	s.withLock(func() {
		s.onBatch = func(request *wire.CopyFilesRequest) {
			if len(request.ExtraDestinations) > 0 {
				requests <- request
				s.onBatch = nil
			}
		}
	})
	select {
	case request := <-requests:
		peerIDs = append(peerIDs, request.DestinationPeerId)
		for _, extra := range request.ExtraDestinations {
			peerIDs = append(peerIDs, extra.PeerId)
		}
	case <-time.After(policyDay):
		s.t.Fatal("no request had extra destinations")
	}
	return peerIDs
}

func (s *simulation) requireCopyCount(expected int, files ...*simulatedFile) {
	s.t.Helper()
	for _, file := range files {
		if copies := s.listReadableCopies(file); len(copies) != expected {
			s.t.Fatalf("generation %d is readable on %v; expected %d peers", file.generation, copies, expected)
		}
	}
}

func (s *simulation) countStagedPacks() (count int) {
	s.withLock(func() {
		for _, peer := range s.peers {
			for _, pack := range peer.packs {
				count += len(pack.staged)
			}
		}
	})
	return count
}

func TestOneReadRestoresFloor(t *testing.T) {
	for ignoresExtras, expectedReadCount := range map[bool]int64{false: 1, true: 3} {
		t.Run(fmt.Sprint("earlier gateway ", ignoresExtras), func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				files, holderIDs := s.uploadBatchedVolume()
				s.withLock(func() { s.ignoresExtraDestinations = ignoresExtras })
				s.loseCopies(true, holderIDs[:5]...)
				time.Sleep(policyDay)
				s.requireCopyCount(6, files...)
				s.requireAccurateCatalog(files...)
				sentBytes, recordedBytes := s.getSentBytes(), s.group.shard.GetMeta().RepairBytes
				if expected := expectedReadCount * batchedVolumeBytes; sentBytes != expected || recordedBytes != expected || s.countStagedPacks() > 0 {
					t.Errorf("sources sent %d bytes, %d are on record, and %d packs are staged; expected %d, the same and none",
						sentBytes, recordedBytes, s.countStagedPacks(), expected)
				}
			})
		})
	}
}

func TestSharedTransferEndsAtFloorWhenHolderReturns(t *testing.T) {
	// The holder returns during each batch, and around the activations.
	for delay := batchTime / 2; delay < 4*batchTime; delay += batchTime / 2 {
		t.Run(delay.String(), func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				files, holderIDs := s.uploadBatchedVolume()
				s.setOnline(false, holderIDs[0])
				s.loseCopies(true, holderIDs[1:5]...)
				if destinationIDs := s.waitForSharedBatch(); len(destinationIDs) != 3 {
					t.Fatalf("the destinations are %v; expected three", destinationIDs)
				}
				time.Sleep(delay)
				expected := max(6, len(s.listReadableCopies(files[0]))+1)
				s.setOnline(true, holderIDs[0])
				time.Sleep(policyDay)
				if delay != 3*batchTime { // The leader cannot see a return at the instant of its activations.
					s.requireCopyCount(expected, files...)
				}
				s.requireAccurateCatalog(files...)
			})
		})
	}
}

func TestFaultyDestinationDoesNotDelayTheOthers(t *testing.T) {
	for name, injectFault := range map[string]func(*mockPeer){
		"slow":     func(peer *mockPeer) { peer.downlink = 1000 },
		"offline":  func(peer *mockPeer) { peer.isOnline, peer.lastSeen = false, time.Now() },
		"full":     func(peer *mockPeer) { peer.isFull = true },
		"refusing": func(peer *mockPeer) { peer.refusesWrites = true },
		"no activation": func(peer *mockPeer) {
			peer.blockedMethods = []uint16{wire.Activate.ID}
		},
	} {
		for faultyIndex := range 2 {
			t.Run(fmt.Sprint(name, " ", faultyIndex), func(t *testing.T) {
				runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
					files, holderIDs := s.uploadBatchedVolume()
					s.loseCopies(true, holderIDs[:5]...)
					destinationIDs := s.waitForSharedBatch()
					time.Sleep(batchTime / 2)
					s.editPeers(injectFault, destinationIDs[faultyIndex])
					time.Sleep(3*batchTime + mockMaxLag)
					for _, peerID := range slices.Delete(destinationIDs, faultyIndex, faultyIndex+1) {
						if copies := s.listReadableCopies(files[batchFileCount-1]); !slices.Contains(copies, peerID) {
							t.Errorf("the last file is on %v; expected it on destination %d", copies, peerID)
						}
					}
					time.Sleep(10 * policyDay)
					s.requireCopyCount(6, files...)
				})
			})
		}
	}
}

func TestLeaderStartsOnlyWhatGatewaysCanCarry(t *testing.T) {
	const capacity = 3
	runSimulation(t, layout{40, 20, 8, 4}, func(s *simulation) {
		s.stopLeader()
		s.configureTerm = func(_ context.Context, config *Config) { config.GetTransferCapacity = func() int { return capacity } }
		s.startLeader()
		files := s.uploadFiles(30, volumeFileSize)
		time.Sleep(policyHour)
		atRisk := files[len(files)-1]
		var startTimes []time.Time
		var volumeIDs []uint64
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				if !slices.Contains(volumeIDs, request.VolumeId) {
					startTimes, volumeIDs = append(startTimes, time.Now()), append(volumeIDs, request.VolumeId)
				}
			}
		})
		s.stopLeader()
		for _, file := range files {
			s.loseFile(true, file, s.listDiskCopies(file)[:3]...)
		}
		s.loseFile(true, atRisk, s.listDiskCopies(atRisk)[:3]...)
		s.startLeader()
		time.Sleep(policyDay)
		s.requireReadable(6, files...)
		s.withLock(func() {
			// The volume at risk has a budget of its own.
			for index := capacity + 1; index < len(startTimes); index++ {
				if startTimes[index].Sub(startTimes[index-capacity-1]) < mockBatchTime {
					t.Fatalf("over %d transfers began within one batch, at %v", capacity+1, startTimes)
				}
			}
			if index := slices.Index(volumeIDs, atRisk.volumeID); index >= 2*capacity {
				t.Errorf("the volume at risk was number %d to be repaired", index)
			}
		})
	})
}
