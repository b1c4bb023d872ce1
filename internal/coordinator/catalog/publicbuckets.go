package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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

// PlanBucketClosures returns, for each public bucket, the command with which holdfast bucket set would close it.
func PlanBucketClosures(reader pebble.Reader, nonce uint64) (commands []*wire.SetBucket, err error) {
	err = scanRecords(reader, byte(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		if record.ClosePublicRead() {
			commands = append(commands, &wire.SetBucket{Bucket: string(key[1:]), Record: &wire.BucketRecord{
				State: wire.BucketRecord_STATE_ACTIVE, Version: record.Version + 1, CreatedMs: record.CreatedMs, Nonce: nonce, Settings: record.Settings,
			}})
		}
		return nil
	})
	return commands, err
}
