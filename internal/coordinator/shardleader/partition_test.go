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

// cutOffHolders separates a gateway and all but one holder of a file that has no spare slot.
func (s *simulation) cutOffHolders() *simulatedFile {
	file := s.uploadFiles(1, volumeFileSize)[0]
	s.withLock(func() { s.gatewayLossTime = time.Now() })
	s.setOnline(false, s.listDiskCopies(file)[1:]...)
	return file
}

func TestLongPartitionExpiresNoPeer(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file := s.cutOffHolders()
		time.Sleep(9 * policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 4 {
			s.t.Errorf("the file is on %v after three departure timeouts; expected the limit of 4 peers", copies)
		}
	})
}

func TestLostGatewayPostponesRepairForBoundedTime(t *testing.T) {
	t.Run("never removed", func(t *testing.T) {
		runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
			file := s.cutOffHolders()
			time.Sleep(11 * policyDay)
			s.requireReadable(3, file)
		})
	})
	t.Run("removed", func(t *testing.T) {
		runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
			file := s.cutOffHolders()
			time.Sleep(4 * policyDay)
			s.withLock(func() { s.gatewayLossTime = time.Time{} })
			time.Sleep(2 * policyHour)
			s.requireReadable(3, file)
		})
	})
}

func TestSilentGatewayPostponesNoExpiryThatPrecededIt(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.setOnline(false, holderIDs[0])
		time.Sleep(4 * policyDay)
		s.withLock(func() { s.gatewayLossTime = time.Now() })
		time.Sleep(2 * policyDay)
		s.setOnline(false, holderIDs[1])
		time.Sleep(2 * policyHour)
		s.requireReadable(3, file)
	})
}
