package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// GetNameShard returns the index of the shard that owns an object's name and its multipart uploads.
func GetNameShard(bucket, key string, shardCount uint32) uint32 {
	hash := sha256.Sum256([]byte(bucket + "/" + key))
	return binary.BigEndian.Uint32(hash[:]) % shardCount
}
