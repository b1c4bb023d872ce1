package gateway

import (
	"context"
	"io"
	"runtime"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

// The marker's window is windowBytesPerProcessor for each processor, and at least minWindowBytes.
const (
	windowBytesPerProcessor = 1 << 20
	minWindowBytes          = 4 << 20
)

// refusalMemory spans the pauses between the refusals of one overload.
const refusalMemory = time.Second

// newAdmissionController does not read g before it returns.
func (g *Gateway) newAdmissionController() *admission.Controller {
	return admission.NewController(admission.Config{
		WindowBytes:    max(windowBytesPerProcessor*int64(runtime.GOMAXPROCS(0)), minWindowBytes),
		AwaitMarker:    func() { g.awaitMarker() },
		ComputeTimeout: func(length int64) time.Duration { return g.reader.ComputeDeadline(length) },
		CountResult: func(class admission.Class, result string) {
			g.metrics.admissionWaits.WithLabelValues(class.String(), result).Inc()
			if result == admission.ResultRefused && class <= admission.ClassRead {
				g.readRefusedAt.Store(new(time.Now()))
			}
		},
	})
}

// IsRefusingReads reports whether a queue of this gateway had a read refused within refusalMemory.
func (g *Gateway) IsRefusingReads() bool {
	refusedAt := g.readRefusedAt.Load()
	return refusedAt != nil && time.Since(*refusedAt) < refusalMemory
}

// NewBackgroundWriter is admission.Controller.NewBackgroundWriter.
func (g *Gateway) NewBackgroundWriter(ctx context.Context, output io.Writer) io.Writer {
	return g.admission.NewBackgroundWriter(ctx, output)
}
