package catalog

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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
	s := &historyShard{testShard: openVersion3Shard(t), now: testRestoreTime, fileCount: 1}
	s.beginTerm()
	return s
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

func (s *historyShard) detectRollbackFromPeers() {
	s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{}}})
}

func (s *historyShard) finishRecovery() {
	progress := &wire.RecoveryProgress{RollbackTimeMs: s.GetMeta().History.RollbackTimeMs, AreNamesRecovered: true, AreFilesRecovered: true}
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

// drawSteps returns a function that applies the same random steps to each shard. None of them concerns file 1.
func drawSteps(t *rapid.T, label string) func(*historyShard) {
	steps := []func(*historyShard){
		(*historyShard).beginTerm, (*historyShard).openVolume, (*historyShard).finishRecovery, (*historyShard).detectRollbackFromPeers,
		func(s *historyShard) { s.fileCount++; s.uploadTo(s.fileCount, 0) },
	}
	indexes := rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 8).Draw(t, label)
	return func(s *historyShard) {
		for _, index := range indexes {
			steps[index](s)
		}
	}
}

// The holders of the lost generation can expire, and return after any number of recoveries.
func TestDeletedFileDoesNotReturnFromEarlierLostHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, restored := openHistoryShard(t), openHistoryShard(t)
		defer lost.close()
		defer restored.close()
		runCommonSteps := drawSteps(t, "before the backup")
		runCommonSteps(lost)
		runCommonSteps(restored)
		if rapid.Bool().Draw(t, "lost term") {
			lost.beginTerm()
		}
		for range rapid.IntRange(0, 20).Draw(t, "lost volumes") {
			lost.openVolume()
		}
		earlier := lost.uploadTo(1, rapid.IntRange(0, 30).Draw(t, "volume of the lost upload"))

		restored.now = lost.now
		restored.restore(restored.advanceClock())
		restored.beginTerm()
		drawSteps(t, "before the delete")(restored)
		restored.uploadAndDelete(1, rapid.IntRange(0, 8).Draw(t, "volume of the deleted upload"))
		drawSteps(t, "after the delete")(restored)
		if restored.recoverFile(earlier.VolumeId, 1, earlier.Generation, 1, 2, 3); restored.isCommitted(1) {
			t.Fatalf("%v is live again after a later delete", earlier)
		}
		if volume := restored.GetVolume(earlier.VolumeId); !volume.FindPeer(1).Unremoved.Contains(earlier.Generation) {
			t.Fatalf("the volume is %+v; expected an order to remove generation %d", volume, earlier.Generation)
		}
	})
}

func TestDeleteBoundOrdersUploadsOfTwoRestoresOfOneBackup(t *testing.T) {
	first, second := openHistoryShard(t), openHistoryShard(t)
	defer first.close()
	defer second.close()
	first.restore(first.advanceClock())
	first.beginTerm()
	for range 3 {
		first.openVolume()
	}
	first.uploadAndDelete(2, 0)
	earlier := first.uploadTo(1, 0)
	bound, err := ReadDeleteBound(first.db, makeFileID(2))
	requireSuccess(t, err)

	second.now = first.now.Add(time.Minute)
	second.restore(second.advanceClock())
	second.beginTerm()
	if later := second.uploadTo(2, 0); later.Generation <= bound.Generation {
		t.Errorf("%v is within the bound %v of an earlier delete", later, bound)
	}
	second.uploadAndDelete(1, 0)
	if second.recoverFile(earlier.VolumeId, 1, earlier.Generation, 1, 2, 3); second.isCommitted(1) {
		t.Errorf("%v is live again after a later delete", earlier)
	}
}

func TestDeleteDoesNotCoverUploadOfLaterLostHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, oldDisk := openHistoryShard(t), openHistoryShard(t)
		defer lost.close()
		defer oldDisk.close()
		runEarlierSteps, runLaterSteps := drawSteps(t, "before the delete"), drawSteps(t, "after the delete")
		volumeIndex := rapid.IntRange(0, 8).Draw(t, "volume of the deleted upload")
		for _, shard := range []*historyShard{lost, oldDisk} {
			shard.restore(shard.advanceClock())
			shard.beginTerm()
			runEarlierSteps(shard)
			shard.uploadAndDelete(1, volumeIndex)
			runLaterSteps(shard)
		}
		drawSteps(t, "lost steps")(lost)
		later := lost.uploadTo(1, rapid.IntRange(0, 8).Draw(t, "volume of the lost upload"))

		oldDisk.now = lost.now.Add(time.Minute)
		oldDisk.beginTerm()
		if rapid.Bool().Draw(t, "detected before recover") {
			oldDisk.detectRollbackFromPeers()
		}
		if oldDisk.recoverFile(later.VolumeId, 1, later.Generation, 1, 2, 3); !oldDisk.isCommitted(1) {
			t.Fatalf("%v was acknowledged after the delete, and is not recovered", later)
		}
	})
}

// Expired peers that return after a recovery make the leader record the same rollback again.
func TestRollbackRecordedInTermOfDeleteLeavesFileDeleted(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	expectDeleted := func(expected bool) {
		t.Helper()
		if isDeleted, err := IsDeletedSinceRollback(s.db, s.GetMeta(), makeFileID(1)); err != nil || isDeleted != expected {
			t.Fatalf("IsDeletedSinceRollback returned %v, %v; expected %v", isDeleted, err, expected)
		}
	}
	s.restore(s.advanceClock())
	s.beginTerm()
	s.finishRecovery()
	s.uploadAndDelete(1, 0)
	s.detectRollbackFromPeers()
	expectDeleted(true)

	// A new term may have lost an upload that followed the delete.
	s.beginTerm()
	s.detectRollbackFromPeers()
	expectDeleted(false)
}

func TestLateWitnessOfRecordedRollbackUndoesNoDelete(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	reportLostTerm := func(termID, generationBase uint64) {
		position := &wire.HistoryPosition{Epoch: s.GetMeta().Epoch, TermId: termID, ChangeCount: 1, GenerationBase: generationBase}
		s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{LostPosition: position}}})
	}
	firstBase, secondBase := computeGenerationBase(s.advanceClock()), computeGenerationBase(s.advanceClock())
	s.beginTerm()
	reportLostTerm(2, secondBase)
	s.uploadAndDelete(1, 0)
	rollbackTimeMs := s.GetMeta().History.RollbackTimeMs
	reportLostTerm(1, firstBase)
	if s.recoverFile(lostVolumeID, 1, 1, 4, 5); s.isCommitted(1) || s.GetMeta().History.RollbackTimeMs != rollbackTimeMs {
		t.Fatalf("another term of the same lost history was recorded as a rollback: %v", s.GetMeta())
	}

	laterBase := computeGenerationBase(s.advanceClock())
	s.beginTerm()
	if reportLostTerm(3, laterBase); s.GetMeta().History.RollbackTimeMs == rollbackTimeMs {
		t.Fatal("a term that followed the first rollback was not recorded as lost")
	}
}

// Coordinators that start from old disks and know of no rollback number a new volume's generations from 1.
func TestRestoredDeleteDoesNotCoverUploadOfHistoryWithoutRollback(t *testing.T) {
	backup, oldDisk := openHistoryShard(t), openHistoryShard(t)
	defer backup.close()
	defer oldDisk.close()
	backup.restore(backup.advanceClock())
	backup.beginTerm()
	backup.uploadAndDelete(1, 0)

	oldDisk.now = backup.now.Add(time.Minute)
	oldDisk.beginTerm()
	later := oldDisk.uploadTo(1, 0)

	backup.now = oldDisk.now.Add(time.Minute)
	backup.restore(backup.advanceClock())
	backup.beginTerm()
	if backup.recoverFile(later.VolumeId, 1, later.Generation, 1, 2, 3); !backup.isCommitted(1) {
		t.Fatalf("%v was acknowledged after the delete, and is not recovered", later)
	}
}
