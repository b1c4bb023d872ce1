// Package filebody is the sequence that answers a read of a file, for the HTTP API and the S3 endpoint: Open, the
// caller's headers, SetHeaders, the status, and Send.
//
// Open verifies the whole body, so a failure is an error status. The exception is httpheader.DeliveryStream.
package filebody

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// Part is verified bytes of a file. The caller closes Body.
type Part struct {
	Length   int64
	CacheHit bool
	Body     interface {
		io.WriterTo
		Close()
	}
}

// Source reads files.
type Source interface {
	// Read returns verified bytes. A length of -1 means the rest of the file. With isPlayer, it may return a non-empty prefix.
	Read(ctx context.Context, sha256 [32]byte, offset, length int64, isPlayer bool) (Part, error)
}

// GatewaySource is the Source that a gateway provides.
type GatewaySource struct{ Files *gateway.Gateway }

// Read implements Source.
func (s GatewaySource) Read(ctx context.Context, sha256 [32]byte, offset, length int64, isPlayer bool) (Part, error) {
	content, err := s.Files.ReadRange(ctx, sha256, offset, length, isPlayer)
	if err != nil {
		return Part{}, err
	}
	return Part{Length: content.Length, CacheHit: content.CacheHit, Body: content}, nil
}

// MayRefuseOnArrival reports whether a read is subject to gateway.Gateway.CheckArrival. The others are admitted once their
// size is known, if at all: a range may continue a transfer, a stream of HTTP/2 a page, and a condition may need no body.
func MayRefuseOnArrival(request *http.Request) bool {
	header := request.Header
	return request.Method == http.MethodGet && request.ProtoMajor == 1 &&
		header["Range"] == nil && header["If-None-Match"] == nil && header["If-Modified-Since"] == nil
}

// Selection is the bytes that a request asks for.
type Selection struct {
	SHA256 [32]byte
	// Range.Length is -1 for all of a file whose size is not known yet.
	httpheader.Range
	// Status is 200, 206 or 304. Only 206 needs FileSize.
	Status   int
	FileSize int64
}

// Body is an opened response. The caller closes it.
type Body struct {
	// Selection.Length is the length of the response.
	Selection
	source   Source
	delivery httpheader.Delivery
	// part is the next one to send. Its Body is nil if there is none.
	part Part
}

// Open reads what must be verified before the response starts. A response without a body reads nothing.
func Open(ctx context.Context, source Source, request *http.Request, selected Selection) (body Body, err error) {
	body = Body{Selection: selected, source: source}
	if request.Method != http.MethodGet || selected.Length == 0 {
		return body, nil
	}
	if selected.Status == http.StatusPartialContent {
		body.delivery = httpheader.SelectDelivery(request)
	}
	if body.part, err = source.Read(ctx, selected.SHA256, selected.Offset, selected.Length, body.delivery != httpheader.DeliveryWhole); err != nil {
		return Body{}, err
	}
	if body.delivery != httpheader.DeliveryStream {
		body.Length = body.part.Length
	}
	return body, nil
}

// IsCacheHit reports whether the gateway had the bytes that Open read.
func (b *Body) IsCacheHit() bool { return b.part.CacheHit }

// SetHeaders sets those that describe the body's range. It follows the caller's Cache-Control, which it may replace.
func (b *Body) SetHeaders(header http.Header) {
	header["Content-Length"] = []string{strconv.FormatInt(b.Length, 10)}
	if b.Status == http.StatusPartialContent {
		header["Content-Range"] = []string{b.FormatContentRange(b.FileSize)}
	}
	switch b.delivery {
	case httpheader.DeliveryPrefix:
		httpheader.SetPrefixCaching(header, b.Length, b.FileSize)
	case httpheader.DeliveryStream:
		// nginx would otherwise read ahead of the player, onto its disk. It caches only what it buffers, such as its slices.
		if b.Length > owner.BlockBytes {
			header["X-Accel-Buffering"] = []string{"no"}
		}
	case httpheader.DeliveryWhole:
	}
}

// Close releases the body's memory and disk space. A second call does nothing.
func (b *Body) Close() {
	if b.part.Body != nil {
		b.part.Body.Close()
		b.part.Body = nil
	}
}
