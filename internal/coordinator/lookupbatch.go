package coordinator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func (c *coordinator) lookUpBatch(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
	if len(request.FileIds) > wire.MaxLookupBatchSize {
		return nil, link.Errorf(link.CodeInvalid, "the batch has %d files; the limit is %d", len(request.FileIds), wire.MaxLookupBatchSize)
	}
	group := c.host.GetGroup(wire.GetShardGroup(request.Shard))
	if group == nil || group.ID() == wire.RootGroup {
		return nil, c.makeRedirect(request.Shard)
	}
	response := &wire.LookupBatchResponse{Files: make([]*wire.LookupResponse, len(request.FileIds))}
	for index, fileID := range request.FileIds {
		var err error
		if response.Files[index], err = c.readLocation(group, fileID); err != nil {
			return nil, err
		}
	}
	return response, nil
}
