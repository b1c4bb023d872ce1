package catalog

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// hasCatalogVersion3 gates the rules that change the effect of an earlier command, so that old log entries replay unchanged.
func (t *shardTransaction) hasCatalogVersion3() bool {
	return t.meta.CatalogVersion >= wire.CatalogVersion3
}

// hasCatalogVersion4 ends the rules of the files frozen_*.go.
func (t *shardTransaction) hasCatalogVersion4() bool {
	return t.meta.CatalogVersion >= wire.CatalogVersion4
}

// hasCatalogVersion5 gates the commands and fields that a program of version 4 would reject or ignore.
func (t *shardTransaction) hasCatalogVersion5() bool {
	return t.meta.CatalogVersion >= wire.CatalogVersion5
}

// hasCatalogVersion6 gates the commands and fields that a program of version 5 would reject or ignore.
func (t *shardTransaction) hasCatalogVersion6() bool {
	return t.meta.CatalogVersion >= wire.CatalogVersion6
}

func (t *shardTransaction) raiseCatalogVersion(version uint32) {
	if version > wire.CurrentCatalogVersion {
		t.fail(newCatalogVersionError(version))
	}
	if version >= wire.CatalogVersion4 && !t.hasCatalogVersion4() {
		t.convertUnfinishedRecovery()
		history := t.meta.History
		t.meta.UpgradePosition = &wire.HistoryPosition{TermId: history.GetTermId(), ChangeCount: history.GetChangeCount(), GenerationBase: t.meta.GenerationBase}
	}
	if version >= wire.CatalogVersion5 && !t.hasCatalogVersion5() {
		t.convertFirstReleaseRestore()
		t.meta.CatalogVersion = wire.CatalogVersion5
		t.resumeInheritedTakedowns()
	}
	t.meta.CatalogVersion = max(t.meta.CatalogVersion, version)
}

// convertFirstReleaseRestore records a restore of release 1 as an accepted loss, whose recovery has ended. Late peers may
// still bring its files.
func (t *shardTransaction) convertFirstReleaseRestore() {
	if t.meta.RestoreTimeMs != 0 && t.meta.History.GetRollbackTimeMs() == 0 {
		t.meta.History = cmp.Or(t.meta.History, &wire.ShardHistory{})
		t.meta.History.RollbackTimeMs = t.meta.RestoreTimeMs
	}
}

// convertUnfinishedRecovery makes the recovery of an earlier release that of an accepted loss. Its unconfirmed copies are
// unrecorded ones, which the next run of holdfast recover adopts.
func (t *shardTransaction) convertUnfinishedRecovery() {
	if history := t.meta.History; history != nil {
		history.MayLackNames = false
		t.fail(scanRecords(t.batch, prefixUnrecorded, func([]byte, *wire.Empty) error {
			history.MayLackFiles = true
			return nil
		}))
	}
	for _, prefix := range []byte{prefixUnrecorded, prefixSeenPeer, prefixTermEnd} {
		t.fail(t.batch.DeleteRange(makeKey(prefix), makeKey(prefix+1), nil))
	}
}

// IsLaterPosition reports whether a shard below version 4 has lost a state that a gateway has seen, without a record of that
// rollback. meta must be current, and reader at least as new.
func IsLaterPosition(reader pebble.Reader, meta *catalogpb.ShardMeta, position *wire.HistoryPosition) (bool, error) {
	if position.TermId == meta.History.GetTermId() && position.ChangeCount > meta.History.GetChangeCount() && !precedesRestore(position, meta) {
		return true, nil
	}
	return isPositionLost(reader, meta, position)
}

// FollowsUpgradedState reports whether a position of catalog version 3 is later than the state that the shard was upgraded from.
func FollowsUpgradedState(meta *catalogpb.ShardMeta, position *wire.HistoryPosition) bool {
	last := meta.UpgradePosition
	return last != nil && (position.GenerationBase > last.GenerationBase || position.TermId == last.TermId && position.ChangeCount > last.ChangeCount)
}

// ListPublicBuckets returns the names of the buckets that permit anonymous reads.
func ListPublicBuckets(reader pebble.Reader) (names []string, err error) {
	err = scanRecords(reader, byte(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		if record.ClosePublicRead() { // It changes only the decoded copy.
			names = append(names, string(key[1:]))
		}
		return nil
	})
	return names, err
}
