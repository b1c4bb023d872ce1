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
	if err = r.admitRequest(ctx, &file, &needed, &permit); err == nil {
		request.Deadline, request.MayDrop = permit.GetFetchDeadline(), permit.MayDrop()
		load := func(current File) (err error) {
			content, err = r.buildContent(ctx, current, request, &permit)
			return err
		}
		if err = tryLocations(ctx, load); errors.Is(err, admission.ErrDropped) {
			if isRefused, deadline := permit.ConfirmDrop(); !isRefused {
				request.Deadline, request.MayDrop = deadline, false
				err = tryLocations(ctx, load)
			}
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
func (r *Reader) admitRequest(ctx context.Context, file *File, request *Request, permit *admission.Permit) (err error) {
	class := admission.ClassRead
	if request.IsBulk {
		class = admission.ClassDownload
	} else if !request.IsPlayer {
		err = permit.JoinBurst(ctx)
	}
	if err == nil {
		if r.isInMemory(file, request) {
			class = admission.ClassMemoryHit
		} else if r.isCached(file, request) {
			class = admission.ClassHit
		}
		err = permit.Admit(ctx, class, request.IsContinuation)
	}
	if err != nil && !errors.Is(err, admission.ErrOverloaded) {
		err = fmt.Errorf("%w: %w", fetch.ErrUnavailable, err)
	}
	return err
}

// IsFileInMemory reports whether a read of all of file needs no I/O. It counts as no access to the cache.
func (r *Reader) IsFileInMemory(file File) bool {
	return r.isInMemory(&file, &Request{Length: file.Size})
}

func (r *Reader) isInMemory(file *File, request *Request) bool {
	for segment := range crypt.CoverBytes(request.Offset, request.Length).SplitAt(cache.SegmentChunks) {
		if !r.Memory.Contains(file.ID, file.Size, segment) {
			return false
		}
	}
	return true
}

// isCached reports whether this gateway has a range. The first and the last block stand for those between them.
func (r *Reader) isCached(file *File, request *Request) bool {
	chunks := crypt.CoverBytes(request.Offset, request.Length)
	for block := range chunks.SplitAt(blockChunks) {
		if (block.First == chunks.First || block.End == chunks.End) && !r.containsChunks(file, block) {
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
