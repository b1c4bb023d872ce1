package catalog

import (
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
