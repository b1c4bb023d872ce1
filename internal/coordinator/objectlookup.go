package coordinator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// lookUpObjects waits for no shard. It leaves each key that it cannot answer to GetNames.
func (c *coordinator) lookUpObjects(_ context.Context, request *wire.LookupObjectsRequest) (*wire.LookupObjectsResponse, error) {
	keyCount := len(request.Keys)
	if keyCount == 0 || keyCount > wire.MaxObjectLookupSize || len(request.Shards) != keyCount {
		return nil, link.Errorf(link.CodeInvalid, "keys has %d elements and shards %d; expected equal numbers from 1 to %d", keyCount, len(request.Shards), wire.MaxObjectLookupSize)
	}
	if c.getLeader(request.Shards[0]) == nil {
		return nil, c.makeRedirect(request.Shards[0])
	}
	response := &wire.LookupObjectsResponse{Values: make([][]byte, keyCount), SequenceIds: make([]uint64, keyCount), RevocationCounts: make([]uint64, keyCount)}
	for index, shard := range request.Shards {
		leader := c.getLeader(shard)
		if leader == nil {
			continue
		}
		value, cursor, err := leader.LookUpObject(request.GatewayId, request.Keys[index])
		if err == nil && len(c.exportBarriers.listBarriers(wire.GetShardGroup(shard), 0)) == 0 {
			response.Values[index], response.SequenceIds[index], response.RevocationCounts[index] = value, cursor.GetSequenceId(), cursor.GetRevocationCount()
		}
	}
	return response, nil
}
