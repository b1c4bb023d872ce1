package gateway

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shard has the queues of a gateway's calls to one catalog shard.
type shard struct {
	gateway *Gateway
	index   uint32
	reports *reportQueue
	writes  *writeQueue
}

func (s *shard) getLeader() link.Caller {
	return s.gateway.cluster.GetLeader(wire.GetShardGroup(s.index))
}

func (g *Gateway) startShards(directory *wire.Directory) {
	g.shardsOnce.Do(func() {
		shards := make([]*shard, directory.GetSettings().GetShardCount())
		for index := range shards {
			s := &shard{gateway: g, index: uint32(index)}
			shards[index], s.reports, s.writes = s, newReportQueue(s), newWriteQueue(s)
			g.startGoroutine(s.reports.sendBatches)
			g.startGoroutine(s.writes.sendBatches)
		}
		g.shards.Store(&shards)
	})
}

func (g *Gateway) listShards(ctx context.Context) ([]*shard, error) {
	if shards := g.shards.Load(); shards != nil {
		return *shards, nil
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	directory, err := g.cluster.WaitForDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: no coordinator has sent the cluster directory: %w", ErrUnavailable, err)
	}
	g.startShards(directory)
	return *g.shards.Load(), nil
}

func (g *Gateway) getFileShard(ctx context.Context, id crypt.FileID) (*shard, error) {
	shards, err := g.listShards(ctx)
	if err != nil {
		return nil, err
	}
	return shards[wire.GetFileShard(id, uint32(len(shards)))], nil
}
