package filebody

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/readmeter"
)

// A stream's failed part is requested every retryInterval, for retryTimeout. A player's buffer can cover that wait.
const (
	retryInterval = 250 * time.Millisecond
	retryTimeout  = 20 * time.Second
)

// Send writes the status and the body, which the client must receive at the minimum rate for stallTimeout. After an error, the
// body is short, so httpserver aborts the response.
func (b *Body) Send(ctx context.Context, writer http.ResponseWriter, stallTimeout time.Duration) error {
	output := httpbody.NewWriter(writer, stallTimeout)
	if b.part.Body == nil {
		output.WriteHeader(b.Status)
		return nil
	}
	if b.part.Length < b.Length {
		ctx = readmeter.StartStream(ctx, b.part.Length)
	}
	writer.WriteHeader(b.Status)
	return b.sendParts(ctx, writer, output)
}

// sendParts holds one part at a time, and reads the next only when the client's buffers have taken it.
func (b *Body) sendParts(ctx context.Context, writer http.ResponseWriter, output *httpbody.Writer) error {
	for offset, end := b.Offset, b.Offset+b.Length; ; {
		_, err := b.part.Body.WriteTo(output)
		if offset += b.part.Length; err != nil || offset == end {
			return err
		}
		if err := http.NewResponseController(writer).Flush(); err != nil {
			return err
		}
		b.Close()
		// The wait for holders is not the client's.
		output.ClearDeadline()
		if b.part, err = b.readPart(ctx, offset, end-offset); err != nil {
			return err
		}
	}
}

func (b *Body) readPart(ctx context.Context, offset, length int64) (Part, error) {
	for startTime := time.Now(); ; {
		part, err := b.source.Read(ctx, b.SHA256, offset, length, true)
		isTemporary := errors.Is(err, gateway.ErrUnavailable) || errors.Is(err, gateway.ErrOverloaded)
		if !isTemporary || time.Since(startTime) >= retryTimeout || !syncutil.Sleep(ctx, retryInterval) {
			return part, err
		}
	}
}
