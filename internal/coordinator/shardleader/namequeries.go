package shardleader

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// SearchObjects examines the next objects linearizably.
func (n *nameService) SearchObjects(ctx context.Context, request *wire.SearchObjectsRequest) (*wire.SearchObjectsResponse, error) {
	n.searchMutex.Lock()
	defer n.searchMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return readCurrentState(ctx, n.Group, request, catalog.SearchObjects)
}

// ReadFeed examines the next changes linearizably.
func (n *nameService) ReadFeed(ctx context.Context, request *wire.ReadFeedRequest) (*wire.ReadFeedResponse, error) {
	return readCurrentState(ctx, n.Group, request, catalog.ReadFeed)
}
