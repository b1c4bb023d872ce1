package read

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// Content is a verified response. The caller closes it.
type Content struct {
	// Request.Length is the length of the response.
	Request
	FileSize int64
	// CacheHit is true when this gateway had all the bytes.
	CacheHit bool

	reader       *Reader
	file         File
	pieces       []piece
	inlinePieces [2]piece
	// client holds reservedBytes of the response memory, and sendBytes of the send memory.
	client                   fairshare.Client
	reservedBytes, sendBytes int64
	// permit is nil for another gateway's request.
	permit *admission.Permit
	// cipher is set once the response uses the disk.
	cipher *crypt.FileCipher
	// hasFailedWrite keeps the segments on disk for a retry.
	hasFailedWrite bool
}

// source says where bytes came from.
type source uint8

const (
	sourceCache source = iota
	sourceOwner
	sourceHolders
)

// piece is consecutive chunks of a response, which are in buffer or else in pin. One that was sent from the disk has neither.
type piece struct {
	chunks crypt.ChunkRange
	buffer *cache.Buffer
	pin    cache.Pin
	source source
	// cost is the argument of cache.Disk.Pin. It is 0 for bytes that another gateway caches.
	cost float32
}

func releaseBuffers(pieces []piece) {
	for _, p := range pieces {
		if p.buffer != nil {
			p.buffer.Release()
		}
	}
}

func (c *Content) build(ctx context.Context) (err error) {
	if c.Length == 0 && c.FileSize > 0 {
		return nil
	}
	chunks := crypt.CoverBytes(c.Offset, c.Length)
	// A slow client keeps buffers alive after their eviction.
	size := chunks.ExtendTo(cache.SegmentChunks, c.FileSize).GetPlainLength(c.FileSize)
	if c.Length > MaxBufferedBytes || !c.tryAcquireMemory(size) {
		if c.IsForwarded {
			return fmt.Errorf("%w: no response memory is free for %d bytes", fetch.ErrOverloaded, size)
		}
		return c.buildOnDisk(ctx)
	}
	if c.IsPlayer {
		err = c.loadForPlayer(ctx)
	} else {
		c.pieces, err = c.appendRange(ctx, c.pieces, chunks)
	}
	if err != nil {
		return err
	}
	// Reads that share a fetch share its buffers, so the first one hashes them for all.
	isFetched, areBuffersHashed := false, true
	for _, p := range c.pieces {
		c.CacheHit, isFetched = c.CacheHit && p.source == sourceCache, isFetched || p.source == sourceHolders
		areBuffersHashed = areBuffersHashed && p.buffer.IsHashed.Load()
	}
	if c.Length < c.FileSize || areBuffersHashed || !isFetched && (c.file.IsHashed.Load() || c.CacheHit && c.reader.Disk.IsHashed(c.file.ID, chunks)) {
		return nil
	}
	digest := sha256.New()
	for _, p := range c.pieces {
		digest.Write(p.buffer.Data)
	}
	if err := c.checkHash(digest); err != nil {
		return err
	}
	for _, p := range c.pieces {
		p.buffer.IsHashed.Store(true)
	}
	return nil
}

func (c *Content) checkHash(digest hash.Hash) error {
	actual := [32]byte(digest.Sum(nil))
	if c.file.IsHashed.Store(actual == c.file.SHA256); actual == c.file.SHA256 {
		c.reader.Disk.SetHashed(c.file.ID, crypt.CoverBytes(0, c.FileSize))
		return nil
	}
	c.reader.Memory.DropFile(c.file.ID, c.FileSize)
	c.reader.Disk.DropFile(c.file.ID)
	c.reader.Logger.Error("authenticated chunks have the wrong content hash", "file_id", c.file.ID.String())
	return fmt.Errorf("%w: the stored content has SHA-256 %x; expected %x", fetch.ErrUnavailable, actual, c.file.SHA256)
}

// WriteTo writes the whole response to writer. A slow writer pins only the segments that it has not yet taken.
func (c *Content) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	return c.writePieces(writer, false)
}

func (c *Content) writePieces(writer io.Writer, keepsPins bool) (writtenBytes int64, err error) {
	for index, p := range c.pieces {
		count, err := c.writePiece(writer, p)
		if writtenBytes += int64(count); err != nil {
			c.hasFailedWrite = true
			return writtenBytes, err
		}
		if p.pin != (cache.Pin{}) && !keepsPins {
			p.pin.Release(true)
			c.pieces[index].pin = cache.Pin{}
		}
	}
	return writtenBytes, nil
}

// Close releases the response's memory and disk space. A second call does nothing.
func (c *Content) Close() {
	if c.releasePieces(c.hasFailedWrite); c.permit != nil {
		c.permit.Close()
	}
}

// releasePieces keeps the segments on disk for a retry if isUnfinished.
func (c *Content) releasePieces(isUnfinished bool) {
	for _, p := range c.pieces {
		switch {
		case p.pin != (cache.Pin{}):
			p.pin.Release(isUnfinished)
		case p.buffer != nil:
			p.buffer.Release()
		case isUnfinished:
			c.reader.Disk.RenewRetention(cache.GetKey(c.file.ID, p.chunks))
		default:
			c.reader.Disk.EndRetention(cache.GetKey(c.file.ID, p.chunks))
		}
	}
	if c.reservedBytes > 0 {
		c.reader.ResponseMemory.Release(c.client, c.reservedBytes)
	}
	if c.sendBytes > 0 {
		c.reader.SendMemory.Release(c.client, c.sendBytes)
	}
	c.pieces, c.reservedBytes, c.sendBytes = nil, 0, 0
}
