package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) setBucket(version uint64, state wire.BucketRecord_State) *wire.NameResult {
	return s.execute(&wire.NameCommand{Command: &wire.NameCommand_SetBucket{
		SetBucket: &wire.SetBucket{Bucket: "bucket", Record: &wire.BucketRecord{State: state, Version: version}},
	}}).Name
}

func newNameChange(kind wire.ChangeName_Kind, condition *wire.NameCondition) *wire.NameCommand {
	change := &wire.ChangeName{Kind: kind, OperationId: wire.NewReference(0, time.UnixMilli(1000)), Bucket: "bucket", Key: "key", Condition: condition}
	if kind == wire.ChangeName_KIND_PUT {
		change.Object = &wire.ObjectRecord{Reference: change.OperationId, FileId: makeFileID(1)}
	}
	return &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}
}

func TestLateNameCommandsTakeNoEffect(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	expectOutcome := func(command *wire.NameCommand, status wire.NameResult_Status, objectCount int) {
		t.Helper()
		result := shard.execute(command).Name
		page, err := ScanNames(shard.db, &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS), Limit: 10})
		requireSuccess(t, err)
		if result.Status != status || len(page.Keys) != objectCount {
			t.Fatalf("the status is %v with %d objects; expected %v with %d", result.Status, len(page.Keys), status, objectCount)
		}
	}
	put, deletion := newNameChange(wire.ChangeName_KIND_PUT, nil), newNameChange(wire.ChangeName_KIND_DELETE, nil)
	conditionalPut := newNameChange(wire.ChangeName_KIND_PUT, &wire.NameCondition{IsAbsent: true})

	// A stale copy of the bucket does not undo its deactivation.
	shard.setBucket(2, wire.BucketRecord_STATE_DELETING)
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	expectOutcome(put, wire.NameResult_STATUS_BUCKET_INACTIVE, 0)
	shard.setBucket(3, wire.BucketRecord_STATE_ACTIVE)
	put.GetChangeName().Attempt++
	expectOutcome(put, wire.NameResult_STATUS_OK, 1)
	if status := shard.setBucket(4, wire.BucketRecord_STATE_DELETING).Status; status != wire.NameResult_STATUS_BUCKET_NOT_EMPTY {
		t.Fatalf("deactivating a bucket with an object gives %v", status)
	}

	// Both puts' references are released by now, so a duplicate would name a deleted file.
	expectOutcome(conditionalPut, wire.NameResult_STATUS_CONDITION_FAILED, 1)
	expectOutcome(deletion, wire.NameResult_STATUS_OK, 0)
	expectOutcome(put, wire.NameResult_STATUS_OK, 0)
	expectOutcome(conditionalPut, wire.NameResult_STATUS_CONDITION_FAILED, 0)
	expectOutcome(newNameChange(wire.ChangeName_KIND_PUT, nil), wire.NameResult_STATUS_OK, 1)
	expectOutcome(deletion, wire.NameResult_STATUS_OK, 1)

	// The abort time takes over from the record of outcomes, and never decreases.
	for _, beforeMs := range []int64{1001, 5} {
		shard.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{BeforeMs: beforeMs}}})
		expectOutcome(deletion, wire.NameResult_STATUS_EXPIRED, 1)
	}
}
