package health

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// writeWindowBytes is what a gateway has in flight to one peer. Further writes wait in arrival order, so that a
	// saturated downlink finishes some files instead of advancing all.
	writeWindowBytes = WriteWindowParts * wire.PartSize
	// WriteWindowParts is that window in parts.
	WriteWindowParts = 4
	// A peer is backlogged while the writes that wait for its window need more than maxBacklogSeconds.
	maxBacklogSeconds = 1
	// downlinkFactor is the assumed ratio of a downlink to its uplink.
	downlinkFactor = 8
)

type writeState struct {
	window      writeWindow
	meter       rateMeter
	queuedBytes int64
	// progressAt is when a write last finished, or the first of the queued ones began.
	progressAt time.Time
}

// CallWrite is GuardCall for a call that sends length bytes. timeout starts once the peer's window admits them.
func (p *Peer) CallWrite(ctx context.Context, length int64, timeout time.Duration, call func(context.Context, link.Caller) error) error {
	return p.RunWrite(ctx, length, nil, func() error { return p.GuardCall(ctx, timeout, call) })
}

// RunWrite calls write once the peer's window admits length bytes. file is nil unless they are a part of a file.
func (p *Peer) RunWrite(ctx context.Context, length int64, file *FileWrite, write func() error) (err error) {
	p.mutex.Lock()
	if p.writes.queuedBytes += length; p.writes.queuedBytes == length {
		p.writes.progressAt = time.Now()
	}
	isWaiting := p.writes.queuedBytes > writeWindowBytes
	p.mutex.Unlock()
	if isWaiting {
		p.table.latePeers.addPeer(p)
	}
	if err = p.writes.window.acquireBytes(ctx, length, file); err == nil {
		err = write()
		p.writes.window.releaseBytes(length)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writes.queuedBytes -= length; err == nil {
		now := time.Now()
		p.writes.meter.addSample(now, capacitySampleLifetime, float64(length), now.Sub(p.writes.progressAt).Seconds())
		p.writes.progressAt = now
	}
	return err
}

// IsAcceptingWrites reports whether writes to the peer are in progress, and one has finished within timeout.
func (p *Peer) IsAcceptingWrites(now time.Time, timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.writes.queuedBytes > 0 && now.Sub(p.writes.progressAt) < timeout
}

func (p *Peer) isBacklogged(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate := p.writes.meter.getRate(now, capacitySampleLifetime, downlinkFactor*defaultBytesPerSecond)
	return float64(p.writes.queuedBytes-writeWindowBytes) > maxBacklogSeconds*rate
}
