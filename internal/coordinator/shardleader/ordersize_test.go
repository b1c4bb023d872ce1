package shardleader

import (
	"testing"
	"time"
)

// A peer of an earlier release commits a request whole, and on a full disk has room for one index block.
// The simulated leader has no key, so its requests lack the MACs, which fill half of that block.
func TestRemovalOrderFitsReserveOfFullDisk(t *testing.T) {
	const fileCount, blockRecordCount = 600, 1022
	runSimulation(t, layout{peerCount: 4, groupCount: 4, target: 4, spare: 1}, func(s *simulation) {
		files := s.uploadFiles(fileCount, 100)
		peerID := s.listDiskCopies(files[0])[0]
		s.setOnline(false, peerID)
		time.Sleep(time.Second)
		for _, file := range files {
			s.require(s.deleteFile(file))
		}
		s.editPeers(func(peer *mockPeer) { peer.maxRemovedFiles = blockRecordCount / 2 }, peerID)
		s.setOnline(true, peerID)
		time.Sleep(time.Minute)
		for _, file := range files {
			if copies := s.listDiskCopies(file); len(copies) > 0 {
				s.t.Fatalf("peers %v still have generation %d", copies, file.generation)
			}
		}
	})
}
