package shardleader

import (
	"slices"
	"testing"
	"time"
)

func TestPartitionPostponesRepairButNoRelease(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.isPartitioned = true }, holders[1:]...)
		s.setOnline(false, holders[1:]...)
		time.Sleep(policyHour)
		if copiedBytes := s.getCopiedBytes(); copiedBytes > 0 {
			s.t.Fatalf("%d bytes were copied during the partition; expected none", copiedBytes)
		}
		s.setLeaving(true, holders[0])
		time.Sleep(4 * policyHour)
		if s.requireReadable(3, file); slices.Contains(s.listDiskCopies(file), holders[0]) {
			s.t.Errorf("the leaving peer %d still has its copy", holders[0])
		}
	})
}
