package catalog

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The change log keeps a late change from undoing a later one. Only commands of catalog version 3 create it, so earlier
// log entries replay unchanged. Once it exists, it also covers the changes that gateways of earlier releases send.
const (
	prefixRecentChange = 'J' // period, SHA-256 of a key of a name table or of a file's key -> wire.RecentChange
	prefixRequest      = 'K' // period, request key -> wire.NameResult
)

// changePeriod is the least time for which the records of a change are kept.
const changePeriod = time.Hour

// changeLog is nil while the shard has none. It then records nothing.
type changeLog struct {
	t     *shardTransaction
	state *wire.ChangeLog
}

func makeChangeLogKey() []byte { return wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHANGE_LOG) }

// openChangeLog creates the log if it is absent and isRequired is set.
func (t *shardTransaction) openChangeLog(isRequired bool) *changeLog {
	state := &wire.ChangeLog{}
	if !t.read(makeChangeLogKey(), state) {
		if !isRequired {
			return nil
		}
		state.Period, state.PeriodAbortTimeMs = 1, t.readAbortTime()
		t.write(makeChangeLogKey(), state)
	}
	return &changeLog{t, state}
}

// advancePeriod is the rule below catalog version 5, which measures changePeriod by the abort time.
func (l *changeLog) advancePeriod(abortTimeMs int64) {
	if l != nil && abortTimeMs-l.state.PeriodAbortTimeMs >= changePeriod.Milliseconds() {
		l.beginPeriod(abortTimeMs)
	}
}

// beginPeriod drops the previous period's records.
func (l *changeLog) beginPeriod(abortTimeMs int64) {
	for _, prefix := range []byte{prefixRecentChange, prefixRequest} {
		l.t.fail(l.t.batch.DeleteRange(makeKey(prefix, l.state.Period-1), makeKey(prefix, l.state.Period), nil))
	}
	l.state.Period++
	l.state.PeriodAbortTimeMs, l.state.OldestSequence, l.state.PeriodSequence = abortTimeMs, l.state.PeriodSequence, l.state.Sequence
	l.t.write(makeChangeLogKey(), l.state)
}

// numberChange sets result.FirstSequence, unless an earlier attempt has.
func (l *changeLog) numberChange(result *wire.NameResult) {
	if l != nil && result.FirstSequence == 0 {
		l.state.Sequence++
		result.FirstSequence = l.state.Sequence
		l.t.write(makeChangeLogKey(), l.state)
	}
}

func makePeriodKey(prefix byte, period uint64, id []byte) []byte {
	return slices.Concat(makeKey(prefix, period), id)
}

func (l *changeLog) readRecentChange(key []byte) *wire.RecentChange {
	record, hash := &wire.RecentChange{}, sha256.Sum256(key)
	if !l.t.read(makePeriodKey(prefixRecentChange, l.state.Period, hash[:]), record) {
		l.t.read(makePeriodKey(prefixRecentChange, l.state.Period-1, hash[:]), record)
	}
	return record
}

// recordChange notes that change, which has result, has changed key. endedMs is the date of the version that it ended, or zero.
func (l *changeLog) recordChange(key []byte, change *wire.ChangeName, result *wire.NameResult, endedMs int64) {
	if l == nil {
		return
	}
	record, hash := l.readRecentChange(key), sha256.Sum256(key)
	record.Sequence = max(record.Sequence, result.FirstSequence)
	record.ModifiedMs = max(record.ModifiedMs, endedMs)
	if l.t.hasCatalogVersion5() && change.ConnectionId != record.ConnectionId {
		record.ConnectionId, record.PrecedingOperationMs = change.ConnectionId, record.OperationMs
	}
	record.OperationMs = max(record.OperationMs, wire.GetReferenceTime(change.OperationId))
	l.t.write(makePeriodKey(prefixRecentChange, l.state.Period, hash[:]), record)
}

// recordMarker notes the date of a new delete marker of key.
func (l *changeLog) recordMarker(key []byte, markerMs int64) {
	if l.t.hasCatalogVersion5() {
		record, hash := l.readRecentChange(key), sha256.Sum256(key)
		record.MarkerMs = max(record.MarkerMs, markerMs)
		l.t.write(makePeriodKey(prefixRecentChange, l.state.Period, hash[:]), record)
	}
}

// recordUnfinishedPurge notes the versions of key that the purge with result has left to its gateway.
func (l *changeLog) recordUnfinishedPurge(key []byte, result *wire.NameResult) {
	if l != nil && result.UnpurgedVersionId != nil && l.t.hasCatalogVersion5() {
		record, hash := l.readRecentChange(key), sha256.Sum256(key)
		record.PurgedVersionId = max(record.PurgedVersionId, *result.UnpurgedVersionId)
		l.t.write(makePeriodKey(prefixRecentChange, l.state.Period, hash[:]), record)
	}
}

// isPurged reports whether a recent purge covers a version of change's key, although the shard may still have it.
func (l *changeLog) isPurged(change *wire.ChangeName, versionID uint64) bool {
	if l == nil {
		return false
	}
	purgedID := l.readRecentChange(makeObjectKey(change)).PurgedVersionId
	return purgedID != 0 && versionID <= purgedID
}

// isOvertaken reports whether change may undo one that reached the shard after its fence, and so may have begun after
// its client left. A change counts from its first attempt, so that concurrent changes all pass with their second.
func (l *changeLog) isOvertaken(change *wire.ChangeName) bool {
	if change.FenceSequence == nil {
		return false
	}
	var keys [][]byte
	switch {
	case change.Kind == wire.ChangeName_KIND_PUT_PART:
		keys = append(keys, wire.MakePartKey(change.UploadId, change.PartNumber))
	case change.UploadId != "":
		keys = append(keys, makeUploadKey(change))
	}
	if change.IsObjectChange() {
		keys = append(keys, makeObjectKey(change))
	}
	return *change.FenceSequence < l.state.OldestSequence ||
		slices.ContainsFunc(keys, func(key []byte) bool { return l.readRecentChange(key).Sequence > *change.FenceSequence })
}

// isChangedInSilence reports whether key has a change that began after change.SilentSinceMs, apart from the latest ones of the same
// connection. current is the key's object or nil, and may be older than the log's records.
func (l *changeLog) isChangedInSilence(key []byte, change *wire.ChangeName, current *wire.ObjectRecord) bool {
	if change.FenceSequence == nil || change.SilentSinceMs == 0 {
		return false
	}
	recent, writtenMs := l.readRecentChange(key), int64(0)
	if len(current.GetReference()) == wire.ReferenceSize {
		writtenMs = wire.GetReferenceTime(current.Reference)
	}
	if change.ConnectionId != 0 && change.ConnectionId == recent.ConnectionId && writtenMs <= recent.OperationMs {
		return recent.PrecedingOperationMs > change.SilentSinceMs
	}
	return max(recent.OperationMs, writtenMs) > change.SilentSinceMs
}

// stampVersion dates change.Object after every earlier version and delete marker of key, and marks a second that it shares with a version.
// It also records until when an earlier version may have been served.
func (l *changeLog) stampVersion(key []byte, change *wire.ChangeName) {
	next, recent := change.Object, l.readRecentChange(key)
	earlierMs := recent.ModifiedMs
	next.ModifiedMs, next.EarlierModifiedMs, next.CommittedMs = max(followMarker(next.ModifiedMs, recent.MarkerMs, change.ProposedMs), earlierMs+1), 0, 0
	if earlierMs > 0 && change.ProposedMs/1000 > next.ModifiedMs/1000 {
		next.CommittedMs = change.ProposedMs
	}
	if earlierMs/1000 == next.ModifiedMs/1000 {
		next.EarlierModifiedMs = earlierMs
	}
}

// followMarker raises a date above markerMs, which may be zero. One from an earlier second skips the delete's second, in which the deleted
// version was still served: a client's own time from then would pass for the new Last-Modified. The delete preceded proposedMs even if
// its marker is dated later, so the skips of consecutive changes do not add up.
func followMarker(dateMs, markerMs, proposedMs int64) int64 {
	if deletedMs := min(markerMs, proposedMs); dateMs/1000 < deletedMs/1000 {
		dateMs = (deletedMs/1000 + 1) * 1000
	}
	return max(dateMs, markerMs+1)
}

// passDateToUploads gives the multipart uploads of a change's key the dates of its latest ended version and delete marker. Their objects
// are dated by their start, which may be longer ago than the log reaches.
func (l *changeLog) passDateToUploads(change *wire.ChangeName) {
	if l == nil {
		return
	}
	recent := l.readRecentChange(makeObjectKey(change))
	request := &wire.ScanNamesRequest{Prefix: makeUploadKey(change), Limit: maxScanEntries}
	for isTruncated := recent.ModifiedMs > 0; isTruncated && l.t.err == nil; {
		page, err := ScanNames(l.t.batch, request)
		l.t.fail(err)
		for index, key := range page.Keys {
			upload := &wire.MultipartRecord{}
			l.t.fail(proto.Unmarshal(page.Values[index], upload))
			upload.DeletedModifiedMs, upload.MarkerMs = max(upload.DeletedModifiedMs, recent.ModifiedMs), max(upload.MarkerMs, recent.MarkerMs)
			l.t.write(key, upload)
			request.Start = append(key, 0)
		}
		isTruncated = page.IsTruncated
	}
}

// findRequest returns the recorded result of a client's request with IsRepeated set, or nil.
func (l *changeLog) findRequest(requestKey []byte) *wire.NameResult {
	if l == nil || len(requestKey) == 0 {
		return nil
	}
	result := &wire.NameResult{}
	if result.IsRepeated = l.t.read(makePeriodKey(prefixRequest, l.state.Period, requestKey), result) ||
		l.t.read(makePeriodKey(prefixRequest, l.state.Period-1, requestKey), result); !result.IsRepeated {
		return nil
	}
	return result
}

// recordRequest stores the result for the request's other attempts.
func (l *changeLog) recordRequest(requestKey []byte, result *wire.NameResult) {
	if l != nil && len(requestKey) > 0 {
		l.t.write(makePeriodKey(prefixRequest, l.state.Period, requestKey), result)
	}
}

// isUndoneUpload reports whether file was deleted, or has lost the reference that an upload by hash gave it. first is the
// upload's record, which has References only for a name.
func isUndoneUpload(first *wire.NameResult, file *catalogpb.FileRecord) bool {
	return file.State != catalogpb.FileRecord_STATE_COMMITTED || len(first.References) == 0 && !file.HasHashReference
}

// readPeriodRecord reads the record with id of the current or the previous period.
func readPeriodRecord(reader pebble.Reader, prefix byte, id []byte, record proto.Message) (isFound bool, err error) {
	state := &wire.ChangeLog{}
	if hasLog, err := readRecord(reader, makeChangeLogKey(), state); !hasLog {
		return false, err
	}
	if isFound, err = readRecord(reader, makePeriodKey(prefix, state.Period, id), record); isFound || err != nil {
		return isFound, err
	}
	return readRecord(reader, makePeriodKey(prefix, state.Period-1, id), record)
}

// FindRequest returns the recorded result of a client's request, or nil.
func FindRequest(reader pebble.Reader, requestKey []byte) (*wire.NameResult, error) {
	if len(requestKey) == 0 {
		return nil, nil
	}
	first := &wire.NameResult{}
	if isRecorded, err := readPeriodRecord(reader, prefixRequest, requestKey, first); !isRecorded || err != nil {
		return nil, err
	}
	return first, nil
}

// FindRecentChange implements wire.FindRequestRequest.RecordKey.
func FindRecentChange(reader pebble.Reader, recordKey []byte) (*wire.NameResult, error) {
	hash := sha256.Sum256(recordKey)
	isRecorded, err := readPeriodRecord(reader, prefixRecentChange, hash[:], &wire.RecentChange{})
	return &wire.NameResult{IsRecentlyChanged: isRecorded}, err
}

// IsRepeatedUpload reports whether an upload with requestKey has succeeded, and was then undone by a delete.
func IsRepeatedUpload(reader pebble.Reader, requestKey, fileID []byte) (bool, error) {
	first, err := FindRequest(reader, requestKey)
	if first == nil {
		return false, err
	}
	file, err := ReadFile(reader, fileID)
	return err == nil && isUndoneUpload(first, file), err
}

// IsDeletedInSilence reports whether a file was deleted by hash after silentSinceMs, and has not been uploaded by hash
// since. It assumes such a delete if the log has dropped records from after silentSinceMs. It returns false if silentSinceMs is zero.
func IsDeletedInSilence(reader pebble.Reader, fileID []byte, silentSinceMs int64) (bool, error) {
	if silentSinceMs == 0 {
		return false, nil
	}
	state, hash := &wire.ChangeLog{}, sha256.Sum256(makeFileKey(fileID))
	if hasLog, err := readRecord(reader, makeChangeLogKey(), state); err != nil || !hasLog {
		return false, err
	}
	// The abort time lags by changePeriod, so that of the current period's start follows the previous period's start.
	hasDroppedRecords := state.Period > 2 && silentSinceMs < state.PeriodAbortTimeMs
	for _, period := range []uint64{state.Period, state.Period - 1} {
		record := &wire.RecentChange{}
		if _, err := readRecord(reader, makePeriodKey(prefixRecentChange, period, hash[:]), record); err != nil {
			return false, err
		}
		if hasDroppedRecords || record.OperationMs > silentSinceMs {
			file, err := ReadFile(reader, fileID)
			return err == nil && (file.State != catalogpb.FileRecord_STATE_COMMITTED || !file.HasHashReference), err
		}
	}
	return false, nil
}

// recordOperationTime raises the OperationMs of key's record.
func (l *changeLog) recordOperationTime(key []byte, operationMs int64) {
	record, hash := l.readRecentChange(key), sha256.Sum256(key)
	record.OperationMs = max(record.OperationMs, operationMs)
	l.t.write(makePeriodKey(prefixRecentChange, l.state.Period, hash[:]), record)
}

// recordHashDelete stores the time that IsDeletedInSilence reads. The file may be absent, with its upload still in a gateway.
func (l *changeLog) recordHashDelete(command *catalogpb.RemoveReference) {
	if command.OperationMs != 0 {
		l.recordOperationTime(makeFileKey(command.FileId), command.OperationMs)
	}
}

// commitUploadOnce keeps a further attempt of an upload, or one whose client is silent, from undoing a delete.
func (t *shardTransaction) commitUploadOnce(command *catalogpb.CommitUpload) Result {
	var log *changeLog
	if len(command.RequestKey) > 0 {
		log = t.openChangeLog(true)
	}
	if first := log.findRequest(command.RequestKey); first != nil && isUndoneUpload(first, t.readFile(command.FileId)) {
		return Result{Name: first}
	}
	isDeleted, err := IsDeletedInSilence(t.batch, command.FileId, command.SilentSinceMs)
	if t.fail(err); isDeleted {
		return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_CHANGED_IN_SILENCE}}
	}
	result := t.commitUpload(command)
	if result.Err == nil {
		record := &wire.NameResult{}
		if len(command.Reference) > 0 {
			record.References = []*wire.FileReference{{Reference: command.Reference}}
		}
		log.recordRequest(command.RequestKey, record)
	}
	return result
}

// removeReferenceOnce applies only the first attempt of a delete by hash that has a final result. That includes the
// refusal for a file with names, which it records although the command is rejected.
func (t *shardTransaction) removeReferenceOnce(command *catalogpb.RemoveReference) Result {
	if len(command.RequestKey) == 0 {
		return t.removeOrEndDelete(command)
	}
	log := t.openChangeLog(true)
	switch first := log.findRequest(command.RequestKey); {
	case first.GetStatus() == wire.NameResult_STATUS_CONDITION_FAILED:
		return reject(link.CodeConflict, "names referred to the file at an earlier attempt of this request; delete them first")
	case first != nil:
		return Result{Name: first}
	}
	result := t.removeOrEndDelete(command)
	switch link.GetCode(result.Err) {
	case link.CodeOK:
		log.recordRequest(command.RequestKey, &wire.NameResult{})
		log.recordHashDelete(command)
	case link.CodeConflict:
		// A refusal would promise that the request has changed nothing.
		if log.readRecentChange(makeDecisionKey(command.RequestKey)).OperationMs != 0 {
			return reject(link.CodeUnavailable, "another attempt of the request may have purged versions, but a name refers to the file now; delete it first")
		}
		log.recordRequest(command.RequestKey, &wire.NameResult{Status: wire.NameResult_STATUS_CONDITION_FAILED})
	}
	return result
}
