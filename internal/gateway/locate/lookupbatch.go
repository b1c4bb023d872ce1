package locate

import (
	"cmp"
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
	// MinLookupInterval saves calls, each of which costs both sides more than 50 lookups in it. A batch waits, up to that long after the last
	// call, until all open batches together would hold one read for each readsPerWaitingLookup that are fetching.
	// By Little's law that adds an eighth to a read's time at most, and nothing on a quiet gateway.
	MinLookupInterval     = 8 * time.Millisecond
	readsPerWaitingLookup = 4
)

// lookupBatcher merges the lookups for all shards that one coordinator is presumed to lead. It handles only the common
// case, a file that exists while its shard's lease is valid; lookUpFile handles the rest.
type lookupBatcher struct {
	batch.Batcher[crypt.FileID, *Location]
	resolver *Resolver
	// roundTrips includes this gateway's own queues, so that a gateway that is short of CPU does not hedge every call.
	roundTrips health.TailEstimator
}

// lookUpInBatch returns a location that is current, or nil.
func (s *shard) lookUpInBatch(ctx context.Context, id crypt.FileID) *Location {
	r := s.resolver
	if file := s.lookUpInLocalIndex(id); file != nil {
		return file
	}
	file, _ := r.getLookupBatcher(r.config.Cluster.GetLeaderAddress(wire.GetShardGroup(s.index))).Load(ctx, id)
	return file
}

func (r *Resolver) getLookupBatcher(address string) *lookupBatcher {
	found, ok := r.lookupBatchers.Load(address)
	if !ok {
		b := &lookupBatcher{resolver: r}
		b.Call, b.Go, b.MaxSize, b.MaxDelay = b.lookUpFiles, r.config.StartGoroutine, wire.MaxLookupBatchSize, lookupHedgeDelay
		b.GetMinSize, b.MinInterval = r.ComputeMinBatchSize, MinLookupInterval
		found, _ = r.lookupBatchers.LoadOrStore(address, b)
	}
	return found.(*lookupBatcher)
}

// ComputeMinBatchSize returns the number of lookups that a batch for one coordinator waits for, up to MinLookupInterval.
func (r *Resolver) ComputeMinBatchSize() int {
	leaderCount := min(len(r.config.Cluster.GetDirectory().GetCoordinatorAddresses()), len(r.shards))
	return 1 + int(r.config.CountFetches())/(readsPerWaitingLookup*max(leaderCount, 1))
}

// lookUpFiles asks the leader, and if that is late the other replicas too. It returns nil for each file without a
// current location.
func (b *lookupBatcher) lookUpFiles(ids []crypt.FileID) []*Location {
	query := batchQuery{resolver: b.resolver, ids: ids}
	// A version that a later increase outdates only makes its answer unusable, so hedges share these.
	query.cacheVersions = make([]uint64, len(ids))
	for index, id := range ids {
		query.cacheVersions[index] = b.resolver.getShard(id).cacheVersion.Load()
	}
	ctx, cancel := context.WithCancel(b.resolver.ctx)
	defer cancel()
	hedged, sentAt := make(chan []*Location, 1), time.Now()
	timer := time.AfterFunc(min(max(2*b.roundTrips.GetLatency(), lookupHedgeDelay), confirmationTimeout/2), func() {
		hedged <- query.askFollowers(ctx, sentAt.Add(confirmationTimeout))
		cancel()
	})
	files := query.askReplica(ctx, b.resolver.getShard(ids[0]).getLeader())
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
	resolver      *Resolver
	ids           []crypt.FileID
	cacheVersions []uint64
}

// askReplica returns nil if the call fails.
func (q *batchQuery) askReplica(ctx context.Context, replica link.Caller) []*Location {
	answer, err := wire.LookupBatch.Call(ctx, replica, wire.NewLookupBatchRequest(q.ids, q.resolver.registration.ShardCount))
	if err != nil {
		return nil
	}
	files, now, foundCount := make([]*Location, len(q.ids)), time.Now(), 0
	for index, found := range answer.ListLocations(len(q.ids)) {
		s := q.resolver.getShard(q.ids[index])
		if s.resolver.cache != nil {
			// A cached location must not retain the whole answer.
			found.Holders = slices.Clone(found.Holders)
		}
		if file, err := s.newLocation(q.ids[index], &found, q.cacheVersions[index], now); err == nil && s.recordIfCurrent(file, now) {
			files[index] = file
			foundCount++
		}
	}
	q.resolver.config.Metrics.Lookups.Add(float64(foundCount))
	return files
}

// askFollowers asks the other replicas of the batch's shards and the location index, and merges their answers. It returns
// once each file is found or a replica of its shard has answered, or when ctx ends or the deadline passes.
func (q *batchQuery) askFollowers(ctx context.Context, deadline time.Time) []*Location {
	r := q.resolver
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	indexesByShard, indexesByReplica := map[*shard][]int{}, map[link.Caller][]int{}
	for index, id := range q.ids {
		indexesByShard[r.getShard(id)] = append(indexesByShard[r.getShard(id)], index)
	}
	for s, indexes := range indexesByShard {
		replicas := r.config.Cluster.ListReplicas(wire.GetShardGroup(s.index))
		for _, replica := range replicas[min(1, len(replicas)):] {
			indexesByReplica[replica] = append(indexesByReplica[replica], indexes...)
		}
	}
	var mutex sync.Mutex
	merged, answered := make([]*Location, len(q.ids)), map[int]bool{}
	recordAnswer := func(index int, file *Location) {
		mutex.Lock()
		defer mutex.Unlock()
		if merged[index], answered[index] = cmp.Or(merged[index], file), true; len(answered) == len(q.ids) {
			cancel()
		}
	}
	var calls sync.WaitGroup
	for replica, indexes := range indexesByReplica {
		r.config.Metrics.Hedges.Inc()
		calls.Go(func() {
			if files := q.askReplica(ctx, replica); files != nil {
				for _, index := range indexes {
					recordAnswer(index, files[index])
				}
			}
		})
	}
	for index, id := range q.ids {
		calls.Go(func() {
			s := r.getShard(id)
			if answer := s.lookUpInIndex(ctx, id); answer.file != nil && s.recordIfCurrent(answer.file, time.Now()) {
				recordAnswer(index, answer.file)
			}
		})
	}
	<-ctx.Done()
	calls.Wait()
	return merged
}
