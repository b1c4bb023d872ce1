package operator

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// recordWrongShardFiles tells the shard of each verified claim that the file has copies, in a volume of another shard.
func (r *recovery) recordWrongShardFiles(ctx context.Context, volumeID uint64, listed *evidence, claims []claim) error {
	if !r.directory.HasCatalogVersion(wire.CatalogVersion3) {
		return ctx.Err()
	}
	claimsByShard := map[uint32][]claim{}
	for _, c := range r.verifyUnknownFiles(ctx, volumeID, listed, claims) {
		shard := wire.GetFileShard(c.fileID, r.directory.Settings.ShardCount)
		claimsByShard[shard] = append(claimsByShard[shard], c)
	}
	for shard, verified := range claimsByShard {
		for batch := range slices.Chunk(verified, maxCommandFiles) {
			request := &wire.RecoverVolumeRequest{Shard: shard, VolumeId: volumeID, UnconfirmedFiles: makeEntries(batch), Copies: listed.listCopies(batch)}
			if _, err := wire.RecoverVolume.Call(ctx, r.getShardLeader(shard), request); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
