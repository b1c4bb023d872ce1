package locate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/locationindex"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	indexUpdateInterval = 500 * time.Millisecond
	indexTimeout        = time.Second
	// otherIndexTimeout bounds how long the files that an incomplete index has found wait for the other indexes.
	otherIndexTimeout = 200 * time.Millisecond
)

// indexAnswer is the location index's answer about one file. The zero value stands for none.
type indexAnswer struct {
	file *Location
	// isAbsent means that the file can exist only if it is newer than the index, or the catalog has forgotten it.
	isAbsent bool
}

// keepIndexUpdated follows the shard's leader while this gateway is one of those that index the shard, until the Resolver closes.
func (s *shard) keepIndexUpdated() {
	r := s.resolver
	for wasComplete := true; syncutil.Sleep(r.ctx, syncutil.GetTimeToTick(indexUpdateInterval)); {
		table := s.indexTable.Load()
		if !slices.Contains(s.listIndexGateways(), r.config.Address) {
			if s.indexTable.Store(nil); table != nil {
				table.Close()
			}
			continue
		}
		if table == nil {
			table = locationindex.NewTable(&r.freeIndexBytes)
			s.indexTable.Store(table)
		}
		if err := table.Update(r.ctx, locationindex.Source{Leader: s.getLeader(), Epoch: r.registration.Epoch, Shard: s.index}); err != nil {
			r.config.Logger.Debug("the location index was not updated", "shard", s.index, "error", err)
			continue
		}
		isComplete := table.GetState().IsComplete
		if wasComplete && !isComplete {
			r.config.Logger.Warn("the location index is full, so some reads without the catalog would ask every peer; add gateways or memory",
				"shard", s.index, "location_index_bytes", r.config.IndexBytes)
		}
		wasComplete = isComplete
	}
}

// CountIndexedFiles returns the number of live files in this gateway's location index.
func (r *Resolver) CountIndexedFiles() (count int64) {
	for _, s := range r.shards {
		if table := s.indexTable.Load(); table != nil {
			count += table.GetState().FileCount
		}
	}
	return count
}

// GetIndexBytes returns the memory of the location index.
func (r *Resolver) GetIndexBytes() int64 { return r.config.IndexBytes - r.freeIndexBytes.Load() }

// EstimateCompleteIndexBytes returns the memory that the location index would take with all files of its shards.
func (r *Resolver) EstimateCompleteIndexBytes() int64 {
	byteCount := r.GetIndexBytes()
	for _, s := range r.shards {
		if table := s.indexTable.Load(); table != nil {
			byteCount += table.GetState().MissingBytes
		}
	}
	return byteCount
}

// FindLocations serves wire.FindLocations.
func (r *Resolver) FindLocations(request *wire.FindLocationsRequest) (*wire.FindLocationsResponse, error) {
	if err := r.checkEpoch(request.Epoch); err != nil {
		return nil, err
	}
	if request.Files == nil || request.Shard >= r.registration.ShardCount {
		return nil, link.Errorf(link.CodeInvalid, "shard is %d; expected files, and a shard below %d", request.Shard, r.registration.ShardCount)
	}
	fileCount, err := request.Files.CountFiles()
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%w", err)
	}
	table := r.shards[request.Shard].indexTable.Load()
	if table == nil || !table.GetState().IsLoaded {
		return nil, link.Errorf(link.CodeUnavailable, "gateway %s has no location index of shard %d", r.config.Address, request.Shard)
	}
	response := &wire.FindLocationsResponse{Locations: &wire.LookupBatchResponse{}, IsComplete: table.GetState().IsComplete}
	for index := range fileCount {
		found := table.FindFile(*request.Files.GetFileID(index))
		response.Locations.AddLocation(&found)
	}
	return response, nil
}

// lookUpInLocalIndex returns a current location if this gateway indexes the shard and has the file, and otherwise nil.
func (s *shard) lookUpInLocalIndex(id crypt.FileID) *Location {
	table, cacheVersion := s.indexTable.Load(), s.cacheVersion.Load()
	if table == nil || !table.GetState().IsLoaded {
		return nil
	}
	found, now := table.FindFile(id), time.Now()
	if file := s.newIndexedLocation(id, &found, cacheVersion, now); file != nil && s.recordIfCurrent(file, now) {
		return file
	}
	return nil
}

// newIndexedLocation is newLocation for an answer of the location index. It returns nil if the index lacks the file.
func (s *shard) newIndexedLocation(id crypt.FileID, found *wire.Location, cacheVersion uint64, now time.Time) *Location {
	if !found.IsFound() {
		return nil
	}
	found.DeleteCount = s.advanceDeleteCount(id, found.DeleteCount)
	file, err := s.newLocation(id, found, cacheVersion, now)
	if err == nil {
		s.resolver.config.Metrics.IndexedLookups.Inc()
	}
	return file
}

// lookUpInIndex shares a call with the shard's concurrent lookups.
func (s *shard) lookUpInIndex(ctx context.Context, id crypt.FileID) indexAnswer {
	answer, _ := s.indexLookups.Load(ctx, id)
	return answer
}

// queryIndex returns an answer for each of the shard's files ids, or nil if no gateway has given one.
func (s *shard) queryIndex(ids []crypt.FileID) []indexAnswer {
	r, cacheVersion := s.resolver, s.cacheVersion.Load()
	request := &wire.FindLocationsRequest{Epoch: r.registration.Epoch, Shard: s.index, Files: wire.NewLookupBatchRequest(ids, r.registration.ShardCount)}
	ctx, cancel := context.WithTimeout(r.ctx, indexTimeout)
	defer cancel()
	var answers []indexAnswer
	s.callIndexGateways(ctx, request, func(response *wire.FindLocationsResponse) (isFinal bool) {
		if response.GetLocations() == nil {
			return false
		}
		if answers == nil {
			answers = make([]indexAnswer, len(ids))
		}
		now := time.Now()
		for index, found := range response.Locations.ListLocations(len(ids)) {
			if answers[index].file == nil {
				// A cached location must not retain the whole answer.
				found.Holders = slices.Clone(found.Holders)
				answers[index] = indexAnswer{file: s.newIndexedLocation(ids[index], &found, cacheVersion, now), isAbsent: response.IsComplete && !found.IsFound()}
			}
		}
		if response.IsComplete || !slices.ContainsFunc(answers, func(answer indexAnswer) bool { return answer.file == nil }) {
			return true
		}
		// Each index that is full lacks other files.
		time.AfterFunc(otherIndexTimeout, cancel)
		return false
	})
	return answers
}

// callIndexGateways passes responses to accept until that returns true. It also asks the next gateway when a call fails or takes lookupHedgeDelay.
func (s *shard) callIndexGateways(ctx context.Context, request *wire.FindLocationsRequest, accept func(*wire.FindLocationsResponse) (isFinal bool)) {
	r, addresses := s.resolver, s.listIndexGateways()
	if len(addresses) > 0 && addresses[0] == r.config.Address {
		if response, err := r.FindLocations(request); err == nil && accept(response) {
			return
		}
		addresses = addresses[1:]
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *wire.FindLocationsResponse, len(addresses))
	for pendingCount := 0; pendingCount > 0 || len(addresses) > 0; {
		var hedge <-chan time.Time
		if len(addresses) > 0 {
			gateway := r.config.GetGateway(addresses[0])
			addresses, pendingCount, hedge = addresses[1:], pendingCount+1, time.After(lookupHedgeDelay)
			calls.Go(func() {
				response, err := wire.FindLocations.Call(ctx, gateway, request)
				if err != nil {
					response = nil
				}
				responses <- response
			})
		}
		select {
		case response := <-responses:
			if pendingCount--; accept(response) {
				return
			}
		case <-hedge:
		}
	}
}
