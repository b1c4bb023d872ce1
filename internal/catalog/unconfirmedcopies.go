package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// CountUnconfirmedCopies returns, by peer ID, the number of copies for which HasUnconfirmedCopy is true.
func CountUnconfirmedCopies(reader pebble.Reader) (map[uint64]int64, error) {
	counts := map[uint64]int64{}
	return counts, scanRecords(reader, prefixUnrecorded, func(_ []byte, stored *wire.RecoverVolumeRequest) error {
		for _, record := range splitGenerations(stored) {
			for _, copies := range record.Copies {
				counts[copies.PeerId]++
			}
		}
		return nil
	})
}

// splitGenerations returns one record for each generation in an unconfirmed file's stored record, which it modifies.
func splitGenerations(stored *wire.RecoverVolumeRequest) []*wire.RecoverVolumeRequest {
	records := append([]*wire.RecoverVolumeRequest{stored}, stored.OtherGenerations...)
	stored.OtherGenerations = nil
	return records
}

func (t *shardTransaction) readUnconfirmedGenerations(fileID []byte) []*wire.RecoverVolumeRequest {
	if stored := (&wire.RecoverVolumeRequest{}); t.read(makeIDKey(prefixUnrecorded, fileID), stored) {
		return splitGenerations(stored)
	}
	return nil
}

// writeUnconfirmedGenerations stores records, of which an upload recovers the first.
func (t *shardTransaction) writeUnconfirmedGenerations(fileID []byte, records []*wire.RecoverVolumeRequest) {
	if len(records) == 0 {
		t.forgetUnconfirmedCopy(fileID)
		return
	}
	records[0].OtherGenerations = records[1:]
	t.write(makeIDKey(prefixUnrecorded, fileID), records[0])
}

// mergeUnconfirmedCopies returns record and the other generations of earlierRecords. It adds the earlier holders of
// record's own generation to record, because they may be offline now.
func mergeUnconfirmedCopies(record *wire.RecoverVolumeRequest, earlierRecords []*wire.RecoverVolumeRequest) []*wire.RecoverVolumeRequest {
	records, generation := []*wire.RecoverVolumeRequest{record}, record.Files[0].Generation
	for _, earlier := range earlierRecords {
		if earlier.VolumeId != record.VolumeId || earlier.Files[0].Generation != generation {
			records = append(records, earlier)
			continue
		}
		for _, copies := range earlier.Copies {
			if !slices.ContainsFunc(record.Copies, func(listed *wire.PeerCopies) bool { return listed.PeerId == copies.PeerId }) {
				record.Copies = append(record.Copies, copies)
			}
		}
		if earlier.Marks[generation].GetAcknowledged() > record.Marks[generation].GetAcknowledged() {
			record.Marks = earlier.Marks
		}
	}
	return records
}

// forgetCoveredCopies follows the decision of a generation, which covers no other volume and no later generation.
func (t *shardTransaction) forgetCoveredCopies(volumeID uint64, decided *wire.FileEntry) {
	t.writeUnconfirmedGenerations(decided.FileId, slices.DeleteFunc(t.readUnconfirmedGenerations(decided.FileId), func(record *wire.RecoverVolumeRequest) bool {
		return record.VolumeId == volumeID && record.Files[0].Generation <= decided.Generation
	}))
}

// listUnconfirmedHolders returns the copies of command.Files that earlier runs of recover have verified.
func (t *shardTransaction) listUnconfirmedHolders(command *wire.RecoverVolumeRequest) (holders []*wire.PeerCopies) {
	if !t.hasCatalogVersion3() {
		return nil
	}
	for _, entry := range command.Files {
		for _, record := range t.readUnconfirmedGenerations(entry.FileId) {
			if record.VolumeId == command.VolumeId && record.Files[0].Generation == entry.Generation {
				holders = append(holders, record.Copies...)
			}
		}
	}
	return holders
}
