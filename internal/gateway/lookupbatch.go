package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// maxBatchDelay is the longest that a batch waits for the answer to the one before it.
const maxBatchDelay = 2 * time.Millisecond

// lookupBatcher merges the lookups that arrive while a call is in progress. It handles only the common case, a file
// that exists while the shard's lease is valid; lookUpFile handles the rest.
type lookupBatcher struct {
	mutex sync.Mutex
	// open accepts more files. It is not sent yet, so its answer is newer than each read that joins it.
	open *lookupBatch
	// latestDone belongs to the newest batch.
	latestDone chan struct{}
}

type lookupBatch struct {
	ids []crypt.FileID
	// files is set before done is closed. It is nil after a failure, and has nil for a file without a current location.
	files []*location
	done  chan struct{}
	once  sync.Once
}

// lookUpInBatch returns a location that is current, or nil.
func (s *shard) lookUpInBatch(ctx context.Context, id crypt.FileID) *location {
	batch, index := s.joinBatch(id)
	select {
	case <-batch.done:
		if batch.files != nil {
			return batch.files[index]
		}
	case <-ctx.Done():
	}
	return nil
}

func (s *shard) joinBatch(id crypt.FileID) (batch *lookupBatch, index int) {
	batcher := &s.batcher
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batch = batcher.open; batch == nil || len(batch.ids) == wire.MaxLookupBatchSize {
		created, previousDone := &lookupBatch{ids: make([]crypt.FileID, 0, 4), done: make(chan struct{})}, batcher.latestDone
		s.gateway.startGoroutine(func() { s.runBatch(created, previousDone) })
		batch, batcher.open, batcher.latestDone = created, created, created.done
	}
	if index = slices.Index(batch.ids, id); index < 0 {
		index, batch.ids = len(batch.ids), append(batch.ids, id)
	}
	return batch, index
}

// runBatch asks the leader, and after lookupHedgeDelay the other replicas too. The first answer counts.
func (s *shard) runBatch(batch *lookupBatch, previousDone chan struct{}) {
	g := s.gateway
	waitForChannel(previousDone, maxBatchDelay)
	s.batcher.mutex.Lock()
	if s.batcher.open == batch {
		s.batcher.open = nil
	}
	s.batcher.mutex.Unlock()

	request := &wire.LookupBatchRequest{Shard: s.index, FileIds: make([][]byte, len(batch.ids))}
	for index := range batch.ids {
		request.FileIds[index] = batch.ids[index][:]
	}
	cacheVersion := s.cacheVersion.Load()
	ctx, cancel := context.WithTimeout(g.ctx, confirmationTimeout)
	defer cancel()
	askReplica := func(caller link.Caller) {
		if answer, err := wire.LookupBatch.Call(ctx, caller, request); err == nil && len(answer.Files) == len(batch.ids) {
			batch.once.Do(func() {
				batch.files = s.acceptBatchAnswer(batch.ids, answer, cacheVersion)
				close(batch.done)
			})
			cancel()
		}
	}
	hedgeTimer := time.AfterFunc(lookupHedgeDelay, func() {
		replicas := g.cluster.ListReplicas(wire.GetShardGroup(s.index))
		for _, replica := range replicas[min(1, len(replicas)):] {
			g.metrics.lookupHedges.Inc()
			g.startGoroutine(func() { askReplica(replica) })
		}
	})
	defer hedgeTimer.Stop()
	askReplica(s.getLeader())
	batch.once.Do(func() { close(batch.done) })
}

func (s *shard) acceptBatchAnswer(ids []crypt.FileID, answer *wire.LookupBatchResponse, cacheVersion uint64) []*location {
	files := make([]*location, len(ids))
	for index, response := range answer.Files {
		if file, err := s.parseLocation(ids[index], response, cacheVersion); err == nil && s.isCurrent(file) {
			s.gateway.metrics.lookups.Inc()
			s.recordLocation(file)
			files[index] = file
		}
	}
	return files
}

// waitForChannel returns when done is closed or nil, or after timeout.
func waitForChannel(done <-chan struct{}, timeout time.Duration) {
	if done == nil {
		return
	}
	select {
	case <-done:
		return
	default:
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
	}
}
