package catalog

import (
	"bytes"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func openVersion5Shard(t *testing.T) *fencedShard {
	shard := openFencedShard(t)
	shard.raiseVersion(wire.CatalogVersion5)
	return shard
}

func TestVersion4RejectsLaterCommands(t *testing.T) {
	shard := openShardWithFeed(t)
	for _, command := range []*wire.NameCommand{
		{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: &wire.BeginFileDelete{}}},
		{Command: &wire.NameCommand_ConsumeVersion{ConsumeVersion: &wire.ConsumeVersion{}}},
		{Command: &wire.NameCommand_FinishMove{FinishMove: &wire.FinishMove{}}},
		{Command: &wire.NameCommand_RecordClock{RecordClock: &wire.RecordClock{}}},
		{Command: &wire.NameCommand_LockCharge{LockCharge: &wire.LockCharge{
			Share: &wire.ChargeShare{ChargeId: wire.NewChargeID(0)}, Owner: &wire.FileReference{FileId: makeFileID(1), Reference: make([]byte, wire.ReferenceSize)},
		}}},
		{Command: &wire.NameCommand_AddShare{AddShare: &wire.AddShare{ChargeId: wire.NewChargeID(0), Reference: make([]byte, wire.ReferenceSize)}}},
	} {
		if err := shard.execute(command).Err; link.GetCode(err) != link.CodeInvalid {
			t.Errorf("{%v} returned %v; expected a rejection", command, err)
		}
	}
}

func TestBegunDeleteDefersReferencesAndYieldsToUpload(t *testing.T) {
	shard, fileID := openVersion5Shard(t), makeFileID(1)
	shard.upload(fileID, 1, "")
	shard.upload(fileID, 1, "version")
	readFile := func() *catalogpb.FileRecord {
		file, err := ReadFile(shard.db, fileID)
		requireSuccess(t, err)
		return file
	}
	expectStatus := func(expected wire.NameResult_Status, command *wire.NameCommand) {
		t.Helper()
		if status := shard.execute(command).Name.Status; status != expected {
			t.Fatalf("{%v} has status %v; expected %v", command, status, expected)
		}
	}
	newReference := func(delay time.Duration) *wire.NameCommand {
		return &wire.NameCommand{Command: &wire.NameCommand_AddReference{AddReference: &wire.FileReference{FileId: fileID, Reference: wire.NewReference(0, shard.now.Add(delay))}}}
	}
	file := readFile()
	begin := &wire.BeginFileDelete{FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion - 1, OperationMs: shard.now.UnixMilli()}
	expectStatus(wire.NameResult_STATUS_CONDITION_FAILED, &wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: begin}})
	if !readFile().HasHashReference {
		t.Fatal("a refused delete has removed the hash reference")
	}
	begin.ReferenceVersion++
	expectStatus(wire.NameResult_STATUS_OK, &wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: begin}})
	expectStatus(wire.NameResult_STATUS_FILE_DELETING, newReference(time.Second))
	expectStatus(wire.NameResult_STATUS_OK, newReference(maxDeferralTime))
	end := &catalogpb.RemoveReference{FileId: fileID, IsBegun: true}
	if err := shard.execute(end).Err; link.GetCode(err) != link.CodeUnavailable {
		t.Fatalf("the end of a delete whose file has references returned %v; expected an unknown outcome", err)
	}
	// Another attempt of the request saw a name before the decision.
	end.RequestKey = []byte("request")
	expectDeferral := func() {
		t.Helper()
		expectStatus(wire.NameResult_STATUS_FILE_DELETING, newReference(time.Second))
		if err := shard.execute(&catalogpb.RemoveReference{FileId: fileID, RequestKey: end.RequestKey, OperationMs: shard.now.UnixMilli()}).Err; link.GetCode(err) != link.CodeUnavailable {
			t.Fatalf("a delete during the purge returned %v; expected an unknown outcome", err)
		}
	}
	expectDeferral()
	shard.upload(fileID, 1, "name")
	expectDeferral()
	shard.upload(fileID, 1, "")
	expectDeferral()
	if requireSuccess(t, shard.execute(end).Err); !readFile().HasHashReference {
		t.Error("the delete has undone a later upload")
	}
	expectStatus(wire.NameResult_STATUS_OK, newReference(time.Second))
}

func TestBegunDeleteIsNotRefusedForLaterUploadOfItsFile(t *testing.T) {
	shard, fileID, requestKey := openVersion5Shard(t), makeFileID(1), []byte("request")
	shard.upload(fileID, 1, "version")
	file, err := ReadFile(shard.db, fileID)
	requireSuccess(t, err)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: &wire.BeginFileDelete{
		FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion, OperationMs: shard.now.UnixMilli(), RequestKey: requestKey,
	}}})
	if shard.execute(&catalogpb.RemoveReference{FileId: fileID, Reference: []byte("version")}); shard.isCommitted(1) {
		t.Fatal("the file has outlasted its last version")
	}
	shard.upload(fileID, 1, "name")
	for _, test := range []struct {
		command  *catalogpb.RemoveReference
		expected link.Code
	}{
		{&catalogpb.RemoveReference{RequestKey: []byte("other")}, link.CodeConflict},
		{&catalogpb.RemoveReference{RequestKey: requestKey}, link.CodeUnavailable},
		{&catalogpb.RemoveReference{RequestKey: requestKey, IsBegun: true}, link.CodeOK},
		{&catalogpb.RemoveReference{RequestKey: requestKey}, link.CodeOK},
	} {
		test.command.FileId, test.command.OperationMs = fileID, shard.now.Add(2*maxDeferralTime).UnixMilli()
		if err := shard.execute(test.command).Err; link.GetCode(err) != test.expected || !shard.isCommitted(1) {
			t.Errorf("{%v} returned %v; expected %v, and the later upload to stay", test.command, err, test.expected)
		}
	}
}

func TestRetryOfInterruptedDeleteEndsAfterUndelete(t *testing.T) {
	shard, fileID, requestKey := openVersion5Shard(t), makeFileID(1), []byte("request")
	advanceClock := func(elapsed time.Duration) {
		shard.now = shard.now.Add(elapsed)
		nowMs := shard.now.UnixMilli()
		requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_RecordClock{RecordClock: &wire.RecordClock{
			ClockMs: nowMs, WallMs: nowMs, LatestWallMs: nowMs,
		}}}).Err)
	}
	retryDelete := func() error {
		return shard.execute(&catalogpb.RemoveReference{FileId: fileID, RequestKey: requestKey, OperationMs: shard.now.UnixMilli()}).Err
	}
	advanceClock(0)
	shard.upload(fileID, 1, "version")
	file, err := ReadFile(shard.db, fileID)
	requireSuccess(t, err)
	requireSuccess(t, shard.execute(&wire.NameCommand{Command: &wire.NameCommand_BeginFileDelete{BeginFileDelete: &wire.BeginFileDelete{
		FileId: fileID, VolumeId: file.VolumeId, Generation: file.Generation, ReferenceVersion: file.ReferenceVersion, OperationMs: shard.now.UnixMilli(), RequestKey: requestKey,
	}}}).Err)
	advanceClock(maxDeferralTime)
	undelete := &wire.NameCommand_AddReference{AddReference: &wire.FileReference{FileId: fileID, Reference: wire.NewReference(0, shard.now)}}
	if status := shard.execute(&wire.NameCommand{Command: undelete}).Name.Status; status != wire.NameResult_STATUS_OK {
		t.Fatalf("after maxDeferralTime, the undelete's reference has status %v; expected STATUS_OK", status)
	}
	advanceClock(changePeriod)
	var symptom error
	if err := retryDelete(); link.GetCode(err) == link.CodeUnavailable {
		symptom = err
	}
	advanceClock(changePeriod)
	if err := retryDelete(); link.GetCode(err) != link.CodeConflict || !shard.isCommitted(1) {
		t.Fatalf("after two change periods, the retry returned %v; expected CodeConflict, and the file to stay", err)
	}
	testutil.ExpectFailure(t, "the retry of an interrupted delete by hash has no final result for over an hour after an undelete", symptom)
}

// changeAt commits newVersionedChange at a Unix time, which also dates its object.
func (s *fencedShard) changeAt(timeMs int64, contentNumber int, edit func(*wire.ChangeName)) *wire.NameResult {
	change := newVersionedChange("key", contentNumber, 1000, 0)
	if change.ProposedMs = timeMs; change.Object != nil {
		change.Object.ModifiedMs = timeMs
	}
	if edit != nil {
		edit(change)
	}
	return s.applyChange(change)
}

func (s *fencedShard) readCurrentObject() *wire.ObjectRecord {
	object := &wire.ObjectRecord{}
	s.readInto(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key"), object)
	return object
}

func (s *fencedShard) countHistory() int {
	page, err := ScanNames(s.db, &wire.ScanNamesRequest{Prefix: wire.MakeHistoryPrefix("bucket", "key"), Limit: maxScanEntries})
	requireSuccess(s.t, err)
	return len(page.Keys)
}

func TestUncoveredVersionWasNotCurrentWhileDeleted(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.changeAt(100, 1, nil)
	markerID := shard.changeAt(200, 0, nil).VersionId
	shard.changeAt(300, 0, func(change *wire.ChangeName) { change.RemovedVersionId = &markerID })
	if object := shard.readCurrentObject(); object.WasCurrentAt(250) || !object.WasCurrentAt(300) || shard.countHistory() != 1 {
		t.Fatalf("the object is {%v}, with %d history records; expected it from 300 on, and 1", object, shard.countHistory())
	}
	if shard.expireVersions(999); shard.countHistory() != 1 {
		t.Fatal("the history record has expired early")
	}
	if shard.expireVersions(1000); shard.countHistory() != 0 || shard.GetMeta().Versions.HasExpiries() {
		t.Errorf("the history record outlasts its retention: {%v}", shard.GetMeta().Versions)
	}
}

func TestDeletedKeyStaysListedWithEarlierVersion(t *testing.T) {
	for name, endLatest := range map[string]func(shard *fencedShard, versionID uint64){
		"purge": func(shard *fencedShard, versionID uint64) {
			shard.changeAt(300, 0, nil)
			shard.changeAt(400, 0, func(change *wire.ChangeName) { change.RemovedVersionId = &versionID })
		},
		"expiry": func(shard *fencedShard, _ uint64) {
			shard.changeAt(300, 0, func(change *wire.ChangeName) { change.RetentionMs = new(int64(1)) })
			shard.expireVersions(1)
		},
		"no retention": func(shard *fencedShard, _ uint64) {
			shard.changeAt(300, 0, func(change *wire.ChangeName) { change.RetentionMs = new(int64(0)) })
		},
	} {
		shard, deleted := openVersion5Shard(t), &wire.ObjectRecord{}
		earlierID := shard.changeAt(100, 1, nil).VersionId
		if endLatest(shard, shard.changeAt(200, 2, nil).VersionId); !shard.readInto(makeDeletedKey("bucket", "key"), deleted) || deleted.VersionId != earlierID {
			t.Errorf("%s: the deleted key is listed with {%v}; expected version %d", name, deleted, earlierID)
		}
	}
}

func TestObjectsAndDeleteMarkersAreDatedInOrder(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.changeAt(9000, 1, nil)
	createUpload := func(change *wire.ChangeName) {
		change.Kind, change.UploadId, change.Upload = wire.ChangeName_KIND_CREATE_UPLOAD, "upload", &wire.MultipartRecord{CreatedMs: 1}
	}
	shard.changeAt(9000, 0, createUpload)
	shard.changeAt(7000, 0, nil)
	if marker := shard.listMarkers()[0]; marker.CreatedMs <= 9000 {
		t.Errorf("the marker is dated %d; expected a date after its object's 9000", marker.CreatedMs)
	}
	shard.changeAt(10_000, 2, nil)
	shard.changeAt(20_000, 0, nil)
	if dateMs := shard.changeAt(21_000, 3, func(change *wire.ChangeName) { change.Object.ModifiedMs = 11_000 }).ModifiedMs; dateMs <= 20_000 {
		t.Errorf("a slow upload is dated %d; expected a date after the marker's 20000", dateMs)
	}
	shard.changeAt(30_000, 0, nil)
	for hours := range int64(4) {
		shard.recordClock(time.UnixMilli(31_000), time.Duration(hours)*time.Hour)
	}
	completion := shard.changeAt(32_000, 4, func(change *wire.ChangeName) { change.UploadId, change.Object.ModifiedMs = "upload", 9000 })
	if completion.ModifiedMs <= 30_000 {
		t.Errorf("the completion returns {%v}; expected a date after the marker's 30000", completion)
	}
}

func TestDeleteCyclesPostdateObjectByAtMostOneSecond(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.changeAt(9000, 1, nil)
	shard.changeAt(20_000, 0, nil)
	shard.changeAt(20_010, 2, func(change *wire.ChangeName) { change.Object.ModifiedMs = 11_000 })
	for timeMs := int64(20_020); timeMs < 23_000; timeMs += 20 {
		shard.changeAt(timeMs, 0, nil)
		markerMs := shard.listMarkers()[0].CreatedMs
		dateMs := shard.changeAt(timeMs+10, 1, func(change *wire.ChangeName) { change.Object.ModifiedMs = timeMs + 5 }).ModifiedMs
		if dateMs <= markerMs || dateMs > timeMs+1010 {
			t.Fatalf("the upload at %d is dated %d; expected a date after the marker's %d, and at most a second ahead", timeMs+10, dateMs, markerMs)
		}
	}
}

func (s *fencedShard) listMarkers() []*wire.DeleteMarker {
	deleted := &wire.ObjectRecord{}
	s.readInto(makeDeletedKey("bucket", "key"), deleted)
	return deleted.Retention.GetDeleteMarkers()
}

func TestWriteAddsAtMostItsAdmittedBytes(t *testing.T) {
	shard := openVersion5Shard(t)
	expectStatus := func(expected wire.NameResult_Status, contentNumber int, uploadID string) {
		t.Helper()
		result := shard.changeAt(100, contentNumber, func(change *wire.ChangeName) { change.MaxGrowthBytes, change.UploadId = new(int64(0)), uploadID })
		if result.Status != expected {
			t.Fatalf("the put of %d bytes returns {%v}; expected %v", contentNumber, result, expected)
		}
	}
	shard.changeAt(100, 5, nil)
	expectStatus(wire.NameResult_STATUS_OK, 5, "")
	shard.changeAt(100, 0, nil)
	expectStatus(wire.NameResult_STATUS_QUOTA_EXCEEDED, 5, "")
	shard.changeAt(100, 0, func(change *wire.ChangeName) {
		change.Kind, change.UploadId, change.Upload = wire.ChangeName_KIND_CREATE_UPLOAD, "upload", &wire.MultipartRecord{CreatedMs: 1}
	})
	shard.changeAt(100, 7, func(change *wire.ChangeName) {
		change.Kind, change.UploadId, change.PartNumber = wire.ChangeName_KIND_PUT_PART, "upload", 1
	})
	expectStatus(wire.NameResult_STATUS_QUOTA_EXCEEDED, 8, "upload")
	expectStatus(wire.NameResult_STATUS_OK, 7, "upload")
}

func TestPeriodsOfConcurrentChangesDoNotOverlap(t *testing.T) {
	shard := openVersion5Shard(t)
	shard.changeAt(5011, 1, nil)
	if sinceMs := shard.changeAt(5010, 2, nil).CurrentSinceMs; sinceMs != 5011 {
		t.Errorf("the later version is current since %d; expected 5011", sinceMs)
	}
}

func TestRemovalUncoversOnlyHeldVersion(t *testing.T) {
	for _, endsByMarker := range []bool{false, true} {
		shard := openVersion5Shard(t)
		shard.changeAt(100, 1, nil)
		fileID, coveringID := shard.readCurrentObject().FileId, uint64(0)
		if endsByMarker {
			coveringID = shard.changeAt(200, 0, nil).VersionId
		} else {
			coveringID = shard.changeAt(200, 2, nil).VersionId
		}
		aborted := &wire.FileReference{FileId: fileID, Reference: wire.NewReference(0, time.Now())}
		shard.execute(&wire.NameCommand{Command: &wire.NameCommand_CancelChange{CancelChange: aborted}})
		requireRemoval := func(held *wire.FileReference, expected wire.NameResult_Status) {
			change := shard.newChange(wire.ChangeName_KIND_DELETE)
			change.RetentionMs, change.RemovedVersionId, change.Held, change.RequestKey = new(int64(1000)), &coveringID, held, []byte("request")
			shard.requireStatus(change, expected)
		}
		for _, held := range []*wire.FileReference{{}, aborted, {FileId: makeFileID(9), Reference: wire.NewReference(0, time.Now())}} {
			requireRemoval(held, wire.NameResult_STATUS_VERSION_NOT_HELD)
		}
		requireRemoval(&wire.FileReference{FileId: fileID, Reference: wire.NewReference(0, time.Now())}, wire.NameResult_STATUS_OK)
		if object := shard.readCurrentObject(); !bytes.Equal(object.FileId, fileID) {
			t.Errorf("the object is {%v}; expected the file %x", object, fileID)
		}
	}
}

func TestVersionsOfUnfinishedPurgeBecomeNoObject(t *testing.T) {
	shard := openVersion5Shard(t)
	oldestID := shard.changeAt(100, 1, nil).VersionId
	for index := range maxPurgedVersions + 1 {
		shard.changeAt(100, 2+index%2, nil)
	}
	if shard.changeAt(200, 0, func(change *wire.ChangeName) { change.IsPurge = true }).UnpurgedVersionId == nil {
		t.Fatal("the purge has left no version")
	}
	undelete := shard.newChange(wire.ChangeName_KIND_PUT)
	undelete.RetentionMs, undelete.Restored = new(int64(1000)), &wire.RestoredVersion{VersionId: oldestID}
	shard.requireStatus(undelete, wire.NameResult_STATUS_NO_VERSION)

	laterID, latestID := shard.changeAt(300, 4, nil).VersionId, shard.changeAt(300, 5, nil).VersionId
	shard.changeAt(400, 0, func(change *wire.ChangeName) { change.RemovedVersionId = &latestID })
	if id := shard.readCurrentObject().VersionId; id != laterID {
		t.Fatalf("the object has the ID %x; expected %x, which followed the purge", id, laterID)
	}
	shard.changeAt(400, 0, func(change *wire.ChangeName) { change.RemovedVersionId = &laterID })
	if object := (&wire.ObjectRecord{}); shard.readInto(makeObjectKey(undelete), object) {
		t.Errorf("the purged version {%v} is the object", object)
	}
}
