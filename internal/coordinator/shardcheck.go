package coordinator

import (
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// checkShardOfRequest refuses to store, or to call absent, a file or name of another shard. A gateway sends such
// requests if it has kept the shard count from before a restore.
func checkShardOfRequest(request any, shard, shardCount uint32) error {
	if owner := findOtherOwner(request, shard, shardCount); owner != shard {
		return link.Errorf(link.CodeUnavailable, "the request is for shard %d of %d, not for shard %d; restart the gateway", owner, shardCount, shard)
	}
	return nil
}

// findOtherOwner returns the shard of the first item of request that belongs to another one, or else shard.
func findOtherOwner(request any, shard, shardCount uint32) uint32 {
	var items []any
	switch request := request.(type) {
	case *wire.WriteBatchRequest:
		for _, write := range request.Writes {
			items = append(items, write.GetBeginUpload(), write.GetChangeName())
		}
	case *wire.ApplyNameRequest:
		items = append(items, request.Command.GetChangeName())
	case *wire.ChangeName:
		if request != nil {
			return wire.GetNameShard(request.Bucket, request.Key, shardCount)
		}
	case *wire.GetNamesRequest:
		for _, key := range request.Keys {
			name, isObject := strings.CutPrefix(string(key), string(rune(wire.NameTable_NAME_TABLE_OBJECTS)))
			if bucket, objectKey, hasKey := strings.Cut(name, "\x00"); isObject && hasKey {
				items = append(items, &wire.ChangeName{Bucket: bucket, Key: objectKey})
			}
		}
	case interface{ GetFileId() []byte }:
		if id, err := crypt.ParseFileID(request.GetFileId()); err == nil {
			return wire.GetFileShard(id, shardCount)
		}
	}
	for _, item := range items {
		if owner := findOtherOwner(item, shard, shardCount); owner != shard {
			return owner
		}
	}
	return shard
}
