package coordinator

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/consensus"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// lookUpFile answers from the local replica when it has the file, and otherwise from the catalog's current state.
func (c *coordinator) lookUpFile(ctx context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	group := c.host.GetGroup(wire.GetShardGroup(request.Shard))
	if group == nil || group.ID() == wire.RootGroup {
		return nil, c.makeRedirect(request.Shard)
	}
	if !request.Linearizable {
		if response, err := c.readLocation(group, request.FileId); err == nil && response.Found {
			return response, nil
		}
	}
	if err := group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	return c.readLocation(group, request.FileId)
}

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

func (c *coordinator) readLocation(group *consensus.Group, fileID []byte) (*wire.LookupResponse, error) {
	shard := group.StateMachine().(*catalog.Shard)
	current := c.getRoster()
	// The count is read first, so that the record is at least as new.
	response := &wire.LookupResponse{DeleteCount: shard.GetMeta().GetDeleteCount()}
	return response, group.View(func(reader pebble.Reader) error {
		file, err := catalog.ReadFile(reader, fileID)
		if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED {
			return err
		}
		volume := shard.GetVolume(file.VolumeId)
		if volume == nil {
			// The commit is not published yet, so no client has been told of it.
			return nil
		}
		response.Found, response.VolumeId, response.ReferenceVersion = true, volume.ID, file.ReferenceVersion
		response.File = &wire.FileEntry{FileId: fileID, Generation: file.Generation, SealedSize: file.SealedSize}
		response.PeerIds = make([]uint64, 0, len(volume.Holders))
		for index := range volume.Holders {
			if holder := &volume.Holders[index]; holder.HasFile(file.Generation) && !volume.Pending.Contains(file.Generation) {
				if current != nil && current.IsStable(holder.PeerID) {
					response.StableHolders |= 1 << len(response.PeerIds)
				}
				response.PeerIds = append(response.PeerIds, holder.PeerID)
			} else {
				response.OtherPeerIds = append(response.OtherPeerIds, holder.PeerID)
			}
		}
		return nil
	})
}
