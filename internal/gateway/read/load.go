package read

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const blockChunks = owner.BlockBytes / crypt.ChunkSize

// flightKey identifies loads that can be shared. It includes the set of holders so that a read that knows of a new
// holder does not depend on a fetch that does not.
type flightKey struct {
	id                               crypt.FileID
	chunks                           crypt.ChunkRange
	volumeID, generation, holderHash uint64
	isBulk, mayDrop, isOwned         bool
}

var holderHashSeed = maphash.MakeSeed()

// hashHolders ignores the order of peerIDs.
func hashHolders(peerIDs []uint64) (sum uint64) {
	for _, peerID := range peerIDs {
		sum += maphash.Comparable(holderHashSeed, peerID)
	}
	return sum
}

// flight is the load of chunks within one segment. Its piece or its error is set before done is closed.
type flight struct {
	piece
	key  flightKey
	job  *job
	done chan struct{}
	err  error
	// isDelivered is set once a client's read has joined a flight of the read-ahead.
	isDelivered atomic.Bool
	// The table's mutex guards isDone and userCount, which counts the job and the waiting readers.
	isDone    bool
	userCount int
}

type flightTable struct {
	mutex   sync.Mutex
	entries map[flightKey]*flight
}

// removeUser requires the table's mutex.
func (f *flight) removeUser() {
	if f.userCount--; f.userCount == 0 && f.buffer != nil {
		f.buffer.Release()
	}
}

// appendRange appends buffers that cover chunks. The caller releases them, also after an error.
func (c *Content) appendRange(ctx context.Context, pieces []piece, chunks crypt.ChunkRange) (_ []piece, err error) {
	for block := range chunks.SplitAt(blockChunks) {
		if pieces, err = c.appendBlock(ctx, pieces, block); err != nil {
			break
		}
	}
	return pieces, err
}

// appendBlock is appendRange within one block.
func (c *Content) appendBlock(ctx context.Context, pieces []piece, chunks crypt.ChunkRange) ([]piece, error) {
	r, file, start, isComplete, isOnDisk := c.reader, &c.file, len(pieces), true, true
	for segment := range chunks.SplitAt(cache.SegmentChunks) {
		p, key := piece{chunks: segment, cost: 1}, cache.GetKey(file.ID, segment)
		r.Disk.RecordAccess(key)
		p.buffer = r.Memory.Get(file.ID, file.Size, segment)
		if pieces = append(pieces, p); p.buffer == nil {
			isComplete, isOnDisk = false, isOnDisk && r.Disk.Contains(key)
		}
	}
	if isComplete {
		return pieces, nil
	}
	request := c.Request
	request.Offset, request.Length, request.IsPlayer = chunks.GetPlainOffset(), chunks.GetPlainLength(file.Size), false
	isOwned := r.findOwner(file, &request) == nil
	if !isOwned && !isOnDisk && !r.popularity.addRequest(file, request.Offset, popularRequestCount) {
		if buffer, err := r.askOwner(ctx, file, &request); buffer != nil {
			releaseBuffers(pieces[start:])
			return append(pieces[:start], piece{chunks: chunks, buffer: buffer, source: sourceOwner}), nil
		} else if err != nil {
			return pieces, err
		}
		isOwned = true
	}
	// Other clients' reads can join the flights.
	request.RedirectProfile = ""
	return pieces, r.awaitFlights(ctx, r.joinFlights(file, &request, pieces[start:], isOwned, false), pieces[start:])
}

// joinFlights returns a flight for each piece without a buffer, and nil for the others. It starts one job for the new
// flights. awaitFlights must follow.
func (r *Reader) joinFlights(file *File, request *Request, pieces []piece, isOwned, isReadAhead bool) []*flight {
	var created, joined *job
	flights := make([]*flight, len(pieces))
	key := flightKey{
		id: file.ID, volumeID: file.VolumeID, generation: file.Generation, holderHash: hashHolders(file.Holders),
		isBulk: request.IsBulk, mayDrop: request.MayDrop, isOwned: isOwned,
	}
	r.flights.mutex.Lock()
	for index, p := range pieces {
		if p.buffer != nil {
			continue
		}
		key.chunks = p.chunks
		f := r.flights.entries[key]
		// A job is cancelled under the mutex when its last reader leaves. Its finished flights can still be shared.
		if f == nil || !f.isDone && f.job.ctx.Err() != nil {
			if created == nil {
				created = r.newJob(file, request, isOwned, isReadAhead)
			}
			f = &flight{piece: piece{chunks: p.chunks}, key: key, job: created, done: make(chan struct{}), userCount: 1}
			r.flights.entries[key], created.flights = f, append(created.flights, f)
		} else if !isReadAhead {
			joined = f.job
			f.isDelivered.Store(joined.isReadAhead)
		}
		flights[index] = f
		f.userCount++
		f.job.readerCount++
	}
	r.flights.mutex.Unlock()
	if joined != nil {
		r.CoalescedReads.Inc()
	}
	if created != nil {
		r.StartGoroutine(created.run)
	}
	return flights
}

// awaitFlights fills pieces from the result of joinFlights. A job runs until its last reader leaves.
func (r *Reader) awaitFlights(ctx context.Context, flights []*flight, pieces []piece) (err error) {
	for index, f := range flights {
		if f == nil || err != nil {
			continue
		}
		select {
		case <-f.done:
			if err = f.err; err == nil && f.buffer.TryRetain() {
				pieces[index] = f.piece
			}
		case <-ctx.Done():
			err = fmt.Errorf("%w: %w", fetch.ErrUnavailable, ctx.Err())
		}
	}
	r.flights.mutex.Lock()
	defer r.flights.mutex.Unlock()
	for _, f := range flights {
		if f == nil {
			continue
		}
		f.removeUser()
		if f.job.readerCount--; f.job.readerCount == 0 {
			f.job.cancel()
		}
	}
	return err
}
