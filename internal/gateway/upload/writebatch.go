package upload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxWriteBatchBytes is the size at which a batch takes no more writes.
	maxWriteBatchBytes = 1 << 20
	// A shard's next batch waits for the commits of the uploads that the last one began, for commitDelayFactor times
	// the last one's duration and within these limits. Peers that are further away than that only pace the batches.
	commitDelayFactor = 4
	minCommitDelay    = 4 * time.Millisecond
	MaxCommitDelay    = 20 * time.Millisecond
)

var errStopping = link.Errorf(link.CodeUnavailable, "the gateway is stopping")

// writeQueue sends a shard's intents, commits and changes of names to its leader, one batch at a time. A batch costs one
// Raft sync, and the uploads that it begins share one append and one sync on each peer; see journal/uploads.md.
type writeQueue struct {
	uploader *Uploader
	shard    *shardclient.Shard
	changed  chan struct{}

	mutex     sync.Mutex
	pending   []*queuedWrite
	isStopped bool
	// batchNumber counts the batches. awaitedCommitCount of the uploads that the last one began have no queued commit.
	batchNumber        uint64
	awaitedCommitCount int
}

type queuedWrite struct {
	request *wire.ShardWrite
	// method names the write in errors.
	method   string
	deadline time.Time
	// batchNumber, for a commit, names the batch that began its upload.
	batchNumber uint64
	// session is set for an upload's first intent. The queue's goroutine owns it from settle until done is closed.
	session *uploadSession

	isSettled atomic.Bool
	result    *wire.ShardWriteResult
	err       error
	done      chan struct{}
}

// settle reports whether the caller is the first to end the write: the queue with a result, or the waiter without.
func (w *queuedWrite) settle() bool { return !w.isSettled.Swap(true) }

// getWriteQueue starts the queue at its first use.
func (u *Uploader) getWriteQueue(shard *shardclient.Shard) *writeQueue {
	queue, isStarted := u.writeQueues.Load(shard)
	if !isStarted {
		if queue, isStarted = u.writeQueues.LoadOrStore(shard, &writeQueue{uploader: u, shard: shard, changed: make(chan struct{}, 1)}); !isStarted {
			u.config.StartGoroutine(queue.(*writeQueue).sendBatches)
		}
	}
	return queue.(*writeQueue)
}

// ChangeName commits a change of a name in one of the shards, in a batch with the uploads in progress. It returns no
// result and changes nothing if the object may be cached, which needs wire.ApplyName.
func (u *Uploader) ChangeName(ctx context.Context, shardIndex uint32, change *wire.ChangeName, timeout time.Duration) (*wire.NameResult, error) {
	shards, err := u.config.Shards.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	// The queue may still encode the change after a timeout, when the caller is free to modify it.
	copied, err := copyThroughEncoding(change)
	if err != nil {
		return nil, fmt.Errorf("encode the change of key %q in bucket %q: %w", change.Key, change.Bucket, err)
	}
	request := &wire.ShardWrite{Write: &wire.ShardWrite_ChangeName{ChangeName: copied}}
	result, err := u.getWriteQueue(shards[shardIndex]).submitWrite(ctx, &queuedWrite{request: request, method: wire.ApplyName.Name}, timeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", fetch.ErrUnavailable, err)
	}
	return result.GetChangeName(), nil
}

// copyThroughEncoding fails for a change that has invalid UTF-8 in a string field, which would fail its whole batch.
func copyThroughEncoding(change *wire.ChangeName) (*wire.ChangeName, error) {
	encoded, err := proto.Marshal(change)
	if err != nil {
		return nil, err
	}
	copied := &wire.ChangeName{}
	return copied, proto.Unmarshal(encoded, copied)
}

// submitWrite waits for a write's result. After an error, the write may still be applied.
func (q *writeQueue) submitWrite(ctx context.Context, write *queuedWrite, timeout time.Duration) (*wire.ShardWriteResult, error) {
	write.done, write.deadline = make(chan struct{}), time.Now().Add(timeout)
	q.mutex.Lock()
	if q.isStopped {
		q.mutex.Unlock()
		return nil, errStopping
	}
	// During an outage, this bounds the queue by the writes that still wait.
	for len(q.pending) > 0 && q.pending[0].isSettled.Load() {
		q.pending[0], q.pending = nil, q.pending[1:]
	}
	q.pending = append(q.pending, write)
	if write.batchNumber == q.batchNumber && q.awaitedCommitCount > 0 {
		q.awaitedCommitCount--
	}
	isReady := q.isReady()
	q.mutex.Unlock()
	if isReady {
		syncutil.Notify(q.changed)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	var err error
	select {
	case <-write.done:
	case <-timer.C:
		err = context.DeadlineExceeded
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil || !write.settle() {
		<-write.done
		err = write.err
	}
	if err != nil {
		return nil, &shardclient.CallError{Method: write.method, Shard: q.shard.Index, Cause: err}
	}
	return write.result, nil
}

// isReady requires mutex.
func (q *writeQueue) isReady() bool {
	return len(q.pending) > 0 && q.awaitedCommitCount == 0 || len(q.pending) >= wire.MaxBatchItems
}

// takeBatch returns nothing while the next batch waits for commits.
func (q *writeQueue) takeBatch() (batch []*queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isReady() {
		return nil
	}
	batch = make([]*queuedWrite, 0, min(len(q.pending), wire.MaxBatchItems))
	takenCount := 0
	for byteCount := 0; takenCount < len(q.pending) && len(batch) < wire.MaxBatchItems && byteCount < maxWriteBatchBytes; takenCount++ {
		if write := q.pending[takenCount]; !write.isSettled.Load() {
			batch = append(batch, write)
			// The other writes have a small, bounded size.
			byteCount += proto.Size(write.request.GetChangeName())
		}
	}
	q.pending = slices.Delete(q.pending, 0, takenCount)
	return batch
}

// awaitCommits makes the next batch wait for commitCount commits, and returns the number that they must quote.
func (q *writeQueue) awaitCommits(commitCount int) (batchNumber uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batchNumber++
	q.awaitedCommitCount = commitCount
	return q.batchNumber
}

func (q *writeQueue) sendBatches() {
	ctx := q.uploader.config.Context
	commitDelay := time.NewTimer(MaxCommitDelay)
	defer commitDelay.Stop()
	for ctx.Err() == nil {
		if batch := q.takeBatch(); len(batch) > 0 {
			startedAt := time.Now()
			q.sendBatch(ctx, batch)
			commitDelay.Reset(min(max(commitDelayFactor*time.Since(startedAt), minCommitDelay), MaxCommitDelay))
			continue
		}
		select {
		case <-ctx.Done():
		case <-q.changed:
		case <-commitDelay.C:
			q.awaitCommits(0)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, write := range q.pending {
		if write.settle() {
			write.err = errStopping
			close(write.done)
		}
	}
	q.pending, q.isStopped = nil, true
}

func (q *writeQueue) sendBatch(ctx context.Context, batch []*queuedWrite) {
	request := &wire.WriteBatchRequest{Shard: q.shard.Index, Writes: make([]*wire.ShardWrite, len(batch))}
	for index, write := range batch {
		request.Writes[index] = write.request
	}
	latest := slices.MaxFunc(batch, func(left, right *queuedWrite) int { return left.deadline.Compare(right.deadline) })
	ctx, cancel := context.WithDeadline(ctx, latest.deadline)
	defer cancel()
	response, err := wire.WriteBatch.Call(ctx, q.shard.GetLeader(), request)
	if err == nil && len(response.Results) != len(batch) {
		err = fmt.Errorf("the response has %d results for %d writes", len(response.Results), len(batch))
	}
	var begun []*queuedWrite
	for index, write := range batch {
		if !write.settle() {
			continue
		}
		if write.err = err; err == nil {
			write.result, write.err = response.Results[index], response.Results[index].Status.DecodeError()
		}
		if write.session != nil && write.session.canShareAppend(write.result.GetBeginUpload()) {
			begun = append(begun, write)
		} else {
			defer close(write.done)
		}
	}
	// A single upload is no sign of load, and other writes should not wait for its peers.
	commitCount := len(begun)
	if commitCount == 1 {
		commitCount = 0
	}
	batchNumber := q.awaitCommits(commitCount)
	q.uploader.startSharedAppends(begun)
	for _, write := range begun {
		write.session.batchNumber = batchNumber
		close(write.done)
	}
}
