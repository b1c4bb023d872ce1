package catalog

// After a rollback, peers can have generations of a file that the shard has no record of, and an expired peer can
// bring one back at any time. So from its first rollback on, a shard keeps a record of each delete by hash. Recovery
// kills the generations up to the delete's generation base. Every later upload is above it; see skipEarlierGenerations.
//
// Before catalog version 3 a record is empty. It then covers every generation, and lasts only as long as one recovery.

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const prefixHashDelete = 'k' // file ID -> HashDeleteRecord

// recordClientDelete keeps recovery from bringing back a file that was deleted by hash. The removal of its last name
// says nothing about the references of a lost history, unless a delete by hash is purging that name.
func (t *shardTransaction) recordClientDelete(command *catalogpb.RemoveReference, file *catalogpb.FileRecord) {
	file.Acknowledgement = max(file.Acknowledgement, t.getFinalAcknowledgement())
	if len(command.Reference) == 0 {
		t.forgetUnconfirmedCopy(command.FileId)
	}
	switch history, key := t.meta.History, makeIDKey(prefixHashDelete, command.FileId); {
	case history == nil:
		file.DeletedEpoch = t.meta.Epoch
	case len(command.Reference) > 0 && (file.DeleteBegunMs == 0 || file.IsUploadedAfterDelete):
	case history.RollbackTimeMs != 0 && t.hasCatalogVersion3():
		t.write(key, &catalogpb.HashDeleteRecord{RollbackTimeMs: history.RollbackTimeMs, TermId: history.TermId, GenerationBase: t.meta.GenerationBase})
	case history.MayLackFiles:
		t.write(key, &catalogpb.HashDeleteRecord{})
	}
}

func hasBound(record *catalogpb.HashDeleteRecord) bool { return record.RollbackTimeMs != 0 }

// forgetHashDeletes follows a rollback or a restore of a state before catalog version 4. The lost history then need not descend
// from this state, and if it knew of no rollback, the records' numbers do not order its uploads.
func (t *shardTransaction) forgetHashDeletes() {
	t.fail(t.batch.DeleteRange(makeKey(prefixHashDelete), makeKey(prefixHashDelete+1), nil))
}

// clearRecoveryTables removes the records that last for one recovery.
func (t *shardTransaction) clearRecoveryTables() {
	t.fail(t.batch.DeleteRange(makeKey(prefixInventoried), makeKey(prefixInventoried+1), nil))
	t.fail(t.batch.DeleteRange(makeKey(prefixSeenPeer), makeKey(prefixSeenPeer+1), nil))
	t.fail(scanRecords(t.batch, prefixHashDelete, func(key []byte, record *catalogpb.HashDeleteRecord) error {
		if !hasBound(record) {
			t.remove(key)
		}
		return nil
	}))
}

// makeDeleteBound returns nil for an empty record.
func makeDeleteBound(record *catalogpb.HashDeleteRecord) *wire.FileVersion {
	if !hasBound(record) {
		return nil
	}
	return &wire.FileVersion{Generation: record.GenerationBase}
}

// ReadDeleteBound returns the DeleteBound of a wire.DeleteFileResponse, or nil if no delete of the file is on record.
func ReadDeleteBound(reader pebble.Reader, fileID []byte) (*wire.FileVersion, error) {
	record := &catalogpb.HashDeleteRecord{}
	_, err := readRecord(reader, makeIDKey(prefixHashDelete, fileID), record)
	return makeDeleteBound(record), err
}

// IsDeletedSinceRollback reports whether a client deleted a file by hash after the last rollback in meta.
// A rollback always begins a term, so a delete of the current term follows it even if it was recorded later.
func IsDeletedSinceRollback(reader pebble.Reader, meta *catalogpb.ShardMeta, fileID []byte) (bool, error) {
	record := &catalogpb.HashDeleteRecord{}
	found, err := readRecord(reader, makeIDKey(prefixHashDelete, fileID), record)
	return found && (!hasBound(record) || record.RollbackTimeMs == meta.History.GetRollbackTimeMs() || record.TermId == meta.History.GetTermId()), err
}

// recordAbsentDelete is recordClientDelete for a file that is not committed, and that an offline peer may still have.
func (t *shardTransaction) recordAbsentDelete(command *catalogpb.RemoveReference, file *catalogpb.FileRecord) {
	history := t.meta.History
	if !t.hasCatalogVersion4() || len(command.Reference) > 0 || history.GetRollbackTimeMs() == 0 {
		return
	}
	record := &catalogpb.HashDeleteRecord{RollbackTimeMs: history.RollbackTimeMs, TermId: history.TermId, GenerationBase: t.meta.GenerationBase}
	if HasGeneration(file) {
		// The pending upload may be committed after this delete.
		record.GenerationBase = min(record.GenerationBase, file.Generation-1)
	}
	t.write(makeIDKey(prefixHashDelete, command.FileId), record)
}

// isFoundCopyDeleted reports whether a delete by hash followed the upload of an unrecorded copy. One since the last loss covers
// every generation, because a peer can list any. A takedown counts as such a delete.
func isFoundCopyDeleted(reader pebble.Reader, meta *catalogpb.ShardMeta, fileID []byte, generation uint64) (bool, error) {
	if isDeleted, err := IsDeletedSinceRollback(reader, meta, fileID); isDeleted || err != nil {
		return isDeleted, err
	}
	bound, err := ReadDeleteBound(reader, fileID)
	return bound != nil && generation <= bound.Generation, err
}

func (t *shardTransaction) isUploadOfDeletedCopy(command *catalogpb.CommitUpload) bool {
	if command.FoundGeneration == 0 {
		return false
	}
	isDeleted, err := isFoundCopyDeleted(t.batch, t.meta, command.FileId, command.FoundGeneration)
	t.fail(err)
	return isDeleted || t.readTakedown(command.FileId).GetTakedown().IsBlocking()
}
