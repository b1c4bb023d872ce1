// Package read turns a located file into a verified response.
//
// A range comes from memory, from the gateway that owns its block, from the disk, or from the holders, in that order.
// No byte leaves the package before every byte of its response is verified. All exported types but Content are safe
// for concurrent use.
package read

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// MaxBufferedBytes is the length of the longest response that is kept in memory while the disk works.
	MaxBufferedBytes = 8 << 20

	deadlineBase    = time.Second
	deadlinePerByte = 2 * time.Microsecond
	// maxDeadline prevents an overflow when Config.SizeScale is small.
	maxDeadline = 365 * 24 * time.Hour
	// A range of minBulkBytes in a file above MaxBufferedBytes is taken for one of a download's many parts.
	minBulkBytes = 4 << 20
)

// File is a located file that the caller has established to exist.
type File struct {
	*fetch.File
	SHA256 [32]byte
	// IsHashed is set once a whole read had the expected SHA-256.
	IsHashed *atomic.Bool
}

// Request is a range within a file.
type Request struct {
	Offset, Length int64
	// IsPlayer permits a shorter response, and starts read-ahead.
	IsPlayer bool
	// IsForwarded marks another gateway's request, which is not passed on, so gateways cannot form a cycle.
	IsForwarded bool
	// RedirectProfile, if not empty, lets Read end with a *redirect.Error.
	RedirectProfile string
	// skipsOwner is set once the owner has failed. Unlike a forwarded request, this one has no other gateway to turn to.
	skipsOwner bool
	// Read derives Terms from the range.
	fetch.Terms
}

// Config is what a Reader depends on.
type Config struct {
	Key     crypt.Key
	Memory  *cache.Memory
	Disk    *cache.Disk
	Fetcher *fetch.Fetcher
	// GetOwner, if not nil, returns the gateway that owns the block with a key, or nil for this one.
	GetOwner func(key uint64) link.Caller
	// OfferRedirect, if not nil, is redirect.Router.Offer.
	OfferRedirect func(profile string) string
	Admission     *admission.Controller
	// Context ends the work that runs through StartGoroutine.
	Context        context.Context
	StartGoroutine func(func())
	// SizeScale divides the length from which a deadline is computed.
	SizeScale                      float64
	CoalescedReads, ForwardedBytes prometheus.Counter
	Logger                         *slog.Logger
}

// Reader builds responses.
type Reader struct {
	Config
	// ResponseMemory bounds the bytes that wait in memory for clients.
	ResponseMemory fairshare.Budget
	// SendMemory bounds those of responses of one chunk, and the segments that are being sent from the disk.
	SendMemory fairshare.Budget
	// WindowMemory bounds the bytes on their way to the disk.
	WindowMemory, photoWindowMemory, cachedWindowMemory *semaphore.Weighted
	// usedWindowBytes counts all three pools.
	usedWindowBytes atomic.Int64
	flights         flightTable
	// popularity counts this gateway's requests, and forwardedPopularity those that it receives as an owner.
	popularity, forwardedPopularity popularityTable
}

// NewReader returns a Reader.
func NewReader(config Config) *Reader {
	return &Reader{
		Config: config, ResponseMemory: fairshare.Budget{Limit: responseMemoryBytes}, SendMemory: fairshare.Budget{Limit: sendMemoryBytes},
		WindowMemory:      semaphore.NewWeighted(windowMemoryBytes),
		photoWindowMemory: semaphore.NewWeighted(photoWindowMemoryBytes), cachedWindowMemory: semaphore.NewWeighted(cachedWindowMemoryBytes),
		flights: flightTable{entries: map[flightKey]*flight{}},
	}
}

// ComputeDeadline returns the time within which a read of length bytes should finish.
func (r *Reader) ComputeDeadline(length int64) time.Duration {
	return time.Duration(min(float64(deadlineBase)+float64(length)/r.SizeScale*float64(deadlinePerByte), float64(maxDeadline)))
}

// buildContent returns the verified bytes of a range that lies within the file. They take over permit.
func (r *Reader) buildContent(ctx context.Context, file File, request Request, permit *admission.Permit) (*Content, error) {
	if request.IsPlayer {
		request.Length = selectPlayerLength(&request)
	}
	c := &Content{FileSize: file.Size, CacheHit: true, reader: r, file: file, Request: request, permit: permit, client: admission.IdentifyClient(ctx)}
	c.pieces = c.inlinePieces[:0]
	if err := c.build(ctx); err != nil {
		c.releasePieces(true)
		return nil, err
	}
	return c, nil
}

// CountFlights returns the number of segments that are being loaded.
func (r *Reader) CountFlights() int64 {
	r.flights.mutex.Lock()
	defer r.flights.mutex.Unlock()
	return int64(len(r.flights.entries))
}
