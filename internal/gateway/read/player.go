package read

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A player's response has at least minPlayerBytes, and up to maxPlayerBytes as far as they need no wait.
	minPlayerBytes = cache.SegmentBytes / 2
	maxPlayerBytes = 2 << 20
	// Each request of a player extends the read-ahead to readAheadBytes past its response, in units of readAheadChunks.
	// The player's own requests so set the pace, and one that stops wastes little.
	readAheadBytes  = 1 << 20
	readAheadChunks = 2 * cache.SegmentChunks
	// readAheadTimeout ends a read-ahead whose holders are too slow for playing.
	readAheadTimeout = 30 * time.Second
)

// selectPlayerLength returns the longest response, which lies in one block and ends at a segment's end.
func selectPlayerLength(request *Request) int64 {
	return min(request.Length, maxPlayerBytes-request.Offset%cache.SegmentBytes, owner.BlockBytes-request.Offset%owner.BlockBytes)
}

// getFirstPlayerLength returns the shortest response. Its end depends only on the chunk of request.Offset, because an
// owner gets that offset rounded down.
func getFirstPlayerLength(request *Request) int64 {
	end := (crypt.CoverBytes(request.Offset, 1).End*crypt.ChunkSize + minPlayerBytes + cache.SegmentBytes - 1) / cache.SegmentBytes * cache.SegmentBytes
	return min(request.Length, end-request.Offset)
}

// loadForPlayer loads a prefix of the range, and shortens the response to it. The block's owner does the read-ahead,
// so a player's requests may arrive at any gateways.
func (c *Content) loadForPlayer(ctx context.Context) (err error) {
	r, file, limit := c.reader, &c.file, c.Offset+c.Length
	forwarded := c.Request
	forwarded.Offset = c.Offset - c.Offset%crypt.ChunkSize
	forwarded.Length = crypt.CoverBytes(c.Offset, c.Length).GetPlainLength(file.Size)
	isPopular := r.popularity.addRequest(file, c.Offset/owner.BlockBytes+1, popularPlayerRequestCount)
	if !isPopular {
		if buffer, err := r.askOwner(ctx, file, &forwarded); buffer != nil {
			c.pieces = append(c.pieces, piece{chunks: buffer.Chunks, buffer: buffer, source: sourceOwner})
			c.Length = min(c.Length, forwarded.Offset+int64(len(buffer.Data))-c.Offset)
			return nil
		} else if err != nil {
			return err
		}
		c.skipsOwner = true
	}
	end := c.Offset + getFirstPlayerLength(&c.Request)
	for end < limit && r.hasSegment(file, crypt.CoverBytes(end, 1)) {
		end = min(end+cache.SegmentBytes, limit)
	}
	c.Length = end - c.Offset
	chunks := crypt.CoverBytes(c.Offset, c.Length)
	c.readAheadFrom(chunks.End)
	if c.pieces, err = c.appendRange(ctx, c.pieces, chunks); err == nil {
		for segment := range chunks.SplitAt(cache.SegmentChunks) {
			r.Disk.EndRetention(cache.GetKey(file.ID, segment))
		}
	}
	return err
}

// hasSegment reports whether the whole segment that has chunks is in memory or on disk.
func (r *Reader) hasSegment(file *File, chunks crypt.ChunkRange) bool {
	if buffer := r.Memory.Get(file.ID, file.Size, chunks.ExtendTo(cache.SegmentChunks, file.Size)); buffer != nil {
		buffer.Release()
		return true
	}
	return r.Disk.Contains(cache.GetKey(file.ID, chunks))
}

// readAheadFrom has the owners load the chunks from firstChunk on. Each unit is due when a player reaches it.
func (c *Content) readAheadFrom(firstChunk int64) {
	r, file := c.reader, &c.file
	end := crypt.CoverBytes(firstChunk*crypt.ChunkSize, readAheadBytes).ExtendTo(readAheadChunks, file.Size).End
	for unit := range (crypt.ChunkRange{First: firstChunk, End: end}).SplitAt(readAheadChunks) {
		deadline := time.Now().Add(r.ComputeDeadline((unit.End - firstChunk + cache.SegmentChunks) * crypt.ChunkSize))
		request := Request{
			Offset: unit.GetPlainOffset(), Length: unit.GetPlainLength(file.Size), Terms: fetch.Terms{Deadline: deadline, IsContinuation: true},
			// A gateway that serves a block in place of its owner also reads it ahead.
			skipsOwner: (c.IsForwarded || c.skipsOwner) && unit.First/blockChunks == c.Offset/owner.BlockBytes,
		}
		caller := r.findOwner(file, &request)
		if caller == nil {
			r.startReadAhead(*file, request)
			continue
		}
		message := encodeRequest(file, &request)
		message.Kind = wire.ReadSegmentRequest_KIND_READ_AHEAD
		r.StartGoroutine(func() {
			ctx, cancel := context.WithTimeout(r.Context, deadlineBase)
			defer cancel()
			_, _ = wire.ReadSegment.Call(ctx, caller, message) // Without it, the player's request only takes longer.
		})
	}
}

// startReadAhead loads the missing segments of a request onto the disk, if memory is free.
func (r *Reader) startReadAhead(file File, request Request) {
	var pieces []piece
	for segment := range crypt.CoverBytes(request.Offset, request.Length).ExtendTo(cache.SegmentChunks, file.Size).SplitAt(cache.SegmentChunks) {
		if !r.hasSegment(&file, segment) {
			pieces = append(pieces, piece{chunks: segment})
		}
	}
	size := int64(len(pieces)) * cache.SegmentBytes
	if size == 0 || !r.tryAcquireTransferMemory(readAheadClient, size) {
		return
	}
	r.StartGoroutine(func() {
		defer r.ResponseMemory.Release(readAheadClient, size)
		ctx, cancel := context.WithTimeout(r.Context, readAheadTimeout)
		defer cancel()
		// The player's own range is planned first.
		if syncutil.Sleep(ctx, time.Millisecond) {
			_ = r.awaitFlights(ctx, r.joinFlights(&file, &request, pieces, true, true), pieces) // The player's request reports a failure.
			releaseBuffers(pieces)
		}
	})
}
