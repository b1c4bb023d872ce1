package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

const (
	// A fetch that fails within quickFailureTime is repeated once after retryDelay even if the holders are unchanged:
	// its requests were refused, as during a reconnect, and did not time out.
	quickFailureTime = time.Second
	retryDelay       = 50 * time.Millisecond
)

// Content is a verified response. The caller closes it.
type Content struct {
	// FileSize is the size of the whole file, and Length that of the response.
	FileSize, Length int64
	// CacheHit is true when this gateway had all the bytes.
	CacheHit bool

	gateway *Gateway
	offset  int64
	origin  readOrigin
	// The bytes are in segments or in the spool file of shared.
	segments       []*segment
	inlineSegments [2]*segment
	shared         *response
	reservedBytes  int64
}

// WriteTo writes the whole response to writer.
func (c *Content) WriteTo(writer io.Writer) (int64, error) {
	if c.shared != nil && c.shared.spooled != nil {
		writtenBytes, err := c.shared.spooled.WriteTo(writer)
		if errors.Is(err, errDamagedSpool) {
			c.gateway.logger.Error("response aborted; check the disk of the spool directory", "error", err)
			c.gateway.responses.stopSharing(c.shared)
			err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		return writtenBytes, err
	}
	var total int64
	for _, segment := range c.segments {
		count, err := writer.Write(segment.sliceBytes(c.offset, c.Length))
		total += int64(count)
		if err != nil {
			if c.shared != nil {
				c.shared.hasFailedWrite.Store(true)
			}
			return total, err
		}
	}
	return total, nil
}

// Close releases the response's memory and spool space. A second call does nothing.
func (c *Content) Close() {
	if c.reservedBytes > 0 {
		c.gateway.responseMemory.release(c.reservedBytes)
	}
	if c.shared != nil {
		c.gateway.releaseResponse(c.shared)
	}
	c.segments, c.shared, c.reservedBytes = nil, nil, 0
}

// Stat returns a file's size. It does not check that a holder is reachable.
func (g *Gateway) Stat(ctx context.Context, sha256 [32]byte) (size int64, err error) {
	resolved, err := g.resolveFile(ctx, sha256)
	if err != nil {
		return 0, err
	}
	return resolved.file.size, nil
}

// Read returns length bytes of a file from offset, all verified. A length of -1, or one that passes the end of the
// file, reads to the end.
func (g *Gateway) Read(ctx context.Context, sha256 [32]byte, offset, length int64) (*Content, error) {
	startedAt := time.Now()
	content, err := g.readContent(ctx, sha256, offset, length, originClient)
	if err != nil {
		g.metrics.readFailures.WithLabelValues(classifyFailure(ctx, err)).Inc()
		return nil, err
	}
	g.metrics.readBytes.Add(float64(content.Length))
	if content.CacheHit {
		g.metrics.readHits.Inc()
	} else {
		g.metrics.readMisses.Inc()
		g.metrics.missSeconds.Observe(time.Since(startedAt).Seconds())
	}
	return content, nil
}

func (g *Gateway) readContent(ctx context.Context, sha256 [32]byte, offset, length int64, origin readOrigin) (*Content, error) {
	resolved, err := g.resolveFile(ctx, sha256)
	if err != nil {
		return nil, err
	}
	file := resolved.file
	if offset < 0 || offset > file.size || length < -1 {
		return nil, fmt.Errorf("%w: offset %d and length %d in a file of %d bytes", ErrInvalidRange, offset, length, file.size)
	}
	if length == -1 || length > file.size-offset {
		length = file.size - offset
	}
	content := &Content{FileSize: file.size, Length: length, gateway: g, offset: offset, origin: origin}
	if (length == 0 && file.size > 0) || (resolved.isConfirmed && g.readCachedSegments(file, content)) {
		content.CacheHit = true
		return content, nil
	}

	if resolved.isConfirmed {
		file.refreshIfOld()
	}
	startedAt := time.Now()
	err = g.fetchContent(ctx, resolved, sha256, content)
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		err = g.retryFetch(ctx, file, sha256, content, err, time.Since(startedAt) < quickFailureTime)
	}
	if err != nil {
		return nil, err
	}
	return content, nil
}

// retryFetch follows a fetch from the location failed, which returned err. It ends with the holders of a current
// location or of a search of all peers, so no stale location hides a holder. Each reader repeats the lookup itself: a
// "not found" inside a shared fetch could predate a later reader.
func (g *Gateway) retryFetch(ctx context.Context, failed *location, sha256 [32]byte, content *Content, err error, isQuickFailure bool) error {
	for _, mode := range []lookupMode{lookupFresh, lookupPeers} {
		fresh, lookupErr := failed.shard.lookUpFile(ctx, lookupKey{failed.id, mode})
		switch {
		case errors.Is(lookupErr, ErrNotFound):
			return lookupErr
		case lookupErr != nil:
			return err
		case hasNewHolders(fresh.file, failed) || (isQuickFailure && syncutil.Sleep(ctx, retryDelay)):
			err = g.fetchContent(ctx, fresh, sha256, content)
		}
		mayBeStale := fresh.file.isFromCatalog && !fresh.isConfirmed
		if !mayBeStale || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			break
		}
		failed = fresh.file
	}
	return err
}

func hasNewHolders(fresh, old *location) bool {
	return fresh.volumeID != old.volumeID || fresh.generation != old.generation ||
		slices.ContainsFunc(fresh.holders, func(peerID uint64) bool { return !slices.Contains(old.holders, peerID) })
}

// readCachedSegments completes content if the cache has all of it.
func (g *Gateway) readCachedSegments(file *location, content *Content) bool {
	if content.Length > maxBufferedBytes {
		return false
	}
	segments, pinnedBytes := content.inlineSegments[:0], int64(0)
	for rest := coverBytes(content.offset, content.Length); rest.first < rest.end; {
		chunks := rest.getPrefix(segmentChunks)
		rest.first = chunks.end
		cached := g.cache.getSegment(file, chunks)
		if cached == nil || (content.Length == file.size && !cached.isHashed.Load()) {
			return false
		}
		segments = append(segments, cached)
		pinnedBytes += int64(len(cached.data))
	}
	// A slow client keeps segments alive after their eviction. One chunk is no more than its connection costs anyway.
	if pinnedBytes > crypt.ChunkSize {
		if !g.responseMemory.tryAcquire(pinnedBytes) {
			return false
		}
		content.reservedBytes = pinnedBytes
	}
	content.segments = segments
	return true
}

// fetchContent completes content from a response that equal reads share.
func (g *Gateway) fetchContent(ctx context.Context, resolved resolution, sha256 [32]byte, content *Content) error {
	file := resolved.file
	key := responseKey{sha256, content.offset, content.Length, file.volumeID, file.generation, hashHolders(file.holders), resolved.isConfirmed, content.origin}
	shared, err := g.awaitResponse(ctx, file, key)
	if err != nil {
		return err
	}
	content.shared, content.segments, content.CacheHit = shared, shared.segments, !shared.hasFetched.Load()
	return nil
}
