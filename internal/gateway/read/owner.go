package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxOwnerAttempts allows for the next owner after the first one's failure.
	maxOwnerAttempts = 2
	// maxForwardedDeadline keeps a deadline within its field.
	maxForwardedDeadline = time.Hour
)

// findOwner returns the gateway to ask for a request within one block, or nil if this one must load it.
func (r *Reader) findOwner(file *File, request *Request) link.Caller {
	if r.GetOwner == nil || request.IsForwarded || request.skipsOwner {
		return nil
	}
	return r.GetOwner(owner.ComputeKey(file.SHA256, request.Offset))
}

func encodeRequest(file *File, request *Request) *wire.ReadSegmentRequest {
	message := &wire.ReadSegmentRequest{
		Sha256: file.SHA256[:], Offset: request.Offset, Length: request.Length, IsContinuation: request.IsContinuation, MayDrop: request.MayDrop,
		ReadDeadlineMs: int32(min(max(time.Until(request.Deadline), -time.Second), maxForwardedDeadline).Milliseconds()) | 1,
	}
	if request.IsBulk {
		message.Kind = wire.ReadSegmentRequest_KIND_BULK
	} else if request.IsPlayer {
		message.Kind = wire.ReadSegmentRequest_KIND_PLAYER
	}
	return message
}

// askOwner returns the whole chunks of a request, or for a player a prefix of them. Both results are nil if this
// gateway must ask the holders.
func (r *Reader) askOwner(ctx context.Context, file *File, request *Request) (*cache.Buffer, error) {
	for range maxOwnerAttempts {
		caller := r.findOwner(file, request)
		if caller == nil {
			break
		}
		message := encodeRequest(file, request)
		// A player's read-ahead needs one gateway that keeps what it has fetched.
		if !request.IsPlayer {
			r.permitTriage(file, request, message)
		}
		response, data, err := wire.ReadSegment.CallWithPayload(ctx, caller, message, nil)
		length := int64(len(data))
		switch {
		case err == nil && response.IsDeclined:
			return nil, nil
		case err == nil && response.RedirectUrl != "":
			return nil, &redirect.Error{PublicURL: response.RedirectUrl}
		case err == nil && (length == request.Length || request.IsPlayer && length > 0 && length < request.Length):
			r.ForwardedBytes.Add(float64(length))
			if response.IsHashed {
				file.IsHashed.Store(true)
			}
			buffer := cache.NewBuffer(crypt.CoverBytes(request.Offset, length), data)
			if response.IsPopular {
				r.keepInMemory(file, buffer)
			}
			return buffer, nil
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: %w", fetch.ErrUnavailable, ctx.Err())
		case link.GetCode(err) == link.CodeFull:
			return nil, admission.ErrDropped
		case !link.IsTransportError(err) && link.GetCode(err) != link.CodeUnavailable:
			return nil, nil
		}
	}
	return nil, nil
}

// ServeSegment answers another gateway's request for a range that lies within the file and one block.
func (r *Reader) ServeSegment(ctx context.Context, file File, message *wire.ReadSegmentRequest) (_ *wire.ReadSegmentResponse, payload link.BorrowedPayload, _ error) {
	request := Request{
		Offset: message.Offset, Length: message.Length, IsForwarded: true, IsPlayer: message.Kind == wire.ReadSegmentRequest_KIND_PLAYER,
		Terms: fetch.Terms{IsBulk: message.Kind == wire.ReadSegmentRequest_KIND_BULK, IsContinuation: message.IsContinuation, MayDrop: message.MayDrop},
	}
	request.Deadline = time.Now().Add(time.Duration(message.ReadDeadlineMs) * time.Millisecond)
	if message.Kind == wire.ReadSegmentRequest_KIND_READ_AHEAD {
		r.startReadAhead(file, request)
		return nil, payload, nil
	}
	if message.Kind == wire.ReadSegmentRequest_KIND_CACHE_QUERY {
		return &wire.ReadSegmentResponse{IsCached: r.containsChunks(&file, crypt.CoverBytes(request.Offset, request.Length))}, payload, nil
	}
	content, err := r.buildContent(ctx, file, request, nil)
	if errors.Is(err, admission.ErrDropped) {
		return nil, payload, link.Errorf(link.CodeFull, "%w", err)
	} else if err != nil {
		return nil, payload, link.Errorf(link.CodeAborted, "%w", err)
	}
	if url := r.offerRedirect(&file, message); url != "" {
		content.Close()
		return &wire.ReadSegmentResponse{RedirectUrl: url}, payload, nil
	}
	// A forwarded request has all its pieces in memory.
	for _, p := range content.pieces {
		payload.Parts = append(payload.Parts, p.buffer.SliceBytes(content.Offset, content.Length))
	}
	payload.Release = content.Close
	return &wire.ReadSegmentResponse{IsHashed: content.Length == file.Size}, payload, nil
}
