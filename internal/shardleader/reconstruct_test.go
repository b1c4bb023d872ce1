package shardleader

import "testing"

func TestLostFilesDoNotBlockReconstructionOfLaterFile(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
		files := s.uploadFiles(2*maxBatchFiles+1, tinyFileSize)
		recoverable := files[len(files)-1]
		if recoverable.volumeID != files[0].volumeID {
			s.t.Fatal("the files are in several volumes; expected 1")
		}
		holders := s.listDiskCopies(recoverable)
		for index, peerID := range holders {
			for _, file := range files {
				s.damageChunk(file, peerID, 0)
			}
			s.damageChunk(recoverable, peerID, index)
		}
		s.editPeers(func(peer *mockPeer) {
			pack := peer.getPack(recoverable.volumeID)
			pack.marked = pack.files
			peer.inventoryVersion++
		}, holders...)
		s.waitForCondition("three copies are intact", policyDay, func() bool { return len(s.listIntactDiskCopies(recoverable)) >= 3 })
	})
}
