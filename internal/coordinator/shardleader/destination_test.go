package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) setFull(peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) { peer.isFull = true }, peerIDs...)
}

func (s *simulation) listPeersWithout(file *simulatedFile) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool { return !peer.hasFile(file) })
}

func (s *simulation) countSlots(file *simulatedFile) (count int) {
	volume := s.group.shard.GetVolume(file.volumeID)
	for _, holder := range volume.Holders {
		if volume.ListSlots(&holder).Contains(file.generation) {
			count++
		}
	}
	return count
}

// uploadPastFullHolders uploads a second file to a volume whose holders are full, as a gateway does: it asks for other targets.
func (s *simulation) uploadPastFullHolders() *simulatedFile {
	full := s.listDiskCopies(s.uploadFiles(1, smallFileSize)[0])
	s.setFull(full...)
	file, err := s.storeFile(nil, smallFileSize, 3)
	s.require(err)
	response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize, FailedPeerIds: full})
	s.require(err)
	s.withLock(func() {
		for _, target := range response.Targets {
			if s.appendFile(target.PeerId, file.volumeID, target.Placement, file.generation, false) {
				file.placements = append(file.placements, target.Placement)
			}
		}
	})
	s.require(s.commitFile(file))
	return file
}

func TestRepairAndReleasePassOverRefusingDestinations(t *testing.T) {
	for name, test := range map[string]struct{ isFull, isRelease bool }{
		"full": {true, false}, "failing": {false, false}, "full during a release": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				holder, others := s.listDiskCopies(file)[0], s.listPeersWithout(file)
				// The policy prefers every other peer to the slow one, which alone takes the file.
				s.editPeers(func(peer *mockPeer) { peer.uplink = 32 << 10 }, others[0])
				s.editPeers(func(peer *mockPeer) { peer.isFull, peer.refusesWrites = test.isFull, true }, others[1:]...)
				if test.isRelease {
					s.setLeaving(true, holder)
				} else {
					s.setOnline(false, holder)
				}
				s.waitForCondition("the peer with space has a copy", 15*time.Minute, func() bool { return slices.Contains(s.listDiskCopies(file), others[0]) })
			})
		})
	}
}

func TestCopiesUndeliveredToFullHoldersGoToOtherPeers(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		file := s.uploadPastFullHolders()
		time.Sleep(policyDay)
		if copies, slotCount := s.listDiskCopies(file), s.countSlots(file); len(copies) != 8 || slotCount != 8 {
			s.t.Fatalf("copies are on %v, and %d slots are taken; expected 8 of each", copies, slotCount)
		}
		s.requireAccurateCatalog(file)
		if status := s.group.shard.GetMeta(); status.RepairBytes != 0 {
			s.t.Fatalf("%d bytes count as repair; expected 0", status.RepairBytes)
		}
	})
}

func TestUnusedSlotsAreFreedBeforeTheirHoldersDepart(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
		file := s.uploadPastFullHolders()
		time.Sleep(policyHour)
		if slotCount := s.countSlots(file); slotCount != 3 {
			s.t.Fatalf("%d slots are taken; expected those of the 3 copies", slotCount)
		}
	})
}

func TestEmptySlotOfFullHolderDoesNotBlockRepair(t *testing.T) {
	for name, isAccepting := range map[string]bool{"accepting": true, "not accepting": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 0}, func(s *simulation) {
				files := s.uploadFiles(2, smallFileSize)
				holder := s.listDiskCopies(files[0])[0]
				s.editPeers(func(peer *mockPeer) { peer.isFull, peer.isNotAccepting = true, !isAccepting }, holder)
				s.loseFile(true, files[0], holder)
				time.Sleep(policyDay)
				s.requireReadable(3, files...)
			})
		})
	}
}

func TestContentUploadedAgainReachesTargetAfterOldHoldersReturn(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		deleted := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(deleted)
		s.setOnline(false, holders...)
		time.Sleep(time.Second)
		s.require(s.deleteFile(deleted))
		file, err := s.storeFile(deleted.id, smallFileSize, 8)
		s.require(err)
		s.require(s.commitFile(file))
		s.setOnline(true, holders...)
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 8 {
			s.t.Fatalf("copies are on %v; expected 8", copies)
		}
		s.requireAccurateCatalog(file)
	})
}

func TestCopyStaysUndeliveredWhileItsHolderRefusesWrites(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		s.setRefusesWrites(true, 1)
		file := s.uploadFiles(1, smallFileSize)[0]
		time.Sleep(20 * time.Second)
		s.setRefusesWrites(false, 1)
		s.waitForCondition("all 8 copies exist", 2*destinationRetryDelay, func() bool { return len(s.listDiskCopies(file)) == 8 })
	})
}

func TestUndeliveredCopyDoesNotPostponeRepair(t *testing.T) {
	runSimulation(t, layout{8, 8, 4, 4}, func(s *simulation) {
		s.setRefusesWrites(true, s.listDiskCopies(s.uploadFiles(1, smallFileSize)[0])[0])
		file := s.uploadFiles(1, smallFileSize)[0]
		s.setOnline(false, s.listDiskCopies(file)[0])
		time.Sleep(policyDay)
		s.requireReadable(3, file)
	})
}

func TestFileOnThreeDistrustedHoldersIsRepaired(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		for _, peerID := range s.listDiskCopies(file) {
			defer s.peerTable.Distrust(peerID)()
		}
		time.Sleep(policyDay)
		s.requireReadable(6, file)
	})
}

func TestHolderThatCannotDeliverChunkInTimeStopsCounting(t *testing.T) {
	for name, test := range map[string]struct {
		limit, uplink int64
		expectedCount int
	}{"too slow": {500, 500, 4}, "slow": {8 << 10, 8 << 10, 3}, "monthly cap": {500, 1 << 20, 3}, "raised limit": {0, 500, 3}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				s.editPeers(func(peer *mockPeer) {
					peer.spec.UplinkBytesPerSecond, peer.uplink = test.limit, test.uplink
				}, s.listDiskCopies(file)[0])
				time.Sleep(policyDay)
				if copies := s.listDiskCopies(file); len(copies) != test.expectedCount {
					s.t.Fatalf("copies are on %v; expected %d", copies, test.expectedCount)
				}
			})
		})
	}
}

func TestFileWithReservedLastSlotDoesNotBlockRepairOfOthers(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 2}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		holders := s.listDiskCopies(files[0])
		// The first file gets a fourth slot, on a peer that then departs.
		request := &wire.BeginUploadRequest{FileId: files[0].id, SealedSize: smallFileSize, FailedPeerIds: holders[:1]}
		response, err := s.leader.Load().BeginUpload(s.t.Context(), request)
		s.require(err)
		index := slices.IndexFunc(response.Targets, func(target *wire.UploadTarget) bool { return !target.HasCopy })
		s.setOnline(false, response.Targets[index].PeerId, holders[0])
		time.Sleep(policyDay)
		s.requireReadable(3, files[1])
	})
}

func TestUnreadableSourceDelaysRepairOnlyBriefly(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, holders[0])
		s.setOnline(false, holders[1:]...)
		time.Sleep(time.Hour)
		s.editPeers(func(peer *mockPeer) { peer.readCode = 0 }, holders[0])
		s.waitForCondition("a second copy is readable", 2*time.Minute, func() bool { return len(s.listReadableCopies(file)) > 1 })
	})
}

func TestUndeliveredCopiesOfFileBelowFloorAreDeliveredAtOnce(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		file, err := s.storeFile(nil, 200<<20, 3)
		s.require(err)
		s.require(s.commitFile(file))
		s.renewUpload(file)
		s.setOnline(false, s.listDiskCopies(file)[1:]...)
		time.Sleep(completionDelay + time.Second)
		s.requireReadable(3, file)
	})
}

func TestCompletionWaitsWhileGatewayRenewsUpload(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		file, err := s.storeFile(nil, 30<<20, 3)
		s.require(err)
		s.require(s.commitFile(file))
		for range 12 {
			time.Sleep(wire.UploadRenewInterval)
			s.renewUpload(file)
		}
		if copiedBytes := s.getCopiedBytes(); copiedBytes != 0 {
			s.t.Fatalf("%d bytes were copied while the gateway was writing; expected 0", copiedBytes)
		}
		time.Sleep(4 * wire.UploadRenewInterval)
		s.requireReadable(8, file)
	})
}
