package admission

import (
	"context"
	"io"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// busyBackgroundRate, in bytes per second, still sends a backup of 200 million files in under three hours.
	busyBackgroundRate = 16 << 20
	// busyMemory spans the moments in which a busy gateway's queues are empty.
	busyMemory = time.Second
)

// isBusy reports whether any request waits, or the network is congested.
func (c *Controller) isBusy(now time.Time) bool {
	for class := range ClassCount {
		if c.GetStatus(class).WaitingCount > 0 {
			return true
		}
	}
	return c.networkLimit.getCongestion(now) != nil
}

// NewBackgroundWriter returns a writer for a long response without a deadline. It slows to busyBackgroundRate while the gateway is busy,
// and so does whatever produces the bytes.
func (c *Controller) NewBackgroundWriter(ctx context.Context, output io.Writer) io.Writer {
	return &backgroundWriter{ctx: ctx, controller: c, output: output}
}

type backgroundWriter struct {
	ctx        context.Context
	controller *Controller
	output     io.Writer
	busyUntil  time.Time
}

func (w *backgroundWriter) Write(data []byte) (int, error) {
	now := time.Now()
	if w.controller.isBusy(now) {
		w.busyUntil = now.Add(busyMemory)
	}
	if now.Before(w.busyUntil) && !syncutil.Sleep(w.ctx, time.Duration(len(data))*time.Second/busyBackgroundRate) {
		return 0, w.ctx.Err()
	}
	return w.output.Write(data)
}
