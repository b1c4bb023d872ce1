package operator

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// bucketCollector sees the records of buckets in the chunks that an accepted loss sends. It is safe for concurrent use.
type bucketCollector struct {
	mutex  sync.Mutex
	byName map[string]*bucketCopies
	// closedNames are the buckets that were public.
	closedNames []string
}

// bucketCopies describes the shards' records of one bucket.
type bucketCopies struct {
	// original is shard 0's record, and active the latest active one of another shard. Either may be nil.
	original, active *wire.BucketRecord
	maxVersion       uint64
}

// editChunk collects a chunk's buckets. It also ends their anonymous reads, because the lost history may have ended them.
func (c *bucketCollector) editChunk(chunk *wire.StateChunk) error {
	if chunk.GroupId == wire.RootGroup {
		return nil
	}
	isOriginal := chunk.GroupId == wire.GetShardGroup(0)
	var records []byte
	err := consensus.DecodeRecords(chunk.Records, func(key, value []byte) (err error) {
		if key[0] == byte(wire.NameTable_NAME_TABLE_BUCKETS) {
			record := &wire.BucketRecord{}
			if err := proto.Unmarshal(value, record); err != nil {
				return fmt.Errorf("decode the record of bucket %q: %w", key[1:], err)
			}
			c.addRecord(string(key[1:]), record, isOriginal)
			value, err = proto.Marshal(record)
		}
		if isOriginal {
			records = protowire.AppendBytes(protowire.AppendBytes(records, key), value)
		}
		return err
	})
	if isOriginal {
		chunk.Records = records
	}
	return err
}

func (c *bucketCollector) addRecord(name string, record *wire.BucketRecord, isOriginal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byName[name] == nil {
		c.byName[name] = &bucketCopies{}
	}
	copies := c.byName[name]
	switch copies.maxVersion = max(copies.maxVersion, record.Version); {
	case isOriginal:
		if copies.original = record; record.ClosePublicRead() {
			c.closedNames = append(c.closedNames, name)
		}
	case record.State == wire.BucketRecord_STATE_ACTIVE && record.Version >= copies.active.GetVersion():
		copies.active = record
	}
}

// listCorrections returns, by name, the records that shard 0 needs if its history is from another time than other shards'. A
// shard accepts names in each bucket that its own copy calls active, so shard 0 must have that bucket, at no lower version.
func (c *bucketCollector) listCorrections() map[string]*wire.BucketRecord {
	corrections := map[string]*wire.BucketRecord{}
	for name, copies := range c.byName {
		state := copies.original.GetState()
		isExisting := state == wire.BucketRecord_STATE_ACTIVE || state == wire.BucketRecord_STATE_DELETING
		if copies.active == nil || isExisting && copies.original.Version >= copies.maxVersion {
			continue
		}
		corrected := &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: copies.maxVersion + 1, CreatedMs: copies.active.CreatedMs, Nonce: rand.Uint64()}
		corrected.Settings, corrections[name] = copies.original.GetSettings(), corrected
	}
	return corrections
}
