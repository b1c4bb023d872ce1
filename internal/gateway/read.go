package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/gateway/readmeter"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Content is a verified response. The caller closes it.
type Content = read.Content

// Stat returns a file's size. It does not check that a holder is reachable.
func (g *Gateway) Stat(ctx context.Context, sha256 [32]byte) (size int64, err error) {
	file, err := g.resolveFile(ctx, sha256)
	if err != nil {
		return 0, err
	}
	return file.Size, nil
}

// Read returns length bytes of a file from offset, all verified. A length of -1, or one that passes the end of the
// file, reads to the end.
func (g *Gateway) Read(ctx context.Context, sha256 [32]byte, offset, length int64) (*Content, error) {
	return g.ReadRange(ctx, sha256, offset, length, false)
}

// ReadRange is Read, except that for a media player it may return a non-empty prefix, and reads ahead.
func (g *Gateway) ReadRange(ctx context.Context, sha256 [32]byte, offset, length int64, isPlayer bool) (*Content, error) {
	observation, request := readmeter.GetObservation(ctx), read.Request{Offset: offset, Length: length, IsPlayer: isPlayer}
	request.RedirectProfile = redirect.GetProfile(ctx)
	content, err := g.readContent(ctx, sha256, &request)
	if _, isRedirected := errors.AsType[*redirect.Error](err); isRedirected {
		return nil, err
	} else if err != nil {
		if isPlayer {
			request.Length = min(request.Length, cache.SegmentBytes)
		}
		if ctx.Err() != nil {
			observation.SetLength(max(0, request.Length))
		}
		g.metrics.readFailures.WithLabelValues(classifyFailure(ctx, err)).Inc()
		return nil, err
	}
	observation.SetCacheHit(content.CacheHit)
	g.metrics.servedBytes.Add(float64(content.Length))
	return content, nil
}

func describeFile(file *locate.Location, sha256 [32]byte) read.File {
	return read.File{File: &file.File, SHA256: sha256, IsHashed: &file.IsHashed}
}

// readContent limits request.Length to the file, once that is found.
func (g *Gateway) readContent(ctx context.Context, sha256 [32]byte, request *read.Request) (*Content, error) {
	file, err := g.resolveFile(ctx, sha256)
	if err != nil {
		return nil, err
	}
	if request.Offset < 0 || request.Offset > file.Size || request.Length < -1 {
		return nil, fmt.Errorf("%w: offset %d and length %d in a file of %d bytes", ErrInvalidRange, request.Offset, request.Length, file.Size)
	}
	if request.Length == -1 || request.Length > file.Size-request.Offset {
		request.Length = file.Size - request.Offset
	}
	return g.reader.Read(ctx, describeFile(file, sha256), *request, func(ctx context.Context, readFile func(read.File) error) error {
		return file.ReadWithRetries(ctx, func(current *locate.Location) error { return readFile(describeFile(current, sha256)) })
	})
}

func (g *Gateway) serveSegment(ctx context.Context, request *wire.ReadSegmentRequest) (_ *wire.ReadSegmentResponse, payload link.BorrowedPayload, _ error) {
	if len(request.Sha256) != 32 {
		return nil, payload, link.Errorf(link.CodeInvalid, "sha256 has %d bytes; expected 32", len(request.Sha256))
	}
	// The caller can ask the holders sooner than a starting gateway is confirmed.
	if resolver := g.resolver.Load(); resolver == nil || !resolver.IsFileConfirmed([32]byte(request.Sha256)) {
		return nil, payload, link.Errorf(link.CodeAborted, "gateway %s has not loaded the deletes of the file's shard since its start", g.address)
	}
	var verdict *wire.ReadSegmentResponse
	if request.FileSize > 0 {
		if err := checkSegment(request, request.FileSize); err != nil {
			return nil, payload, err
		}
		if verdict = g.reader.TriageRequest(request); verdict.IsDeclined || verdict.RedirectUrl != "" {
			return verdict, payload, nil
		} else if verdict.IsPopular {
			request.RedirectProfile = ""
		}
	}
	file, err := g.resolveFile(ctx, [32]byte(request.Sha256))
	if err != nil {
		return nil, payload, link.Errorf(link.CodeAborted, "%w", err)
	}
	if err := checkSegment(request, file.Size); err != nil {
		return nil, payload, err
	}
	file.RefreshIfOld(time.Now())
	response, payload, err := g.reader.ServeSegment(ctx, describeFile(file, [32]byte(request.Sha256)), request)
	if response != nil {
		response.IsPopular = verdict.GetIsPopular()
	}
	return response, payload, err
}

func checkSegment(request *wire.ReadSegmentRequest, fileSize int64) error {
	if request.Offset < 0 || request.Length < 0 || request.Length > min(fileSize-request.Offset, owner.BlockBytes) {
		return link.Errorf(link.CodeInvalid, "offset is %d and length %d; expected at most %d bytes within the file's %d",
			request.Offset, request.Length, owner.BlockBytes, fileSize)
	}
	return nil
}

// reportDamage tells the leader of a copy that a read found missing or corrupt.
func (g *Gateway) reportDamage(file *fetch.File, peerID uint64, damage error) {
	if shard, err := g.shards.GetFileShard(g.ctx, file.ID); err == nil {
		shard.ReportDamage(file.VolumeID, file.Generation, peerID, damage)
	}
}
