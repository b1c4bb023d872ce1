package catalog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A rollback replaces a shard's state with an earlier one. The rules of this file apply once the shard has a
// wire.ShardHistory, which only commands of catalog version 2 create, so earlier log entries replay unchanged.
const (
	prefixTermEnd     = 't' // term ID -> the change count at which the term ended
	prefixInventoried = 'w' // peer ID -> empty; the peers inventoried since the rollback, while it may lack files
	prefixHashDelete  = 'k' // file ID -> HashDeleteRecord; the deletes by hash since a rollback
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
		t.advanceNumberBases(now)
		// The time of a restore is from the operator's clock, which may be behind those of the replaced epoch's leaders.
		if t.meta.History.TermId == 0 && t.meta.EpochBase != 0 {
			t.meta.EpochBase = t.meta.GenerationBase
		}
		t.meta.History.TermId = command.BeginTermId
		t.skipEarlierVolumes()
	case *wire.HistoryCommand_BeginRollback:
		if t.applyDetectedRollback(command.BeginRollback.LostPosition, now) && command.BeginRollback.ClosesPublicBuckets && t.meta.Shard == 0 {
			return Result{ClosedBuckets: t.closePublicBuckets()}
		}
	case *wire.HistoryCommand_SkipPlacements:
		t.skipLostPlacements(command.SkipPlacements)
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
	if hasHigherBase(position, meta) {
		return true, nil
	}
	// A restore records its own rollback. A position of a later epoch shows a return to the disks from before a restore.
	if position.TermId == 0 || precedesRestore(position, meta) || position.TermId == meta.History.GetTermId() {
		return false, nil
	}
	// A lost history can have many terms, and a witness of any of them can return late. A position without a base is
	// from a leader of an earlier release, which preceded catalog version 3.
	if position.GenerationBase < meta.ProvenRollbackBase {
		return false, nil
	}
	termEnd := &wrapperspb.UInt64Value{}
	_, err := readRecord(reader, makeKey(prefixTermEnd, position.TermId), termEnd)
	return err == nil && position.ChangeCount > termEnd.Value, err
}

// precedesRestore reports whether position is of another epoch, and its term began before the last restore in meta.
// That is assumed of a position without a base, which is from a leader of an earlier release.
func precedesRestore(position *wire.HistoryPosition, meta *catalogpb.ShardMeta) bool {
	epochBase := meta.EpochBase
	// The restore of an earlier release stored only its time.
	if epochBase == 0 && meta.RestoreTimeMs != 0 {
		epochBase = computeGenerationBase(time.UnixMilli(meta.RestoreTimeMs))
	}
	return position.Epoch != meta.Epoch && position.GenerationBase <= epochBase
}

// applyDetectedRollback treats the volumes of earlier terms as a restore does. lostPosition may be nil.
func (t *shardTransaction) applyDetectedRollback(lostPosition *wire.HistoryPosition, now time.Time) (isRecorded bool) {
	if lostPosition != nil {
		isLost, err := IsPositionLost(t.batch, t.meta, lostPosition)
		if t.fail(err); !isLost {
			return false
		}
		t.adoptNumberBases(lostPosition)
		// Other gateways will report the same term.
		t.write(makeKey(prefixTermEnd, lostPosition.TermId), wrapperspb.UInt64(math.MaxUint64))
		t.forgetHashDeletes()
	}
	isProven := lostPosition != nil || t.meta.History.RollbackTimeMs == 0
	if t.beginRollback(now); isProven && t.hasCatalogVersion3() {
		t.meta.ProvenRollbackBase = t.meta.GenerationBase
	}
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		if !IsOfCurrentTerm(t.meta, volumeID) {
			t.restoreVolume(t.editVolume(volumeID))
		}
	}
	return true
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
		for _, peerID := range progress.SeenPeerIds {
			t.write(makeKey(prefixSeenPeer, peerID), &wire.Empty{})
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

// HasUnconfirmedCopy reports whether recovery verified a copy of a file, and lacked the witnesses to record it.
// That outlasts the recovery, because the other holders may be expired, or missing from the rolled-back roster.
func HasUnconfirmedCopy(reader pebble.Reader, fileID []byte) (bool, error) {
	return readRecord(reader, makeIDKey(prefixUnrecorded, fileID), &wire.Empty{})
}

func (t *shardTransaction) recordUnconfirmedCopy(command *wire.RecoverVolumeRequest, entry *wire.FileEntry) {
	// The recovery may have ended before this peer's return, because the peer was expired or not on the roster.
	mayLackFile := t.meta.History.GetMayLackFiles() || t.hasCatalogVersion3() && t.meta.History.GetRollbackTimeMs() != 0
	if !mayLackFile || t.isDeletedByClient(entry) {
		return
	}
	record := &wire.RecoverVolumeRequest{VolumeId: command.VolumeId, Files: []*wire.FileEntry{entry}, IsDisputed: command.IsDisputed}
	for _, copies := range command.Copies {
		if seqset.Set(copies.Generations).Contains(entry.Generation) {
			record.Copies = append(record.Copies, &wire.PeerCopies{PeerId: copies.PeerId, Generations: []byte(seqset.Of(entry.Generation))})
		}
	}
	if listed := t.getListedAcknowledgement(command, entry.Generation); listed != 0 {
		// Only a MAC of the marked generation can follow a mark, so a derived one is stored under its source.
		summary := command.Marks[entry.Generation]
		addRecordedMark(record, cmp.Or(summary.SourceGeneration, entry.Generation), listed)
		addRecordedMark(record, entry.Generation, min(summary.OwnAcknowledged, listed))
	}
	var earlierRecords []*wire.RecoverVolumeRequest
	if t.hasCatalogVersion3() {
		earlierRecords = t.readUnconfirmedGenerations(entry.FileId)
	}
	t.writeUnconfirmedGenerations(entry.FileId, mergeUnconfirmedCopies(record, earlierRecords))
}

// recoverUnconfirmedCopy takes an upload for the second witness of a file, so that the copy counts toward the limit.
func (t *shardTransaction) recoverUnconfirmedCopy(fileID []byte) {
	if record := (&wire.RecoverVolumeRequest{}); t.meta.History.GetRollbackTimeMs() != 0 && t.read(makeIDKey(prefixUnrecorded, fileID), record) {
		// Only holdfast recover has the evidence to replace a committed generation.
		if !t.hasCatalogVersion3() || t.canUploadRecover(record) && t.readFile(fileID).State != catalogpb.FileRecord_STATE_COMMITTED {
			t.recoverVolume(record)
		}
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
