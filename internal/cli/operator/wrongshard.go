package operator

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// recordWrongShardFiles tells the shard of each verified claim that the file has copies, in a volume of another shard.
func (r *recovery) recordWrongShardFiles(ctx context.Context, volumeID uint64, listed *evidence, claims []claim) error {
	if !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return ctx.Err()
	}
	return r.sendToFileShards(ctx, volumeID, listed, r.verifyUnknownFiles(ctx, volumeID, listed, claims), func(batch []claim) *wire.RecoverVolumeRequest {
		return &wire.RecoverVolumeRequest{UnconfirmedFiles: makeEntries(batch), Copies: listed.listCopies(batch)}
	})
}

// forgetCoveredClaims tells each file's shard of the deleted generations that it gets in no RemovedFiles, because an earlier
// run may have recorded their copies.
func (r *recovery) forgetCoveredClaims(ctx context.Context, volumeID uint64, listed *evidence, result classification) error {
	if !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return ctx.Err()
	}
	removed := slices.DeleteFunc(slices.Clone(result.removed), func(c claim) bool {
		return wire.GetFileShard(c.fileID, r.directory.Settings.ShardCount) == wire.GetVolumeShard(volumeID)
	})
	return r.sendToFileShards(ctx, volumeID, listed, slices.Concat(removed, result.superseded), func(batch []claim) *wire.RecoverVolumeRequest {
		return &wire.RecoverVolumeRequest{CoveredFiles: makeEntries(batch)}
	})
}

// sendToFileShards sends claims, with their marks, to the shards of their files.
func (r *recovery) sendToFileShards(ctx context.Context, volumeID uint64, listed *evidence, claims []claim, makeRequest func([]claim) *wire.RecoverVolumeRequest) error {
	claimsByShard := map[uint32][]claim{}
	for _, c := range claims {
		shard := wire.GetFileShard(c.fileID, r.directory.Settings.ShardCount)
		claimsByShard[shard] = append(claimsByShard[shard], c)
	}
	for shard, shardClaims := range claimsByShard {
		for batch := range slices.Chunk(shardClaims, maxCommandFiles) {
			request := makeRequest(batch)
			request.Shard, request.VolumeId, request.Marks = shard, volumeID, listed.listMarks("", batch)
			response, err := wire.RecoverVolume.Call(ctx, r.getShardLeader(shard), request)
			if err != nil {
				return err
			}
			r.removeDeletedCopies(ctx, volumeID, batch, response, listed)
		}
	}
	return ctx.Err()
}

// copyWithoutDigests is for verifying claims that are not committed. The digests are by generation, so a false claim's
// must not pass for those of the volume's other claims.
func (e *evidence) copyWithoutDigests() *evidence {
	result := *e
	result.digests = map[uint64][]byte{}
	return &result
}
