package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestShortAbsencesDoNotRestartRepairEachTime(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		file := s.uploadFiles(1, largeFileSize)[0]
		time.Sleep(policyHour)
		holderIDs := s.listDiskCopies(file)
		s.loseCopies(true, holderIDs[:2]...)
		time.Sleep(policyHour)
		s.editPeers(func(peer *mockPeer) { peer.downlink = largeFileSize / int64(largeTransferTime.Seconds()) }, s.ListOnlinePeers()...)
		var destinationIDs []uint64
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				destinationIDs = append(destinationIDs, request.DestinationPeerId)
			}
		})
		for range 30 {
			s.setOnline(false, holderIDs[2])
			time.Sleep(policyHour / 6)
			s.setOnline(true, holderIDs[2])
			time.Sleep(policyHour / 6)
		}
		s.withLock(func() {
			if count := len(destinationIDs); count < 2 || count > 4 || len(slices.Compact(slices.Clone(destinationIDs))) != 1 {
				s.t.Errorf("30 absences in 10 hours started transfers to %v; expected 2 to 4, to the peer that has the parts", destinationIDs)
			}
			s.onBatch = nil
		})
		// The backoff lasts for hours now, but a volume at risk does not wait for it.
		s.editPeers(func(peer *mockPeer) { peer.downlink = 0 }, s.ListOnlinePeers()...)
		s.setOnline(false, holderIDs[2:7]...)
		time.Sleep(policyHour)
		s.requireReadable(3, file)
	})
}

func TestRepairAvoidsPeersThatKeepLosingTheirDisks(t *testing.T) {
	runSimulation(t, layout{16, 16, 8, 4}, func(s *simulation) {
		files, volatileIDs := s.uploadFiles(40, volumeFileSize), s.ListOnlinePeers()[:6]
		for range 4 {
			time.Sleep(policyDay)
			s.loseCopies(true, volatileIDs...)
		}
		time.Sleep(policyDay)
		s.requireReadable(6, files...)
		for index, file := range files {
			if copies := s.listDiskCopies(file); slices.ContainsFunc(copies, func(peerID uint64) bool { return slices.Contains(volatileIDs, peerID) }) {
				s.t.Fatalf("file %d is on %v; expected none of the volatile peers %v", index, copies, volatileIDs)
			}
		}
	})
}

func TestReadBackEndsWhenGatewayReportsTheCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 8, 4}, func(s *simulation) {
		file, err := s.storeFile(nil, largeFileSize, 8)
		s.require(err)
		placement := file.placements[7]
		file.placements = file.placements[:7]
		s.require(s.commitFile(file))
		peerID := s.leader.Load().Shard.GetVolume(file.volumeID).FindPlacement(placement).PeerID
		s.editPeers(func(peer *mockPeer) {
			peer.uplink = largeFileSize / int64(largeTransferTime.Seconds())
			peer.inventoryVersion++
		}, peerID)
		requireReadBacks := func(expected int) {
			time.Sleep(2 * claimCheckInterval)
			runner := s.leader.Load().maintenance.runner
			s.require(runner.inspectState(s.t.Context(), func() {
				if actual := runner.taskCounts[taskReadBack]; actual != expected {
					s.t.Errorf("%d read-backs are running; expected %d", actual, expected)
				}
			}))
		}
		requireReadBacks(1)
		s.reportCopies([]*wire.CopyReport{{Kind: wire.CopyReport_KIND_STORED, VolumeId: file.volumeID, Generation: file.generation, PeerId: peerID, Placement: placement}})
		requireReadBacks(0)
		s.requireAccurateCatalog(file)
	})
}
