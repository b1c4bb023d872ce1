package shardleader

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deleteService deletes files, and passes the deletes to gateways.
type deleteService struct {
	*shardAccess
	term *leaderTerm

	leases *leaseTable
}

// removeReference removes a reference to a file, and the file with its last reference. It does not wait for gateways.
func (d *deleteService) removeReference(ctx context.Context, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	if len(request.Reference) == 0 && request.Expected == nil {
		return nil, link.Errorf(link.CodeInvalid, "a delete by hash needs the file's expected version")
	}
	if err := d.term.checkDeadline(request.Deadline); err != nil {
		return nil, err
	}
	result, err := catalog.Propose(ctx, d.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RemoveReference{
		RemoveReference: &catalogpb.RemoveReference{
			FileId: request.FileId, Reference: request.Reference, Expected: request.Expected, RequestKey: request.RequestKey, OperationMs: request.OperationMs,
		},
	}})
	return &wire.DeleteFileResponse{Found: result.Changed, IsRepeated: result.Name.GetIsRepeated()}, err
}

// DeleteFile removes a reference, and returns once no gateway can serve a file that this deleted.
func (d *deleteService) DeleteFile(ctx context.Context, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	response, err := d.removeReference(ctx, request)
	if err != nil {
		return nil, err
	}
	// A retry finds nothing to delete, but the first attempt's delete may still be on its way to the gateways.
	if deleteCount := d.Shard.GetMeta().DeleteCount; deleteCount > 0 {
		err = d.leases.waitForGateways(ctx, deleteCount)
	}
	if err != nil {
		return nil, err
	}
	return response, d.describeUnrecordedCopies(ctx, request, response)
}

// WatchDeletes passes deletes to a gateway and renews its lease.
func (d *deleteService) WatchDeletes(ctx context.Context, request *wire.WatchDeletesRequest) (*wire.WatchDeletesResponse, error) {
	meta := d.Shard.GetMeta()
	isCursorValid := request.Epoch == meta.Epoch && request.DeleteCount <= meta.DeleteCount
	if isCursorValid {
		deleted := d.leases.confirm(request.GatewayId, request.DeleteCount)
		if !request.Immediate && request.DeleteCount == d.Shard.GetMeta().DeleteCount {
			waitForRevocation(ctx, deleted, leaseRenewInterval)
		}
	}
	if err := d.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	// The lease is recorded before the count is read, so each delete is in this response or waits for this lease.
	d.leases.renew(request.GatewayId)
	response := &wire.WatchDeletesResponse{
		Epoch: meta.Epoch, DeleteCount: d.Shard.GetMeta().DeleteCount, DropAll: true, LeaseMs: leaseDuration.Milliseconds(),
		TombstoneVersion: d.term.termID,
	}
	if !isCursorValid || response.DeleteCount-request.DeleteCount > maxListedDeletes {
		return response, nil
	}
	return response, d.Group.View(func(reader pebble.Reader) error {
		files, isComplete, err := catalog.ListDeletes(reader, request.DeleteCount, response.DeleteCount)
		response.Files, response.DropAll = files, !isComplete
		return err
	})
}
