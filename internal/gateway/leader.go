package gateway

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListCopies returns a file's ID and its copies on record.
func (g *Gateway) ListCopies(ctx context.Context, sha256 [32]byte) (crypt.FileID, []*wire.Copy, error) {
	id, answer, err := g.DescribeFile(ctx, sha256)
	return id, answer.GetCopies(), err
}

// DescribeFile is ListCopies with the leader's whole answer.
func (g *Gateway) DescribeFile(ctx context.Context, sha256 [32]byte) (crypt.FileID, *wire.ListCopiesResponse, error) {
	id := g.key.ComputeFileID(sha256)
	answer, err := g.shards.DescribeFile(ctx, id)
	return id, answer, err
}

// GetShardStatuses returns the status of every shard, by index.
func (g *Gateway) GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	shards, err := g.shards.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	statuses := make([]*wire.ShardStatus, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range shards {
		group.Go(func() (err error) {
			statuses[index], err = shardclient.Call(ctx, shard, wire.GetShardStatus, &wire.ShardRequest{Shard: shard.Index})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return statuses, nil
}
