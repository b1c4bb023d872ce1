package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A fetch that fails within quickFailureTime is repeated once after retryDelay even if the holders are unchanged:
	// its requests were refused, as during a reconnect, and did not time out.
	quickFailureTime = time.Second
	retryDelay       = 50 * time.Millisecond
)

// Content is a verified response. The caller closes it.
type Content = read.Content

// Stat returns a file's size. It does not check that a holder is reachable.
func (g *Gateway) Stat(ctx context.Context, sha256 [32]byte) (size int64, err error) {
	resolved, err := g.resolveFile(ctx, sha256)
	if err != nil {
		// A range or a conditional read starts here, and ends with this failure.
		g.metrics.reads.addFailure(classifyFailure(ctx, err), 0, 0)
		return 0, err
	}
	return resolved.file.Size, nil
}

// Read returns length bytes of a file from offset, all verified. A length of -1, or one that passes the end of the
// file, reads to the end.
func (g *Gateway) Read(ctx context.Context, sha256 [32]byte, offset, length int64) (*Content, error) {
	return g.ReadRange(ctx, sha256, offset, length, false)
}

// ReadRange is Read, except that for a media player it may return a non-empty prefix, and reads ahead.
func (g *Gateway) ReadRange(ctx context.Context, sha256 [32]byte, offset, length int64, isPlayer bool) (*Content, error) {
	startTime, request := readMonotonicClock(), read.Request{Offset: offset, Length: length, IsPlayer: isPlayer}
	content, err := g.readContent(ctx, sha256, &request)
	duration := readMonotonicClock() - startTime
	if err != nil {
		if isPlayer {
			request.Length = min(request.Length, cache.SegmentBytes)
		}
		reason := classifyFailure(ctx, err)
		g.metrics.readFailures.WithLabelValues(reason).Inc()
		g.metrics.reads.addFailure(reason, duration, g.reader.ComputeDeadline(max(0, request.Length)))
		return nil, err
	}
	g.metrics.reads.addSuccess(content, duration, g.reader.ComputeDeadline(content.Length))
	return content, nil
}

func (r resolution) describeFile(sha256 [32]byte) read.File {
	return read.File{
		File: &r.file.File, SHA256: sha256, IsConfirmed: r.isConfirmed && r.file.permitsCachedBytes(),
		IsHashed: &r.file.isHashed, IsStored: &r.file.isStored,
	}
}

// permitsCachedBytes is false for content that was once deleted, until a holder has returned a segment for this location.
// Cached bytes can outlast a delete, and a catalog that has forgotten the delete confirms the file. A revoked tombstone
// counts too, because that same catalog revokes it.
func (file *location) permitsCachedBytes() bool {
	if !file.isStored.Load() && !file.shard.gateway.tombstones.restrictsCache(file.ID, file.VolumeID, file.Generation) {
		file.isStored.Store(true)
	}
	return file.isStored.Load()
}

// readContent limits request.Length to the file, once that is found.
func (g *Gateway) readContent(ctx context.Context, sha256 [32]byte, request *read.Request) (content *Content, err error) {
	resolved, err := g.resolveFile(ctx, sha256)
	if err != nil {
		return nil, err
	}
	file := resolved.file
	if request.Offset < 0 || request.Offset > file.Size || request.Length < -1 {
		return nil, fmt.Errorf("%w: offset %d and length %d in a file of %d bytes", ErrInvalidRange, request.Offset, request.Length, file.Size)
	}
	if request.Length == -1 || request.Length > file.Size-request.Offset {
		request.Length = file.Size - request.Offset
	}
	readFile := func(resolved resolution) (err error) {
		// describeFile applies to the whole response, so a one-byte fetch lifts a tombstone's cache restriction first.
		if request.Length > cache.SegmentBytes && resolved.isConfirmed && !resolved.file.permitsCachedBytes() {
			probe, err := g.reader.Read(ctx, resolved.describeFile(sha256), read.Request{Offset: request.Offset, Length: 1, Terms: request.Terms})
			if err == nil {
				probe.Close()
			} else if errors.Is(err, ErrUnavailable) {
				return err
			}
		}
		content, err = g.reader.Read(ctx, resolved.describeFile(sha256), *request)
		return err
	}
	startedAt := time.Now()
	if resolved.isConfirmed {
		file.refreshIfOld(startedAt)
	}
	if err = readFile(resolved); errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		err = retryFetch(ctx, file, readFile, err, time.Since(startedAt) < quickFailureTime)
	}
	return content, err
}

// retryFetch follows a read from the location failed, which returned err. It ends with a search of all peers,
// because even a current location omits a peer whose copies the leader has yet to read back. Each reader repeats the lookup itself: a
// "not found" inside a shared fetch could predate a later reader.
func retryFetch(ctx context.Context, failed *location, readFile func(resolution) error, err error, isQuickFailure bool) error {
	for _, mode := range []lookupMode{lookupFresh, lookupPeers} {
		fresh, lookupErr := failed.shard.lookUpFile(ctx, lookupKey{failed.ID, mode})
		switch {
		case errors.Is(lookupErr, ErrNotFound):
			return lookupErr
		case lookupErr != nil:
			return err
		case hasNewHolders(fresh.file, failed) || (isQuickFailure && syncutil.Sleep(ctx, retryDelay)):
			err = readFile(fresh)
		}
		if !fresh.file.IsFromCatalog || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			break
		}
		failed = fresh.file
	}
	return err
}

func hasNewHolders(fresh, old *location) bool {
	return fresh.VolumeID != old.VolumeID || fresh.Generation != old.Generation ||
		slices.ContainsFunc(fresh.Holders, func(peerID uint64) bool { return !slices.Contains(old.Holders, peerID) })
}

func (g *Gateway) serveSegment(ctx context.Context, request *wire.ReadSegmentRequest, _ []byte) (*wire.ReadSegmentResponse, []byte, error) {
	if len(request.Sha256) != 32 {
		return nil, nil, link.Errorf(link.CodeInvalid, "sha256 has %d bytes; expected 32", len(request.Sha256))
	}
	resolved, err := g.resolveFile(ctx, [32]byte(request.Sha256))
	if err != nil {
		return nil, nil, link.Errorf(link.CodeAborted, "%w", err)
	}
	if size := resolved.file.Size; request.Offset < 0 || request.Length < 0 || request.Length > min(size-request.Offset, owner.BlockBytes) {
		return nil, nil, link.Errorf(link.CodeInvalid, "offset is %d and length %d; expected at most %d bytes within the file's %d",
			request.Offset, request.Length, owner.BlockBytes, size)
	}
	if resolved.isConfirmed {
		resolved.file.refreshIfOld(time.Now())
	}
	return g.reader.ServeSegment(ctx, resolved.describeFile([32]byte(request.Sha256)), request)
}
