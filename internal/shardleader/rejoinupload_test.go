package shardleader

import (
	"maps"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// requireTargets checks the targets of a repeated upload. expected maps each peer ID to its VerifyOnly field.
func (s *simulation) requireTargets(file *simulatedFile, expected map[uint64]bool) {
	s.t.Helper()
	response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize})
	s.require(err)
	actual := map[uint64]bool{}
	for _, target := range response.Targets {
		actual[target.PeerId] = target.VerifyOnly
	}
	if !maps.Equal(actual, expected) {
		s.t.Fatalf("verify_only by peer is %v; expected %v", actual, expected)
	}
}

func TestUploadDoesNotRewriteCopyOnUnwritableSlot(t *testing.T) {
	runWithRejoinedFile(t, 2, func(s *simulation, file rejoinedFile) {
		s.requireTargets(file.simulatedFile, map[uint64]bool{file.rejoining: true, file.lacking[0]: false, file.complete[0]: true})
	})
}

func TestUploadDoesNotRelyOnCopyThatWillBeDropped(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		active := s.listHolders(file, catalog.HolderActive)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, active...)
		s.setOnline(true, returning)
		time.Sleep(policyHour)
		s.requireReadable(4, file)
		s.requireTargets(file, map[uint64]bool{active[0]: true, active[1]: true, active[2]: true})
		if added := s.uploadFiles(1, smallFileSize)[0]; added.volumeID != file.volumeID {
			s.t.Fatalf("new content is in volume %x; expected the open volume %x", added.volumeID, file.volumeID)
		}
	})
}

func TestLostRejoiningCopyAddsNoGroupToCommit(t *testing.T) {
	runSimulation(t, layout{18, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		s.setOnline(false, s.listGroup(2)...)
		time.Sleep(4 * policyDay)
		s.setOnline(true, s.listGroup(2)...)
		time.Sleep(policyHour)
		repeated, err := s.storeFile(file.id, smallFileSize, 4)
		s.require(err)
		s.loseFile(true, file, s.listHolders(file, catalog.HolderExpired)...)
		time.Sleep(policyHour)
		if err := s.commitFile(repeated); link.GetCode(err) != link.CodeAborted {
			s.t.Fatalf("the commit returned %v; expected %v, because the remaining copies span 2 groups", err, link.CodeAborted)
		}
	})
}

func TestFreeSlotIsUsedOnlyForWritableFile(t *testing.T) {
	runWithRejoinedFile(t, 1, func(s *simulation, file rejoinedFile) {
		s.setOnline(false, file.rejoining)
		s.loseCopies(true, file.lacking...)
		time.Sleep(policyDay)
		s.setOnline(false, file.lacking...)
		_, err := s.storeFile(file.id, smallFileSize, 3)
		if active := s.listHolders(file.simulatedFile, catalog.HolderActive); link.GetCode(err) != link.CodeUnavailable || len(active) != 2 {
			s.t.Fatalf("the upload returned %v and the slots are %v; expected a refusal and 2 slots", err, active)
		}
		repeated, err := s.storeFile(file.otherFiles[0].id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}
