package catalog

// An accepted loss can take the shards from different times. A move is lost if its source's shard has its delete, and its
// destination's shard lacks its copy. The source then gets its object back, as if the whole move were in the lost time.
// If its key has changed since, the object becomes a retained version.
//
// The lost time may also have purged the destination. No history need know that, so each such name gets a record of the generation
// that its content had at the move, whose tombstones holdfast recover looks for.

import (
	"cmp"
	"math"
	"slices"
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
	if record := t.findLatestHistory(bucket, key, moved); record != nil {
		moved, destination = record, record.Retention.Successor
	}
	if destination == nil || t.wasTakenDown(moved) {
		return nil, nil
	}
	return moved, destination
}

// wasTakenDown reports whether a takedown, which may have been lifted, has ended a version for good.
func (t *shardTransaction) wasTakenDown(version *wire.ObjectRecord) bool {
	takedown := t.readTakedown(version.FileId).GetTakedown()
	return takedown.IsBlocking() || takedown != nil && takedown.GetStart().GetTimeMs() >= version.GetStartMs()
}

// MoveVisitor takes the history record or the retained version that a move has left under source.
type MoveVisitor func(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName)

// scanMoves passes each move to visitUndoable if findUndoableMove returns it, and otherwise to visitSuperseded.
// It omits content that was taken down, or that is its source's object again.
func (t *shardTransaction) scanMoves(visitUndoable, visitSuperseded MoveVisitor) {
	var previous *wire.FileName
	var undoable, current *wire.ObjectRecord
	visitMove := func(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName) error {
		if destination == nil || t.wasTakenDown(moved) {
			return t.err
		}
		if source.Bucket != previous.GetBucket() || source.Key != previous.GetKey() {
			previous, current = source, t.readObject(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, source.Bucket, source.Key))
			undoable, _ = t.findUndoableMove(source.Bucket, source.Key)
		}
		if proto.Equal(undoable, moved) {
			visitUndoable(source, moved, destination)
		} else if current == nil || !slices.Equal(current.Sha256, moved.Sha256) {
			visitSuperseded(source, moved, destination)
		}
		return t.err
	}
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_HISTORY), func(key []byte, record *wire.ObjectRecord) error {
		return visitMove(wire.ParseRecordKey(key), record, record.Retention.GetSuccessor())
	}))
	previous = nil
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_PENDING_MOVES), func(_ []byte, move *wire.PendingMove) error {
		source := &wire.VersionName{}
		if !t.read(wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, move.Consumption.GetFileId(), move.Consumption.GetReference()), source) {
			return t.err
		}
		moved := t.readObject(wire.MakeVersionKey(source.Bucket, source.Key, source.VersionId))
		return visitMove(&wire.FileName{Kind: wire.FileName_KIND_OBJECT, Bucket: source.Bucket, Key: source.Key}, moved, move.Destination)
	}))
}

func skipMove(*wire.FileName, *wire.ObjectRecord, *wire.VersionName) {}

// ScanSupersededMoves visits the moves to other shards whose source would not get its object back if they were lost.
func ScanSupersededMoves(state *pebble.DB, shardCount int, visit MoveVisitor) error {
	t := openRestoreTransaction(state.NewIndexedBatch())
	t.scanMoves(skipMove, func(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName) {
		if wire.GetNameShard(destination.Bucket, destination.Key, uint32(shardCount)) != t.meta.Shard {
			visit(source, moved, destination)
		}
	})
	return cmp.Or(t.err, t.batch.Close())
}

// UndoLostMoves precedes RestoreShard. Like other names of mixed histories, the new objects and versions have references that only
// holdfast recover adds to their files, which are pinned.
func UndoLostMoves(batch *pebble.Batch, ids LastVersionIDs, restoreTime time.Time) error {
	t := openRestoreTransaction(batch)
	t.forgetUndoneMoves()
	// The versions come first, because they need a delete marker while their key has no object.
	t.scanMoves(skipMove, func(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName) {
		if ids.IsLost(destination) && t.readObject(wire.MakeVersionKey(source.Bucket, source.Key, moved.VersionId)) == nil {
			t.retainMovedObject(source, moved, restoreTime)
		}
	})
	t.scanMoves(func(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName) {
		if ids.IsLost(destination) {
			t.restoreMovedObject(source, moved, restoreTime)
		}
	}, skipMove)
	t.flush()
	return t.err
}

// restoreMovedObject gives name a new version with the content and attributes of moved.
func (t *shardTransaction) restoreMovedObject(name *wire.FileName, moved *wire.ObjectRecord, now time.Time) {
	object := proto.CloneOf(moved)
	object.Retention, object.RestorationId, object.UploadId, object.CompletionDigest = nil, 0, "", nil
	object.VersionId, object.CurrentSinceMs = t.issueVersionID(now.UnixMilli()), now.UnixMilli()
	object.EarlierModifiedMs, object.CommittedMs, object.ModifiedMs = 0, 0, now.UnixMilli()
	version := &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: object.VersionId}
	object.Reference = wire.MakeUndoReference(t.meta.Shard, now, version)
	t.remove(makeDeletedKey(name.Bucket, name.Key))
	t.replaceObject(name, nil, object, now.UnixMilli())
	if pending := t.readPendingMove(moved.Reference); pending != nil {
		t.recordUndoneMove(moved.Reference, pending.Consumption.MovedGeneration)
		t.recordUndoneMove(object.Reference, pending.Consumption.MovedGeneration)
	} else {
		t.recordUndoneMove(object.Reference, moved.Retention.MovedGeneration)
	}
	// A later loss must not undo the move again.
	if historyID := moved.Retention.HistoryId; historyID != 0 {
		moved.Retention.Successor = version
		t.write(wire.MakeHistoryKey(name.Bucket, name.Key, historyID), moved)
	}
}

// retainMovedObject is the inverse of consumeVersion for a history record of name. The version's retention starts anew.
func (t *shardTransaction) retainMovedObject(name *wire.FileName, record *wire.ObjectRecord, now time.Time) {
	version, retention := proto.CloneOf(record), record.Retention
	version.Reference = wire.MakeUndoReference(t.meta.Shard, now, &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: version.VersionId})
	markers := t.takeDeleteMarkers(name.Bucket, name.Key, version.VersionId)
	if len(markers) == 0 && (retention.IsDeleted || t.readObject(name.MakeRecordKey()) == nil) {
		markers = []*wire.DeleteMarker{{VersionId: version.VersionId + 1, CreatedMs: t.computeMarkerDate(version, retention.EndedMs)}}
	}
	version.Retention = &wire.VersionRetention{EndedMs: retention.EndedMs, IsDeleted: retention.IsDeleted, RetentionMs: retention.RetentionMs, DeleteMarkers: markers}
	t.addVersion(name.Bucket, name.Key, version)
	t.write(makeIDKey(prefixNamed, version.Reference), &wire.Empty{})
	t.recordUndoneMove(version.Reference, retention.MovedGeneration)
	t.remove(wire.MakeHistoryKey(name.Bucket, name.Key, retention.HistoryId))
}

// takeDeleteMarkers is the inverse of passDeleteMarkers for a version that is not retained.
func (t *shardTransaction) takeDeleteMarkers(bucket, key string, versionID uint64) (taken []*wire.DeleteMarker) {
	earlier := t.findVersion(bucket, key, versionID)
	markers := earlier.GetRetention().GetDeleteMarkers()
	for len(markers) > 0 && markers[0].VersionId > versionID {
		taken, markers = append(taken, markers[0]), markers[1:]
	}
	if len(taken) > 0 {
		t.setDeleteMarkers(bucket, key, earlier, markers)
	}
	return taken
}

// describeFinalGeneration implements wire.NameResult.ReferencedGeneration for a committed file.
func (t *shardTransaction) describeFinalGeneration(file *catalogpb.FileRecord) *wire.FileGeneration {
	if volume := t.getVolume(file.VolumeId); volume == nil || ListRestoredFiles(t.meta, volume).Contains(file.Generation) {
		return nil
	}
	return &wire.FileGeneration{VolumeId: file.VolumeId, Generation: file.Generation}
}

// recordUndoneMove does nothing if generation is nil.
func (t *shardTransaction) recordUndoneMove(reference []byte, generation *wire.FileGeneration) {
	if generation != nil {
		t.write(wire.MakeUndoneMoveKey(reference), generation)
	}
}

// forgetUndoneMoves precedes a further loss, whose lost time may have replaced the generations on record.
func (t *shardTransaction) forgetUndoneMoves() {
	if t.hasCatalogVersion5() {
		prefix := wire.MakeUndoneMoveKey(nil)
		t.fail(t.batch.DeleteRange(prefix, wire.ComputePrefixEnd(prefix), nil))
	}
}
