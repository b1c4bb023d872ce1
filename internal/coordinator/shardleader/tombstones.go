package shardleader

// What gateways need so that they serve no deleted file while the catalog is unreachable.

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	deadCopiesPageSize = 32768
	// pendingUploadTimeout is how long a delete lets a concurrent upload of its file finish.
	pendingUploadTimeout      = time.Second
	pendingUploadPollInterval = 10 * time.Millisecond
)

// ListDeadCopies returns a page of the dead generations that a peer may still have.
func (d *deleteService) ListDeadCopies(ctx context.Context, request *wire.ListDeadCopiesRequest) (page *wire.ListDeadCopiesResponse, err error) {
	if err := d.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	err = d.Group.View(func(reader pebble.Reader) (err error) {
		page, err = d.Shard.ListDeadCopies(reader, request, deadCopiesPageSize)
		return err
	})
	return page, err
}

// describeUnrecordedCopies completes the response to a delete by hash with the copies that no logged delete covers:
// those of a lost history, and those of a refused upload, which stays pending until its timeout.
func (d *deleteService) describeUnrecordedCopies(ctx context.Context, request *wire.DeleteFileRequest, response *wire.DeleteFileResponse) (err error) {
	if len(request.Reference) > 0 {
		return nil
	}
	// An upload that is pending at a repeated request follows the delete.
	if request.Pending != nil && !response.IsRepeated {
		if response.IsPendingDead, err = d.endPendingUpload(ctx, request.Pending); err != nil {
			return err
		}
	}
	return d.Group.View(func(reader pebble.Reader) (err error) {
		response.DeleteBound, err = catalog.ReadDeleteBound(reader, request.FileId)
		return err
	})
}

// endPendingUpload aborts a generation unless it is committed soon. An upload that is still running then starts again.
func (d *deleteService) endPendingUpload(ctx context.Context, pending *wire.FileVersion) (isDead bool, err error) {
	isPending := func() bool { return d.getVolume(pending.VolumeId).Pending.Contains(pending.Generation) }
	for deadline := time.Now().Add(pendingUploadTimeout); isPending() && time.Now().Before(deadline); {
		if !syncutil.Sleep(ctx, pendingUploadPollInterval) {
			return false, ctx.Err()
		}
	}
	if isPending() {
		err = d.abortUpload(ctx, uploadKey{pending.VolumeId, pending.Generation})
	}
	return d.getVolume(pending.VolumeId).ListDead().Contains(pending.Generation), err
}
