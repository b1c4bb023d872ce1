package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	testRestoreTime             = numberingOrigin.Add(1000 * time.Hour)
	lostVolumeID, otherVolumeID = wire.MakeVolumeID(0, 1, 1), wire.MakeVolumeID(0, 1, 2)
)

// historyShard is a shard together with the state that its leader keeps in memory.
type historyShard struct {
	*testShard
	now time.Time
	// volumeIDs are those that the leader may use: the volumes on record, and those that its term has opened.
	volumeIDs         []uint64
	nextVolumeCounter uint64
	fileCount         int
}

func openHistoryShard(t fataler) *historyShard {
	s := &historyShard{testShard: openTestShard(t), now: testRestoreTime, fileCount: 1}
	s.raiseVersion(wire.CatalogVersion4)
	s.beginTerm()
	return s
}

func (s *testShard) raiseVersion(version uint32) {
	s.execute(&catalogpb.CommandBatch{Commands: []*catalogpb.ShardCommand{{Command: &catalogpb.ShardCommand_RaiseCatalogVersion{RaiseCatalogVersion: version}}}})
}

func makeFoundEntry(fileNumber int, generation uint64) *wire.FileEntry {
	return &wire.FileEntry{FileId: makeFileID(fileNumber), Generation: generation, SealedSize: 100}
}

func (s *testShard) recoverFile(volumeID uint64, fileNumber int, generation uint64, peerIDs ...uint64) (isAdopted bool) {
	result := s.execute(&wire.AdoptFilesRequest{VolumeId: volumeID, Files: []*wire.FoundFile{{Entry: makeFoundEntry(fileNumber, generation), PeerIds: peerIDs}}})
	requireSuccess(s.t, result.Err)
	return len(result.Generations) > 0
}

func (s *testShard) expectClass(volumeID uint64, fileNumber int, generation uint64, expected wire.CopyClass) {
	s.t.Helper()
	classes, err := s.ClassifyCopies(s.db, volumeID, []*wire.FileEntry{makeFoundEntry(fileNumber, generation)})
	if err != nil || classes[0] != expected {
		s.t.Fatalf("generation %d of file %d in volume %016x is %v, with error %v; expected %v", generation, fileNumber, volumeID, classes, err, expected)
	}
}

func (s *testShard) restore(restoreTime time.Time) {
	batch := s.db.NewIndexedBatch()
	requireSuccess(s.t, RestoreShard(batch, 2, restoreTime))
	requireSuccess(s.t, batch.Commit(nil))
	requireSuccess(s.t, s.Load(s.db))
}

func (s *testShard) isCommitted(fileNumber int) bool {
	file, err := ReadFile(s.db, makeFileID(fileNumber))
	requireSuccess(s.t, err)
	return file.State == catalogpb.FileRecord_STATE_COMMITTED
}

func (s *historyShard) advanceClock() time.Time {
	s.now = s.now.Add(time.Second)
	return s.now
}

func (s *historyShard) applyHistory(command *wire.HistoryCommand) {
	command.TimeMs = s.advanceClock().UnixMilli()
	requireSuccess(s.t, s.execute(command).Err)
}

func (s *historyShard) beginTerm() {
	s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: uint64(s.now.Unix())}})
	var err error
	s.volumeIDs, err = ListVolumeIDs(s.db, 0, 1000)
	requireSuccess(s.t, err)
	s.nextVolumeCounter = 0
	s.openVolume()
}

func (s *historyShard) openVolume() {
	meta := s.GetMeta()
	counter := max(s.nextVolumeCounter, meta.NextVolumeCounter)
	s.volumeIDs, s.nextVolumeCounter = append(s.volumeIDs, wire.MakeVolumeID(0, wire.GetTermTag(meta.History.TermId), counter)), counter+1
}

func (s *historyShard) finishRecovery() {
	progress := &wire.RecoveryProgress{RollbackTimeMs: s.GetMeta().History.RollbackTimeMs, AreFilesRecovered: true}
	s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
}

// uploadTo takes volumeIndex modulo the number of usable volumes, counting from the newest.
func (s *historyShard) uploadTo(fileNumber, volumeIndex int) *catalogpb.FileRecord {
	volumeID := s.volumeIDs[len(s.volumeIDs)-1-volumeIndex%len(s.volumeIDs)]
	file := s.execute(&catalogpb.BeginUpload{FileId: makeFileID(fileNumber), SealedSize: 100, VolumeId: volumeID, PeerIds: []uint64{1, 2, 3}}).File
	commit := &catalogpb.CommitUpload{FileId: makeFileID(fileNumber), VolumeId: file.VolumeId, Generation: file.Generation}
	for _, holder := range s.GetVolume(file.VolumeId).Holders {
		commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
	}
	requireSuccess(s.t, s.execute(commit).Err)
	return file
}

// uploadAndDelete also confirms the removal, so that a later upload can go to any volume.
func (s *historyShard) uploadAndDelete(fileNumber, volumeIndex int) {
	file := s.uploadTo(fileNumber, volumeIndex)
	requireSuccess(s.t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(fileNumber)}).Err)
	for _, holder := range s.GetVolume(file.VolumeId).Holders {
		s.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: file.VolumeId, PeerId: holder.PeerID, Removed: []byte(holder.Unremoved)}}})
	}
}

func (s *historyShard) restoreAndBeginTerm() {
	s.restore(s.advanceClock())
	s.beginTerm()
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
	isAdopted := shard.recoverFile(lostVolumeID, 1, 1, 1, 2, 4, 5, 6)
	if volume := shard.GetVolume(lostVolumeID); !isAdopted || volume.CountUnexpired() != 3 || volume.FindPeer(3).HasFile(1) || !volume.FindPeer(4).HasFile(1) {
		t.Fatalf("the volume is %+v; expected the file on the listed peers, within the old slots", volume)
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

// Two peers that return with such copies on old disks would otherwise be taken for witnesses of a rollback.
func TestPurgedVolumeHasNoUnknownGenerations(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	file := shard.upload(makeFileID(1), lostVolumeID, "")
	shard.execute(&catalogpb.RemoveReference{FileId: makeFileID(1)})
	for placement := range uint32(3) {
		for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_EXPIRE, catalogpb.ChangeHolder_CHANGE_FORGET} {
			requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: lostVolumeID, Placement: placement + 1, Change: change}).Err)
		}
	}
	shard.execute(&catalogpb.PurgeRecords{VolumeId: lostVolumeID})
	if !shard.IsVolumePurged(lostVolumeID) {
		t.Fatalf("the volume is %+v; expected it to be purged", shard.GetVolume(lostVolumeID))
	}
	shard.execute(&wire.HistoryCommand{TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: 7}})
	for volumeID, expected := range map[uint64]bool{lostVolumeID: false, otherVolumeID: true} {
		if unknown := shard.ListUnknownGenerations(volumeID); unknown.Contains(file.Generation) != expected {
			t.Errorf("generation %d of volume %016x is unknown: %v; expected %v", file.Generation, volumeID, !expected, expected)
		}
	}
}

// Two random term IDs have the same tag with a probability of 2^-24.
func TestTermWithTagOfLostTermRepeatsNoGeneration(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	lost.uploadTo(1, 0)
	restored.uploadTo(1, 0)
	inKnownVolume := lost.uploadTo(2, 0)
	lost.openVolume()
	inLostVolume := lost.uploadTo(3, 0)

	restored.now = restored.now.Add(time.Minute)
	restored.restore(restored.now)
	termID := lost.GetMeta().History.TermId + wire.MaxEpoch + 1
	restored.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: termID}})
	if file := restored.uploadTo(4, 0); file.VolumeId != inKnownVolume.VolumeId || file.Generation <= inKnownVolume.Generation {
		t.Errorf("the upload has the record %v; expected a later generation than %v", file, inKnownVolume)
	}
	restored.openVolume()
	if file := restored.uploadTo(5, 0); file.VolumeId == inLostVolume.VolumeId {
		t.Errorf("volume %016x was created again", file.VolumeId)
	}
	if unknown := restored.ListUnknownGenerations(inLostVolume.VolumeId); !unknown.Contains(inLostVolume.Generation) {
		t.Errorf("generation %d of the lost volume %016x cannot be recovered", inLostVolume.Generation, inLostVolume.VolumeId)
	}
}

func TestTermWithTagOfLostTermRepeatsNoVolumeOfBurst(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	lostVolumeIDs := []uint64{lost.uploadTo(1, 0).VolumeId}
	for range 100 {
		lost.openVolume()
		lostVolumeIDs = append(lostVolumeIDs, lost.volumeIDs[len(lost.volumeIDs)-1])
	}
	restored.now = restored.now.Add(time.Minute)
	restored.restore(restored.now)
	restored.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: lost.GetMeta().History.TermId + wire.MaxEpoch + 1}})
	restored.openVolume()
	if volumeID := restored.uploadTo(2, 0).VolumeId; slices.Contains(lostVolumeIDs, volumeID) {
		t.Errorf("volume %016x was created again", volumeID)
	}
}

func TestLossSkipsPlacementsOfLostLosses(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	volumeID := lost.uploadTo(1, 0).VolumeId
	restored.uploadTo(1, 0)
	for range 3 {
		lost.now = lost.now.Add(10 * time.Minute)
		lost.restoreAndBeginTerm()
	}
	restored.now = lost.now.Add(time.Minute)
	restored.restoreAndBeginTerm()
	if first, last := restored.GetVolume(volumeID).Holders[0].Placement, lost.GetVolume(volumeID).LastPlacement; first <= last {
		t.Errorf("the first placement is %d; expected more than the lost history's %d", first, last)
	}
}

func TestUnfinishedRecoveryOfVersion3BecomesAcceptedLoss(t *testing.T) {
	s := &historyShard{testShard: openTestShard(t), now: testRestoreTime}
	defer s.close()
	s.raiseVersion(wire.CatalogVersion3)
	s.beginTerm()
	s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{}}})
	requireSuccess(t, s.execute(&wire.RecoverVolumeRequest{VolumeId: lostVolumeID, UnconfirmedFiles: []*wire.FileEntry{makeFoundEntry(1, 1)}}).Err)
	s.finishRecovery()
	s.raiseVersion(wire.CatalogVersion4)
	if history := s.GetMeta().History; !history.MayLackFiles || history.MayLackNames {
		t.Errorf("the history is {%v}; expected that it may lack files, but no names", history)
	}
	if !s.recoverFile(lostVolumeID, 1, 1, 3) {
		t.Error("the unconfirmed copy was not adopted")
	}
}

func TestUpgradeRecordsRestoreOfFirstReleaseAsLoss(t *testing.T) {
	for _, restoreTimeMs := range []int64{0, testRestoreTime.UnixMilli()} {
		s := openTestShard(t)
		meta := proto.CloneOf(s.GetMeta())
		meta.RestoreTimeMs = restoreTimeMs
		encoded, err := proto.Marshal(meta)
		requireSuccess(t, errors.Join(err, s.db.Set(makeKey(prefixMeta), encoded, nil), s.Load(s.db)))
		s.raiseVersion(wire.CatalogVersion5)
		if history := s.GetMeta().History; history.GetRollbackTimeMs() != restoreTimeMs || history.GetMayLackFiles() {
			t.Errorf("the history is {%v}; expected a rollback time of %d, without a running recovery", history, restoreTimeMs)
		}
		s.close()
	}
}
