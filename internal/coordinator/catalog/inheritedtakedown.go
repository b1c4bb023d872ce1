package catalog

// A takedown from before an accepted loss is inherited. Any shard may have its latest surviving state, and the lost history may
// have lifted it and stored the content again. So every shard resumes it, and one that blocks starts again in the file's shard.
// It hides the content, but removes no file, copy or name until a client requests it again: an upload of known content leaves no
// trace that distinguishes it from the one that the takedown covered. It is pending while any shard keeps the file or a name.

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// resumeInheritedTakedowns has the gateways compare each of the shard's takedowns with the other shards' states.
func (t *shardTransaction) resumeInheritedTakedowns() {
	if !t.hasCatalogVersion5() || t.meta.History.GetRollbackTimeMs() == 0 {
		return
	}
	// After a finished recovery, an upgrade blocks no content whose takedown is absent from the clients' list, which is that of shard 0.
	isResumed := t.meta.History.MayLackFiles || t.meta.Shard == 0
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_TAKEDOWNS), func(_ []byte, record *wire.TakedownRecord) error {
		// An upgrade also finds the takedowns that clients have requested since the loss.
		isDeleted, err := IsDeletedSinceRollback(t.batch, t.meta, record.Takedown.FileId)
		t.fail(err)
		record.NeedsGateway, record.PrecedesLoss = record.NeedsGateway || isResumed, blocksOwnFile(t.meta, record) && !isDeleted
		t.writeTakedown(record)
		return t.err
	}))
}

func blocksOwnFile(meta *catalogpb.ShardMeta, record *wire.TakedownRecord) bool {
	return record.GetTakedown().IsBlocking() && record.Takedown.FileShard == meta.Shard
}

// needsRestart reports whether next, a blocking state that is not earlier than record's, needs a new confirmation by the
// gateways. The file's shard gets every new takedown from a client, so it has lost any other that it lacks.
func (t *shardTransaction) needsRestart(record *wire.TakedownRecord, next *wire.Takedown, isRequested bool) bool {
	if next.Number != record.Takedown.GetNumber() {
		return !isRequested || next.IsInherited || next.Stage != wire.Takedown_STAGE_STARTED
	}
	isDeleted, err := IsDeletedSinceRollback(t.batch, t.meta, next.FileId)
	t.fail(err)
	return record.PrecedesLoss || isRequested && (next.IsInherited || !isDeleted)
}

// restartTakedown returns the start of a takedown under the next number. Only a client's request gives it a new completion time.
func restartTakedown(takedown *wire.Takedown, isRequested bool) *wire.Takedown {
	next := proto.CloneOf(takedown)
	next.Number, next.Stage, next.IsInherited = next.Number+1, wire.Takedown_STAGE_STARTED, !isRequested
	if isRequested {
		next.CompletedMs = 0
	}
	return next
}

// suspendBlockedFile is deleteBlockedFile for an inherited takedown. It ends only a pending upload, and records no client's delete.
func (t *shardTransaction) suspendBlockedFile(record *wire.TakedownRecord) {
	file := t.readFile(record.Takedown.FileId)
	if file.State == catalogpb.FileRecord_STATE_COMMITTED {
		record.AwaitsRequest = true
		return
	}
	if file.Generation != 0 {
		record.VolumeId, record.Generation = file.VolumeId, file.Generation
	}
	if file.State == catalogpb.FileRecord_STATE_PENDING {
		t.abortUpload(&catalogpb.AbortUpload{VolumeId: file.VolumeId, Generation: file.Generation})
	}
}

// IsFileSuspended reports whether an inherited takedown blocks a file that is on record. It reads nothing in a shard without a loss.
func IsFileSuspended(reader pebble.Reader, meta *catalogpb.ShardMeta, fileID []byte) (bool, error) {
	if meta.History.GetRollbackTimeMs() == 0 {
		return false, nil
	}
	record, err := ReadTakedown(reader, fileID)
	return record.GetAwaitsRequest(), err
}

// MakeBlockTombstone returns the tombstone that hides a blocked file's remaining copies from gateways, or nil if it can have none.
// An upload after the lift has a higher generation, unless the shard has kept the file. record may be nil.
func MakeBlockTombstone(meta *catalogpb.ShardMeta, record *wire.TakedownRecord) *wire.Tombstone {
	if meta.History.GetRollbackTimeMs() == 0 || !blocksOwnFile(meta, record) {
		return nil
	}
	generation := meta.GenerationBase
	if record.AwaitsRequest {
		generation = math.MaxUint64
	}
	return &wire.Tombstone{Epoch: wire.DeleteBoundFlag, FileId: record.Takedown.FileId, Generation: generation, IsRevocable: true}
}

// listBlockTombstones reads at most limit takedowns, from firstKey.
func (s *Shard) listBlockTombstones(reader pebble.Reader, firstKey []byte, limit int, page *wire.ListDeadCopiesResponse) error {
	meta := s.GetMeta()
	if meta.History.GetRollbackTimeMs() == 0 {
		return nil
	}
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: firstKey, UpperBound: wire.ComputePrefixEnd(makeTakedownKey(nil))})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil && limit > 0; iterator.Next() {
		record := &wire.TakedownRecord{}
		err, limit = proto.Unmarshal(iterator.Value(), record), limit-1
		if tombstone := MakeBlockTombstone(meta, record); tombstone != nil {
			page.Tombstones = append(page.Tombstones, tombstone)
		}
	}
	if iterator.Valid() {
		page.NextCursor = slices.Clone(iterator.Key())
	}
	return errors.Join(err, iterator.Close())
}
