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
		raised := proto.CloneOf(s.settings)
		raised.Target = 9
		s.stopLeader()
		s.withLock(func() { s.settings = raised })
		s.peerTable.SetRedundancy(raised)
		s.startLeader()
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
