package health

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// copyWindowBytes bounds the background reads that wait at one peer. Each counts as at least minCopyReadBytes, so
	// that they leave most of the link's request slots to clients.
	copyWindowBytes  = 4 * wire.PartSize
	minCopyReadBytes = 32 << 10
	// A source is slow for slowSourceRetention after a background read has taken slowReadTime.
	slowReadTime        = time.Minute
	slowSourceRetention = time.Hour
)

// AcquireCopyWindow waits until a background read of length bytes may be sent to the peer. The caller must call release.
func (p *Peer) AcquireCopyWindow(ctx context.Context, length int64) (release func(), err error) {
	weight := min(max(length, minCopyReadBytes), copyWindowBytes)
	if err := p.copyWindow.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { p.copyWindow.Release(weight) }, nil
}

// RecordCopyRead notes the duration of a background read, whatever its result.
func (p *Peer) RecordCopyRead(duration time.Duration) {
	if duration >= slowReadTime {
		p.slowUntil.Store(new(time.Now().Add(slowSourceRetention)))
	}
}

// IsSlowSource reports whether a background read of a whole part may time out although the peer is sending it.
func (p *Peer) IsSlowSource() bool {
	until := p.slowUntil.Load()
	return until != nil && time.Now().Before(*until)
}
