package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// deleteTimeout outlasts the lease of an unreachable gateway.
const deleteTimeout = 30 * time.Second

// Delete deletes a file by hash. It fails with ErrReferenced while names refer to the file.
func (g *Gateway) Delete(ctx context.Context, sha256 [32]byte) (found bool, err error) {
	id := g.key.ComputeFileID(sha256)
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	for {
		found, err = shard.deleteCurrentVersion(ctx, id)
		switch link.GetCode(err) {
		case link.CodeOK:
			return found, nil
		case link.CodeAborted:
		case link.CodeConflict:
			return false, fmt.Errorf("%w: %w", ErrReferenced, err)
		default:
			return false, fmt.Errorf("%w: shard %d did not confirm the delete: %w", ErrUnavailable, shard.index, err)
		}
	}
}

// deleteCurrentVersion names the version that it deletes, so that a retried request which is still in a connection's
// buffer cannot delete a later upload. For an absent file it only waits for earlier deletes to reach the gateways.
func (s *shard) deleteCurrentVersion(ctx context.Context, id crypt.FileID) (found bool, err error) {
	current, err := wire.Lookup.Call(ctx, s.getLeader(), &wire.LookupRequest{Shard: s.index, FileId: id[:], Linearizable: true})
	if err != nil {
		return false, err
	}
	answer, err := wire.DeleteFile.Call(ctx, s.getLeader(), &wire.DeleteFileRequest{Shard: s.index, FileId: id[:], Expected: &wire.FileVersion{
		VolumeId: current.VolumeId, Generation: current.File.GetGeneration(), ReferenceVersion: current.ReferenceVersion,
	}})
	return answer.GetFound(), err
}
