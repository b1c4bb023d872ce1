package coordinator

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// estimateStoredBytes implements shardleader.Config.GetStoredBytes. It is exact if this coordinator has a replica of every shard.
// Otherwise its replicas stand for the others, because files are spread over the shards by their hashes.
func (c *coordinator) estimateStoredBytes(shardCount uint32) int64 {
	var storedBytes, replicaCount int64
	for shard := range shardCount {
		if group := c.host.GetGroup(wire.GetShardGroup(shard)); group != nil {
			storedBytes += group.StateMachine().(*catalog.Shard).GetStoredBytes()
			replicaCount++
		}
	}
	return int64(float64(storedBytes) * float64(shardCount) / float64(max(replicaCount, 1)))
}
