package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *historyShard) beginUploadToNewVolume(fileNumber int) Result {
	s.openVolume()
	return s.execute(&catalogpb.BeginUpload{FileId: makeFileID(fileNumber), SealedSize: 100, VolumeId: s.volumeIDs[len(s.volumeIDs)-1], PeerIds: []uint64{1, 2, 3}})
}

func (s *historyShard) confirmRemoval(file *catalogpb.FileRecord, peerIDs ...uint64) {
	for _, peerID := range peerIDs {
		update := &catalogpb.CopyUpdate{VolumeId: file.VolumeId, PeerId: peerID, Removed: []byte(seqset.Of(file.Generation))}
		requireSuccess(s.t, s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}}).Err)
	}
}

func (s *historyShard) restoreAfterDelete() *catalogpb.FileRecord {
	file := s.uploadTo(1, 0)
	requireSuccess(s.t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	s.restoreAndBeginTerm()
	return file
}

// In each case the lost history uploaded file 1 again, as the next generation of its volume.
func TestAbortedUploadDoesNotCoverForgottenGeneration(t *testing.T) {
	// Each function returns a dead generation whose removal peer 3 has not confirmed.
	for name, deleteFile := range map[string]func(*historyShard) *catalogpb.FileRecord{
		"being removed at the loss": (*historyShard).restoreAfterDelete,
		"issued while the clock was ahead": func(s *historyShard) *catalogpb.FileRecord {
			s.now = s.now.Add(time.Hour)
			s.restoreAndBeginTerm()
			s.now = testRestoreTime
			return s.restoreAfterDelete()
		},
		"listed again after its removal": func(s *historyShard) *catalogpb.FileRecord {
			file := s.uploadTo(1, 0)
			requireSuccess(s.t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			s.confirmRemoval(file, 1, 2, 3)
			s.restoreAndBeginTerm()
			s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: file.VolumeId, PeerId: 3, Listed: []byte(seqset.Of(file.Generation))}}})
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			file := deleteFile(s)
			s.confirmRemoval(file, 1, 2)
			if result := s.beginUploadToNewVolume(1); link.GetCode(result.Err) != link.CodeUnavailable {
				t.Fatalf("the upload returned {%v} and %v; expected a refusal, and no generation in volume %d", result.File, result.Err, file.VolumeId)
			}
			s.confirmRemoval(file, 3)
			result := s.beginUploadToNewVolume(1)
			if result.Err != nil || result.File.VolumeId == file.VolumeId {
				t.Fatalf("the upload returned {%v} and %v; expected another volume than %d", result.File, result.Err, file.VolumeId)
			}
			s.execute(&catalogpb.AbortUpload{VolumeId: result.File.VolumeId, Generation: result.File.Generation})
			s.expectClass(file.VolumeId, 1, file.Generation+1, wire.CopyClass_COPY_CLASS_MISPLACED)
		})
	}
}

func TestContentWithoutForgottenGenerationReturnsToItsVolume(t *testing.T) {
	// Two files are aborted, because the return of the first gives an earlier term's volume unknown generations.
	abortUploads := func(s *historyShard) (files []*catalogpb.FileRecord) {
		for fileNumber := 1; fileNumber <= 2; fileNumber++ {
			upload := &catalogpb.BeginUpload{FileId: makeFileID(fileNumber), SealedSize: 100, VolumeId: s.volumeIDs[len(s.volumeIDs)-1], PeerIds: []uint64{1, 2, 3}}
			file := s.execute(upload).File
			s.execute(&catalogpb.AbortUpload{VolumeId: file.VolumeId, Generation: file.Generation})
			files = append(files, file)
		}
		s.beginTerm()
		return files
	}
	for name, deleteFiles := range map[string]func(*historyShard) []*catalogpb.FileRecord{
		"no rollback": abortUploads,
		"issued after the rollback": func(s *historyShard) []*catalogpb.FileRecord {
			s.restoreAndBeginTerm()
			return abortUploads(s)
		},
		"deleted by hash after the rollback": func(s *historyShard) []*catalogpb.FileRecord {
			file := s.uploadTo(1, 0)
			s.restoreAndBeginTerm()
			requireSuccess(s.t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			return []*catalogpb.FileRecord{file}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			for index, file := range deleteFiles(s) {
				if result := s.beginUploadToNewVolume(index + 1); result.Err != nil || result.File.VolumeId != file.VolumeId {
					t.Errorf("upload %d returned {%v} and %v; expected volume %d", index+1, result.File, result.Err, file.VolumeId)
				}
			}
		})
	}
}

func TestOfflineHoldersKeepSlotsInAnotherVolume(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.restoreAfterDelete()
	s.confirmRemoval(file, 1)
	s.openVolume()
	volumeID := s.volumeIDs[len(s.volumeIDs)-1]
	beginUpload := func(offlinePeerIDs ...uint64) Result {
		return s.execute(&catalogpb.BeginUpload{
			FileId: makeFileID(1), SealedSize: 100, VolumeId: volumeID, PeerIds: []uint64{4, 5, 6}, TargetCount: 3, OfflinePeerIds: offlinePeerIDs,
		})
	}
	if result := beginUpload(2, 3); link.GetCode(result.Err) != link.CodeUnavailable {
		t.Fatalf("with 2 offline holders, the upload returned {%v} and %v; expected a refusal at the limit of %d", result.File, result.Err, testCopyLimit)
	}
	s.confirmRemoval(file, 2)
	if result := beginUpload(); link.GetCode(result.Err) != link.CodeUnavailable {
		t.Fatalf("with an online holder, the upload returned {%v} and %v; expected a refusal", result.File, result.Err)
	}
	// The second round returns to the volume of the first.
	for round := range 2 {
		result := beginUpload(3)
		if result.Err != nil || result.File.VolumeId != volumeID {
			t.Fatalf("upload %d returned {%v} and %v; expected volume %d", round, result.File, result.Err, volumeID)
		}
		added := s.execute(&catalogpb.AddHolder{VolumeId: volumeID, PeerId: 7, Generations: []byte(seqset.Of(result.File.Generation))})
		if link.GetCode(added.Err) != link.CodeFull {
			t.Fatalf("after upload %d, a fourth new holder got %v; expected %v", round, added.Err, link.CodeFull)
		}
		s.execute(&catalogpb.AbortUpload{VolumeId: volumeID, Generation: result.File.Generation})
	}
	s.expectClass(file.VolumeId, 1, file.Generation+1, wire.CopyClass_COPY_CLASS_MISPLACED)
}

func TestPendingUploadKeepsItsSlotsUntilItsHoldersAreInventoried(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.beginUploadToNewVolume(1)
	s.restoreAndBeginTerm()
	for peerID := uint64(1); peerID <= 3; peerID++ {
		if result := s.beginUploadToNewVolume(1); link.GetCode(result.Err) != link.CodeUnavailable {
			t.Fatalf("before the inventory of peer %d, the upload returned {%v} and %v; expected a refusal", peerID, result.File, result.Err)
		}
		progress := &wire.RecoveryProgress{RollbackTimeMs: s.GetMeta().History.RollbackTimeMs, InventoriedPeerIds: []uint64{peerID}}
		s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
	}
	requireSuccess(t, s.beginUploadToNewVolume(1).Err)
}
