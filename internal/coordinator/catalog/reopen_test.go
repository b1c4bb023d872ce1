package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// reportMarkedCopy returns whether a peer's copy of file 1 with that mark must be kept.
func (s *historyShard) reportMarkedCopy(file *catalogpb.FileRecord, acknowledgement uint64) bool {
	marked := &wire.FileEntry{FileId: makeFileID(1), Generation: file.Generation, Acknowledgement: acknowledgement}
	result := s.execute(&wire.RecoverVolumeRequest{VolumeId: file.VolumeId, MarkedCopies: []*wire.FileEntry{marked}})
	requireSuccess(s.t, result.Err)
	return len(result.Recovery.KeptFiles) > 0
}

func (s *historyShard) purgeVolume(volumeID uint64) {
	for _, holder := range s.GetVolume(volumeID).Holders {
		for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_EXPIRE, catalogpb.ChangeHolder_CHANGE_FORGET} {
			requireSuccess(s.t, s.execute(&catalogpb.ChangeHolder{VolumeId: volumeID, Placement: holder.Placement, Change: change}).Err)
		}
	}
	if s.execute(&catalogpb.PurgeRecords{VolumeId: volumeID}); !s.IsVolumePurged(volumeID) {
		s.t.Fatalf("volume %016x was not purged", volumeID)
	}
}

func TestMarkReopensGenerationDeletedBeforeRestore(t *testing.T) {
	for name, isPurged := range map[string]bool{"on record": false, "purged": true} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			file := s.uploadTo(1, 0)
			requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			if isPurged {
				s.purgeVolume(file.VolumeId)
			}
			lostAcknowledgement := computeGenerationBase(s.advanceClock())
			s.restore(s.advanceClock())
			s.beginTerm()
			if !s.reportMarkedCopy(file, lostAcknowledgement) {
				t.Fatal("the marked copy is not kept")
			}
			for _, holder := range s.GetVolume(file.VolumeId).Holders {
				if !holder.Unremoved.IsEmpty() {
					t.Fatalf("%+v still has its order", holder)
				}
			}
			if s.recoverFile(file.VolumeId, 1, file.Generation, 1, 2); !s.isCommitted(1) || s.IsVolumePurged(file.VolumeId) {
				t.Fatal("the reopened generation was not recovered")
			}
		})
	}
}

func TestMarkDoesNotReopenGenerationDeletedAfterRestore(t *testing.T) {
	for name, reference := range map[string][]byte{"by hash": nil, "with its last name": wire.NewReference(0, testRestoreTime)} {
		t.Run(name, func(t *testing.T) {
			s := openHistoryShard(t)
			defer s.close()
			s.restore(s.advanceClock())
			s.beginTerm()
			volumeID := s.volumeIDs[len(s.volumeIDs)-1]
			file := s.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: volumeID, PeerIds: []uint64{1, 2, 3}}).File
			commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: volumeID, Generation: file.Generation, Reference: reference}
			for _, holder := range s.GetVolume(volumeID).Holders {
				commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
			}
			requireSuccess(t, s.execute(commit).Err)
			requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1), Reference: reference}).Err)
			if s.beginTerm(); s.reportMarkedCopy(file, 1<<60) {
				t.Fatal("a peer's mark undid a delete of this history")
			}
		})
	}
}

func TestMarkReopensGenerationIssuedAfterPurgeOfItsVolume(t *testing.T) {
	for name, rollBack := range map[string]func(*historyShard){
		"restore":             func(s *historyShard) { s.restore(s.advanceClock()); s.beginTerm() },
		"detected rollback":   func(s *historyShard) { s.beginTerm(); s.detectRollbackFromPeers() },
		"undetected rollback": (*historyShard).beginTerm,
	} {
		t.Run(name, func(t *testing.T) {
			lost, restored := openHistoryShard(t), openHistoryShard(t)
			defer lost.close()
			defer restored.close()
			lost.uploadTo(1, 0)
			volumeID := restored.uploadTo(1, 0).VolumeId
			requireSuccess(t, restored.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			restored.purgeVolume(volumeID)

			rollBack(lost)
			requireSuccess(t, lost.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
			file := lost.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: volumeID}).File
			result := acknowledgementPaths["upload"](lost, file)
			if requireSuccess(t, result.Err); len(result.Marks) != 1 || result.Marks[0].RequiredCount != wire.AcknowledgementGroups {
				t.Fatalf("the commit has the marks %v; expected one that %d holders must store", result.Marks, wire.AcknowledgementGroups)
			}

			restored.now = lost.now
			restored.restore(restored.advanceClock())
			if restored.beginTerm(); !restored.reportMarkedCopy(file, result.Marks[0].Acknowledgement) {
				t.Fatal("the marked copy is not kept")
			}
			if restored.recoverFile(volumeID, 1, file.Generation, 1, 2); !restored.isCommitted(1) {
				t.Fatalf("generation %d was not recovered", file.Generation)
			}
		})
	}
}
