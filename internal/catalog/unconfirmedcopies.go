package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// CountUnconfirmedCopies returns, by peer ID, the number of copies for which HasUnconfirmedCopy is true.
func CountUnconfirmedCopies(reader pebble.Reader) (map[uint64]int64, error) {
	counts := map[uint64]int64{}
	return counts, scanRecords(reader, prefixUnrecorded, func(_ []byte, record *wire.RecoverVolumeRequest) error {
		for _, copies := range record.Copies {
			counts[copies.PeerId]++
		}
		return nil
	})
}

// mergeUnconfirmedCopies adds the holders of a file's earlier record, which may be offline now. A holder of another
// volume or generation is added without a generation: it counts in CountUnconfirmedCopies, but is no witness of record.
func mergeUnconfirmedCopies(record, earlier *wire.RecoverVolumeRequest) {
	generation := record.Files[0].Generation
	isSameGeneration := earlier.VolumeId == record.VolumeId && earlier.Files[0].Generation == generation
	for _, copies := range earlier.Copies {
		if slices.ContainsFunc(record.Copies, func(listed *wire.PeerCopies) bool { return listed.PeerId == copies.PeerId }) {
			continue
		}
		if !isSameGeneration {
			copies.Generations = nil
		}
		record.Copies = append(record.Copies, copies)
	}
	if isSameGeneration && earlier.Marks[generation].GetAcknowledged() > record.Marks[generation].GetAcknowledged() {
		record.Marks = earlier.Marks
	}
}
