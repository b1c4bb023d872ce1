package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The policy keeps the last slot while two copies are reachable and a holder is departed.
func TestDamagedCopyGivesItsSlotToRepairBesideReservedSlot(t *testing.T) {
	runSimulation(t, layout{8, 8, 4, 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		time.Sleep(policyHour) // The first inventories end. The clock is virtual.
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders[1])
		s.editPeers(func(peer *mockPeer) { peer.isFull, peer.isNotAccepting = true, true }, holders[0])
		s.damageChunk(file, holders[0], 0)
		s.markDamaged(file, holders[0])
		s.waitForCondition("three online peers have intact copies", policyDay, func() bool { return len(s.listIntactDiskCopies(file)) == 4 })
	})
}

func TestCopyUndeliveredToFullPeerCountsForNoOtherHolder(t *testing.T) {
	runSimulation(t, layout{12, 12, 8, 4}, func(s *simulation) {
		files, unknownIDs := s.uploadBesideUnknownPeers()
		volume := s.group.shard.GetVolume(files[0].volumeID)
		undeliveredIDs := slices.DeleteFunc(slices.Clone(unknownIDs), func(peerID uint64) bool { return volume.FindPeer(peerID) == nil })
		s.editPeers(func(peer *mockPeer) { peer.isFull, peer.isNotAccepting = true, true }, undeliveredIDs[1:]...)
		s.setOnline(true, unknownIDs...)
		time.Sleep(5 * time.Minute)
		for _, file := range files {
			if copies := s.listDiskCopies(file); len(copies) != 8 {
				s.t.Errorf("peers %v have generation %d; expected target, 8", copies, file.generation)
			}
		}
	})
}

func TestRepairKeepsSlowDestinationIfNoOtherHasCapacity(t *testing.T) {
	runSimulation(t, layout{5, 5, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, largeFileSize)[0]
		holders := s.listDiskCopies(file)
		others := slices.DeleteFunc(s.ListOnlinePeers(), func(peerID uint64) bool { return slices.Contains(holders, peerID) })
		s.editPeers(func(peer *mockPeer) { peer.downlink = slowDownlink }, others[0])
		s.editPeers(func(peer *mockPeer) {
			peer.spec.QuotaBytes = largeFileSize - 1
		}, others[1])
		time.Sleep(time.Minute)
		batchCount := 0
		s.withLock(func() { s.onBatch = func(*wire.CopyFilesRequest) { batchCount++ } })
		s.setOnline(false, holders[0])
		time.Sleep(16 * time.Minute)
		s.requireReadable(3, file)
		s.withLock(func() {
			if batchCount != 1 {
				s.t.Errorf("the repair took %d batches; expected 1", batchCount)
			}
		})
	})
}
