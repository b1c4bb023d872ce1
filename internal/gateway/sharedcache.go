package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// One in replicationOdds segments from another gateway's cache is also cached locally, so that a popular file does
// not load its owner alone.
const replicationOdds = 16

// readOrigin says for whom a gateway reads.
type readOrigin uint8

const (
	originClient readOrigin = iota
	// originGateway is never passed on, so gateways that disagree about an owner cannot form a cycle.
	originGateway
)

// fetchFromOwner returns chunks from the gateway that caches the file, or nil if the caller must ask the peers.
func (g *Gateway) fetchFromOwner(ctx context.Context, shared *response, chunks chunkRange) *segment {
	file := shared.file
	if g.getCacheOwner == nil || shared.key.origin == originGateway || !shared.key.isConfirmed {
		return nil
	}
	// The ID's first bytes select the shard.
	owner := g.getCacheOwner(binary.BigEndian.Uint64(file.id[16:]))
	if owner == nil {
		return nil
	}
	request := &wire.ReadSegmentRequest{
		Sha256: shared.key.sha256[:], Offset: chunks.getPlainOffset(), Length: chunks.getPlainLength(file.size),
		ReadDeadlineMs: encodeDeadline(time.Now(), shared.deadline),
	}
	_, data, err := wire.ReadSegment.CallWithPayload(ctx, owner, request, nil)
	if err != nil || int64(len(data)) != request.Length {
		return nil
	}
	fetched := &segment{chunks: chunks, data: data, isPooled: rand.N(replicationOdds) != 0}
	if !fetched.isPooled {
		g.cache.putSegment(file.id, fetched)
	}
	return fetched
}

func (g *Gateway) serveSegment(ctx context.Context, request *wire.ReadSegmentRequest, _ []byte) (*wire.Empty, []byte, error) {
	if len(request.Sha256) != 32 || request.Length < 0 || request.Length > segmentBytes {
		return nil, nil, link.Errorf(link.CodeInvalid, "sha256 has %d bytes and length is %d; expected 32 bytes and 0 to %d",
			len(request.Sha256), request.Length, segmentBytes)
	}
	content, err := g.readContent(inheritDeadline(ctx, request.ReadDeadlineMs), [32]byte(request.Sha256), request.Offset, request.Length, originGateway)
	if err != nil {
		return nil, nil, link.Errorf(link.CodeUnavailable, "%w", err)
	}
	defer content.Close()
	payload := bytes.NewBuffer(bufferpool.Get(int(content.Length))[:0])
	_, err = content.WriteTo(payload)
	return &wire.Empty{}, payload.Bytes(), err
}
