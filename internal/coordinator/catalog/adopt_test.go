package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRecordedGenerationWinsAndDeadOneNeverReturns(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	live := s.uploadTo(1, 0)
	s.uploadAndDelete(2, 0)
	s.restoreAndBeginTerm()
	for _, found := range []struct {
		volumeID   uint64
		fileNumber int
		generation uint64
		expected   wire.CopyClass
	}{
		{live.VolumeId, 1, live.Generation, wire.CopyClass_COPY_CLASS_RECORDED},
		{live.VolumeId, 2, live.Generation + 1, wire.CopyClass_COPY_CLASS_RECORDED},
		{live.VolumeId, 1, live.Generation + 5, wire.CopyClass_COPY_CLASS_MISPLACED},
		{otherVolumeID, 1, 1, wire.CopyClass_COPY_CLASS_MISPLACED},
		{live.VolumeId, 3, live.Generation, wire.CopyClass_COPY_CLASS_MISPLACED},
		{live.VolumeId, 3, s.GetMeta().GenerationBase + 1, wire.CopyClass_COPY_CLASS_MISPLACED},
		{wire.MakeVolumeID(1, 1, 1), 3, 1, wire.CopyClass_COPY_CLASS_MISPLACED},
	} {
		s.expectClass(found.volumeID, found.fileNumber, found.generation, found.expected)
		if s.recoverFile(found.volumeID, found.fileNumber, found.generation, 4, 5, 6) {
			t.Errorf("%+v was adopted", found)
		}
	}
}

func TestDeleteOfUnknownFileCoversEveryGeneration(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restoreAndBeginTerm()
	pending := s.beginUploadToNewVolume(1).File
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	for _, generation := range []uint64{1, 1 << 60} {
		s.expectClass(lostVolumeID, 1, generation, wire.CopyClass_COPY_CLASS_DELETED)
	}
	commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: pending.VolumeId, Generation: pending.Generation, SyncedPlacements: []uint32{1, 2, 3}, FoundGeneration: 1}
	if s.execute(commit); s.isCommitted(1) {
		t.Fatal("the upload of a found copy undid the delete")
	}
	commit.FoundGeneration = 0
	requireSuccess(t, s.execute(commit).Err)
	s.expectClass(pending.VolumeId, 1, pending.Generation, wire.CopyClass_COPY_CLASS_RECORDED)
}

func TestForgottenFileKeepsItsCopies(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	inherited := s.uploadTo(1, 0)
	s.restoreAndBeginTerm()
	for _, file := range []*catalogpb.FileRecord{inherited, s.uploadTo(2, 0)} {
		requireSuccess(t, s.execute(&wire.ForgetFilesRequest{VolumeId: file.VolumeId, Generations: []uint64{file.Generation}}).Err)
	}
	if s.isCommitted(1) || !s.isCommitted(2) {
		t.Fatalf("committed are %v and %v; expected only the file from after the loss", s.isCommitted(1), s.isCommitted(2))
	}
	if volume := s.GetVolume(inherited.VolumeId); !volume.ListDead().IsEmpty() || volume.countUnremoved(inherited.Generation) > 0 || volume.LiveBytes != 0 {
		t.Errorf("the volume is %+v; expected no dead generation, removal or live byte", volume)
	}
	if !s.recoverFile(inherited.VolumeId, 1, inherited.Generation, 2) {
		t.Error("a copy of the forgotten file was not adopted")
	}
}

func TestOtherCopiesOfAdoptedFileAreDisputed(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restoreAndBeginTerm()
	s.execute(&wire.AdoptFilesRequest{VolumeId: lostVolumeID, Files: []*wire.FoundFile{{Entry: makeFoundEntry(1, 1), Sha256: makeFileID(1), PeerIds: []uint64{1, 2}}}})
	s.expectClass(lostVolumeID, 1, 1, wire.CopyClass_COPY_CLASS_RECORDED)
	s.expectClass(otherVolumeID, 1, 1, wire.CopyClass_COPY_CLASS_DISPUTED)
}
