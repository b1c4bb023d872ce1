package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
)

// maxInlineBytes is the size of the largest response that is built without a goroutine of its own.
const maxInlineBytes = 256 << 10

// responseKey identifies reads that can share a fetch. It includes the set of holders so that a read that knows
// of a new holder does not depend on a fetch that does not.
type responseKey struct {
	sha256               [32]byte
	offset, length       int64
	volumeID, generation uint64
	holderHash           uint64
	isConfirmed          bool
	origin               readOrigin
}

var holderHashSeed = maphash.MakeSeed()

// hashHolders ignores the order of peerIDs.
func hashHolders(peerIDs []uint64) (sum uint64) {
	for _, peerID := range peerIDs {
		sum += maphash.Comparable(holderHashSeed, peerID)
	}
	return sum
}

type responseTable struct {
	mutex   sync.Mutex
	entries map[responseKey]*response
}

// response is the bytes of one range, shared by its readers. Its results are immutable once it is built.
type response struct {
	key    responseKey
	file   *location
	cancel context.CancelFunc
	// deadline belongs to the goroutines that build the response.
	deadline time.Time
	ticket   admission.Ticket

	// The table's mutex guards the next four fields. The first reader that has to wait creates done.
	readerCount int
	isBuilt     bool
	isRemoved   bool
	done        chan struct{}

	err            error
	segments       []*segment
	inlineSegments [1]*segment
	spooled        *spoolFile
	reservedBytes  int64
	hasFetched     atomic.Bool
	// hasFailedWrite prevents recycling: a failed HTTP/2 write can return while the server still reads its bytes.
	hasFailedWrite atomic.Bool
}

// awaitResponse returns the built response for key, which the caller must release. The fetch runs until its last reader
// leaves. The first reader of a small response builds it itself, and so cannot return while others wait for it.
func (g *Gateway) awaitResponse(ctx context.Context, file *location, key responseKey) (*response, error) {
	shared, buildContext, done := g.responses.joinEntry(file, key)
	if buildContext != nil {
		shared.deadline = g.getResponseDeadline(ctx, &shared.key)
	}
	isCancelled := false
	switch {
	case buildContext == nil:
		g.metrics.coalescedReads.Inc()
		// One fetch now serves several reads, and the newest has a later deadline.
		g.admission.reads.Expedite(&shared.ticket)
	case key.length > maxInlineBytes:
		g.startGoroutine(func() {
			defer context.AfterFunc(g.ctx, shared.cancel)()
			g.completeResponse(buildContext, shared)
		})
	default:
		stop := context.AfterFunc(ctx, func() { g.releaseResponse(shared) })
		g.completeResponse(buildContext, shared)
		isCancelled = !stop()
	}
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
			g.releaseResponse(shared)
			isCancelled = true
		}
	}
	if isCancelled {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	if err := shared.err; err != nil {
		g.releaseResponse(shared)
		return nil, err
	}
	return shared, nil
}

// joinEntry adds a reader to the response for key. buildContext is set if the response is new, and done if the reader
// has to wait for another goroutine.
func (t *responseTable) joinEntry(file *location, key responseKey) (shared *response, buildContext context.Context, done <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shared = t.entries[key]; shared == nil {
		shared = &response{key: key, file: file}
		shared.segments = shared.inlineSegments[:0]
		buildContext, shared.cancel = context.WithCancel(context.Background())
		t.entries[key] = shared
	}
	shared.readerCount++
	if shared.done == nil && !shared.isBuilt && (buildContext == nil || key.length > maxInlineBytes) {
		shared.done = make(chan struct{})
	}
	return shared, buildContext, shared.done
}

// completeResponse builds a response and wakes its readers.
func (g *Gateway) completeResponse(ctx context.Context, shared *response) {
	shared.err = g.buildResponse(ctx, shared)
	shared.cancel()
	table := &g.responses
	table.mutex.Lock()
	shared.isBuilt = true
	isAbandoned, done := shared.readerCount == 0, shared.done
	// Later readers may share a finished response under the same conditions as the cache.
	if shared.err != nil || g.cache == nil || !shared.key.isConfirmed {
		table.removeEntry(shared)
	}
	table.mutex.Unlock()
	if isAbandoned {
		g.freeResponse(shared)
	}
	if done != nil {
		close(done)
	}
}

// removeEntry keeps a newer response with the same key. The caller holds the mutex.
func (t *responseTable) removeEntry(shared *response) {
	if !shared.isRemoved {
		shared.isRemoved = true
		delete(t.entries, shared.key)
	}
}

// stopSharing makes later readers of the response's key build their own.
func (t *responseTable) stopSharing(shared *response) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeEntry(shared)
}

func (g *Gateway) releaseResponse(shared *response) {
	table := &g.responses
	table.mutex.Lock()
	shared.readerCount--
	isUnused, isBuilt := shared.readerCount == 0, shared.isBuilt
	if isUnused {
		table.removeEntry(shared)
	}
	table.mutex.Unlock()
	if isUnused && isBuilt {
		g.freeResponse(shared)
	} else if isUnused {
		shared.cancel()
	}
}

func (g *Gateway) freeResponse(shared *response) {
	g.responseMemory.release(shared.reservedBytes)
	if shared.spooled != nil {
		shared.spooled.remove()
	}
	if !shared.hasFailedWrite.Load() {
		for _, unused := range shared.segments {
			unused.recycleData()
		}
	}
}

// buildResponse collects the response's segments in memory or in a spool file, and checks a whole file's hash.
func (g *Gateway) buildResponse(ctx context.Context, shared *response) (err error) {
	if err := g.admitResponse(ctx, shared); err != nil {
		return err
	}
	key, file := shared.key, shared.file
	chunks := coverBytes(key.offset, key.length)
	if size := chunks.getPlainLength(file.size); key.length <= maxBufferedBytes && g.responseMemory.tryAcquire(size) {
		shared.reservedBytes = size
	} else if shared.spooled, err = g.spool.createFile(key.length); err != nil {
		return err
	}
	var digest hash.Hash
	if key.length == file.size {
		digest = sha256.New()
	}
	err = g.streamSegments(ctx, shared, chunks, func(next *segment) error {
		if digest != nil {
			digest.Write(next.data)
		}
		if shared.spooled != nil {
			defer next.recycleData()
			return shared.spooled.appendBytes(next.sliceBytes(key.offset, key.length))
		}
		shared.segments = append(shared.segments, next)
		return nil
	})
	if err != nil || digest == nil {
		return err
	}
	if actual := [32]byte(digest.Sum(nil)); actual != key.sha256 {
		g.cache.dropFile(file.id)
		g.logger.Error("authenticated chunks have the wrong content hash", "file_id", file.id.String())
		return fmt.Errorf("%w: the stored content has SHA-256 %x; expected %x", ErrUnavailable, actual, key.sha256)
	}
	for _, verified := range shared.segments {
		verified.isHashed.Store(true)
	}
	return nil
}
