package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) uploadPart() *simulatedFile {
	part, err := s.storeFile(nil, smallFileSize, 3)
	s.require(err)
	part.isPart = true
	s.require(s.commitFile(part))
	return part
}

func TestPartKeepsThreeCopiesWhileOtherFileGetsAll(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		part := s.uploadPart()
		holders := s.listDiskCopies(part)
		file, err := s.storeFile(nil, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		s.waitForCondition("the other file has 8 copies", time.Minute, func() bool { return len(s.listDiskCopies(file)) == 8 })
		time.Sleep(5 * time.Minute)
		s.requireDiskCopies(part, holders...)

		s.setOnline(false, holders[0])
		s.waitForCondition("the part at risk has another copy", time.Minute, func() bool { return len(s.listDiskCopies(part)) > 3 })
	})
}

func TestPartGetsAllCopiesOnceItIsMoreThanPart(t *testing.T) {
	for name, change := range map[string]func(*simulation, *simulatedFile){
		"reference": func(s *simulation, part *simulatedFile) {
			added := &wire.FileReference{FileId: part.id, Reference: wire.NewReference(0, time.Now())}
			_, err := s.leader.Load().ApplyName(s.t.Context(), &wire.ApplyNameRequest{Command: &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: added}}})
			s.require(err)
		},
		"upload": func(s *simulation, part *simulatedFile) {
			repeated, err := s.storeFile(part.id, smallFileSize, 3)
			s.require(err)
			s.require(s.commitFile(repeated))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				part := s.uploadPart()
				time.Sleep(time.Minute)
				change(s, part)
				s.waitForCondition("the file has 8 copies", time.Minute, func() bool { return len(s.listDiskCopies(part)) == 8 })
			})
		})
	}
}

func TestDeferralOfPartExpires(t *testing.T) {
	var parts deferredParts
	parts.addFile([]byte("old"), uploadKey{1, 1})
	parts.files["old"] = deferredPart{uploadKey{1, 1}, time.Now().Add(-maxPartDeferral)}
	parts.addFile([]byte("new"), uploadKey{1, 2})
	parts.removeExpiredFiles()
	if files := parts.listFiles(1); files.Contains(1) || !files.Contains(2) {
		t.Errorf("the deferred generations are %v; expected only 2", files)
	}
}
