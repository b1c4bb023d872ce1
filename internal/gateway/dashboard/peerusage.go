package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errLeaderChanged = errors.New("the shard's leader changed during the load")

// fetchPeerUsages asks each coordinator once for the peers' totals in the shards that it has just answered for. It replaces each shard that
// the result omits with nil, and sets its error.
func (d *Dashboard) fetchPeerUsages(ctx context.Context, shards []*wire.ShardUsage, errs []error) (usages []*wire.PeerUsage) {
	shardsByCoordinator := map[string][]uint32{}
	for shard, usage := range shards {
		if errs[shard] == nil {
			shardsByCoordinator[usage.CoordinatorAddress] = append(shardsByCoordinator[usage.CoordinatorAddress], uint32(shard))
		}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, summed := range shardsByCoordinator {
		group.Go(func() {
			leader := d.config.Cluster.GetLeader(wire.GetShardGroup(summed[0]))
			usage, err := call(ctx, wire.GetPeerUsage, leader, &wire.PeerUsageRequest{Shard: summed[0], SummedShards: summed})
			if err == nil {
				err = checkPeerUsage(usage)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				usages = append(usages, usage)
			}
			for _, shard := range summed {
				if err != nil || slices.Contains(usage.MissingShards, shard) {
					shards[shard], errs[shard] = nil, cmp.Or(err, errLeaderChanged)
				}
			}
		})
	}
	group.Wait()
	return usages
}

func checkPeerUsage(usage *wire.PeerUsage) error {
	if count := len(usage.PeerIds); len(usage.StoredBytes) != count || len(usage.FilesAtRisk) != count || len(usage.UnreachableFiles) != count {
		return fmt.Errorf("the totals of %d peers have lists of another length", count)
	}
	return nil
}
