package read

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// A response that goes to the disk loads windowPartCount parts of partChunks at a time.
const (
	partChunks      = 32
	windowPartCount = 4
)

const (
	// A segment that the disk damaged after the header was sent is requested every reloadInterval, for reloadTimeout.
	reloadInterval = 500 * time.Millisecond
	reloadTimeout  = 20 * time.Second
)

// part is a load in a response's window.
type part struct {
	done   chan struct{}
	pieces []piece
	err    error
	// reservedBytes were taken from pool.
	pool          *semaphore.Weighted
	reservedBytes int64
}

// buildOnDisk verifies the response, and pins each segment on the disk. A whole file is also hashed, unless it consists
// of segments that this process has hashed before.
func (c *Content) buildOnDisk(ctx context.Context) error {
	if c.IsPlayer {
		c.Length, c.IsPlayer = getFirstPlayerLength(&c.Request), false
	}
	r, chunks := c.reader, crypt.CoverBytes(c.Offset, c.Length).ExtendTo(cache.SegmentChunks, c.FileSize)
	if err := c.checkSpace(chunks); err != nil {
		return err
	}
	c.cipher = r.Key.NewFileCipher(c.file.ID, c.FileSize)
	if c.Length < c.FileSize {
		return c.pinRange(ctx, chunks, nil)
	}
	digest := sha256.New()
	if !r.Disk.IsHashed(c.file.ID, chunks) {
		if err := c.pinRange(ctx, chunks, digest); err != nil {
			return err
		}
		return c.checkHash(digest)
	}
	if err := c.pinRange(ctx, chunks, nil); err != nil || r.Disk.IsHashed(c.file.ID, chunks) {
		return err
	}
	// A segment was damaged or evicted meanwhile, and has been replaced.
	if _, err := c.writePieces(digest, true); err != nil {
		return err
	}
	return c.checkHash(digest)
}

// pinRange appends the pieces of rest, and passes their bytes to digest unless that is nil. It returns only when every load has ended.
func (c *Content) pinRange(ctx context.Context, rest crypt.ChunkRange, digest hash.Hash) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for window := []*part(nil); len(window) > 0 || err == nil && rest.First < rest.End; {
		if next := rest.GetPrefix(partChunks); err == nil && rest.First < rest.End && len(window) < windowPartCount {
			// Only a response that holds no window memory waits for it, so responses cannot deadlock.
			pool, err := c.acquireWindowMemory(ctx, next, len(window) == 0)
			if err != nil {
				return err
			}
			if pool != nil {
				rest.First, window = next.End, append(window, c.startPart(ctx, next, pool, digest != nil))
				continue
			}
		}
		oldest := window[0]
		window = window[1:]
		<-oldest.done
		err = cmp.Or(err, oldest.err)
		// The parts after a failure are pinned too, for the retry.
		for _, p := range oldest.pieces {
			if digest != nil {
				digest.Write(p.buffer.Data)
			}
			err = cmp.Or(err, c.keepPiece(p))
		}
		if c.reader.releaseWindowMemory(oldest.pool, oldest.reservedBytes); err != nil {
			cancel()
		}
	}
	return err
}

// checkSpace refuses a response whose missing segments fit neither on the disk nor in memory. It reserves nothing.
func (c *Content) checkSpace(chunks crypt.ChunkRange) error {
	r := c.reader
	excessBytes := r.ResponseMemory.GetUsed() - r.getTransferMemoryLimit()
	for segment := range chunks.SplitAt(cache.SegmentChunks) {
		if !r.Disk.Contains(cache.GetKey(c.file.ID, segment)) {
			excessBytes += cache.SegmentBytes
		}
	}
	if excessBytes <= 0 {
		return nil
	}
	if err := r.Disk.CheckSpace(excessBytes); err != nil {
		return fmt.Errorf("%w: %w", fetch.ErrOverloaded, err)
	}
	return nil
}

// startPart takes over the window memory of chunks. Each part is due when a download at the slowest timely rate needs it.
func (c *Content) startPart(ctx context.Context, chunks crypt.ChunkRange, pool *semaphore.Weighted, needsBytes bool) *part {
	p := &part{done: make(chan struct{}), pool: pool, reservedBytes: chunks.GetPlainLength(c.FileSize)}
	loader := &Content{Request: c.Request, FileSize: c.FileSize, reader: c.reader, file: c.file, cipher: c.cipher}
	laterBytes := max(c.Offset+c.Length-chunks.End*crypt.ChunkSize, 0)
	loader.Deadline = c.Deadline.Add(deadlineBase - c.reader.ComputeDeadline(laterBytes))
	loader.IsContinuation = c.IsContinuation || chunks.GetPlainOffset()-c.Offset >= windowPartCount*partChunks*crypt.ChunkSize
	c.reader.StartGoroutine(func() {
		defer close(p.done)
		if !needsBytes {
			p.pieces, chunks = loader.pinStoredPrefix(chunks)
		}
		loaded, err := loader.appendRange(ctx, nil, chunks)
		if p.err = err; err != nil {
			releaseBuffers(loaded)
			return
		}
		p.pieces = append(p.pieces, loaded...)
	})
	return p
}

// pinStoredPrefix authenticates and pins the first segments of chunks, as far as the disk has them, and returns the rest.
func (c *Content) pinStoredPrefix(chunks crypt.ChunkRange) (pieces []piece, rest crypt.ChunkRange) {
	for segment := range chunks.SplitAt(cache.SegmentChunks) {
		key := cache.GetKey(c.file.ID, segment)
		pin, buffer := c.reader.Disk.GetPinned(key, c.cipher)
		if buffer == nil {
			break
		}
		buffer.Release()
		c.reader.Disk.RecordAccess(key)
		pieces, chunks.First = append(pieces, piece{chunks: segment, pin: pin}), segment.End
	}
	return pieces, chunks
}

// keepPiece moves whole segments from a buffer to the disk. If the disk fails, the rest stays in memory.
func (c *Content) keepPiece(p piece) error {
	if p.buffer == nil {
		c.pieces = append(c.pieces, p)
		return nil
	}
	defer p.buffer.Release()
	c.CacheHit = c.CacheHit && p.source == sourceCache
	for segment := range p.chunks.SplitAt(cache.SegmentChunks) {
		plain := p.buffer.SliceBytes(segment.GetPlainOffset(), cache.SegmentBytes)
		pin, err := c.reader.Disk.Pin(cache.GetKey(c.file.ID, segment), c.cipher, plain, p.cost)
		switch {
		case err == nil:
			c.pieces = append(c.pieces, piece{chunks: segment, pin: pin})
		case c.tryAcquireResponseMemory(cache.SegmentBytes):
			c.pieces = append(c.pieces, piece{chunks: segment, buffer: copySegment(p.buffer, segment)})
		default:
			return fmt.Errorf("%w: store a response of %d bytes: %w", fetch.ErrOverloaded, c.Length, err)
		}
	}
	return nil
}

// readPinned loads a segment again if its pin has ended, or the disk has damaged it since its verification.
func (c *Content) readPinned(p piece) (*cache.Buffer, error) {
	if p.pin != (cache.Pin{}) {
		if buffer := p.pin.ReadChunks(c.cipher, p.chunks); buffer != nil {
			return buffer, nil
		}
	}
	for startedAt := time.Now(); ; {
		c.Terms = fetch.Terms{Deadline: time.Now().Add(deadlineBase), IsContinuation: true}
		pieces, err := c.appendRange(c.reader.Context, nil, p.chunks)
		if err == nil {
			return pieces[0].buffer, nil
		}
		if time.Since(startedAt) > reloadTimeout || !syncutil.Sleep(c.reader.Context, reloadInterval) {
			c.reader.Logger.Error("response aborted: the disk damaged a segment, and no holder returned it", "error", err)
			return nil, err
		}
	}
}
