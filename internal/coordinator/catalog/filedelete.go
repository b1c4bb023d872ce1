package catalog

// The retained versions of a file are in other shards than the file. Its delete by hash is therefore decided here, before the gateway
// purges them, and ends here afterwards. No name is ever without its file, so an interrupted delete needs no recovery.

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxDeferralTime bounds the time for which an interrupted delete defers new references. It is an apply rule.
const maxDeferralTime = time.Minute

func (t *shardTransaction) beginFileDelete(command *wire.BeginFileDelete) *wire.NameResult {
	if first := t.openChangeLog(true).findRequest(command.RequestKey); first != nil {
		return first
	}
	file := t.readFile(command.FileId)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || file.NameReferenceCount == 0 ||
		file.VolumeId != command.VolumeId || file.Generation != command.Generation || file.ReferenceVersion != command.ReferenceVersion {
		return &wire.NameResult{Status: wire.NameResult_STATUS_CONDITION_FAILED}
	}
	file.HasHashReference, file.DeleteBegunMs = false, command.OperationMs
	t.write(makeFileKey(command.FileId), file)
	return &wire.NameResult{}
}

// isDeferredByDelete reports whether reference must wait, because it could restore a version that a delete is purging.
func isDeferredByDelete(file *catalogpb.FileRecord, reference []byte) bool {
	return file.DeleteBegunMs != 0 && time.UnixMilli(wire.GetReferenceTime(reference)).Sub(time.UnixMilli(file.DeleteBegunMs)).Abs() < maxDeferralTime
}

// removeOrEndDelete is removeReference for a command that may end a wire.BeginFileDelete, and is then never refused for names.
func (t *shardTransaction) removeOrEndDelete(command *catalogpb.RemoveReference) Result {
	if !command.IsBegun || !t.hasCatalogVersion5() {
		return t.removeReference(command)
	}
	switch file := t.readFile(command.FileId); {
	case file.State != catalogpb.FileRecord_STATE_COMMITTED:
	case file.DeleteBegunMs == 0:
		// The upload follows the delete.
		return Result{Name: &wire.NameResult{IsRepeated: true}}
	case file.NameReferenceCount > 0:
		return reject(link.CodeUnavailable, "the file still has %d references after the purge of its versions", file.NameReferenceCount)
	}
	return t.removeReference(command)
}
