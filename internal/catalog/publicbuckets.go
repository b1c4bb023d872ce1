package catalog

import (
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// closePublicBuckets ends anonymous reads, because the lost history may have ended them. It returns the buckets.
func (t *shardTransaction) closePublicBuckets() (buckets []string) {
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		if record.ClosePublicRead() {
			t.write(key, record)
			buckets = append(buckets, string(key[1:]))
		}
		return nil
	}))
	return buckets
}
