package catalog

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (t *shardTransaction) readBucket(bucket string) *wire.BucketRecord {
	record := &wire.BucketRecord{}
	t.read(wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket), record)
	return record
}

func (t *shardTransaction) writeBucket(bucket string, record *wire.BucketRecord) {
	t.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket), record)
	t.shard.hasBucketChange = true
}

// renewBucketTableVersion requires s.mutex.
func (s *Shard) renewBucketTableVersion() {
	s.bucketTableVersion, s.hasBucketChange = rand.Uint64()|1, false
}

// GetBucketTableVersion returns a random ID that changes after each change of a bucket's record.
func (s *Shard) GetBucketTableVersion() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.bucketTableVersion
}

// setBucketOnce applies only the first attempt of a client's request that leaves the shard with its record.
func (t *shardTransaction) setBucketOnce(command *wire.SetBucket) *wire.NameResult {
	if len(command.RequestKey) == 0 {
		return t.setBucket(command)
	}
	log := t.openChangeLog(true)
	if first := log.findRequest(command.RequestKey); first != nil {
		return first
	}
	wasUnchanged := t.hasCatalogVersion5() && proto.Equal(t.readBucket(command.Bucket), command.Record)
	result := t.setBucket(command)
	if proto.Equal(result.Bucket, command.Record) {
		log.recordRequest(command.RequestKey, &wire.NameResult{WasUnchanged: wasUnchanged})
	}
	return result
}

func (t *shardTransaction) setBucket(command *wire.SetBucket) *wire.NameResult {
	current, next := t.readBucket(command.Bucket), command.Record
	if next.GetVersion() <= current.Version {
		return &wire.NameResult{Bucket: current}
	}
	result := &wire.NameResult{Bucket: next}
	// A shard that missed the end of a deletion learns of it from the creation time of the next bucket of that name.
	if current.KeepsUploads && (next.State == wire.BucketRecord_STATE_DELETED || next.CreatedMs != current.CreatedMs) {
		t.removeUploads(command.Bucket, result)
	}
	if next.State != wire.BucketRecord_STATE_ACTIVE {
		hasNames := func(table wire.NameTable) bool {
			return len(t.scanNames(wire.MakeNameKey(table, command.Bucket, ""), 1).Keys) > 0
		}
		if hasNames(wire.NameTable_NAME_TABLE_OBJECTS) || !next.KeepsUploads && hasNames(wire.NameTable_NAME_TABLE_UPLOADS) {
			return &wire.NameResult{Status: wire.NameResult_STATUS_BUCKET_NOT_EMPTY, Bucket: current}
		}
	}
	t.writeBucket(command.Bucket, next)
	return result
}

func (t *shardTransaction) removeUploads(bucket string, result *wire.NameResult) {
	for isTruncated := true; isTruncated && t.err == nil; {
		page := t.scanNames(wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, bucket, ""), maxScanEntries)
		for _, key := range page.Keys {
			t.remove(key)
			t.removeParts(key, true, result)
		}
		isTruncated = page.IsTruncated
	}
}
