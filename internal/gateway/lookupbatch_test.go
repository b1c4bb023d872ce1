package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testShardCount = 4

// shardedCluster has one leader for all shards, and for each shard a follower that has no other.
type shardedCluster struct {
	*mockCluster
	followers [testShardCount]mockNode
}

func (c *shardedCluster) GetDirectory() *wire.Directory {
	return &wire.Directory{Settings: &wire.Settings{ShardCount: testShardCount}, CoordinatorAddresses: []string{"leader"}}
}

func (c *shardedCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return c.GetDirectory(), nil
}

func (c *shardedCluster) ListReplicas(groupID uint32) []link.Caller {
	return []link.Caller{&c.leader, &c.followers[wire.GetGroupShard(groupID)]}
}

func runShardedSimulation(t *testing.T, test func(*testing.T, *shardedCluster, *Gateway)) {
	synctest.Test(t, func(t *testing.T) {
		c := &shardedCluster{mockCluster: newMockCluster(1)}
		for shard := range uint32(testShardCount) {
			c.followers[shard].mux = link.NewMux()
			c.followers[shard].latency.Store(int64(time.Duration(shard) * time.Millisecond))
			wire.LookupBatch.Handle(c.followers[shard].mux, func(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
				response := &wire.LookupBatchResponse{}
				fileCount, err := request.CountFiles()
				for index := range fileCount {
					var found wire.Location
					if id := request.GetFileID(index); wire.GetFileShard(*id, request.ShardCount) == shard {
						found = c.readRecord(id[:], true).GetLocation()
					}
					response.AddLocation(&found)
				}
				return response, err
			})
		}
		g := c.startGateway(t, Config{Cluster: c})
		for !g.IsConfirmed() {
			time.Sleep(time.Millisecond)
		}
		test(t, c, g)
	})
}

// statFiles looks up new files of every shard at once, and returns the time that this took.
func statFiles(t *testing.T, c *shardedCluster, g *Gateway) time.Duration {
	var lookups sync.WaitGroup
	start, shards := time.Now(), map[uint32]bool{}
	for index := range 20 {
		file := c.addFile(uint64(index+1), 100+index, 1)
		shards[wire.GetFileShard(c.key.ComputeFileID(file.sha256), testShardCount)] = true
		lookups.Go(func() {
			if size, err := g.Stat(t.Context(), file.sha256); err != nil || size != int64(len(file.data)) {
				t.Errorf("Stat returned %d, %v; expected %d", size, err, len(file.data))
			}
		})
		synctest.Wait()
	}
	if lookups.Wait(); len(shards) != testShardCount {
		t.Fatalf("the files are in %d shards; expected %d", len(shards), testShardCount)
	}
	return time.Since(start)
}

func TestShardsOfOneLeaderShareCalls(t *testing.T) {
	runShardedSimulation(t, func(t *testing.T, c *shardedCluster, g *Gateway) {
		c.lookupDelay.Store(int64(time.Millisecond))
		if statFiles(t, c, g); c.lookupCount.Load() != 2 {
			t.Errorf("the lookups made %d calls; expected one for the first and one for the rest", c.lookupCount.Load())
		}
	})
}

func TestFollowersOfDifferentShardsAnswerOneBatch(t *testing.T) {
	runShardedSimulation(t, func(t *testing.T, c *shardedCluster, g *Gateway) {
		c.leader.isPaused.Store(true)
		defer c.leader.isPaused.Store(false)
		// The second batch waits for the first, then for the leader, then for the slowest follower.
		if elapsed, limit := statFiles(t, c, g), 2*lookupHedgeDelay+testShardCount*time.Millisecond; elapsed > limit {
			t.Errorf("the lookups took %v of simulated time; expected at most %v", elapsed, limit)
		}
	})
}
