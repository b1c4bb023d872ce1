package flowcontrol

import (
	"context"
	"time"
)

// Stream is one snapshot on its way to a Window's address.
type Stream struct {
	// Open is called once fewer than MaxStreamCount other streams are being sent.
	Open func() error
	// ReadChunk returns about the next maxBytes, and whether any remain after them.
	ReadChunk func(maxBytes int) (payload []byte, hasMore bool, err error)
	// SendChunk makes one call.
	SendChunk func(ctx context.Context, payload []byte, isLast bool) error
	// ChunkTimeout and LastChunkTimeout apply to SendChunk.
	ChunkTimeout, LastChunkTimeout time.Duration
}

// SendStream sends each chunk in a turn of its own. The last has at most MaxExemptBytes, and may be empty, so that other
// streams use the link while the receiver installs this one.
func (w *Window) SendStream(ctx context.Context, stream Stream) error {
	select {
	case w.streams <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	lastPayload, err := w.sendChunks(ctx, stream)
	if <-w.streams; err != nil {
		return err
	}
	return w.RunExemptCall(ctx, stream.LastChunkTimeout, func(ctx context.Context) error { return stream.SendChunk(ctx, lastPayload, true) })
}

// sendChunks sends all but the last chunk, which it returns.
func (w *Window) sendChunks(ctx context.Context, stream Stream) (lastPayload []byte, err error) {
	if err := stream.Open(); err != nil {
		return nil, err
	}
	for {
		turn, err := w.WaitForTurn(ctx)
		if err != nil {
			return nil, err
		}
		payload, hasMore, err := stream.ReadChunk(turn.MaxBytes)
		if err != nil || !hasMore && len(payload) <= MaxExemptBytes {
			turn.Cancel()
			return payload, err
		}
		err = turn.RunCall(ctx, len(payload), stream.ChunkTimeout, func(ctx context.Context) error { return stream.SendChunk(ctx, payload, false) })
		if err != nil || !hasMore {
			return nil, err
		}
	}
}
