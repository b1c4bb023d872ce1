package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	testRestoreTime             = numberingOrigin.Add(1000 * time.Hour)
	lostVolumeID, otherVolumeID = wire.MakeVolumeID(0, 1, 1), wire.MakeVolumeID(0, 1, 2)
)

func (s *testShard) restore(restoreTime time.Time) {
	batch := s.db.NewIndexedBatch()
	requireSuccess(s.t, RestoreShard(batch, 2, restoreTime))
	requireSuccess(s.t, batch.Commit(nil))
	requireSuccess(s.t, s.Load(s.db))
}

func (s *testShard) recoverFile(volumeID uint64, fileNumber int, generation uint64, peerIDs ...uint64) *wire.RecoverVolumeResponse {
	request := &wire.RecoverVolumeRequest{VolumeId: volumeID, Files: []*wire.FileEntry{{FileId: makeFileID(fileNumber), Generation: generation, SealedSize: 100}}}
	for _, peerID := range peerIDs {
		request.Copies = append(request.Copies, &wire.PeerCopies{PeerId: peerID, Generations: []byte(seqset.Of(generation))})
	}
	result := s.execute(request)
	requireSuccess(s.t, result.Err)
	return result.Recovery
}

func (s *testShard) isCommitted(fileNumber int) bool {
	file, err := ReadFile(s.db, makeFileID(fileNumber))
	requireSuccess(s.t, err)
	return file.State == catalogpb.FileRecord_STATE_COMMITTED
}

func TestRestoreLeavesPendingUploadsToRecovery(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: lostVolumeID, PeerIds: []uint64{1, 2, 3}})
	shard.restore(testRestoreTime)
	shard.execute(&catalogpb.AbortUpload{VolumeId: lostVolumeID, Generation: 1})
	if volume := shard.GetVolume(lostVolumeID); !volume.ListDead().IsEmpty() || !volume.Holders[0].Unremoved.IsEmpty() {
		t.Fatalf("the restored volume is %+v, expected no dead generation", volume)
	}
	outcome := shard.recoverFile(lostVolumeID, 1, 1, 1, 2, 4, 5, 6)
	if volume := shard.GetVolume(lostVolumeID); outcome.RecoveredCount != 1 || volume.CountUnexpired() != 3 || volume.FindPeer(3).HasFile(1) || !volume.FindPeer(4).HasFile(1) {
		t.Fatalf("outcome is %v and the volume %+v, expected the file on its witnesses, within the old slots", outcome, volume)
	}
}

func TestDeleteRestartsAfterRecoveryRemovedItsGeneration(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.restore(testRestoreTime)
	shard.recoverFile(lostVolumeID, 1, 1, 1, 2, 3)
	shard.execute(&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, RemovedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1}}})
	command := &catalogpb.RemoveReference{FileId: makeFileID(1), Expected: &wire.FileVersion{VolumeId: lostVolumeID, Generation: 1}}
	if shard.execute(command).Err == nil {
		t.Fatal("the delete succeeded; expected an error, because another volume may have the content")
	}
	shard.recoverFile(otherVolumeID, 1, 1, 4, 5, 6)
	command.Expected.VolumeId = otherVolumeID
	for range 2 {
		requireSuccess(t, shard.execute(command).Err)
	}
}

func TestRestoresOfOneBackupUseDistinctNumbers(t *testing.T) {
	var previous *Volume
	for _, restoreTime := range []time.Time{testRestoreTime, testRestoreTime.Add(time.Minute)} {
		shard := openTestShard(t)
		shard.upload(makeFileID(1), lostVolumeID, "")
		if previous == nil {
			previous = shard.GetVolume(lostVolumeID)
		}
		shard.restore(restoreTime)
		file := shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(2), SealedSize: 100, VolumeId: lostVolumeID}).File
		volume := shard.GetVolume(lostVolumeID)
		if file.Generation < previous.LastGeneration+1<<20 || volume.Holders[0].Placement < previous.LastPlacement+100 {
			t.Fatalf("the volume is %+v, expected numbers far above those of %+v", volume, previous)
		}
		previous = volume
		shard.close()
	}
}

func TestRecoveryKeepsOneVolumeAndThisEpochsChanges(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), lostVolumeID, "")
	shard.restore(testRestoreTime)
	for _, outcome := range []*wire.RecoverVolumeResponse{shard.recoverFile(otherVolumeID, 1, 1, 4, 5), shard.recoverFile(lostVolumeID, 1, 7, 3)} {
		if outcome.DuplicateCount != 1 || shard.GetVolume(lostVolumeID).Live != seqset.Of(1) {
			t.Fatalf("outcome is %v, expected a duplicate that replaces nothing", outcome)
		}
	}
	var placements []uint32
	for _, holder := range shard.GetVolume(lostVolumeID).Holders {
		placements = append(placements, holder.Placement)
	}
	requireSuccess(t, shard.execute(&catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: lostVolumeID, Generation: 1, SyncedPlacements: placements}).Err)
	shard.execute(&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, RemovedFiles: []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1}}})
	if !shard.isCommitted(1) {
		t.Fatal("an old tombstone deleted a file that was acknowledged after the restore")
	}
	shard.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)})
	if shard.recoverFile(otherVolumeID, 1, 1, 4, 5); shard.isCommitted(1) {
		t.Fatal("a duplicate brought back a file that was deleted after the restore")
	}
}

func TestSweepKeepsFilesWhoseNamesTheBackupMayLack(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	var references []*wire.FileReference
	for fileNumber := range 3 {
		reference := &wire.FileReference{FileId: makeFileID(fileNumber), Reference: wire.NewReference(0, testRestoreTime.Add(-time.Hour))}
		shard.upload(reference.FileId, lostVolumeID, string(reference.Reference))
		references = append(references, reference)
	}
	settle := func(command *wire.SettleReferences) {
		requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: command}}).Err)
	}
	// File 0 is unconfirmed. Any of the files may have been uploaded by hash after the backup.
	settle(&wire.SettleReferences{Confirmed: references[1:]})
	shard.restore(testRestoreTime)
	settle(&wire.SettleReferences{Removed: references})
	if !shard.isCommitted(0) || !shard.isCommitted(1) || !shard.isCommitted(2) {
		t.Fatalf("committed are %v, %v and %v; expected all", shard.isCommitted(0), shard.isCommitted(1), shard.isCommitted(2))
	}
}
