package catalog

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fencedShard has an active bucket, and sends changes as a gateway of catalog version 3 does.
type fencedShard struct {
	*testShard
	now time.Time
}

func openFencedShard(t *testing.T) *fencedShard {
	s := &fencedShard{openTestShard(t), time.UnixMilli(1_000_000_000)}
	t.Cleanup(s.close)
	s.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	return s
}

func (s *fencedShard) readInto(key []byte, record proto.Message) bool {
	isFound, err := readRecord(s.db, key, record)
	requireSuccess(s.t, err)
	return isFound
}

func (s *fencedShard) readFence() *uint64 {
	log := &wire.ChangeLog{}
	s.readInto(makeChangeLogKey(), log)
	return &log.Sequence
}

func (s *fencedShard) newChange(kind wire.ChangeName_Kind) *wire.ChangeName {
	change := &wire.ChangeName{Kind: kind, OperationId: wire.NewReference(0, s.now), Bucket: "bucket", Key: "key", FenceSequence: s.readFence()}
	if kind == wire.ChangeName_KIND_PUT {
		change.Object = &wire.ObjectRecord{Reference: change.OperationId, FileId: makeFileID(1), ModifiedMs: s.now.UnixMilli()}
	}
	return change
}

func (s *fencedShard) requireStatus(change *wire.ChangeName, expected wire.NameResult_Status) *wire.NameResult {
	s.t.Helper()
	result := s.execute(&wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}).Name
	if result.Status != expected {
		s.t.Fatalf("%v has status %v; expected %v", change.Kind, result.Status, expected)
	}
	return result
}

func (s *fencedShard) commitChange(kind wire.ChangeName_Kind) {
	s.t.Helper()
	s.requireStatus(s.newChange(kind), wire.NameResult_STATUS_OK)
}

// passPeriods advances the time, with a sweep after each changePeriod.
func (s *fencedShard) passPeriods(count int) {
	for range count {
		s.now = s.now.Add(changePeriod)
		s.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{BeforeMs: s.now.UnixMilli()}}})
	}
}

func TestFenceRefusesOnlyOvertakenChanges(t *testing.T) {
	s := openFencedShard(t)
	changes := []*wire.ChangeName{s.newChange(wire.ChangeName_KIND_PUT), s.newChange(wire.ChangeName_KIND_DELETE), s.newChange(wire.ChangeName_KIND_PUT)}
	otherKey := s.newChange(wire.ChangeName_KIND_PUT)
	otherKey.Key = "other"
	s.commitChange(wire.ChangeName_KIND_DELETE)
	s.requireStatus(otherKey, wire.NameResult_STATUS_OK)
	for _, change := range changes {
		s.requireStatus(change, wire.NameResult_STATUS_OVERTAKEN)
	}
	fence := s.readFence()
	for _, change := range changes {
		change.Attempt, change.FenceSequence = 1, fence
		s.requireStatus(change, wire.NameResult_STATUS_OK)
	}

	// A gateway of an earlier release overtakes a change too.
	late, unfenced := s.newChange(wire.ChangeName_KIND_DELETE), s.newChange(wire.ChangeName_KIND_PUT)
	unfenced.FenceSequence = nil
	s.requireStatus(unfenced, wire.NameResult_STATUS_OK)
	s.requireStatus(late, wire.NameResult_STATUS_OVERTAKEN)

	// So does a change whose record has expired.
	for periodCount := range 4 {
		fence = s.readFence()
		s.commitChange(wire.ChangeName_KIND_PUT)
		s.passPeriods(periodCount)
		late = s.newChange(wire.ChangeName_KIND_DELETE)
		late.FenceSequence = fence
		s.requireStatus(late, wire.NameResult_STATUS_OVERTAKEN)
	}
}

func TestUnfencedChangesCreateNoChangeLog(t *testing.T) {
	s := openFencedShard(t)
	change := s.newChange(wire.ChangeName_KIND_PUT)
	change.FenceSequence = nil
	result := s.requireStatus(change, wire.NameResult_STATUS_OK)
	if s.passPeriods(2); !proto.Equal(result, &wire.NameResult{}) || s.readInto(makeChangeLogKey(), &wire.ChangeLog{}) {
		t.Errorf("the result is {%v}, or the log exists; a replica of an earlier release would store neither", result)
	}
}

func TestRequestKeyLastsOnePeriodAndThenExpires(t *testing.T) {
	s := openFencedShard(t)
	for index, isExpectedRepeated := range []bool{false, true, false} {
		change := s.newChange(wire.ChangeName_KIND_PUT)
		change.RequestKey = []byte("request")
		if result := s.requireStatus(change, wire.NameResult_STATUS_OK); result.IsRepeated != isExpectedRepeated {
			t.Errorf("after %d periods, IsRepeated is %t", index, result.IsRepeated)
		}
		s.passPeriods(1)
	}
}

func TestLateAttemptOfRefusedDeleteByHashStaysRefused(t *testing.T) {
	s := openFencedShard(t)
	s.upload(makeFileID(1), 1, "name")
	s.upload(makeFileID(1), 1, "")
	for range 2 {
		if err := s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1), RequestKey: []byte("request")}).Err; link.GetCode(err) != link.CodeConflict {
			t.Fatalf("the delete returned %v; expected link.CodeConflict", err)
		}
		s.execute(&catalogpb.RemoveReference{FileId: makeFileID(1), Reference: []byte("name")})
	}
}

func TestCancellationReleasesOnlyUnusedReferences(t *testing.T) {
	s := openFencedShard(t)
	cancelChange := func(change *wire.ChangeName) (isReleased bool) {
		s.execute(&wire.NameCommand{Command: &wire.NameCommand_CancelChange{
			CancelChange: &wire.FileReference{FileId: change.Object.FileId, Reference: change.OperationId},
		}})
		return s.readInto(makeReleasedKey(change.OperationId), &wire.FileReference{})
	}
	committed, pending, expired := s.newChange(wire.ChangeName_KIND_PUT), s.newChange(wire.ChangeName_KIND_PUT), s.newChange(wire.ChangeName_KIND_PUT)
	s.requireStatus(committed, wire.NameResult_STATUS_OK)
	if cancelChange(committed) || !cancelChange(pending) {
		t.Error("expected the release of the pending change's reference alone")
	}
	pending.Attempt, pending.FenceSequence = 1, s.readFence()
	s.requireStatus(pending, wire.NameResult_STATUS_EXPIRED)
	if s.passPeriods(1); cancelChange(committed) || !cancelChange(expired) {
		t.Error("after the outcomes have expired, expected the release of the unused reference alone")
	}
}

func TestVersionIsDatedAfterEveryEarlierOne(t *testing.T) {
	s := openFencedShard(t)
	requireDate := func(modifiedMs, earlierMs int64) {
		t.Helper()
		object := &wire.ObjectRecord{}
		if s.readInto(makeObjectKey(s.newChange(wire.ChangeName_KIND_PUT)), object); object.ModifiedMs != modifiedMs || object.EarlierModifiedMs != earlierMs {
			t.Errorf("the dates are %d and %d; expected %d and %d", object.ModifiedMs, object.EarlierModifiedMs, modifiedMs, earlierMs)
		}
	}
	createUpload := func(uploadID string) {
		change := s.newChange(wire.ChangeName_KIND_CREATE_UPLOAD)
		change.UploadId, change.Upload = uploadID, &wire.MultipartRecord{CreatedMs: 1}
		s.requireStatus(change, wire.NameResult_STATUS_OK)
	}
	startMs := s.now.UnixMilli()
	s.commitChange(wire.ChangeName_KIND_PUT)
	s.commitChange(wire.ChangeName_KIND_DELETE)
	s.now = s.now.Add(-5 * time.Second)
	s.commitChange(wire.ChangeName_KIND_PUT)
	requireDate(startMs+1, startMs)

	// The uploads outlast the log's record of the version that was deleted after their start, or just before it.
	createUpload("first")
	for index, uploadID := range []string{"first", "second"} {
		s.commitChange(wire.ChangeName_KIND_DELETE)
		if uploadID == "second" {
			createUpload(uploadID)
		}
		s.passPeriods(3)
		completion := s.newChange(wire.ChangeName_KIND_PUT)
		completion.UploadId, completion.Object.ModifiedMs = uploadID, 1
		s.requireStatus(completion, wire.NameResult_STATUS_OK)
		requireDate(startMs+int64(index)+2, startMs+int64(index)+1)
	}
}

func TestChangeOfSilentClientUndoesNoLaterChange(t *testing.T) {
	const put, remove = wire.ChangeName_KIND_PUT, wire.ChangeName_KIND_DELETE
	const putPart, abort = wire.ChangeName_KIND_PUT_PART, wire.ChangeName_KIND_ABORT_UPLOAD
	const refused = wire.NameResult_STATUS_CHANGED_IN_SILENCE
	for name, test := range map[string]struct {
		laterKind, kind wire.ChangeName_Kind
		condition       *wire.NameCondition
		periodCount     int
		expected        wire.NameResult_Status
	}{
		"put after delete":           {laterKind: remove, kind: put, expected: refused},
		"creation after delete":      {laterKind: remove, kind: put, condition: &wire.NameCondition{IsAbsent: true}, expected: refused},
		"conditional put after put":  {laterKind: put, kind: put, condition: &wire.NameCondition{EntityTag: "*"}, expected: refused},
		"delete after put":           {laterKind: put, kind: remove, expected: refused},
		"delete after forgotten put": {laterKind: put, kind: remove, periodCount: 3, expected: refused},
		"part after part":            {laterKind: putPart, kind: putPart, expected: refused},
		"abort after part":           {laterKind: putPart, kind: abort, expected: refused},
		"delete after delete":        {laterKind: remove, kind: remove},
		"false condition":            {laterKind: put, kind: put, condition: &wire.NameCondition{IsAbsent: true}, expected: wire.NameResult_STATUS_CONDITION_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			s := openFencedShard(t)
			newChange := func(kind wire.ChangeName_Kind) *wire.ChangeName {
				change := s.newChange(kind)
				if kind == putPart {
					change = s.newChange(put)
					change.Kind, change.PartNumber = putPart, 1
				}
				if kind != put && kind != remove {
					change.UploadId, change.Upload = "upload", &wire.MultipartRecord{CreatedMs: 1}
				}
				return change
			}
			s.requireStatus(newChange(wire.ChangeName_KIND_CREATE_UPLOAD), wire.NameResult_STATUS_OK)
			laterMs := s.now.UnixMilli()
			s.requireStatus(newChange(test.laterKind), wire.NameResult_STATUS_OK)
			s.passPeriods(test.periodCount)
			change := newChange(test.kind)
			change.Condition, change.SilentSinceMs, change.RequestKey = test.condition, laterMs-1, []byte("request")
			if s.requireStatus(change, test.expected); test.expected != refused {
				return
			}
			change.SilentSinceMs = laterMs
			s.requireStatus(change, refused) // A duplicate of the refused attempt stays refused.
			change.Attempt++
			if result := s.requireStatus(change, wire.NameResult_STATUS_OK); result.IsRepeated || s.readInto(makeReleasedKey(change.OperationId), &wire.FileReference{}) {
				t.Error("the refused attempt has recorded its request key or released its reference")
			}
		})
	}
}

func TestCommitOfSilentClientKeepsLaterDeleteByHash(t *testing.T) {
	const deletedMs = 1000
	s, fileID := openFencedShard(t), makeFileID(1)
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: fileID, RequestKey: []byte("delete"), OperationMs: deletedMs}).Err)
	s.passPeriods(1)
	file := s.execute(&catalogpb.BeginUpload{FileId: fileID, SealedSize: 100, VolumeId: 1, PeerIds: []uint64{1, 2, 3}}).File
	// The third commit undoes nothing, because the second has stored the file.
	for index, silentSinceMs := range []int64{deletedMs - 1, deletedMs, deletedMs - 1} {
		result := s.execute(&catalogpb.CommitUpload{
			FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, SyncedPlacements: []uint32{1, 2, 3},
			RequestKey: []byte("upload"), SilentSinceMs: silentSinceMs,
		})
		requireSuccess(t, result.Err)
		if isRefused := result.Name.GetStatus() == wire.NameResult_STATUS_CHANGED_IN_SILENCE; isRefused != (index == 0) || result.Changed != (index == 1) {
			t.Errorf("commit %d has isRefused %t and Changed %t", index, isRefused, result.Changed)
		}
	}
}

func TestCommitAfterHoursOfSilenceKeepsLaterDelete(t *testing.T) {
	const deletedMs = 1000
	s, fileID := openFencedShard(t), makeFileID(1)
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: fileID, RequestKey: []byte("delete"), OperationMs: deletedMs}).Err)
	s.passPeriods(3)
	file := s.execute(&catalogpb.BeginUpload{FileId: fileID, SealedSize: 100, VolumeId: 1, PeerIds: []uint64{1, 2, 3}}).File
	result := s.execute(&catalogpb.CommitUpload{
		FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, SyncedPlacements: []uint32{1, 2, 3},
		RequestKey: []byte("upload"), SilentSinceMs: deletedMs - 1,
	})
	requireSuccess(t, result.Err)
	if result.Changed || result.Name.GetStatus() != wire.NameResult_STATUS_CHANGED_IN_SILENCE {
		t.Errorf("the commit has Changed %t and status %v; expected a refusal", result.Changed, result.Name.GetStatus())
	}
	// s.now is the abort time, which is an hour old in a cluster.
	if isDeleted, err := IsDeletedInSilence(s.db, fileID, s.now.UnixMilli()); isDeleted || err != nil {
		t.Errorf("IsDeletedInSilence returned %t and %v for a silence that the log covers; expected false", isDeleted, err)
	}
}

func TestSilentConnectionPassesOnlyItsOwnChanges(t *testing.T) {
	const own, other, multiplexed = 1, 2, 0
	const refused, accepted = wire.NameResult_STATUS_CHANGED_IN_SILENCE, wire.NameResult_STATUS_OK
	for _, test := range []struct {
		earlierIDs   []uint64
		connectionID uint64
		expected     wire.NameResult_Status
	}{
		{[]uint64{own, own}, own, accepted},
		{[]uint64{own}, other, refused},
		{[]uint64{multiplexed}, multiplexed, refused},
		{[]uint64{own, other}, own, refused},
		{[]uint64{own, multiplexed}, own, refused},
		{[]uint64{other, own, own}, own, refused},
		{[]uint64{multiplexed, own}, own, refused},
	} {
		t.Run(fmt.Sprint(test.earlierIDs, test.connectionID), func(t *testing.T) {
			s := openVersion5Shard(t)
			newPut := func(connectionID uint64) *wire.ChangeName {
				s.now = s.now.Add(time.Second)
				change := s.newChange(wire.ChangeName_KIND_PUT)
				change.ConnectionId, change.RetentionMs = connectionID, new(int64)
				return change
			}
			s.requireStatus(newPut(other), accepted)
			silentSinceMs := s.now.UnixMilli()
			for _, connectionID := range test.earlierIDs {
				s.requireStatus(newPut(connectionID), accepted)
			}
			change := newPut(test.connectionID)
			change.SilentSinceMs = silentSinceMs
			s.requireStatus(change, test.expected)
		})
	}
}
