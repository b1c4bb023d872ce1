// Package gateway connects the read, upload and copy paths, and implements deletes by hash.
//
// Invariants:
//   - No byte leaves the package before every byte of its response is verified.
//   - Each read establishes for itself, through package locate, that the file exists. Only then may it use cached bytes or
//     join a fetch, so neither can reveal a deleted file.
//   - A read fails for lack of holders only after a current location has failed, or every online peer was asked.
//   - A delete by hash succeeds only after every gateway that may be running has confirmed it.
//
// All methods of Gateway are safe for concurrent use.
package gateway

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Errors for errors.Is. The returned errors wrap them and name the cause.
var (
	// ErrNotFound means that the catalog's current state has no such file.
	ErrNotFound = locate.ErrNotFound
	// ErrUnavailable means that the catalog or the file's holders are unreachable.
	ErrUnavailable = fetch.ErrUnavailable
	// ErrRefused means that an upload has stored nothing.
	ErrRefused = upload.ErrRefused
	// ErrOutcomeUnknown means that an upload is not acknowledged, but may be committed.
	ErrOutcomeUnknown = upload.ErrOutcomeUnknown
	// ErrTooLarge means that an upload exceeds Config.MaxFileBytes.
	ErrTooLarge = upload.ErrTooLarge
	// ErrReferenced means that a delete by hash found names that refer to the file.
	ErrReferenced = errors.New("file is referenced")
	// ErrDeletePending means that a delete is committed, but a gateway has not confirmed it and may still serve the file.
	ErrDeletePending = errors.New("the file is deleted, but a gateway may still serve it")
	// ErrOverloaded means that the gateway's CPU or disk, or the peers' links, have no capacity left for the request.
	ErrOverloaded = fetch.ErrOverloaded
	// ErrIncompleteBody means that an upload's body failed or differed from its declared length.
	ErrIncompleteBody = upload.ErrIncompleteBody
	// ErrStoredByEarlierAttempt means that an upload with the same request key was committed, and its file was deleted since.
	ErrStoredByEarlierAttempt = upload.ErrStoredByEarlierAttempt
	// ErrTakenDown means that the content is blocked by a takedown.
	ErrTakenDown = upload.ErrTakenDown
	// ErrInvalidRange means that a read's offset lies outside the file.
	ErrInvalidRange = errors.New("invalid range")
)

// Peers reaches peers and reports their presence. *hub.Hub implements it.
type Peers interface {
	health.Peers
	locate.Peers
}

// Cluster reaches the coordinators. *clusterclient.Client implements it.
type Cluster interface {
	locate.Cluster
	WaitForDirectory(ctx context.Context) (*wire.Directory, error)
}

// Config configures a Gateway.
type Config struct {
	Key     crypt.Key
	Peers   Peers
	Cluster Cluster
	// Address is this gateway's address in the directory, and GetGateway returns a caller for another's.
	Address string
	// Resources are those with which this process registers at Address.
	Resources  *wire.GatewayResources
	GetGateway func(address string) link.Caller
	// SpoolDirectory holds the bodies of large uploads. New removes the spool files that it finds there.
	SpoolDirectory string
	// CacheDirectory holds the disk cache and large responses. It is on the same disk as SpoolDirectory.
	CacheDirectory string
	// CacheBytes bounds the segments and locations in memory, and DiskCacheBytes the cached segments on disk.
	// Zero disables each.
	CacheBytes, DiskCacheBytes int64
	// LocationIndexBytes is locate.Config.IndexBytes.
	LocationIndexBytes int64
	// RepairBufferBytes is the share of the memory budget for the bytes of repairs in transit.
	RepairBufferBytes int64
	// GetCacheOwner, if not nil, partitions the gateways' caches. It returns the gateway that owns the block with a
	// key, or nil for this one.
	GetCacheOwner func(key uint64) link.Caller
	// OfferRedirect is read.Config.OfferRedirect.
	OfferRedirect func(profile string) string
	// MaxFileBytes is the size of the largest upload. Zero means DefaultMaxFileBytes.
	MaxFileBytes int64
	// Metrics and Logger may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
	// SizeScale, from 0 to 1, gives each read the deadline of one with its length divided by SizeScale; 0 selects 1.
	// Set it only in measurements with scaled files and uplinks, whose reads would otherwise all be due after about 1 s
	// and miss more often; see journal/scale.md.
	SizeScale float64
}

// DefaultMaxFileBytes is the default of Config.MaxFileBytes.
const DefaultMaxFileBytes = 16 << 30

// Upload is a received body. The caller closes it.
type Upload = upload.Upload

// CopyStateLost is the state of a copy that fails CheckCopies.
const CopyStateLost = upload.CopyStateLost
