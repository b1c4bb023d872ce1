package wire

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// NewChargeID returns a random ID for which GetFileShard returns shard.
func NewChargeID(shard uint32) []byte {
	var id crypt.FileID
	_, _ = rand.Read(id[:]) // It never fails.
	binary.BigEndian.PutUint32(id[:], shard)
	return id[:]
}

// ApplyQuotaChange changes nothing if it fails.
func (d *Directory) ApplyQuotaChange(change *QuotaChange) error {
	switch {
	case change.Bucket == "" || change.GetQuotaBytes() < 0:
		return fmt.Errorf("the quota of bucket %q is %d bytes; expected a bucket and at least 0", change.Bucket, change.GetQuotaBytes())
	case change.QuotaBytes == nil:
		delete(d.BucketQuotaBytes, change.Bucket)
	case d.BucketQuotaBytes == nil:
		d.BucketQuotaBytes = map[string]int64{change.Bucket: *change.QuotaBytes}
	default:
		d.BucketQuotaBytes[change.Bucket] = *change.QuotaBytes
	}
	return nil
}

// GetQuota returns nil for a bucket without a quota.
func (d *Directory) GetQuota(bucket string) *int64 {
	if quotaBytes, isSet := d.GetBucketQuotaBytes()[bucket]; isSet {
		return &quotaBytes
	}
	return nil
}
