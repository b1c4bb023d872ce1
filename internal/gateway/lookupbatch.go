package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A call costs both sides more than 50 lookups in it. So a batch waits, up to minLookupInterval after the last
	// call, until all open batches together would hold one read for each readsPerWaitingLookup that are fetching.
	// By Little's law that adds an eighth to a read's time at most, and nothing on a quiet gateway.
	minLookupInterval     = 2 * time.Millisecond
	readsPerWaitingLookup = 4
)

// lookupBatcher merges the lookups for all shards that one coordinator is presumed to lead. It handles only the common
// case, a file that exists while its shard's lease is valid; lookUpFile handles the rest.
type lookupBatcher struct {
	batch.Batcher[crypt.FileID, *location]
	gateway *Gateway
	// roundTrips includes this gateway's own queues, so that a gateway that is short of CPU does not hedge every call.
	roundTrips health.TailEstimator
}

// lookUpInBatch returns a location that is current, or nil.
func (s *shard) lookUpInBatch(ctx context.Context, id crypt.FileID) *location {
	g := s.gateway
	file, _ := g.getLookupBatcher(g.cluster.GetLeaderAddress(wire.GetShardGroup(s.index))).Load(ctx, id)
	return file
}

func (g *Gateway) getLookupBatcher(address string) *lookupBatcher {
	found, ok := g.lookupBatchers.Load(address)
	if !ok {
		b := &lookupBatcher{gateway: g}
		b.Call, b.Go, b.MaxSize, b.MaxDelay = b.lookUpFiles, g.startGoroutine, wire.MaxLookupBatchSize, lookupHedgeDelay
		b.GetMinSize, b.MinInterval = g.computeMinBatchSize, minLookupInterval
		found, _ = g.lookupBatchers.LoadOrStore(address, b)
	}
	return found.(*lookupBatcher)
}

func (g *Gateway) computeMinBatchSize() int {
	leaderCount := min(len(g.cluster.GetDirectory().GetCoordinatorAddresses()), len(*g.shards.Load()))
	return 1 + int(g.reader.CountFlights())/(readsPerWaitingLookup*max(leaderCount, 1))
}

// lookUpFiles asks the leader, and if that is late the other replicas too. It returns nil for each file without a
// current location.
func (b *lookupBatcher) lookUpFiles(ids []crypt.FileID) []*location {
	query := batchQuery{shards: *b.gateway.shards.Load(), ids: ids}
	// A version that a later increase outdates only makes its answer unusable, so hedges share these.
	query.cacheVersions = make([]uint64, len(ids))
	for index, id := range ids {
		query.cacheVersions[index] = query.getShard(id).cacheVersion.Load()
	}
	ctx, cancel := context.WithCancel(b.gateway.ctx)
	defer cancel()
	hedged, sentAt := make(chan []*location, 1), time.Now()
	timer := time.AfterFunc(min(max(2*b.roundTrips.GetLatency(), lookupHedgeDelay), confirmationTimeout/2), func() {
		hedged <- query.askFollowers(ctx, sentAt.Add(confirmationTimeout))
		cancel()
	})
	files := query.askReplica(ctx, query.getShard(ids[0]).getLeader())
	if files != nil {
		b.roundTrips.AddSample(time.Since(sentAt))
	}
	if !timer.Stop() {
		cancel()
		if merged := <-hedged; files == nil {
			return merged
		}
	}
	return files
}

// batchQuery is a batch's files, with their shards' cache versions from before the first request.
type batchQuery struct {
	shards        []*shard
	ids           []crypt.FileID
	cacheVersions []uint64
}

func (q *batchQuery) getShard(id crypt.FileID) *shard {
	return q.shards[wire.GetFileShard(id, uint32(len(q.shards)))]
}

// askReplica returns nil if the call fails.
func (q *batchQuery) askReplica(ctx context.Context, replica link.Caller) []*location {
	answer, err := wire.LookupBatch.Call(ctx, replica, wire.NewLookupBatchRequest(q.ids, uint32(len(q.shards))))
	if err != nil {
		return nil
	}
	files, now, foundCount := make([]*location, len(q.ids)), time.Now(), 0
	for index, found := range answer.ListLocations(len(q.ids)) {
		s := q.getShard(q.ids[index])
		if s.gateway.cache != nil {
			// A cached location must not retain the whole answer.
			found.Holders = slices.Clone(found.Holders)
		}
		if file, err := s.newLocation(q.ids[index], &found, q.cacheVersions[index], now); err == nil && s.recordIfCurrent(file, now) {
			files[index] = file
			foundCount++
		}
	}
	q.shards[0].gateway.metrics.lookups.Add(float64(foundCount))
	return files
}

// askFollowers asks the other replicas of the batch's shards, and merges their answers. It returns once a replica of
// each shard has answered, or when ctx ends or the deadline passes.
func (q *batchQuery) askFollowers(ctx context.Context, deadline time.Time) []*location {
	g := q.shards[0].gateway
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	unanswered, shardsByReplica := map[*shard]bool{}, map[link.Caller][]*shard{}
	for _, id := range q.ids {
		if s := q.getShard(id); !unanswered[s] {
			unanswered[s] = true
			replicas := g.cluster.ListReplicas(wire.GetShardGroup(s.index))
			for _, replica := range replicas[min(1, len(replicas)):] {
				shardsByReplica[replica] = append(shardsByReplica[replica], s)
			}
		}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	merged := make([]*location, len(q.ids))
	for replica, shards := range shardsByReplica {
		g.metrics.lookupHedges.Inc()
		calls.Go(func() {
			files := q.askReplica(ctx, replica)
			if files == nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, file := range files {
				if file != nil {
					merged[index] = file
				}
			}
			for _, s := range shards {
				delete(unanswered, s)
			}
			if len(unanswered) == 0 {
				cancel()
			}
		})
	}
	<-ctx.Done()
	calls.Wait()
	return merged
}
