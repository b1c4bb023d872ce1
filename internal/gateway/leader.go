package gateway

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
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
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return id, nil, err
	}
	answer, err := callLeader(ctx, shard, wire.ListCopies, &wire.LookupRequest{Shard: shard.index, FileId: id[:], Linearizable: true})
	if err != nil {
		return id, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if !answer.Found {
		return id, nil, ErrNotFound
	}
	return id, answer, nil
}

// GetShardStatuses returns the status of every shard, by index.
func (g *Gateway) GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	shards, err := g.listShards(ctx)
	if err != nil {
		return nil, err
	}
	statuses := make([]*wire.ShardStatus, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range shards {
		group.Go(func() (err error) {
			statuses[index], err = callLeader(ctx, shard, wire.GetShardStatus, &wire.ShardRequest{Shard: shard.index})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return statuses, nil
}

// leaderError is a failed call to a shard's leader.
type leaderError struct {
	method string
	shard  uint32
	cause  error
}

func (e *leaderError) Error() string {
	return fmt.Sprintf("%s on the leader of shard %d: %v", e.method, e.shard, e.cause)
}

func (e *leaderError) Unwrap() error { return e.cause }

func callLeader[Request, Response any](ctx context.Context, shard *shard, method link.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	answer, err := method.Call(ctx, shard.getLeader(), request)
	if err != nil {
		return nil, &leaderError{method: method.Name, shard: shard.index, cause: err}
	}
	return answer, nil
}
