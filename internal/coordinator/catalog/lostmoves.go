package catalog

// An accepted loss can take the shards from different times. A move is lost if its source's shard has its delete, and its
// destination's shard lacks its copy. The source then gets its object back, as if the whole move were in the lost time.

import (
	"cmp"
	"crypto/sha256"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// LastVersionIDs has, by shard, the last version ID that the shard's chosen history has issued.
type LastVersionIDs []uint64

// AddRecord takes any record of a shard. Calls for different shards may be concurrent.
func (ids LastVersionIDs) AddRecord(shard uint32, key, value []byte) error {
	if key[0] != prefixMeta {
		return nil
	}
	meta := &catalogpb.ShardMeta{}
	err := proto.Unmarshal(value, meta)
	ids[shard] = meta.Versions.GetLastVersionId()
	return err
}

// AddShard takes a shard's whole state.
func (ids LastVersionIDs) AddShard(shard uint32, state pebble.Reader) error {
	meta := &catalogpb.ShardMeta{}
	_, err := readRecord(state, makeKey(prefixMeta), meta)
	ids[shard] = meta.Versions.GetLastVersionId()
	return err
}

// IsLost reports whether a version, which may be nil, is from after its shard's history.
func (ids LastVersionIDs) IsLost(version *wire.VersionName) bool {
	return version != nil && len(ids) > 0 && version.VersionId > ids[wire.GetNameShard(version.Bucket, version.Key, uint32(len(ids)))]
}

func openRestoreTransaction(batch *pebble.Batch) *shardTransaction {
	t := &shardTransaction{transaction: transaction{batch: batch}, meta: &catalogpb.ShardMeta{}}
	t.read(makeKey(prefixMeta), t.meta)
	return t
}

// FindMoveDestination returns the version whose loss makes UndoLostMoves restore name, or nil.
func FindMoveDestination(state *pebble.DB, name *wire.FileName) (*wire.VersionName, error) {
	t := openRestoreTransaction(state.NewIndexedBatch())
	_, destination := t.findUndoableMove(name.Bucket, name.Key)
	return destination, cmp.Or(t.err, t.batch.Close())
}

// findUndoableMove returns nil unless a key's latest change is a move, and the shard would accept its object again.
func (t *shardTransaction) findUndoableMove(bucket, key string) (moved *wire.ObjectRecord, destination *wire.VersionName) {
	if t.readObject(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, bucket, key)) != nil || t.readBucket(bucket).State != wire.BucketRecord_STATE_ACTIVE {
		return nil, nil
	}
	if moved = t.findVersion(bucket, key, math.MaxUint64); moved != nil {
		destination = t.readPendingMove(moved.Reference).GetDestination()
	}
	if record := t.findLatestHistory(bucket, key, moved, func(*wire.ObjectRecord) bool { return true }); record != nil {
		if moved, destination = record, record.Retention.Successor; record.Retention.KeepsOrder {
			destination = nil
		}
	}
	if destination == nil || t.readTakedown(moved.FileId).GetTakedown().IsBlocking() {
		return nil, nil
	}
	return moved, destination
}

// UndoLostMoves precedes RestoreShard. Like other names of mixed histories, the new objects have references that only holdfast
// recover adds to their files, which are pinned.
func UndoLostMoves(batch *pebble.Batch, ids LastVersionIDs, restoreTime time.Time) error {
	t := openRestoreTransaction(batch)
	var previous *wire.FileName
	undoMove := func(name *wire.FileName) error {
		if name.Bucket == previous.GetBucket() && name.Key == previous.GetKey() {
			return nil
		}
		previous = name
		if moved, destination := t.findUndoableMove(name.Bucket, name.Key); ids.IsLost(destination) {
			t.restoreMovedObject(name, moved, restoreTime)
		}
		return t.err
	}
	t.fail(scanRecords(batch, byte(wire.NameTable_NAME_TABLE_HISTORY), func(key []byte, record *wire.ObjectRecord) error {
		if !ids.IsLost(record.Retention.GetSuccessor()) {
			return nil
		}
		return undoMove(wire.ParseRecordKey(key))
	}))
	t.fail(scanRecords(batch, byte(wire.NameTable_NAME_TABLE_PENDING_MOVES), func(_ []byte, move *wire.PendingMove) error {
		source := &wire.VersionName{}
		t.read(wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, move.Consumption.GetFileId(), move.Consumption.GetReference()), source)
		return undoMove(&wire.FileName{Kind: wire.FileName_KIND_OBJECT, Bucket: source.Bucket, Key: source.Key})
	}))
	t.flush()
	return t.err
}

// restoreMovedObject gives name a new version with the content and attributes of moved.
func (t *shardTransaction) restoreMovedObject(name *wire.FileName, moved *wire.ObjectRecord, now time.Time) {
	object := proto.CloneOf(moved)
	object.Retention, object.RestorationId, object.UploadId, object.CompletionDigest = nil, 0, "", nil
	object.VersionId, object.CurrentSinceMs = t.issueVersionID(now.UnixMilli()), now.UnixMilli()
	object.EarlierModifiedMs, object.CommittedMs, object.ModifiedMs = 0, 0, now.UnixMilli()
	// All replicas must derive the same reference.
	digest := sha256.Sum256(wire.MakeVersionKey(name.Bucket, name.Key, object.VersionId))
	object.Reference = wire.MakeReference(t.meta.Shard, now, digest[:])
	t.remove(makeDeletedKey(name.Bucket, name.Key))
	t.replaceObject(name, nil, object, now.UnixMilli())
}
