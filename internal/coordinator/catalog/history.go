package catalog

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A shard's wire.ShardHistory has its term, and the state of its last accepted loss, which the stored records call a rollback.

const prefixInventoried = 'w' // peer ID -> empty; the peers without an unrecorded copy, while the shard may lack files

func (t *shardTransaction) applyHistoryCommand(command *wire.HistoryCommand) Result {
	if t.meta.History == nil {
		t.meta.History = &wire.ShardHistory{}
	}
	now := time.UnixMilli(command.TimeMs)
	switch command := command.Command.(type) {
	case *wire.HistoryCommand_BeginTermId:
		t.recordTermEnd()
		t.advanceNumberBases(now)
		// The time of a restore is from the operator's clock, which may be behind those of the replaced epoch's leaders.
		if t.meta.History.TermId == 0 && t.meta.EpochBase != 0 {
			t.meta.EpochBase = t.meta.GenerationBase
		}
		t.meta.History.TermId = command.BeginTermId
		t.skipEarlierVolumes()
	case *wire.HistoryCommand_BeginRollback:
		if t.applyDetectedRollback(command.BeginRollback.LostPosition, now) && command.BeginRollback.ClosesPublicBuckets && t.meta.Shard == 0 {
			t.closePublicBuckets()
		}
	case *wire.HistoryCommand_SkipPlacements:
		t.skipLostPlacements(command.SkipPlacements)
	case *wire.HistoryCommand_ReopenDeadGenerations:
		t.reopenDeadGenerations(command.ReopenDeadGenerations, now)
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
