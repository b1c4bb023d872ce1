package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) requireSuspendedFile(record *wire.TakedownRecord, file *catalogpb.FileRecord) {
	s.t.Helper()
	isLive := s.GetVolume(file.VolumeId).Live.Contains(file.Generation)
	if !record.Takedown.IsBlocking() || !record.AwaitsRequest || record.HasNames || !isLive {
		s.t.Fatalf("the record is {%v}, and isLive is %t; expected a block that keeps the file and its names", record, isLive)
	}
}

func (s *testShard) commitTakedown(command *wire.SetTakedown) *wire.TakedownRecord {
	requireSuccess(s.t, s.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: command}}).Err)
	return s.readTakedown()
}

func TestTakedownResumedByUpgradeKeepsRecordedFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	file := shard.upload(makeFileID(1), 1, "")
	requireSuccess(t, shard.execute(&catalogpb.AcceptLoss{Ballot: 1, TimeMs: time.Now().UnixMilli()}).Err)
	shard.raiseVersion(wire.CatalogVersion5)
	shard.requireSuspendedFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), file)
}

// Another shard has takedown 2 from a restore that restarted takedown 1.
func TestRenumberedTakedownKeepsUploadAfterLift(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	shard.setTakedown(1, wire.Takedown_STAGE_LIFTED)
	file := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	shard.requireSuspendedFile(shard.setTakedown(2, wire.Takedown_STAGE_COMPLETE), file)
}

// The client has read the blocking state in another shard before the resumption restarted it.
func TestTakedownRequestThatResumptionOvertakesDeletesFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	file := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	shard.requireSuspendedFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), file)
	request := &wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: &wire.SetTakedown{
		Takedown: &wire.Takedown{FileId: makeFileID(1), Number: 1, Stage: wire.Takedown_STAGE_COMPLETE}, IsRequested: true,
	}}}
	requireSuccess(t, shard.execute(request).Err)
	if takedown := shard.readTakedown().Takedown; takedown.Number != 3 || !takedown.IsBlocking() || shard.GetVolume(file.VolumeId).Live.Contains(file.Generation) {
		t.Fatalf("the takedown is {%v}; expected that takedown 3 has deleted the file", takedown)
	}
	// A duplicate of the request must not override a client's lift.
	shard.setTakedown(3, wire.Takedown_STAGE_LIFTED)
	if requireSuccess(t, shard.execute(request).Err); shard.readTakedown().Takedown.IsBlocking() {
		t.Error("a duplicate request has undone the lift")
	}
}

func TestInheritedTakedownBlocksRecordedFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	file := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	record := shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE)
	shard.requireSuspendedFile(record, file)
	if tombstone := MakeBlockTombstone(shard.GetMeta(), record); !tombstone.GetIsRevocable() || tombstone.Generation < file.Generation {
		t.Errorf("the tombstone is {%v}; expected a revocable one that covers generation %d", tombstone, file.Generation)
	}
	commit := &catalogpb.CommitUpload{FileId: makeFileID(1), VolumeId: file.VolumeId, Generation: file.Generation}
	for _, holder := range shard.GetVolume(file.VolumeId).Holders {
		commit.SyncedPlacements = append(commit.SyncedPlacements, holder.Placement)
	}
	if shard.execute(commit).Err == nil {
		t.Error("an upload that began before the block was committed")
	}
	shard.restore(time.Now().Add(time.Minute))
	record = shard.commitTakedown(&wire.SetTakedown{Takedown: shard.readTakedown().Takedown})
	shard.requireSuspendedFile(record, file)
	record.Takedown.Stage = wire.Takedown_STAGE_LIFTED
	if record = shard.commitTakedown(&wire.SetTakedown{Takedown: record.Takedown}); record.AwaitsRequest || !shard.GetVolume(file.VolumeId).Live.Contains(file.Generation) {
		t.Errorf("after the lift, the record is {%v}; expected a live file and no awaits_request", record)
	}
}

// An abandoned history may have lifted the takedown, and acknowledged the dead generation again.
func TestInheritedTakedownPostponesRemovalUntilItIsRepeated(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	requireRecoverable := func(expected bool) {
		t.Helper()
		actual, err := shard.MayBeRecovered(shard.db, makeFileID(1))
		if requireSuccess(t, err); actual != expected {
			t.Errorf("MayBeRecovered is %t with {%v}; expected %t", actual, shard.readTakedown(), expected)
		}
	}
	shard.upload(makeFileID(1), 1, "")
	shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE)
	shard.restore(time.Now())
	requireRecoverable(true)
	inherited := shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE).Takedown
	requireRecoverable(true)
	shard.commitTakedown(&wire.SetTakedown{Takedown: inherited, IsRequested: true})
	requireRecoverable(false)
}

func TestUpgradeDoesNotRestartTakedownRequestedSinceLoss(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	requireSuccess(t, shard.execute(&catalogpb.AcceptLoss{Ballot: 1, TimeMs: time.Now().UnixMilli()}).Err)
	shard.setTakedown(1, wire.Takedown_STAGE_STARTED)
	shard.raiseVersion(wire.CatalogVersion5)
	if takedown := shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE).Takedown; takedown.Number != 1 || takedown.IsInherited {
		t.Errorf("the takedown is {%v}; expected number 1 without is_inherited", takedown)
	}
}

func TestUpgradeAfterFinishedRecoveryResumesOnlyListedTakedowns(t *testing.T) {
	for shardIndex, isExpected := range []bool{true, false} {
		shard := openTestShardWithIndex(t, uint32(shardIndex))
		defer shard.close()
		shard.commitTakedown(&wire.SetTakedown{Takedown: &wire.Takedown{FileId: makeFileID(1), FileShard: 2, Number: 1, Stage: wire.Takedown_STAGE_COMPLETE}})
		requireSuccess(t, shard.execute(&catalogpb.AcceptLoss{Ballot: 1, TimeMs: time.Now().UnixMilli()}).Err)
		(&historyShard{testShard: shard}).finishRecovery()
		shard.raiseVersion(wire.CatalogVersion5)
		if record := shard.readTakedown(); record.NeedsGateway != isExpected {
			t.Errorf("shard %d has {%v}; expected that needs_gateway is %t", shardIndex, record, isExpected)
		}
	}
}

// The file's shard lacks the file, and restarts takedown 1. The name's shard has the lift of that takedown, and a later name.
func TestRenumberedTakedownKeepsNameOfUnrecordedFile(t *testing.T) {
	fileShard, nameShard := openTestShard(t), openTestShard(t)
	defer fileShard.close()
	defer nameShard.close()
	copyState := func(record *wire.TakedownRecord) {
		record.Takedown.FileShard = 1
		nameShard.commitTakedown(&wire.SetTakedown{Takedown: record.Takedown})
	}
	fileShard.raiseVersion(wire.CatalogVersion5)
	fileShard.setTakedown(1, wire.Takedown_STAGE_COMPLETE)
	fileShard.restore(time.Now())

	nameShard.raiseVersion(wire.CatalogVersion5)
	nameShard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	nameShard.extendNameIndex()
	copyState(&wire.TakedownRecord{Takedown: &wire.Takedown{FileId: makeFileID(1), Number: 1, Stage: wire.Takedown_STAGE_LIFTED}})
	change := newVersionedChange("later", 1, 100, 0)
	change.LiftedTakedown = 1
	if result := nameShard.applyChange(change); result.Status != wire.NameResult_STATUS_OK {
		t.Fatalf("the name after the lift has %v; expected STATUS_OK", result.Status)
	}
	nameShard.restore(time.Now())

	copyState(fileShard.setTakedown(1, wire.Takedown_STAGE_COMPLETE))
	if record := nameShard.removeBlockedNames(true); record.RemovedNameCount != 0 || !record.AwaitsRequest {
		t.Fatalf("the record is {%v}; expected that the name awaits a request", record)
	}
	copyState(fileShard.commitTakedown(&wire.SetTakedown{Takedown: fileShard.readTakedown().Takedown, IsRequested: true}))
	if record := nameShard.removeBlockedNames(true); record.RemovedNameCount != 1 || record.AwaitsRequest {
		t.Errorf("the record is {%v}; expected that the repetition has removed the name", record)
	}
}
