package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// setTakedown concerns file 1, which belongs to this shard.
func (s *testShard) setTakedown(number uint32, stage wire.Takedown_Stage) *wire.TakedownRecord {
	command := &wire.SetTakedown{Takedown: &wire.Takedown{FileId: makeFileID(1), Number: number, Stage: stage}}
	requireSuccess(s.t, s.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: command}}).Err)
	return s.readTakedown()
}

func (s *testShard) readTakedown() *wire.TakedownRecord {
	record, err := ReadTakedown(s.db, makeFileID(1))
	requireSuccess(s.t, err)
	return record
}

// removeBlockedNames names every object that is due, unless isRevoked is false.
func (s *testShard) removeBlockedNames(isRevoked bool) *wire.TakedownRecord {
	command := &wire.RemoveBlockedNames{FileId: makeFileID(1)}
	names, err := ListFileNames(s.db, command.FileId, MaxRemovedNames)
	for requireSuccess(s.t, err); isRevoked && len(names) > 0; names = names[1:] {
		command.Objects = append(command.Objects, &wire.VersionName{Bucket: names[0].Bucket, Key: names[0].Key})
	}
	s.execute(&wire.NameCommand{Command: &wire.NameCommand_RemoveBlockedNames{RemoveBlockedNames: command}})
	return s.readTakedown()
}

func TestTakedownAbortsPendingUploadAndRefusesLaterOnes(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	begin := &catalogpb.BeginUpload{FileId: makeFileID(1), VolumeId: 1, PeerIds: []uint64{1, 2, 3}}
	shard.execute(begin)
	if record := shard.setTakedown(1, wire.Takedown_STAGE_STARTED); record.VolumeId != 1 || record.Generation != 1 {
		t.Errorf("the record is %v; expected the pending generation", record)
	}
	if err := shard.execute(&catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: 1, Generation: 1, SyncedPlacements: []uint32{1, 2, 3}}).Err; link.GetCode(err) != link.CodeAborted {
		t.Errorf("the commit returned %v; expected an abort", err)
	}
	if err := shard.execute(begin).Err; link.GetCode(err) != link.CodeDenied {
		t.Errorf("the intent returned %v; expected a refusal", err)
	}
	shard.setTakedown(1, wire.Takedown_STAGE_LIFTED)
	file := shard.upload(makeFileID(1), 1, "")
	// Duplicates of the earlier commands arrive late.
	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	if shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE).Takedown.IsBlocking() || !shard.GetVolume(file.VolumeId).Live.Contains(file.Generation) {
		t.Error("a late command has undone the lift")
	}
}

func TestTakedownRemovesObjectsVersionsAndPartsInBatches(t *testing.T) {
	const objectCount = MaxRemovedNames + 10
	shard := openTestShard(t)
	defer shard.close()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	for index := range objectCount {
		shard.applyChange(newVersionedChange(fmt.Sprint("copy", index), 1, 100, 0))
	}
	shard.applyChange(newVersionedChange("overwritten", 1, 100, 0))
	shard.applyChange(newVersionedChange("overwritten", 2, 100, 0))
	shard.changeUpload(wire.ChangeName_KIND_CREATE_UPLOAD, "film", 0, 0)
	shard.changeUpload(wire.ChangeName_KIND_PUT_PART, "film", 1, 1)
	shard.changeUpload(wire.ChangeName_KIND_PUT_PART, "film", 2, 2)

	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	if record := shard.removeBlockedNames(true); !record.HasNames {
		t.Fatal("the shard has no names left before its index is complete")
	}
	shard.extendNameIndex()
	for _, result := range []*wire.NameResult{shard.applyChange(newVersionedChange("new", 1, 100, 0)), shard.changeUpload(wire.ChangeName_KIND_PUT_PART, "film", 1, 3)} {
		if result.Status != wire.NameResult_STATUS_TAKEN_DOWN {
			t.Errorf("a new name has %v", result.Status)
		}
	}
	shard.removeBlockedNames(false)
	if count := countRecords[wire.ObjectRecord](shard, wire.NameTable_NAME_TABLE_OBJECTS); count != objectCount+1 {
		t.Fatalf("%d objects remain although none was revoked; expected %d", count, objectCount+1)
	}
	if !shard.removeBlockedNames(true).HasNames {
		t.Fatal("one command has removed more than MaxRemovedNames objects")
	}
	// A client's delete turns a remaining object into a version.
	shard.applyChange(newVersionedChange("copy99", 0, 100, 0))
	record := shard.removeBlockedNames(true)
	if listedCount := countRecords[wire.FileName](shard, wire.NameTable_NAME_TABLE_REMOVED_NAMES); record.HasNames || record.RemovedNameCount != objectCount+2 || listedCount != objectCount+2 {
		t.Errorf("the record is %v, with %d listed names; expected %d and none left", record, listedCount, objectCount+2)
	}
	for table, expected := range map[wire.NameTable]int{wire.NameTable_NAME_TABLE_OBJECTS: 1, wire.NameTable_NAME_TABLE_VERSIONS: 0, wire.NameTable_NAME_TABLE_PARTS: 1} {
		if count := countRecords[wire.ObjectRecord](shard, table); count != expected {
			t.Errorf("%v has %d records; expected %d", table, count, expected)
		}
	}
	shard.checkNameIndex()
}

func TestNameWhoseReferenceMayPrecedeLiftedTakedownNeedsItsNumber(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	change := newVersionedChange("late", 1, 100, 0)
	for number := uint32(1); number <= 2; number++ {
		shard.setTakedown(number, wire.Takedown_STAGE_LIFTED)
		result := shard.applyChange(change)
		if result.Status != wire.NameResult_STATUS_TAKEDOWN_LIFTED || result.LiftedTakedown != number || result.HasReleased {
			t.Fatalf("after lift %d, the result is %v", number, result)
		}
		change.LiftedTakedown, change.Attempt = number, number
	}
	if result := shard.applyChange(change); result.Status != wire.NameResult_STATUS_OK {
		t.Errorf("the checked attempt has %v", result.Status)
	}
}

func TestTakedownRemembersForgottenHolder(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.upload(makeFileID(1), 1, string(wire.NewReference(0, time.Now())))
	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	for _, change := range []catalogpb.ChangeHolder_Change{catalogpb.ChangeHolder_CHANGE_EXPIRE, catalogpb.ChangeHolder_CHANGE_FORGET} {
		requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{VolumeId: 1, Placement: 2, Change: change}).Err)
	}
	if peerIDs := shard.readTakedown().ForgottenPeerIds; !slices.Equal(peerIDs, []uint64{2}) {
		t.Errorf("the forgotten holders are %v; expected peer 2", peerIDs)
	}
}

func TestUnrecordedCopyOfBlockedFileCountsAsDeletedOnceTakedownIsRepeated(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	requireClass := func(expected wire.CopyClass) {
		t.Helper()
		classes, err := shard.ClassifyCopies(shard.db, 1, []*wire.FileEntry{{FileId: makeFileID(1), Generation: 1}, {FileId: makeFileID(2), Generation: 2}})
		if requireSuccess(t, err); !slices.Equal(classes, []wire.CopyClass{expected, wire.CopyClass_COPY_CLASS_ADOPTABLE}) {
			t.Errorf("the classes are %v; expected %v and an adoptable copy", classes, expected)
		}
	}
	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	// The loss follows the takedown, so the copy may be of an upload after a lost lift.
	requireSuccess(t, shard.execute(&catalogpb.AcceptLoss{Ballot: 1, TimeMs: time.Now().UnixMilli()}).Err)
	requireClass(wire.CopyClass_COPY_CLASS_BLOCKED)
	shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE)
	requireClass(wire.CopyClass_COPY_CLASS_BLOCKED)
	repeated := &wire.SetTakedown{Takedown: shard.readTakedown().Takedown, IsRequested: true}
	requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: repeated}}).Err)
	requireClass(wire.CopyClass_COPY_CLASS_DELETED)
}

func TestTakedownStartsAgainIfGatewaysHaveNotConfirmedItSinceLoss(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	requireState := func(number uint32, stage wire.Takedown_Stage) {
		t.Helper()
		if takedown := shard.readTakedown().Takedown; takedown.Number != number || takedown.Stage != stage {
			t.Fatalf("the takedown is {%v}; expected number %d and %v", takedown, number, stage)
		}
	}
	repeatTakedown := func() {
		repeated := &wire.SetTakedown{Takedown: shard.readTakedown().Takedown, IsRequested: true}
		requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: repeated}}).Err)
	}
	shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE)
	repeatTakedown()
	requireState(1, wire.Takedown_STAGE_COMPLETE)
	shard.restore(time.Now())
	repeatTakedown()
	requireState(2, wire.Takedown_STAGE_STARTED)
	shard.setTakedown(2, wire.Takedown_STAGE_COMPLETE)
	repeatTakedown()
	requireState(2, wire.Takedown_STAGE_COMPLETE)
	// Another shard has kept a takedown of the lost time, and the command arrives twice.
	for range 2 {
		shard.setTakedown(3, wire.Takedown_STAGE_COMPLETE)
		requireState(4, wire.Takedown_STAGE_STARTED)
	}
}

func TestInheritedTakedownDeletesUnrecordedCopiesOnlyOnRequest(t *testing.T) {
	for _, stage := range []wire.Takedown_Stage{wire.Takedown_STAGE_STARTED, wire.Takedown_STAGE_COMPLETE} {
		for _, isInFileShard := range []bool{false, true} {
			t.Run(fmt.Sprint(stage, "/isInFileShard=", isInFileShard), func(t *testing.T) {
				shard := openTestShard(t)
				defer shard.close()
				shard.raiseVersion(wire.CatalogVersion5)
				requireDeleted := func(expected bool) {
					t.Helper()
					isDeleted, err := isFoundCopyDeleted(shard.db, shard.GetMeta(), makeFileID(1), 100)
					if requireSuccess(t, err); isDeleted != expected {
						t.Errorf("isFoundCopyDeleted is %t; expected %t", isDeleted, expected)
					}
				}
				if isInFileShard {
					shard.upload(makeFileID(1), 1, "")
					shard.setTakedown(1, stage)
				}
				shard.restore(time.Now())
				record := shard.setTakedown(1, stage)
				if record.Takedown.Number != 2 || record.Takedown.Stage != wire.Takedown_STAGE_STARTED || !record.NeedsGateway || record.PrecedesLoss {
					t.Errorf("the record is {%v}; expected the start of takedown 2", record)
				}
				requireDeleted(false)
				page, err := shard.ListDeadCopies(shard.db, &wire.ListDeadCopiesRequest{}, 10)
				if requireSuccess(t, err); len(page.Tombstones) != 1 || !page.Tombstones[0].IsRevocable {
					t.Errorf("the tombstones are %v; expected a revocable one", page.Tombstones)
				}
				// The client has read the state before the resumption.
				request := &wire.SetTakedown{Takedown: &wire.Takedown{FileId: makeFileID(1), Number: 1, Stage: stage}, IsRequested: true}
				requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: request}}).Err)
				requireDeleted(true)
			})
		}
	}
}

func TestInheritedTakedownKeepsUploadSinceLoss(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	volumeID := shard.upload(makeFileID(2), 1, "").VolumeId
	shard.restore(time.Now())
	file := shard.execute(&catalogpb.BeginUpload{FileId: makeFileID(1), SealedSize: 100, VolumeId: volumeID}).File
	commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: file.VolumeId, Generation: file.Generation}
	for _, holder := range shard.GetVolume(file.VolumeId).Holders {
		commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
	}
	requireSuccess(t, shard.execute(commit).Err)
	shard.requireSuspendedFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), file)
}

// Only another shard has kept the takedown, and the upload precedes its resumption.
func TestInheritedTakedownKeepsUploadOfInheritedGeneration(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	inherited := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: inherited.VolumeId, Generation: inherited.Generation}
	for _, holder := range shard.GetVolume(inherited.VolumeId).Holders {
		commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
	}
	requireSuccess(t, shard.execute(commit).Err)
	shard.requireSuspendedFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), inherited)
}
