package read

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// cacheQueryTimeout bounds the wait for an owner to say whether it has a range.
	cacheQueryTimeout = 200 * time.Millisecond
	// The hop of a file below minRedirectBytes costs less than a browser's new connection; see journal/redirects.md.
	minRedirectBytes = 256 << 10
)

// queryOwnerCache reports whether another gateway owns a range within one block, and has it.
func (r *Reader) queryOwnerCache(ctx context.Context, file *File, request *Request) bool {
	caller := r.GetOwner(owner.ComputeKey(file.SHA256, request.Offset))
	if caller == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, cacheQueryTimeout)
	defer cancel()
	response, err := wire.ReadSegment.Call(ctx, caller, &wire.ReadSegmentRequest{
		Sha256: file.SHA256[:], Offset: request.Offset, Length: request.Length, Kind: wire.ReadSegmentRequest_KIND_CACHE_QUERY,
	})
	return err == nil && response.IsCached
}

// permitTriage adds what TriageRequest needs to the message for request.
func (r *Reader) permitTriage(file *File, request *Request, message *wire.ReadSegmentRequest) {
	message.FileSize, message.FetchCost = file.Size, computeCost(r.Fetcher.SumCapacity(file.File))
	if request.Length >= minRedirectBytes && file.Size <= owner.BlockBytes {
		message.RedirectProfile = request.RedirectProfile
	}
}

// TriageRequest tells another gateway where to get a range that lies within message.FileSize and one block. The answer
// has no bytes, so it needs no proof that the file exists.
//
// An owner declines a photo that it would not cache, because its fetch would only add a hop. The downloads of a larger
// file overlap, and share their fetches only at the owner.
func (r *Reader) TriageRequest(message *wire.ReadSegmentRequest) *wire.ReadSegmentResponse {
	file := &File{File: &fetch.File{ID: r.Key.ComputeFileID([32]byte(message.Sha256)), Size: message.FileSize}}
	chunks := crypt.CoverBytes(message.Offset, message.Length)
	verdict := &wire.ReadSegmentResponse{IsPopular: r.forwardedPopularity.addRequest(file, message.Offset, popularForwardedCount)}
	switch {
	case verdict.IsPopular:
	case file.Size <= MaxBufferedBytes && !r.isWorthServing(file, chunks, message.FetchCost):
		verdict.IsDeclined = true
		for segment := range chunks.SplitAt(cache.SegmentChunks) {
			r.Disk.RecordAccess(cache.GetKey(file.ID, segment))
		}
	default:
		verdict.RedirectUrl = r.offerRedirect(file, message)
	}
	return verdict
}

// offerRedirect returns wire.ReadSegmentResponse.RedirectUrl. The range must be cached: a client that waited here for
// holders could not be moved to another gateway after a crash.
func (r *Reader) offerRedirect(file *File, message *wire.ReadSegmentRequest) string {
	if message.RedirectProfile == "" || r.OfferRedirect == nil || !r.containsChunks(file, crypt.CoverBytes(message.Offset, message.Length)) {
		return ""
	}
	return r.OfferRedirect(message.RedirectProfile)
}

// isWorthServing reports whether this gateway has some of a range, or would cache it. The memory admits every segment at first.
func (r *Reader) isWorthServing(file *File, chunks crypt.ChunkRange, cost float32) bool {
	for segment := range chunks.SplitAt(cache.SegmentChunks) {
		if r.containsChunks(file, segment) {
			return true
		}
	}
	return !r.Disk.HasCapacity() || r.Disk.WouldAdmit(cache.GetKey(file.ID, chunks), cost)
}

// computeCost returns the weight in the disk cache of a segment whose holders have capacity bytes per second of uplink.
func computeCost(capacity float64) float32 {
	return float32(min(1+scarceCapacity/max(capacity, 1), maxCost))
}
