// Package fetch reads a range of a file from all of its holders at once.
//
// Each holder has a short window of requests and gets further chunks as it delivers, so the holders share a range in
// proportion to the uplink that they have free. A chunk that is late is requested again from the holder that can
// deliver it first. Every chunk is authenticated before it is reported. journal/fetch-scheduler.md has the measurements.
package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Errors for errors.Is.
var (
	ErrUnavailable = errors.New("unavailable")
	ErrOverloaded  = admission.ErrOverloaded
	ErrCorruptCopy = link.Errorf(link.CodeCorrupt, "the copy failed verification")
)

// File says where a file is. Only DamagedHolders changes.
type File struct {
	ID                   crypt.FileID
	Size                 int64
	VolumeID, Generation uint64
	// The first RecordedCount holders are on record as having the file.
	Holders       []uint64
	RecordedCount int
	// StableHolders has a bit for each holder that reads avoid while others can serve.
	StableHolders uint64
	// DamagedHolders has a bit for each holder whose copy was missing or corrupt.
	DamagedHolders atomic.Uint64
	// IsFromCatalog is false for a location that peers reported.
	IsFromCatalog bool
	// Source, if not nil, is polled while every holder is suspect, or better ones may be missing. The fetch continues at a successor, which has new holders.
	Source interface{ FindSuccessor() *File }
}

// Sink receives a range. Its methods are called on the goroutine of Fetch.
type Sink interface {
	// GetBuffer returns the destination of a chunk, which has the chunk's exact length.
	GetBuffer(chunkIndex int64) []byte
	// FinishChunk reports that a chunk's buffer has authenticated plaintext.
	FinishChunk(chunkIndex int64)
}

// Terms say how a range competes for the holders' uplinks.
type Terms struct {
	// Deadline orders the requests. A range that is late continues.
	Deadline time.Time
	// IsBulk marks a part of a long download, which yields to other reads.
	IsBulk bool
	// IsContinuation marks a later part of a transfer, whose failure would waste the parts before it.
	IsContinuation bool
	// MayDrop lets the fetch fail with admission.ErrDropped if the queues at its holders would make it late.
	MayDrop bool
}

// Range is the argument of Fetch.
type Range struct {
	Terms
	File   *File
	Cipher *crypt.FileCipher
	Chunks crypt.ChunkRange
	// IsReadAhead puts the range before recent photos, because a player's next request will wait for it.
	IsReadAhead bool
	// IsNeeded, if not nil, selects some of Chunks.
	IsNeeded func(chunkIndex int64) bool
	Sink     Sink
	// OnCapacity, if not nil, first receives the total uplink of the usable holders, in bytes per second.
	OnCapacity func(capacity float64)
}

// Metrics are the counters of a Fetcher.
type Metrics struct {
	Successes, Failures, Cancellations, Bytes, LatencyHedges, StallHedges prometheus.Counter
}

// Fetcher is safe for concurrent use once its exported fields are set.
type Fetcher struct {
	Peers          health.Peers
	Health         *health.Table
	StartGoroutine func(func())
	// ReportDamage receives the first error for which IsDamaged holds, of each recorded holder of a File.
	ReportDamage func(file *File, peerID uint64, err error)
	Metrics      Metrics

	// hedgeDebt is the bytes of hedges that later fetches have not yet earned.
	hedgeDebt atomic.Int64
	stalls    stallBudget
}

// Fetch passes every needed chunk to the sink, or fails with ErrUnavailable or admission.ErrDropped.
func (f *Fetcher) Fetch(ctx context.Context, target Range) error {
	t := newTransfer(f, target)
	if t.refreshHolders(t.startedAt); target.OnCapacity != nil {
		target.OnCapacity(t.sumCapacity())
	}
	if t.MayDrop && t.isPredictedLate(t.startedAt) {
		return admission.ErrDropped
	}
	return t.run(ctx)
}

// IsDamaged reports whether a read's error means that the peer's copy is missing or corrupt.
func IsDamaged(err error) bool {
	code := link.GetCode(err)
	return code == link.CodeNotFound || code == link.CodeCorrupt
}
