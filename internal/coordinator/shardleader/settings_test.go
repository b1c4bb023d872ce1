package shardleader

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLeaderWithOldSettingsKeepsCopiesOfRaisedLimit(t *testing.T) {
	runSimulation(t, layout{peerCount: 8, groupCount: 4, target: 3}, func(s *simulation) {
		files, original, raised := s.uploadFiles(2, volumeFileSize), s.settings, proto.CloneOf(s.settings)
		raised.Target, raised.Floor = 5, 5
		s.withLock(func() { s.settings = raised })
		for _, settings := range []*wire.Settings{raised, original} {
			s.stopLeader()
			s.peerTable.SetRedundancy(settings)
			s.configureTerm = func(_ context.Context, config *Config) { config.Settings = settings }
			s.startLeader()
			time.Sleep(policyDay)
			s.requireReadable(5, files...)
		}
	})
}

func TestRaisedTargetAppliesOnlyToLaterUploads(t *testing.T) {
	runSimulation(t, layout{24, 12, 6, 4}, func(s *simulation) {
		earlier := s.uploadFiles(1, volumeFileSize)[0]
		s.raiseTarget(9)
		later := s.uploadFiles(1, volumeFileSize)[0]
		for file, target := range map[*simulatedFile]int{earlier: 6, later: 9} {
			// Each file loses one copy, and is then below floor for a night.
			holderIDs := s.listDiskCopies(file)
			s.setRefusesWrites(true, holderIDs[0])
			s.loseFile(true, file, holderIDs[0])
			for range 4 {
				absentIDs := s.listDiskCopies(file)[3:]
				s.setOnline(false, absentIDs...)
				time.Sleep(8 * policyHour)
				s.setOnline(true, absentIDs...)
				time.Sleep(16 * policyHour)
			}
			s.setRefusesWrites(false, holderIDs[0])
			if copies := s.listDiskCopies(file); len(copies) != target {
				s.t.Errorf("a file with a target of %d is on %v", target, copies)
			}
		}
	})
}

// raiseTarget starts a leader with a higher target.
func (s *simulation) raiseTarget(target uint32) {
	raised := proto.CloneOf(s.settings)
	raised.Target = target
	s.stopLeader()
	s.withLock(func() { s.settings = raised })
	s.peerTable.SetRedundancy(raised)
	s.startLeader()
}

// An offline holder's dead copy returns the content to its earlier volume.
func TestRaisedTargetAppliesToLaterUploadInEarlierVolume(t *testing.T) {
	runSimulation(t, layout{24, 12, 6, 4}, func(s *simulation) {
		time.Sleep(3 * policyDay) // Peers with a history are waited for.
		deleted := s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(false, s.listDiskCopies(deleted)[0])
		time.Sleep(time.Second)
		s.require(s.deleteFile(deleted))
		time.Sleep(time.Second)
		s.raiseTarget(9)
		file, err := s.storeFile(deleted.id, volumeFileSize, 9)
		s.require(err)
		s.require(s.commitFile(file))
		holderIDs := s.listReadableCopies(file)
		if file.volumeID != deleted.volumeID || len(holderIDs) < 8 {
			s.t.Fatalf("the file is in volume %x on %v; expected volume %x and at least 8 peers", file.volumeID, holderIDs, deleted.volumeID)
		}
		// Seven copies are left, which is above the earlier target, and one fewer than floor are reachable.
		s.loseCopies(true, holderIDs[7:]...)
		s.setOnline(false, holderIDs[s.settings.Floor-1:7]...)
		s.waitForCondition("the file is at floor", 12*policyHour, func() bool { return len(s.listReadableCopies(file)) == int(s.settings.Floor) })
	})
}

func TestEarlierFileWaitsForNoExpiredHolderAfterTargetIsRaised(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		time.Sleep(3 * policyDay)
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.raiseTarget(9)
		s.setOnline(false, s.listDiskCopies(file)[7:]...)
		time.Sleep(departureTimeout - 12*policyHour)
		s.setOnline(false, s.listReadableCopies(file)[5:]...)
		time.Sleep(6 * policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 8 {
			s.t.Fatalf("the file is on %v before a holder has expired; expected 8 peers", copies)
		}
		s.waitForCondition("the file is at floor", 12*policyHour, func() bool { return len(s.listReadableCopies(file)) == int(s.settings.Floor) })
	})
}
