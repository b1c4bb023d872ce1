package catalog

import (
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

func (t *shardTransaction) raiseCatalogVersion(version uint32) {
	if version >= wire.CatalogVersion4 && !t.hasCatalogVersion4() {
		t.convertUnfinishedRecovery()
	}
	t.meta.CatalogVersion = max(t.meta.CatalogVersion, version)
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
