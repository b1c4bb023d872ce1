package coordinator

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOnlyOwningShardAcceptsRequest(t *testing.T) {
	const shardCount = 4
	id, change := crypt.FileID{3: 2}, &wire.ChangeName{Bucket: "archive", Key: "photo"}
	upload, nameShard := &wire.BeginUploadRequest{FileId: id[:]}, wire.GetNameShard(change.Bucket, change.Key, shardCount)
	for request, owner := range map[any]uint32{
		upload:                             2,
		&wire.LookupRequest{FileId: id[:]}: 2,
		&wire.WriteBatchRequest{Writes: []*wire.ShardWrite{{Write: &wire.ShardWrite_BeginUpload{BeginUpload: upload}}}}:                 2,
		&wire.WriteBatchRequest{Writes: []*wire.ShardWrite{{Write: &wire.ShardWrite_ChangeName{ChangeName: change}}}}:                   nameShard,
		&wire.ApplyNameRequest{Command: &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}}:                   nameShard,
		&wire.GetNamesRequest{Keys: [][]byte{wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key), {'B', 1}}}: nameShard,
	} {
		for shard := range uint32(shardCount) {
			if err := checkShardOfRequest(request, shard, shardCount); (err == nil) != (shard == owner) {
				t.Errorf("shard %d returned %v for %v, which belongs to shard %d", shard, err, request, owner)
			}
		}
	}
}
