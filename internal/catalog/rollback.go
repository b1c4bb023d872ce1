package catalog

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// A rollback replaces a shard's state with an earlier one. The rules of this file apply once the shard has a
// wire.ShardHistory, which only commands of catalog version 2 create, so earlier log entries replay unchanged.
const (
	prefixTermEnd     = 't' // term ID -> the change count at which the term ended
	prefixInventoried = 'w' // peer ID -> empty; the peers inventoried since the rollback, while it may lack files
	prefixHashDelete  = 'k' // file ID -> empty; the deletes by hash of the same period
	prefixUnrecorded  = 'q' // file ID -> wire.RecoverVolumeRequest; the verified files that recovery found on too few peers
)

func (t *shardTransaction) applyHistoryCommand(command *wire.HistoryCommand) Result {
	if t.meta.History == nil {
		t.meta.History = &wire.ShardHistory{}
	}
	now := time.UnixMilli(command.TimeMs)
	switch command := command.Command.(type) {
	case *wire.HistoryCommand_BeginTermId:
		t.write(makeKey(prefixTermEnd, t.meta.History.TermId), wrapperspb.UInt64(t.meta.History.ChangeCount))
		t.meta.History.TermId = command.BeginTermId
		t.advanceNumberBases(now)
	case *wire.HistoryCommand_BeginRollback:
		t.applyDetectedRollback(command.BeginRollback.LostPosition, now)
	case *wire.HistoryCommand_RecordProgress:
		return t.recordRecoveryProgress(command.RecordProgress)
	case *wire.HistoryCommand_PinFiles:
		for _, fileID := range command.PinFiles.FileIds {
			t.pinFile(fileID)
		}
	default:
		t.fail(errors.New("history command has an unknown type; upgrade this coordinator"))
	}
	return Result{}
}

func (t *shardTransaction) countChange() {
	if t.meta.History != nil {
		t.meta.History.ChangeCount++
	}
}

// IsPositionLost reports whether a gateway has seen a state that neither precedes meta nor belongs to a recorded
// rollback. meta must be current, and reader at least as new.
func IsPositionLost(reader pebble.Reader, meta *catalogpb.ShardMeta, position *wire.HistoryPosition) (bool, error) {
	// Another epoch means a restore, which records its own rollback.
	if position.TermId == 0 || position.Epoch != meta.Epoch || position.TermId == meta.History.GetTermId() {
		return false, nil
	}
	termEnd := &wrapperspb.UInt64Value{}
	_, err := readRecord(reader, makeKey(prefixTermEnd, position.TermId), termEnd)
	return err == nil && position.ChangeCount > termEnd.Value, err
}

// applyDetectedRollback treats the volumes of earlier terms as a restore does. lostPosition may be nil.
func (t *shardTransaction) applyDetectedRollback(lostPosition *wire.HistoryPosition, now time.Time) {
	if lostPosition != nil {
		isLost, err := IsPositionLost(t.batch, t.meta, lostPosition)
		if t.fail(err); !isLost {
			return
		}
		// Other gateways will report the same term.
		t.write(makeKey(prefixTermEnd, lostPosition.TermId), wrapperspb.UInt64(math.MaxUint64))
	}
	t.beginRollback(now)
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		if !isOfCurrentTerm(t.meta, volumeID) {
			t.restoreVolume(t.editVolume(volumeID))
		}
	}
}

func (t *shardTransaction) beginRollback(now time.Time) {
	history := t.meta.History
	history.RollbackTimeMs = max(now.UnixMilli(), history.RollbackTimeMs+1)
	history.MayLackNames, history.MayLackFiles = true, true
	t.clearRecoveryTables()
	t.advanceNumberBases(now)
	t.meta.GenerationBase += generationsPerSecond
	t.meta.PlacementBase += minPlacementGap
}

func (t *shardTransaction) clearRecoveryTables() {
	for _, prefix := range []byte{prefixInventoried, prefixHashDelete} {
		t.fail(t.batch.DeleteRange(makeKey(prefix), makeKey(prefix+1), nil))
	}
}

func (t *shardTransaction) recordRecoveryProgress(progress *wire.RecoveryProgress) Result {
	history := t.meta.History
	if progress.RollbackTimeMs != history.RollbackTimeMs {
		return reject(link.CodeAborted, "shard %d recorded another rollback at %v", t.meta.Shard, time.UnixMilli(history.RollbackTimeMs).UTC())
	}
	history.MayLackNames = history.MayLackNames && !progress.AreNamesRecovered
	switch {
	case !history.MayLackFiles:
	case progress.AreFilesRecovered:
		history.MayLackFiles = false
		t.clearRecoveryTables()
	default:
		for _, peerID := range progress.InventoriedPeerIds {
			t.write(makeKey(prefixInventoried, peerID), &wire.Empty{})
		}
	}
	return Result{}
}

// ReadInventoriedPeers returns the set of peers that were inventoried since the rollback.
func ReadInventoriedPeers(reader pebble.Reader) (map[uint64]bool, error) {
	peerIDs := map[uint64]bool{}
	return peerIDs, scanRecords(reader, prefixInventoried, func(key []byte, _ *wire.Empty) error {
		peerIDs[binary.BigEndian.Uint64(key[1:])] = true
		return nil
	})
}

// IsDeletedSinceRollback reports whether a client deleted a file by hash while the shard may lack files.
func IsDeletedSinceRollback(reader pebble.Reader, fileID []byte) (bool, error) {
	return readRecord(reader, makeIDKey(prefixHashDelete, fileID), &wire.Empty{})
}

// HasUnconfirmedCopy reports whether recovery verified a copy of a file, and lacked the witnesses to record it.
// That outlasts the recovery, because the other holders may be expired, or missing from the rolled-back roster.
func HasUnconfirmedCopy(reader pebble.Reader, fileID []byte) (bool, error) {
	return readRecord(reader, makeIDKey(prefixUnrecorded, fileID), &wire.Empty{})
}

func (t *shardTransaction) recordUnconfirmedCopy(command *wire.RecoverVolumeRequest, entry *wire.FileEntry) {
	if !t.meta.History.GetMayLackFiles() || t.isDeletedByClient(entry.FileId, t.readFile(entry.FileId)) {
		return
	}
	record := &wire.RecoverVolumeRequest{VolumeId: command.VolumeId, Files: []*wire.FileEntry{entry}}
	for _, copies := range command.Copies {
		if seqset.Set(copies.Generations).Contains(entry.Generation) {
			record.Copies = append(record.Copies, &wire.PeerCopies{PeerId: copies.PeerId, Generations: []byte(seqset.Of(entry.Generation))})
		}
	}
	t.write(makeIDKey(prefixUnrecorded, entry.FileId), record)
}

// recoverUnconfirmedCopy takes an upload for the second witness of a file, so that the copy counts toward the limit.
func (t *shardTransaction) recoverUnconfirmedCopy(fileID []byte) {
	if record := (&wire.RecoverVolumeRequest{}); t.meta.History.GetRollbackTimeMs() != 0 && t.read(makeIDKey(prefixUnrecorded, fileID), record) {
		t.recoverVolume(record)
	}
}

func (t *shardTransaction) forgetUnconfirmedCopy(fileID []byte) {
	if key := makeIDKey(prefixUnrecorded, fileID); t.read(key, &wire.Empty{}) {
		t.remove(key)
	}
}

// pinIfInherited gives a hash reference to a file from before a rollback. Uploading known content or copying a name
// leaves no trace on the peers, so any such file may have references that the shard has lost.
func (t *shardTransaction) pinIfInherited(file *catalogpb.FileRecord) (isPinned bool) {
	isPinned = t.meta.History != nil && t.getVolume(file.VolumeId).Inherited.Contains(file.Generation)
	file.HasHashReference = file.HasHashReference || isPinned
	return isPinned
}

// reacknowledgeFile protects a file that is acknowledged again from the tombstones of a lost history.
func (t *shardTransaction) reacknowledgeFile(file *catalogpb.FileRecord) {
	if t.pinIfInherited(file) {
		file.IsReacknowledged = true
	}
}

// recordClientDelete keeps recovery from bringing back a file that was deleted by hash. The removal of its last name
// says nothing about the references of a lost history.
func (t *shardTransaction) recordClientDelete(command *catalogpb.RemoveReference, file *catalogpb.FileRecord) {
	if len(command.Reference) == 0 {
		t.forgetUnconfirmedCopy(command.FileId)
	}
	if t.meta.History == nil {
		file.DeletedEpoch = t.meta.Epoch
	} else if t.meta.History.MayLackFiles && len(command.Reference) == 0 {
		t.write(makeIDKey(prefixHashDelete, command.FileId), &wire.Empty{})
	}
}

// mayBeReplacedByRecovery reports whether the generation that a delete by hash expects is gone although no client need
// have deleted it. Such a delete must start again, because the content may remain under another generation.
func (t *shardTransaction) mayBeReplacedByRecovery(command *catalogpb.RemoveReference, file *catalogpb.FileRecord) bool {
	expected, isCommitted := command.Expected, file.State == catalogpb.FileRecord_STATE_COMMITTED
	if expected.GetGeneration() == 0 || isCommitted && expected.VolumeId == file.VolumeId && expected.Generation == file.Generation {
		return false
	}
	return isCommitted && file.IsReacknowledged || t.meta.History.GetMayLackFiles() && !t.isDeletedByClient(command.FileId, file)
}

// isDeletedByClient reports whether recordClientDelete has recorded a file.
func (t *shardTransaction) isDeletedByClient(fileID []byte, file *catalogpb.FileRecord) bool {
	if t.meta.History == nil {
		return file.DeletedEpoch == t.meta.Epoch
	}
	isDeleted, err := IsDeletedSinceRollback(t.batch, fileID)
	t.fail(err)
	return isDeleted
}
