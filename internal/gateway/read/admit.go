package read

import (
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// TryLocations calls read with each location of a file, until that succeeds or no other location can be found.
type TryLocations func(ctx context.Context, read func(File) error) error

// Read admits a client's request for a range that lies within the file, and returns the verified bytes. This is the only
// admission of a read: the owners of its blocks only drop it if this gateway permits that.
func (r *Reader) Read(ctx context.Context, file File, request Request, tryLocations TryLocations) (content *Content, err error) {
	request.IsBulk = !request.IsPlayer && file.Size > MaxBufferedBytes && request.Length >= minBulkBytes
	request.IsContinuation = (request.IsBulk || request.IsPlayer) && request.Offset > 0
	needed := request
	if request.IsPlayer {
		needed.Length = selectPlayerLength(&needed)
		needed.Length = getFirstPlayerLength(&needed)
	}
	permit := r.Admission.NewPermit(needed.Length)
	class, err := r.admitRequest(ctx, &file, &needed, &permit)
	if err == nil {
		loadCtx := ctx
		if !class.IsHit() {
			var cancel func()
			loadCtx, cancel = permit.DropWhenLate(ctx)
			defer cancel()
			request.MayDrop = permit.MayDropEarly()
		}
		request.Deadline = permit.GetFetchDeadline()
		err = tryLocations(loadCtx, func(current File) (err error) {
			content, err = r.buildContent(loadCtx, current, request, &permit)
			return err
		})
		if cause := context.Cause(loadCtx); err != nil && errors.Is(cause, admission.ErrOverloaded) {
			err = cause
		} else if errors.Is(err, admission.ErrDropped) {
			permit.RecordEarlyDrop()
		}
	}
	_, isRedirected := errors.AsType[*redirect.Error](err)
	if permit.Finish(err == nil || isRedirected); err != nil {
		permit.Close()
		return nil, err
	}
	// A segment that the disk damages is loaded again after the response has begun.
	content.RedirectProfile = ""
	return content, nil
}

// admitRequest takes the part of a request that its response must have.
func (r *Reader) admitRequest(ctx context.Context, file *File, request *Request, permit *admission.Permit) (class admission.Class, err error) {
	if class = admission.ClassRead; request.IsBulk {
		class = admission.ClassDownload
	} else if !request.IsPlayer {
		err = permit.JoinBurst(ctx)
	}
	if err == nil {
		if r.isInMemory(file, request) {
			class = admission.ClassMemoryHit
		} else if r.isCached(ctx, file, request, class) {
			class = admission.ClassHit
		}
		err = permit.Admit(ctx, class, request.IsContinuation)
	}
	if err != nil && !errors.Is(err, admission.ErrOverloaded) {
		err = fmt.Errorf("%w: %w", fetch.ErrUnavailable, err)
	}
	return class, err
}

func (r *Reader) isInMemory(file *File, request *Request) bool {
	for segment := range crypt.CoverBytes(request.Offset, request.Length).SplitAt(cache.SegmentChunks) {
		if !r.Memory.Contains(file.ID, file.Size, segment) {
			return false
		}
	}
	return true
}

// isCached reports whether this gateway has a range, or, while class is at its limit, the owners have it. The first
// and the last block stand for those between them.
func (r *Reader) isCached(ctx context.Context, file *File, request *Request, class admission.Class) bool {
	chunks := crypt.CoverBytes(request.Offset, request.Length)
	for block := range chunks.SplitAt(blockChunks) {
		if block.First != chunks.First && block.End != chunks.End || r.containsChunks(file, block) {
			continue
		}
		query := Request{Offset: block.GetPlainOffset(), Length: block.GetPlainLength(file.Size)}
		if r.GetOwner == nil || !r.Admission.IsFull(class) || !r.queryOwnerCache(ctx, file, &query) {
			return false
		}
	}
	return true
}

// containsChunks counts as no access to the caches.
func (r *Reader) containsChunks(file *File, chunks crypt.ChunkRange) bool {
	for segment := range chunks.SplitAt(cache.SegmentChunks) {
		if !r.Memory.Contains(file.ID, file.Size, segment) && !r.Disk.Contains(cache.GetKey(file.ID, segment)) {
			return false
		}
	}
	return true
}
