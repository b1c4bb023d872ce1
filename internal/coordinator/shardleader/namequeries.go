package shardleader

import (
	"cmp"
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// SearchObjects examines the next objects linearizably.
func (n *nameService) SearchObjects(ctx context.Context, request *wire.SearchObjectsRequest) (*wire.SearchObjectsResponse, error) {
	n.searchMutex.Lock()
	defer n.searchMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return readCurrentState(ctx, n.GetBackgroundGroup(background.Search), request, catalog.SearchObjects)
}

// ReadFeed examines the next changes linearizably.
func (n *nameService) ReadFeed(ctx context.Context, request *wire.ReadFeedRequest) (*wire.ReadFeedResponse, error) {
	return readCurrentState(ctx, n.GetBackgroundGroup(background.Search), request, catalog.ReadFeed)
}

// InspectDelete reads what a delete by hash would find, linearizably.
func (n *nameService) InspectDelete(ctx context.Context, request *wire.InspectDeleteRequest) (*wire.InspectDeleteResponse, error) {
	return readCurrentState(ctx, n.Group, request, func(reader pebble.Reader, request *wire.InspectDeleteRequest) (*wire.InspectDeleteResponse, error) {
		file, err := catalog.ReadFile(reader, request.FileId)
		if err != nil {
			return nil, err
		}
		first, err := catalog.FindRequest(reader, request.RequestKey)
		response := &wire.InspectDeleteResponse{ReferenceCount: file.NameReferenceCount, IsRepeated: first != nil}
		if file.State == catalogpb.FileRecord_STATE_COMMITTED {
			response.VolumeId, response.Generation, response.ReferenceVersion = file.VolumeId, file.Generation, file.ReferenceVersion
		}
		if err == nil {
			response.FollowedDecisionMs, err = catalog.FindFollowedDecision(reader, file, request.RequestKey)
		}
		if request.ListsReferences && err == nil {
			response.References, err = catalog.ListReferencesBefore(reader, request.FileId, math.MaxInt64)
		}
		if lossTimeMs := n.Shard.GetMeta().History.GetRollbackTimeMs(); lossTimeMs != 0 && err == nil {
			response.HasLoss = true
			response.ReferencesBeforeLoss, err = catalog.ListReferencesBefore(reader, request.FileId, lossTimeMs)
		}
		if response.HasLoss && err == nil {
			response.IsDeletedSinceLoss, err = catalog.IsDeletedSinceRollback(reader, n.Shard.GetMeta(), request.FileId)
		}
		return response, err
	})
}

// FindRequest reads the recorded result of a client's request linearizably.
func (n *nameService) FindRequest(ctx context.Context, request *wire.FindRequestRequest) (*wire.NameResult, error) {
	if len(request.RecordKey) > 0 {
		return readCurrentState(ctx, n.Group, request.RecordKey, catalog.FindRecentChange)
	}
	return readCurrentState(ctx, n.Group, request.RequestKey, func(reader pebble.Reader, requestKey []byte) (*wire.NameResult, error) {
		first, err := catalog.FindRequest(reader, requestKey)
		if first != nil {
			first.IsRepeated = true
		}
		return cmp.Or(first, &wire.NameResult{}), err
	})
}
