package health

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// copyWindowBytes bounds the background reads that wait at one peer. Each counts as at least minCopyReadBytes, so
	// that they leave most of the link's request slots to clients.
	copyWindowBytes  = 4 * wire.PartSize
	minCopyReadBytes = 32 << 10
	// copyBacklogBytes bounds the parts that wait for one destination. A part whose read takes longer than
	// copyReservationTimeout does not count until it has arrived, so that a slow source keeps no other from the destination.
	copyBacklogBytes       = 6 * wire.PartSize
	copyReservationTimeout = time.Second
	copyBacklogInterval    = 20 * time.Millisecond
	// A source is slow for slowSourceRetention after a background read has taken slowReadTime.
	slowReadTime        = time.Minute
	slowSourceRetention = time.Hour
)

// AcquireCopyWindow waits until a background read of length bytes of a file may be sent to the peer. The caller must call release.
func (p *Peer) AcquireCopyWindow(ctx context.Context, length int64, file *FileProgress) (release func(), err error) {
	weight := length
	if !p.SourcePace.isFast() {
		weight *= copyWindowBytes / wire.PartSize // One part fills the window.
	}
	return p.copyWindow.Acquire(ctx, min(max(weight, minCopyReadBytes), copyWindowBytes), file)
}

// IsSendingUrgentCopies reports whether files at risk have the peer's window, or wait for it.
func (p *Peer) IsSendingUrgentCopies() bool { return p.copyWindow.HasUrgentParts() }

// CopyReservation is one part's share of a destination's backlog. Its methods are for one goroutine, and do nothing on nil.
type CopyReservation struct {
	backlog *atomic.Int64
	length  int64
	// expiry is nil once the part has been read.
	expiry *time.Timer
}

const (
	// sizeClassCount covers the default limit of a file's size.
	sizeClassCount = 16
	// rankCount has each size class for each urgency.
	rankCount = int(copyUrgencyCount) * sizeClassCount
)

// FileProgress is shared by the parts of one file that is being copied.
type FileProgress struct {
	urgency  CopyUrgency
	sequence uint64
	// rank grows with the logarithm of the file's size, and is lower for every more urgent file.
	rank           int
	hasBegun       atomic.Bool
	remainingBytes atomic.Int64
}

// NewFileProgress returns the progress of a file that has not begun.
func NewFileProgress(sealedSize int64, urgency CopyUrgency) *FileProgress {
	sizeClass := min(bits.Len64(uint64((sealedSize+wire.PartSize-1)/wire.PartSize)), sizeClassCount-1)
	file := &FileProgress{urgency: urgency, sequence: fileSequence.Add(1), rank: int(urgency)*sizeClassCount + sizeClass}
	file.remainingBytes.Store(sealedSize)
	return file
}

// AddProgress notes bytes that need not be read any more.
func (f *FileProgress) AddProgress(length int64) { f.remainingBytes.Add(-length) }

// hasPrecedingWaiter reports whether a part waits whose file ranks below rank.
func (p *Peer) hasPrecedingWaiter(rank int) bool {
	for lowerRank := range rank {
		if p.waiterCounts[lowerRank].Load() > 0 {
			return true
		}
	}
	return false
}

// ReserveCopyBacklog waits until a part of length bytes may be read from source for the peer. The caller must call Release.
// Last copies precede all others. A slow peer gets urgent files first, then smaller ones, and one file of each rank at a time, because each partial write
// that waits must be refreshed.
func (p *Peer) ReserveCopyBacklog(ctx context.Context, source *Peer, length int64, file *FileProgress) (*CopyReservation, error) {
	continuationCount, isContinuation := &p.continuationCounts[file.rank], false
	p.waiterCounts[file.rank].Add(1)
	defer func() {
		if p.waiterCounts[file.rank].Add(-1); isContinuation {
			continuationCount.Add(-1)
		}
	}()
	for {
		if !isContinuation && file.hasBegun.Load() {
			isContinuation = true
			continuationCount.Add(1)
		}
		backlog, limit := p.copyBacklog.Load(), int64(copyBacklogBytes)
		if !p.DestinationPace.isFast() {
			limit = wire.PartSize / 2 // One part exceeds it.
		}
		if p.DestinationPace.IsSlow() && (p.hasPrecedingWaiter(file.rank) || !isContinuation && continuationCount.Load() > 0) ||
			file.urgency != CopyLast && p.hasPrecedingWaiter(sizeClassCount) {
			limit = 0
		}
		if backlog < limit && p.copyBacklog.CompareAndSwap(backlog, backlog+length) {
			file.hasBegun.Store(true)
			timeout := copyReservationTimeout
			if source.SourcePace.IsSlow() {
				timeout = 0
			}
			return &CopyReservation{&p.copyBacklog, length, time.AfterFunc(timeout, func() { p.copyBacklog.Add(-length) })}, nil
		}
		if backlog >= limit && !syncutil.Sleep(ctx, copyBacklogInterval) {
			return nil, ctx.Err()
		}
	}
}

// AddCopyBacklog counts a part that has been read without a reservation at the peer. The caller must call Release.
func (p *Peer) AddCopyBacklog(length int64) *CopyReservation {
	p.copyBacklog.Add(length)
	return &CopyReservation{backlog: &p.copyBacklog, length: length}
}

// Confirm makes the part count until Release. It is called when the read has ended.
func (r *CopyReservation) Confirm() {
	if r == nil || r.expiry == nil {
		return
	}
	if !r.expiry.Stop() {
		r.backlog.Add(r.length)
	}
	r.expiry = nil
}

// Release ends the reservation. A further call does nothing.
func (r *CopyReservation) Release() {
	if r.Confirm(); r != nil {
		r.backlog.Add(-r.length)
		r.length = 0
	}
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
