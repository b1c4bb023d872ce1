package gateway

import (
	"context"
	"fmt"
)

// segmentWindow is the number of segments that one response fetches at a time.
const segmentWindow = 4

// pendingSegment is a segment in a response's window.
type pendingSegment struct {
	done        chan struct{}
	segment     *segment
	err         error
	bufferBytes int64
}

// streamSegments passes the segments that cover chunks to consume, in order.
func (g *Gateway) streamSegments(ctx context.Context, shared *response, chunks chunkRange, consume func(*segment) error) error {
	fetcher := g.newFetcher(shared.file)
	fetcher.deadline = shared.deadline
	if chunks.getPrefix(segmentChunks) != chunks || shared.spooled != nil {
		return g.streamWindow(ctx, shared, fetcher, chunks, consume)
	}
	only, err := g.loadSegment(ctx, shared, fetcher, chunks)
	if err != nil {
		return err
	}
	return consume(only)
}

// loadSegment returns chunks of one segment from this gateway's cache, the cache of the file's owner, or the holders.
func (g *Gateway) loadSegment(ctx context.Context, shared *response, fetcher *fetcher, chunks chunkRange) (*segment, error) {
	file := shared.file
	if shared.key.isConfirmed {
		if cached := g.cache.getSegment(file, chunks); cached != nil {
			return cached, nil
		}
	}
	shared.hasFetched.Store(true)
	if !g.cache.acceptsResponse(shared.key.length) {
		fetched := newPooledSegment(file, chunks)
		return fetched, fetcher.fetchSegment(ctx, fetched)
	}
	if fetched := g.fetchFromOwner(ctx, shared, chunks); fetched != nil {
		return fetched, nil
	}
	fetched := newSegment(file, chunks)
	err := fetcher.fetchSegment(ctx, fetched)
	if err == nil {
		g.cache.putSegment(file.id, fetched)
	}
	return fetched, err
}

// streamWindow loads up to segmentWindow segments ahead of consume. It returns only when every load has ended.
func (g *Gateway) streamWindow(ctx context.Context, shared *response, fetcher *fetcher, chunks chunkRange, consume func(*segment) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var window []*pendingSegment
	var err error
	for len(window) > 0 || (err == nil && chunks.first < chunks.end) {
		if err == nil && chunks.first < chunks.end && len(window) < segmentWindow {
			next, pending := chunks.getPrefix(segmentChunks), &pendingSegment{done: make(chan struct{})}
			if shared.spooled != nil {
				pending.bufferBytes = next.getPlainLength(shared.file.size)
			}
			// Only a response that holds no buffer waits for one, so responses cannot deadlock.
			hasBuffer := pending.bufferBytes == 0 || g.fetchBuffers.TryAcquire(pending.bufferBytes)
			if !hasBuffer && len(window) == 0 {
				if err := g.fetchBuffers.Acquire(ctx, pending.bufferBytes); err != nil {
					return fmt.Errorf("%w: %w", ErrUnavailable, err)
				}
				hasBuffer = true
			}
			if hasBuffer {
				chunks.first, window = next.end, append(window, pending)
				g.startGoroutine(func() {
					pending.segment, pending.err = g.loadSegment(ctx, shared, fetcher, next)
					close(pending.done)
				})
				continue
			}
		}
		oldest := window[0]
		window[0], window = nil, window[1:]
		<-oldest.done
		if err == nil {
			if err = oldest.err; err == nil {
				err = consume(oldest.segment)
			}
		}
		if oldest.bufferBytes > 0 {
			g.fetchBuffers.Release(oldest.bufferBytes)
		}
		if err != nil {
			cancel()
		}
	}
	return err
}
