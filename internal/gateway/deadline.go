package gateway

import (
	"context"
	"time"
)

// A read's deadline only orders its requests on the holders' uplinks. A late read continues at the lowest priority.
const (
	readDeadlineBase    = time.Second
	readDeadlinePerByte = 2 * time.Microsecond
	// maxRequestDeadline lets the stripes of a very large read advance on a saturated uplink, well within fetchTimeout.
	maxRequestDeadline = 30 * time.Second
	// maxReadDeadline prevents an overflow when Config.SizeScale is small.
	maxReadDeadline = 365 * 24 * time.Hour
)

// computeReadDeadline returns the time within which a read of length bytes should finish.
func (g *Gateway) computeReadDeadline(length int64) time.Duration {
	return time.Duration(min(float64(readDeadlineBase)+float64(length)/g.sizeScale*float64(readDeadlinePerByte), float64(maxReadDeadline)))
}

// encodeDeadline returns the value of a request's deadline_ms, which is 0 only for the zero deadline.
func encodeDeadline(now, deadline time.Time) int32 {
	if deadline.IsZero() {
		return 0
	}
	return int32(min(max(deadline.Sub(now), -maxRequestDeadline), maxRequestDeadline).Milliseconds()) | 1
}

// inheritedDeadlineKey holds, in the context of another gateway's request for a segment, the deadline of the whole read.
type inheritedDeadlineKey struct{}

func inheritDeadline(ctx context.Context, deadlineMilliseconds int32) context.Context {
	if deadlineMilliseconds == 0 {
		return ctx
	}
	return context.WithValue(ctx, inheritedDeadlineKey{}, time.Now().Add(time.Duration(deadlineMilliseconds)*time.Millisecond))
}

// getResponseDeadline returns the deadline of a response whose first reader, with ctx, arrives now.
func (g *Gateway) getResponseDeadline(ctx context.Context, key *responseKey) time.Time {
	if key.origin == originGateway {
		if deadline, ok := ctx.Value(inheritedDeadlineKey{}).(time.Time); ok {
			return deadline
		}
	}
	return time.Now().Add(g.computeReadDeadline(key.length))
}
