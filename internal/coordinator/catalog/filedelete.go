package catalog

// The retained versions of a file are in other shards than the file. Its delete by hash is therefore decided here, before the gateway
// purges them, and ends here afterwards. No name is ever without its file, so an interrupted delete needs no recovery.

import (
	"crypto/sha256"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxDeferralTime bounds the time for which an interrupted delete defers new references. It is an apply rule.
const maxDeferralTime = time.Minute

func (t *shardTransaction) beginFileDelete(command *wire.BeginFileDelete) *wire.NameResult {
	log := t.openChangeLog(true)
	if first := log.findRequest(command.RequestKey); first != nil {
		return first
	}
	file := t.readFile(command.FileId)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || file.NameReferenceCount == 0 ||
		file.VolumeId != command.VolumeId || file.Generation != command.Generation || file.ReferenceVersion != command.ReferenceVersion {
		return &wire.NameResult{Status: wire.NameResult_STATUS_CONDITION_FAILED}
	}
	file.HasHashReference, file.DeleteBegunMs, file.IsUploadedAfterDelete = false, command.OperationMs, false
	if t.write(makeFileKey(command.FileId), file); len(command.RequestKey) > 0 {
		log.recordOperationTime(makeDecisionKey(command.RequestKey), command.OperationMs)
	}
	return &wire.NameResult{}
}

// makeDecisionKey returns the key under which the change log has the time of a request's wire.BeginFileDelete.
func makeDecisionKey(requestKey []byte) []byte { return makeIDKey(prefixRequest, requestKey) }

// FindFollowedDecision implements wire.InspectDeleteResponse.FollowedDecisionMs.
func FindFollowedDecision(reader pebble.Reader, file *catalogpb.FileRecord, requestKey []byte) (int64, error) {
	if len(requestKey) == 0 || file.DeleteBegunMs != 0 && !file.IsUploadedAfterDelete {
		return 0, nil
	}
	decision, hash := &wire.RecentChange{}, sha256.Sum256(makeDecisionKey(requestKey))
	_, err := readPeriodRecord(reader, prefixRecentChange, hash[:], decision)
	return decision.OperationMs, err
}

// isDeferredByDelete reports whether a command from timeMs must wait for the end of a delete that is purging the file's versions. Until then
// a new reference could restore one of them, and a refusal could be recorded for the request that destroys them. No upload ends that wait.
func isDeferredByDelete(file *catalogpb.FileRecord, timeMs int64) bool {
	return file.DeleteBegunMs != 0 && time.UnixMilli(timeMs).Sub(time.UnixMilli(file.DeleteBegunMs)).Abs() < maxDeferralTime
}

// removeOrEndDelete is removeReference for a command that may end a wire.BeginFileDelete, and is then never refused for names.
func (t *shardTransaction) removeOrEndDelete(command *catalogpb.RemoveReference) Result {
	if len(command.Reference) > 0 || !t.hasCatalogVersion5() {
		return t.removeReference(command)
	}
	switch file := t.readFile(command.FileId); {
	case file.State != catalogpb.FileRecord_STATE_COMMITTED:
	case !command.IsBegun:
		if file.NameReferenceCount > 0 && isDeferredByDelete(file, command.OperationMs) {
			return reject(link.CodeUnavailable, "a delete by hash is purging the file's versions")
		}
	case file.DeleteBegunMs == 0 || file.IsUploadedAfterDelete:
		// The upload follows the delete.
		file.DeleteBegunMs, file.IsUploadedAfterDelete = 0, false
		t.write(makeFileKey(command.FileId), file)
		return Result{Name: &wire.NameResult{IsRepeated: true}}
	case file.NameReferenceCount > 0:
		return reject(link.CodeUnavailable, "the file still has %d references after the purge of its versions", file.NameReferenceCount)
	}
	return t.removeReference(command)
}
