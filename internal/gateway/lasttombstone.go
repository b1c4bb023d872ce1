package gateway

import (
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// GetLastTombstone returns the last tombstone on the gateway's disk, which is empty if there is none. A disk that has it
// has the earlier ones too. The result is nil during a write, and until every shard is loaded, because the disk may be old.
func (g *Gateway) GetLastTombstone() *wire.Tombstone {
	l := g.tombstones
	l.mutex.RLock()
	isLoaded, isEmpty := l.shardCount > 0 && len(l.loadReceipts) == int(l.shardCount), len(l.records) == 0
	l.mutex.RUnlock()
	if isLoaded && isEmpty {
		return &wire.Tombstone{}
	}
	if !isLoaded || !l.fileMutex.TryLock() {
		return nil
	}
	defer l.fileMutex.Unlock()
	if l.fileRecordCount == 0 || l.unsyncedIndex == 0 {
		return nil
	}
	records, nextIndex := l.listRecords(l.unsyncedIndex-1, 1)
	if len(records) == 0 || nextIndex != l.unsyncedIndex {
		return nil
	}
	key := records[0].Key
	return &wire.Tombstone{Epoch: key.Epoch, FileId: key.FileID[:], VolumeId: key.VolumeID, Generation: records[0].Generation}
}

// HasTombstone reports whether the gateway's log covers a result of GetLastTombstone.
func (g *Gateway) HasTombstone(tombstone *wire.Tombstone) bool {
	if tombstone.GetGeneration() == 0 {
		return true
	}
	id, err := crypt.ParseFileID(tombstone.FileId)
	return err == nil && g.tombstones.getEntry(tombstoneKey{tombstone.Epoch, id, tombstone.VolumeId}).Generation >= tombstone.Generation
}

// lacksWitnessedTombstone reports whether the log lacks a last tombstone that the peers recorded after timeMs. It covers the
// records that have no change times, because a gateway of an earlier release wrote them.
func (g *Gateway) lacksWitnessedTombstone(timeMs int64) bool {
	if g.getWitnessedTombstone == nil {
		return false
	}
	witnessed := g.getWitnessedTombstone()
	return witnessed.GetTimeMs() > timeMs && !g.HasTombstone(witnessed.GetTombstone())
}
