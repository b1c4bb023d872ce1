package replicate

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
)

// partGrant is what one part holds of its source's window and of the gateway's buffers. The peers' limits come first, so that
// the parts which wait for a slow peer hold none of the shared buffers.
type partGrant struct {
	job    *copyJob
	file   *sourceFile
	length int64
	// destination is nil for a verification.
	destination *health.Peer
	// isReading is set while the part counts in the job's readingPartCount.
	isReading bool
	// These are in the order of their acquisition, and nil unless held.
	releaseSlowDestination, releaseWindow, releaseSlowSource, releaseBuffer func()
}

// acquire waits until the part may be read. finishRead and release must follow, also after an error.
func (g *partGrant) acquire(ctx context.Context) (err error) {
	buffers, progress := g.job.copier.buffers, g.file.progress
	for {
		source := g.job.copier.config.Health.GetPeer(g.job.getFirstSource())
		if g.isDestinationSlow() {
			if g.releaseSlowDestination, err = buffers.slowDestinations.Acquire(ctx, g.length, progress); err != nil {
				return err
			}
		}
		g.isReading = true
		g.job.readingPartCount.Add(1)
		if g.releaseWindow, err = source.AcquireCopyWindow(ctx, g.length, progress); err != nil {
			return err
		}
		if g.file.markBegun(); source.SourcePace.IsSlow() {
			if g.releaseSlowSource, err = buffers.slowSources.Acquire(ctx, g.length, progress); err != nil {
				return err
			}
		}
		if g.releaseBuffer, err = buffers.all.Acquire(ctx, g.length, progress); err != nil {
			return err
		}
		// A peer can turn out to be slow during these waits.
		if (g.releaseSlowDestination != nil || !g.isDestinationSlow()) && (g.releaseSlowSource != nil || !source.SourcePace.IsSlow()) {
			return nil
		}
		g.finishRead()
		g.release()
	}
}

func (g *partGrant) isDestinationSlow() bool {
	return g.destination != nil && g.destination.DestinationPace.IsSlow()
}

// finishRead releases the source's window.
func (g *partGrant) finishRead() {
	if callOnce(&g.releaseWindow); g.isReading {
		g.isReading = false
		g.job.readingPartCount.Add(-1)
	}
}

// release releases the buffers.
func (g *partGrant) release() {
	callOnce(&g.releaseBuffer)
	callOnce(&g.releaseSlowSource)
	callOnce(&g.releaseSlowDestination)
}

func callOnce(function *func()) {
	if *function != nil {
		(*function)()
		*function = nil
	}
}
