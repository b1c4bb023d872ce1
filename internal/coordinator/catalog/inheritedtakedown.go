package catalog

// A takedown from before an accepted loss is inherited. Any shard may have its latest surviving state, and the lost history may
// have lifted it and stored the content again. So every shard resumes it, and one that blocks starts again in the file's shard.
// It hides the unrecorded copies, but deletes no stored file until a client requests it again: an upload of known content leaves no
// trace that distinguishes it from the generation that the takedown covered. It ends as lifted if that shard has the file.

import (
	"errors"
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
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_TAKEDOWNS), func(_ []byte, record *wire.TakedownRecord) error {
		record.NeedsGateway, record.PrecedesLoss = true, blocksOwnFile(t.meta, record)
		t.writeTakedown(record)
		return t.err
	}))
}

func blocksOwnFile(meta *catalogpb.ShardMeta, record *wire.TakedownRecord) bool {
	return record.GetTakedown().IsBlocking() && record.Takedown.FileShard == meta.Shard
}

// isInheritedTakedown reports whether next, a blocking state that is not earlier than record's, needs a new confirmation by the
// gateways. The file's shard gets every new takedown from a client, so it has lost any other that it lacks.
func (t *shardTransaction) isInheritedTakedown(record *wire.TakedownRecord, next *wire.Takedown, isRequested bool) bool {
	if next.Number != record.Takedown.GetNumber() {
		return !isRequested || next.Stage != wire.Takedown_STAGE_STARTED
	}
	isDeleted, err := IsDeletedSinceRollback(t.batch, t.meta, next.FileId)
	t.fail(err)
	return record.PrecedesLoss || isRequested && !isDeleted
}

// restartTakedown returns the state that follows an inherited takedown: its start under the next number, or its lift if the shard
// has the file and no client has requested the takedown.
func (t *shardTransaction) restartTakedown(inherited *wire.Takedown, isRequested bool) *wire.Takedown {
	next, file := proto.CloneOf(inherited), t.readFile(inherited.FileId)
	if !isRequested && file.State == catalogpb.FileRecord_STATE_COMMITTED {
		next.Stage, next.Lift = wire.Takedown_STAGE_LIFTED, &wire.TakedownRequest{TimeMs: t.meta.History.RollbackTimeMs}
	} else {
		next.Number, next.Stage, next.CompletedMs = next.Number+1, wire.Takedown_STAGE_STARTED, 0
	}
	return next
}

// isLiftedByLoss reports whether restartTakedown, rather than a client, has lifted takedown.
func (t *shardTransaction) isLiftedByLoss(takedown *wire.Takedown) bool {
	return !takedown.IsBlocking() && proto.Equal(takedown.Lift, &wire.TakedownRequest{TimeMs: t.meta.History.RollbackTimeMs})
}

// deleteRecordedGeneration is deleteBlockedFile without the record of a client's delete, which would cover the unrecorded copies.
// The file is not committed, so at most a pending upload ends.
func (t *shardTransaction) deleteRecordedGeneration(record *wire.TakedownRecord) {
	key, bound := makeIDKey(prefixHashDelete, record.Takedown.FileId), &catalogpb.HashDeleteRecord{}
	hadBound := t.read(key, bound)
	if t.deleteBlockedFile(record); hadBound {
		t.write(key, bound)
	} else {
		t.remove(key)
	}
}

// MakeBlockTombstone returns the tombstone that hides a blocked file's unrecorded copies from gateways, or nil if it can have none.
// An upload after the lift has a higher generation. record may be nil.
func MakeBlockTombstone(meta *catalogpb.ShardMeta, record *wire.TakedownRecord) *wire.Tombstone {
	if meta.History.GetRollbackTimeMs() == 0 || !blocksOwnFile(meta, record) {
		return nil
	}
	return &wire.Tombstone{Epoch: wire.DeleteBoundFlag, FileId: record.Takedown.FileId, Generation: meta.GenerationBase, IsRevocable: true}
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
