package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// runWithReplacement passes test file 1, which has a name and is from before a restore, and its pending replacement.
func runWithReplacement(t *testing.T, test func(s *historyShard, file, replacement *catalogpb.FileRecord)) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	requireSuccess(t, acknowledgementPaths["new name"](s, file).Err)
	s.restore(s.advanceClock())
	s.beginTerm()
	result := s.execute(&catalogpb.BeginUpload{
		FileId: makeFileID(1), SealedSize: 100, VolumeId: s.volumeIDs[len(s.volumeIDs)-1], PeerIds: []uint64{1, 2, 3}, TargetCount: 3,
		Refused: &wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation},
	})
	if requireSuccess(t, result.Err); result.File.State != catalogpb.FileRecord_STATE_PENDING || result.File.VolumeId == file.VolumeId {
		t.Fatalf("the upload has the record %v; expected a pending generation in another volume", result.File)
	}
	test(s, file, result.File)
}

func (s *historyShard) requireFirstFile(expected *catalogpb.FileRecord) {
	file, err := ReadFile(s.db, makeFileID(1))
	requireSuccess(s.t, err)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || file.VolumeId != expected.VolumeId || file.NameReferenceCount != 1 ||
		!s.GetVolume(file.VolumeId).Live.Contains(expected.Generation) {
		s.t.Fatalf("the file has the record %v; expected one name, and the live generation of %v", file, expected)
	}
}

func TestCommittedReplacementKeepsNames(t *testing.T) {
	runWithReplacement(t, func(s *historyShard, file, replacement *catalogpb.FileRecord) {
		s.requireFirstFile(file)
		requireSuccess(t, acknowledgementPaths["upload"](s, replacement).Err)
		s.requireFirstFile(replacement)
		if volume := s.GetVolume(file.VolumeId); !volume.ListDead().Contains(file.Generation) || volume.LiveBytes != 0 {
			t.Fatalf("the old volume is %+v; expected no live file", volume)
		}
	})
}

func TestAbortedReplacementRemovesNoEarlierCopy(t *testing.T) {
	runWithReplacement(t, func(s *historyShard, file, replacement *catalogpb.FileRecord) {
		s.execute(&catalogpb.AbortUpload{VolumeId: replacement.VolumeId, Generation: replacement.Generation})
		if acknowledgementPaths["upload"](s, replacement).Err == nil {
			t.Fatal("the aborted replacement was committed")
		}
		s.requireFirstFile(file)
		for _, holder := range s.GetVolume(file.VolumeId).Holders {
			if !holder.Unremoved.IsEmpty() {
				t.Fatalf("%+v has an order in the file's volume", holder)
			}
		}
	})
}

func TestDeleteAbortsReplacement(t *testing.T) {
	runWithReplacement(t, func(s *historyShard, file, replacement *catalogpb.FileRecord) {
		s.applyTombstones(file, &wire.MarkSummary{})
		if s.isCommitted(1) || !s.GetVolume(replacement.VolumeId).ListDead().Contains(replacement.Generation) {
			t.Fatal("the file or its replacement has outlasted the delete")
		}
		if acknowledgementPaths["upload"](s, replacement).Err == nil {
			t.Fatal("the replacement of a deleted file was committed")
		}
	})
}

func TestRecoveryTransfersSlotsOfOfflineHolders(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	s.restore(s.advanceClock())
	s.beginTerm()
	s.applyTombstones(file, &wire.MarkSummary{})
	requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{
		VolumeId: lostVolumeID, TargetCount: s.GetMeta().CopyLimit - 1, OfflinePeerIds: []uint64{2, 3},
		Files:  []*wire.FileEntry{{FileId: makeFileID(1), Generation: 2, SealedSize: 100}, {FileId: makeFileID(2), Generation: 1, SealedSize: 100}},
		Copies: []*wire.PeerCopies{{PeerId: 4, Generations: []byte(seqset.Of(1, 2))}},
	}).Err)
	volume := s.GetVolume(lostVolumeID)
	if holder := volume.FindPeer(2); holder == nil || volume.ListSlots(holder) != seqset.Of(2) || !volume.ListCopies(holder).IsEmpty() || len(volume.Holders) != 2 {
		t.Fatalf("the holders are %+v; expected peer 4, and peer 2 with the one spare slot of generation 2", volume.Holders)
	}
	// The offline peer had a copy of the found generation too.
	requireSuccess(t, s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: lostVolumeID, PeerId: 2, Listed: []byte(seqset.Of(2))}}}).Err)
	volume = s.GetVolume(lostVolumeID)
	if holder := volume.FindPeer(2); volume.ListCopies(holder) != seqset.Of(2) || !holder.Unremoved.IsEmpty() {
		t.Fatalf("the holder is %+v; expected a copy of generation 2, and no order to remove it", holder)
	}
}

// The holders of an upload that was pending at the rollback get no order, so nothing would remove their copies.
func TestSlotsOfUnknownGenerationAreNotTransferred(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	command := &catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: s.volumeIDs[0], PeerIds: []uint64{1, 2, 3}, TargetCount: 1}
	requireSuccess(t, s.execute(command).Err)
	s.restore(s.advanceClock())
	s.beginTerm()
	command.VolumeId, command.PeerIds, command.OfflinePeerIds = s.volumeIDs[len(s.volumeIDs)-1], []uint64{4, 5, 6}, []uint64{1, 2, 3}
	if err := s.execute(command).Err; link.GetCode(err) != link.CodeUnavailable {
		t.Fatalf("the upload returned %v; expected %v", err, link.CodeUnavailable)
	}
}

func TestDeleteDuringUploadFromEarlierTermLeavesNoBound(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restore(s.advanceClock())
	s.beginTerm()
	s.uploadAndDelete(1, 0)
	pending := s.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: s.volumeIDs[len(s.volumeIDs)-1]}).File
	s.beginTerm()
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)}).Err)
	requireSuccess(t, acknowledgementPaths["upload"](s, pending).Err)
	if bound, err := ReadDeleteBound(s.db, makeFileID(1)); err != nil || bound == nil || bound.Generation >= pending.Generation {
		t.Fatalf("ReadDeleteBound returned %v and %v; expected the first delete's bound, below generation %d", bound, err, pending.Generation)
	}
}

// Whether content returns to its volume depends on when its holders confirm the delete, which must not change the report.
func TestRecoveryCountsDeleteThatLaterGenerationShows(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	file := s.uploadTo(1, 0)
	s.restore(s.advanceClock())
	s.beginTerm()
	if outcome := s.recoverFile(file.VolumeId, 1, file.Generation+1, 1, 2); outcome.DeletedCount != 1 || outcome.RecoveredCount != 1 {
		t.Fatalf("recovery returned %v; expected one deleted and one recovered file", outcome)
	}
}
