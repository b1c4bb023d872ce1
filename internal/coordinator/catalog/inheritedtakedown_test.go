package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) requireLiftedWithFile(record *wire.TakedownRecord, file *catalogpb.FileRecord) {
	s.t.Helper()
	isLive := s.GetVolume(file.VolumeId).Live.Contains(file.Generation)
	if record.Takedown.IsBlocking() || record.HasNames || !isLive {
		s.t.Fatalf("the record is {%v}, and isLive is %t; expected a lift that keeps the file and its names", record, isLive)
	}
}

func TestTakedownResumedByUpgradeKeepsRecordedFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	file := shard.upload(makeFileID(1), 1, "")
	requireSuccess(t, shard.execute(&catalogpb.AcceptLoss{Ballot: 1, TimeMs: time.Now().UnixMilli()}).Err)
	shard.raiseVersion(wire.CatalogVersion5)
	shard.requireLiftedWithFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), file)
}

// Another shard has takedown 2 from a restore that restarted takedown 1.
func TestRenumberedTakedownKeepsUploadAfterLift(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	shard.setTakedown(1, wire.Takedown_STAGE_LIFTED)
	file := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	shard.requireLiftedWithFile(shard.setTakedown(2, wire.Takedown_STAGE_COMPLETE), file)
}

// The client has read the blocking state in another shard before the resumption lifted it.
func TestTakedownRequestThatResumptionOvertakesDeletesFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	file := shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	shard.requireLiftedWithFile(shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE), file)
	request := &wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: &wire.SetTakedown{
		Takedown: &wire.Takedown{FileId: makeFileID(1), Number: 1, Stage: wire.Takedown_STAGE_COMPLETE}, IsRequested: true,
	}}}
	requireSuccess(t, shard.execute(request).Err)
	if takedown := shard.readTakedown().Takedown; takedown.Number != 2 || !takedown.IsBlocking() || shard.GetVolume(file.VolumeId).Live.Contains(file.Generation) {
		t.Fatalf("the takedown is {%v}; expected that takedown 2 has deleted the file", takedown)
	}
	// A duplicate of the request must not override a client's lift.
	shard.setTakedown(2, wire.Takedown_STAGE_LIFTED)
	if requireSuccess(t, shard.execute(request).Err); shard.readTakedown().Takedown.IsBlocking() {
		t.Error("a duplicate request has undone the lift")
	}
}

func TestInheritedTakedownBlocksRecordedFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	shard.upload(makeFileID(1), 1, "")
	shard.restore(time.Now())
	var symptom error
	if !shard.setTakedown(1, wire.Takedown_STAGE_COMPLETE).Takedown.IsBlocking() {
		symptom = errors.New("the takedown is lifted without a client's request")
	}
	testutil.ExpectFailure(t, "a takedown that its file's shard has lost ends as lifted if that shard has the file", symptom)
}

// The file's shard is another one. It lacks the file, and has restarted takedown 1 as takedown 2.
func TestRenumberedTakedownKeepsNameOfUnrecordedFile(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion(wire.CatalogVersion5)
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	shard.extendNameIndex()
	commitState := func(number uint32, stage wire.Takedown_Stage) {
		command := &wire.SetTakedown{Takedown: &wire.Takedown{FileId: makeFileID(1), FileShard: 1, Number: number, Stage: stage}}
		requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: command}}).Err)
	}
	commitState(1, wire.Takedown_STAGE_LIFTED)
	change := newVersionedChange("later", 1, 100, 0)
	change.LiftedTakedown = 1
	if result := shard.applyChange(change); result.Status != wire.NameResult_STATUS_OK {
		t.Fatalf("the name after the lift has %v; expected STATUS_OK", result.Status)
	}
	shard.restore(time.Now())
	commitState(2, wire.Takedown_STAGE_STARTED)
	var symptom error
	if shard.removeBlockedNames(true).RemovedNameCount > 0 {
		symptom = errors.New("the name that followed the lift is removed")
	}
	testutil.ExpectFailure(t, "a renumbered takedown removes the names of a file that its shard lacks", symptom)
}
