package shardleader

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deleteService deletes files, and passes the deletes to gateways.
type deleteService struct {
	*shardAccess
	term *leaderTerm

	leases *lease.Table
}

func newDeleteService(access *shardAccess, term *leaderTerm) *deleteService {
	feed := deleteFeed{shard: access.Shard, viewer: access.Group, cursorID: term.leaseID}
	return &deleteService{shardAccess: access, term: term, leases: lease.NewTable(lease.Files, feed, term.confirmTerm)}
}

// GetFileLeases returns the table that the coordinator's lease.Server needs.
func (d *deleteService) GetFileLeases() *lease.Table { return d.leases }

// waitForGateways returns once no gateway has a lease that lacks one of the deletes so far.
func (d *deleteService) waitForGateways(ctx context.Context) error {
	deleteCount := d.Shard.GetMeta().DeleteCount
	if deleteCount == 0 {
		return nil
	}
	return d.leases.WaitForAll(ctx, lease.Cursor{ID: d.term.leaseID, Count: deleteCount})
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
			IsBegun: request.IsBegun,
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
	if err := d.waitForGateways(ctx); err != nil {
		return nil, err
	}
	return response, cmp.Or(d.describeRemainingReferences(request, response), d.describeUnrecordedCopies(ctx, request, response))
}

// describeRemainingReferences sets response.ReferenceCount and response.OldestReference.
func (d *deleteService) describeRemainingReferences(request *wire.DeleteFileRequest, response *wire.DeleteFileResponse) error {
	if len(request.Reference) == 0 {
		return nil
	}
	return d.Group.View(func(reader pebble.Reader) error {
		file, err := catalog.ReadFile(reader, request.FileId)
		if err != nil || file.NameReferenceCount == 0 || file.HasHashReference {
			return err
		}
		references, err := catalog.ReadOldestReferences(reader, request.FileId, 1)
		if len(references) > 0 {
			response.ReferenceCount, response.OldestReference = file.NameReferenceCount, references[0]
		}
		return err
	})
}
