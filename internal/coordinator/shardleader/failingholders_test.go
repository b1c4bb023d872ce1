package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSlowHolderWithoutLimitStopsCounting(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		slowID := s.listDiskCopies(file)[0]
		s.editPeers(func(peer *mockPeer) { peer.uplink, peer.hidesUplink = 500, true }, slowID)
		time.Sleep(2 * policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 4 {
			s.t.Fatalf("the file is on %v, of which one needs two minutes for a chunk; expected 4 copies", copies)
		}
		s.editPeers(func(peer *mockPeer) { peer.uplink = 0 }, slowID)
		time.Sleep(2 * policyDay)
		if peer := s.peerTable.GetPeer(slowID); peer.IsSlow || !peer.Accepting {
			s.t.Errorf("the peer is %+v after its link has recovered; expected it to accept and not to be slow", peer)
		}
	})
}

func TestEmptySlotOfDepartedHolderEvictsNoCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		holders := s.listDiskCopies(file)
		undelivered := slices.DeleteFunc(s.listHolders(file, catalog.HolderActive), func(peerID uint64) bool { return slices.Contains(holders, peerID) })[0]
		s.setRefusesWrites(true, undelivered)
		s.setOnline(false, holders[0])
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
		s.setOnline(false, undelivered)
		time.Sleep(time.Second)
		s.setOnline(true, holders[0])
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 4 {
			s.t.Errorf("the file is on %v; expected the limit of 4 copies", copies)
		}
	})
}

func TestLeavePassesOverHolderThatFailsItsProof(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.hasUnlinkedPacks = true, peer.id == holders[1] }, holders...)
		s.setLeaving(true, holders[0])
		time.Sleep(2 * policyHour)
		if copies := s.listDiskCopies(file); slices.Equal(copies, holders) {
			s.t.Fatalf("the file stays on %v, although eight other peers are online", copies)
		}
		time.Sleep(2 * policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 4 || slices.Contains(copies, holders[0]) {
			s.t.Errorf("the file is on %v; expected peers %v and one new holder", copies, holders[1:])
		}
	})
}

func TestBusyHolderKeepsCounting(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, holders[0])
		time.Sleep(4 * policyDay)
		s.requireDiskCopies(file, holders...)
	})
}

func TestLeaveWaitsForHolderThatFailsItsProofAndCannotBeReplaced(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.hasUnlinkedPacks = true, peer.id == holders[1] }, holders...)
		s.setLeaving(true, holders[0])
		time.Sleep(4 * policyHour)
		s.requireDiskCopies(file, holders...)
		s.editPeers(func(peer *mockPeer) { peer.hasUnlinkedPacks = false }, holders[1])
		time.Sleep(policyDay)
		s.requireDiskCopies(file, holders[1:]...)
	})
}

func TestHolderThatCannotProveIsNotReadBack(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderID := s.listDiskCopies(file)[0]
		s.editPeers(func(peer *mockPeer) { peer.blockedMethods = []uint16{wire.Prove.ID} }, holderID)
		job := &copyJob{volumeID: file.volumeID, files: seqset.Of(file.generation), sourcePeerIDs: []uint64{holderID}}
		if _, err := s.leader.Load().copier.observeCopies(s.t.Context(), job); err == nil || job.transferredBytes > 0 {
			s.t.Errorf("the verification read %d bytes and returned %v; expected 0 bytes and an error", job.transferredBytes, err)
		}
	})
}
