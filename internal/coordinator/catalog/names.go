package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The name tables that only commands read. wire.NameTable lists the others.
const (
	prefixAbortTime = 'T' // -> the time in ms before which operation IDs are refused
	prefixOutcome   = 'X' // operation ID -> wire.NameResult, for IDs that are not refused yet
)

func makeIDKey(prefix byte, id []byte) []byte { return slices.Concat([]byte{prefix}, id) }

func (t *shardTransaction) applyNameCommand(outer *wire.NameCommand) Result {
	result := &wire.NameResult{}
	switch command := outer.GetCommand().(type) {
	case *wire.NameCommand_SetBucket:
		result = t.setBucketOnce(command.SetBucket)
	case *wire.NameCommand_ChangeName:
		if err := validateChange(command.ChangeName); err != nil {
			return Result{Err: err}
		}
		// Its object would lack a version ID, and the replaced one would be lost.
		if command.ChangeName.IsObjectChange() && command.ChangeName.RetentionMs == nil && t.meta.Versions != nil {
			return reject(link.CodeInvalid, "retention_ms is not set, but the shard retains versions")
		}
		result = t.changeNameOnce(command.ChangeName)
	case *wire.NameCommand_AddReference:
		return t.addNameReference(outer)
	case *wire.NameCommand_AbortReferences:
		result.References = t.abortReferences(command.AbortReferences)
	case *wire.NameCommand_SettleReferences:
		if t.settleReferences(command.SettleReferences); command.SettleReferences.ListsRemaining {
			result.References = t.listRemainingReferences(command.SettleReferences.Removed)
		}
	case *wire.NameCommand_CancelChange:
		if size := len(command.CancelChange.Reference); size != wire.ReferenceSize {
			return reject(link.CodeInvalid, "reference has %d bytes; expected %d", size, wire.ReferenceSize)
		}
		result = t.cancelChange(command.CancelChange)
	case *wire.NameCommand_PurgeVersions:
		for _, name := range command.PurgeVersions.Versions {
			t.purgeVersion(name, result)
		}
	case *wire.NameCommand_ExpireVersions:
		t.expireVersions(command.ExpireVersions.ClockMs, result)
	case *wire.NameCommand_ExtendNameIndex:
		t.extendNameIndex()
	case *wire.NameCommand_SetTakedown:
		if err := t.setTakedown(command.SetTakedown); err != nil {
			return Result{Err: err}
		}
	case *wire.NameCommand_RemoveBlockedNames:
		t.removeBlockedNames(command.RemoveBlockedNames, result)
	default:
		return t.applyVersion5Command(command)
	}
	return Result{Name: result}
}

// applyVersion5Command takes a wire.NameCommand.Command. Below catalog version 5 it rejects all, as a program of version 4 does.
func (t *shardTransaction) applyVersion5Command(command any) Result {
	if t.hasCatalogVersion5() {
		switch command := command.(type) {
		case *wire.NameCommand_BeginFileDelete:
			return Result{Name: t.beginFileDelete(command.BeginFileDelete)}
		case *wire.NameCommand_ConsumeVersion:
			return Result{Name: t.consumeVersionOnce(command.ConsumeVersion)}
		case *wire.NameCommand_FinishMove:
			return Result{Name: t.finishMove(command.FinishMove)}
		case *wire.NameCommand_AddShare:
			return t.addShare(command.AddShare)
		case *wire.NameCommand_LockCharge:
			return t.lockCharge(command.LockCharge)
		case *wire.NameCommand_RecordClock:
			return Result{Name: t.recordClock(command.RecordClock)}
		case *wire.NameCommand_ReleaseLostReferences:
			return t.releaseLostReferences(command.ReleaseLostReferences)
		case *wire.NameCommand_AddDanglingReference:
			return t.addDanglingReference(command.AddDanglingReference)
		case *wire.NameCommand_GrantCredit:
			t.grantCredit(command.GrantCredit)
			return Result{Name: &wire.NameResult{}}
		}
	}
	return reject(link.CodeInvalid, "the name command has an unknown type")
}

func validateChange(change *wire.ChangeName) error {
	hasObject := change.Kind == wire.ChangeName_KIND_PUT || change.Kind == wire.ChangeName_KIND_PUT_PART
	switch {
	case change.Kind < wire.ChangeName_KIND_PUT || change.Kind > wire.ChangeName_KIND_ABORT_UPLOAD:
		return link.Errorf(link.CodeInvalid, "kind %d is unknown", change.Kind)
	case len(change.OperationId) != wire.ReferenceSize:
		return link.Errorf(link.CodeInvalid, "operation_id has %d bytes; expected %d", len(change.OperationId), wire.ReferenceSize)
	case hasObject && !bytes.Equal(change.Object.GetReference(), change.OperationId):
		return link.Errorf(link.CodeInvalid, "object.reference differs from operation_id")
	case change.Share != nil && len(change.Share.Reference) != wire.ReferenceSize:
		return link.Errorf(link.CodeInvalid, "share.reference has %d bytes; expected %d", len(change.Share.Reference), wire.ReferenceSize)
	case change.Kind == wire.ChangeName_KIND_CREATE_UPLOAD && change.Upload.GetCreatedMs() == 0:
		return link.Errorf(link.CodeInvalid, "upload.created_ms is not set")
	case change.IsPurge && (change.Kind != wire.ChangeName_KIND_DELETE || change.Object != nil):
		return link.Errorf(link.CodeInvalid, "is_purge is set in a change that is no delete")
	case change.RemovedVersionId != nil && (change.Kind != wire.ChangeName_KIND_DELETE || change.Object != nil || change.IsPurge || change.FenceSequence == nil):
		return link.Errorf(link.CodeInvalid, "removed_version_id is set in a change that is no plain, fenced delete")
	case change.SetsOnlyTags && (change.Kind != wire.ChangeName_KIND_PUT || len(change.Condition.GetReference()) == 0):
		return link.Errorf(link.CodeInvalid, "sets_only_tags is set in a change that is no put with condition.reference")
	}
	return nil
}

func (t *shardTransaction) scanNames(prefix []byte, limit uint32) *wire.ScanNamesResponse {
	page, err := ScanNames(t.batch, &wire.ScanNamesRequest{Prefix: prefix, Limit: limit})
	t.fail(err)
	return page
}

func (t *shardTransaction) readAbortTime() int64 {
	abortTime := &wrapperspb.Int64Value{}
	t.read(makeKey(prefixAbortTime), abortTime)
	return abortTime.Value
}

func makeObjectKey(change *wire.ChangeName) []byte {
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key)
}

func makeUploadKey(change *wire.ChangeName) []byte {
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, change.Bucket, change.Key, change.UploadId)
}

// isFinal reports whether no later attempt of a change can alter its result.
func isFinal(result *wire.NameResult) bool {
	return result.Status != wire.NameResult_STATUS_BUCKET_INACTIVE && result.Status != wire.NameResult_STATUS_OVERTAKEN &&
		result.Status != wire.NameResult_STATUS_CHANGED_IN_SILENCE && result.Status != wire.NameResult_STATUS_TAKEDOWN_LIFTED &&
		result.Status != wire.NameResult_STATUS_CREDIT_CHANGED && result.Status != wire.NameResult_STATUS_VERSION_NOT_HELD
}

// changeNameOnce records each outcome, rejections included, so that a late duplicate cannot take effect.
func (t *shardTransaction) changeNameOnce(change *wire.ChangeName) *wire.NameResult {
	result, outcomeKey := &wire.NameResult{}, makeIDKey(prefixOutcome, change.OperationId)
	if wire.GetReferenceTime(change.OperationId) < t.readAbortTime() {
		return &wire.NameResult{Status: wire.NameResult_STATUS_EXPIRED}
	}
	if t.read(outcomeKey, result) && (isFinal(result) || change.Attempt <= result.RefusedAttempt) {
		return result
	}
	log := t.openChangeLog(change.FenceSequence != nil)
	log.numberChange(result)
	t.orderProposal(change)
	switch first := log.findRequest(change.RequestKey); {
	case first != nil:
		result = first
		t.releaseReference(change.Object, result)
	case !change.IsPurge && t.readBucket(change.Bucket).State != wire.BucketRecord_STATE_ACTIVE:
		// The gateway may update this shard's copy of the bucket and send the next attempt.
		result.Status, result.RefusedAttempt = wire.NameResult_STATUS_BUCKET_INACTIVE, change.Attempt
	case log.isOvertaken(change):
		result.Status, result.RefusedAttempt = wire.NameResult_STATUS_OVERTAKEN, change.Attempt
	default:
		if result.Status = t.changeName(change, log, result); !isFinal(result) {
			result.RefusedAttempt = change.Attempt
			break
		}
		if result.Status != wire.NameResult_STATUS_OK {
			t.releaseReference(change.Object, result)
		}
		// A request may follow a refused put with another one, but sends one delete.
		if result.Status == wire.NameResult_STATUS_OK || change.Kind == wire.ChangeName_KIND_DELETE {
			log.recordRequest(change.RequestKey, t.describeRequest(change, result))
		}
	}
	if result.Status == wire.NameResult_STATUS_OK {
		t.releaseOfferedShare(change.Share)
	}
	t.finishShareUses(result)
	t.write(outcomeKey, result)
	return result
}

// describeRequest returns what the other attempts of a change's request get.
func (t *shardTransaction) describeRequest(change *wire.ChangeName, result *wire.NameResult) *wire.NameResult {
	record := &wire.NameResult{
		Status: result.Status, HasReplaced: result.HasReplaced, SourceReference: result.SourceReference, Object: change.Object,
		UnpurgedVersionId: result.UnpurgedVersionId, VersionId: result.VersionId,
	}
	if t.hasCatalogVersion5() {
		record.UploadId, record.WasUnchanged = change.UploadId, change.Condition.GetIsEqual()
	}
	return record
}

func (t *shardTransaction) changeName(change *wire.ChangeName, log *changeLog, result *wire.NameResult) wire.NameResult_Status {
	upload, uploadKey := &wire.MultipartRecord{}, makeUploadKey(change)
	if change.Kind == wire.ChangeName_KIND_CREATE_UPLOAD {
		t.write(uploadKey, change.Upload)
		log.passDateToUploads(change)
		return wire.NameResult_STATUS_OK
	}
	isObjectChange := change.IsObjectChange()
	hasUpload := change.UploadId != "" || !isObjectChange
	if hasUpload && !t.read(uploadKey, upload) {
		return wire.NameResult_STATUS_NO_UPLOAD
	}
	if change.IdleBeforeMs != nil && t.hasCatalogVersion5() && upload.ModifiedMs >= *change.IdleBeforeMs {
		return wire.NameResult_STATUS_CONDITION_FAILED
	}
	if change.Kind == wire.ChangeName_KIND_PUT_PART {
		if change.FenceSequence == nil {
			change.Condition = nil // Earlier releases ignore it.
		}
		status := t.changeVersion(wire.MakePartKey(change.UploadId, change.PartNumber), change, 0, log, result)
		if status == wire.NameResult_STATUS_OK {
			upload.ModifiedMs = change.Object.ModifiedMs
			if change.FenceSequence != nil {
				upload.ModifiedMs = wire.GetReferenceTime(change.OperationId)
			}
			t.write(uploadKey, upload)
			log.recordChange(uploadKey, change, result, 0)
		}
		return status
	}
	if hasUpload && log.isChangedInSilence(uploadKey, change, nil) {
		return wire.NameResult_STATUS_CHANGED_IN_SILENCE
	}
	if isObjectChange {
		if upload.MarkerMs > 0 && change.Object != nil && !change.Condition.GetIsEqual() {
			change.Object.ModifiedMs = followMarker(change.Object.ModifiedMs, upload.MarkerMs, change.ProposedMs)
		}
		if status := t.changeVersion(makeObjectKey(change), change, upload.DeletedModifiedMs, log, result); status != wire.NameResult_STATUS_OK {
			return status
		}
		if change.Object == nil && (len(result.References) > 0 || result.HasReplaced) {
			log.passDateToUploads(change)
		}
	}
	if hasUpload {
		t.recordBlockedParts(change)
		t.remove(uploadKey)
		t.removeParts(uploadKey, change.Kind == wire.ChangeName_KIND_ABORT_UPLOAD, result)
	}
	return wire.NameResult_STATUS_OK
}

// changeVersion replaces or deletes the object or part at key, if the change's condition holds. deletedMs is the date
// of a deleted version that the log may lack, or zero.
func (t *shardTransaction) changeVersion(key []byte, change *wire.ChangeName, deletedMs int64, log *changeLog, result *wire.NameResult) wire.NameResult_Status {
	current, next := t.readObject(key), change.Object
	if status := checkCondition(change.Condition, current); status != wire.NameResult_STATUS_OK {
		return status
	}
	if change.Share != nil && t.isAborted(change.Share.Reference) {
		return wire.NameResult_STATUS_SHARE_ABORTED
	}
	if !t.hasRestoredVersion(change) || change.Restored != nil && log.isPurged(change, change.Restored.VersionId) {
		return wire.NameResult_STATUS_NO_VERSION
	}
	if change.RemovedVersionId != nil {
		return t.removeVersion(change, current, log, result)
	}
	if status := t.checkTakedown(change, result); status != wire.NameResult_STATUS_OK {
		return status
	}
	replaced := current
	if change.SetsOnlyTags {
		retagged := proto.CloneOf(current)
		retagged.Reference, retagged.Tags = next.Reference, next.Tags
		replaced, next, change.Object = nil, retagged, retagged
	} else if change.Condition.GetIsEqual() {
		if !isSameVersion(current, next) {
			return wire.NameResult_STATUS_CONDITION_FAILED
		}
		replaced, next.EarlierModifiedMs = nil, current.EarlierModifiedMs
	}
	// Neither a new reference for an equal object nor the delete of an absent one undoes a change.
	if !change.Condition.GetIsEqual() && (current != nil || next != nil || change.IsPurge) && log.isChangedInSilence(key, change, current) {
		return wire.NameResult_STATUS_CHANGED_IN_SILENCE
	}
	if status := t.admitGrowth(change, current, result); status != wire.NameResult_STATUS_OK {
		return status
	}
	log.recordChange(key, change, result, max(deletedMs, replaced.GetModifiedMs(), replaced.GetEarlierModifiedMs()))
	if change.FenceSequence != nil {
		if next != nil && !change.Condition.GetIsEqual() && !change.SetsOnlyTags {
			log.stampVersion(key, change)
		}
		result.HasReplaced, result.ModifiedMs, result.SourceReference = replaced != nil, next.GetModifiedMs(), change.SourceReference
	}
	if next != nil {
		next.Share = t.chooseShare(change, current)
	}
	isRetained := t.updateVersions(change, current, result)
	log.recordUnfinishedPurge(key, result)
	if t.hasCatalogVersion5() {
		result.CurrentSinceMs = next.GetCurrentSinceMs()
	}
	if next == nil && result.VersionId != 0 && log != nil {
		log.recordMarker(key, t.computeMarkerDate(current, change.ProposedMs))
		if !isRetained {
			t.listDeletedKey(change.Bucket, change.Key)
		}
	}
	if current != nil && !isRetained {
		t.releaseReference(current, result)
		if next == nil || change.FenceSequence != nil {
			result.References = append(result.References, &wire.FileReference{FileId: current.FileId, Reference: current.Reference})
		}
	}
	t.replaceObject(describeChangedName(change), current, next, change.ProposedMs)
	return wire.NameResult_STATUS_OK
}

// isSameVersion implements wire.NameCondition.IsEqual. Either object may be nil.
func isSameVersion(current, next *wire.ObjectRecord) bool {
	if current == nil || next == nil {
		return false
	}
	expected := proto.CloneOf(current)
	expected.Reference, expected.EarlierModifiedMs = next.Reference, next.EarlierModifiedMs
	expected.UploadId, expected.CompletionDigest = next.UploadId, next.CompletionDigest
	expected.VersionId, expected.CurrentSinceMs, expected.Share = next.VersionId, next.CurrentSinceMs, next.Share
	return proto.Equal(expected, next)
}

func checkCondition(condition *wire.NameCondition, current *wire.ObjectRecord) wire.NameResult_Status {
	entityTag, reference := condition.GetEntityTag(), condition.GetReference()
	switch {
	case entityTag != "" && current == nil:
		return wire.NameResult_STATUS_NO_OBJECT
	case entityTag != "" && entityTag != "*" && entityTag != current.EntityTag,
		len(reference) > 0 && !bytes.Equal(reference, current.GetReference()),
		condition.GetIsAbsent() && current != nil:
		return wire.NameResult_STATUS_CONDITION_FAILED
	}
	return wire.NameResult_STATUS_OK
}

// readObject returns nil if key does not exist.
func (t *shardTransaction) readObject(key []byte) *wire.ObjectRecord {
	if object := (&wire.ObjectRecord{}); t.read(key, object) {
		return object
	}
	return nil
}

// replaceObject changes an object or a part from current to next. Either may be nil. Only an object needs timeMs.
func (t *shardTransaction) replaceObject(name *wire.FileName, current, next *wire.ObjectRecord, timeMs int64) {
	key := name.MakeRecordKey()
	t.updateNameIndex(name, current, next)
	t.appendToFeed(name, current, next, timeMs)
	if next != nil {
		t.write(key, next)
		t.write(makeIDKey(prefixNamed, next.Reference), &wire.Empty{})
	} else if current != nil {
		t.remove(key)
	}
}

func (t *shardTransaction) removeParts(uploadKey []byte, isAborted bool, result *wire.NameResult) {
	t.visitParts(uploadKey, func(name *wire.FileName, part *wire.ObjectRecord) {
		if t.releaseReference(part, result); isAborted {
			t.markExpired(part.FileId, part.Reference)
		}
		t.replaceObject(name, part, nil, 0)
	})
}

// visitParts calls visit, which may remove the part, for each part of an upload.
func (t *shardTransaction) visitParts(uploadKey []byte, visit func(*wire.FileName, *wire.ObjectRecord)) {
	upload := wire.ParseRecordKey(uploadKey)
	request := &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(wire.NameTable_NAME_TABLE_PARTS, upload.UploadId), Limit: maxScanEntries}
	for isTruncated := true; isTruncated && t.err == nil; {
		page, err := ScanNames(t.batch, request)
		t.fail(err)
		for index, key := range page.Keys {
			name, part := proto.CloneOf(upload), &wire.ObjectRecord{}
			name.PartNumber = uint32(binary.BigEndian.Uint16(key[len(key)-2:]))
			t.fail(proto.Unmarshal(page.Values[index], part))
			visit(name, part)
			request.Start = append(key, 0)
		}
		isTruncated = page.IsTruncated
	}
}
