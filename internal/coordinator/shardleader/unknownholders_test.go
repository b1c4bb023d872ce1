package shardleader

import (
	"slices"
	"testing"
	"time"
)

// uploadBesideUnknownPeers uploads files while only four peers have reconnected after an outage of the gateways.
// departedIDs left an hour before it. It returns the files, and the other peers that are unknown.
func (s *simulation) uploadBesideUnknownPeers(departedIDs ...uint64) (files []*simulatedFile, unknownIDs []uint64) {
	s.setOnline(false, departedIDs...)
	time.Sleep(policyHour) // The clock is virtual.
	unknownIDs = s.ListOnlinePeers()[4:]
	s.editPeers(func(peer *mockPeer) { peer.isPartitioned = true }, slices.Concat(departedIDs, unknownIDs)...)
	s.setOnline(false, unknownIDs...)
	time.Sleep(time.Second)
	return s.uploadFiles(3, smallFileSize), unknownIDs
}

func TestUploadBesideUnknownPeersReachesTarget(t *testing.T) {
	runSimulation(t, layout{16, 16, 8, 4}, func(s *simulation) {
		files, unknownIDs := s.uploadBesideUnknownPeers(11, 12, 13, 14, 15, 16)
		s.setOnline(true, unknownIDs...)
		time.Sleep(time.Minute)
		for _, file := range files {
			if copies := s.listDiskCopies(file); len(copies) != 8 {
				s.t.Errorf("peers %v have generation %d; expected target, 8", copies, file.generation)
			}
		}
	})
}

func TestUnknownPeersWithUndeliveredFileTakeNoSlotAndPostponeNoRepair(t *testing.T) {
	runSimulation(t, layout{12, 12, 8, 0}, func(s *simulation) {
		files, _ := s.uploadBesideUnknownPeers()
		volume := s.group.shard.GetVolume(files[0].volumeID)
		if full := volume.ListExcess(4, volume.ListSlots); !full.IsEmpty() {
			s.t.Fatalf("the holders are %+v; expected slots on the 4 online peers only", volume.Holders)
		}
		for peerID := uint64(5); peerID <= 12; peerID++ {
			if volume.FindPeer(peerID) == nil {
				s.setOnline(true, peerID)
			}
		}
		s.setOnline(false, 1, 2, 3)
		time.Sleep(time.Minute)
		s.requireReadable(3, files...)
	})
}
