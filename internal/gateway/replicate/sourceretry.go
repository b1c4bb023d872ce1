package replicate

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// MaxSourceWait bounds the time for which one part waits for an unreachable source.
	MaxSourceWait       = time.Minute
	sourceProbeInterval = 250 * time.Millisecond
	sourceProbeTimeout  = 5 * time.Second
)

// sourceReadError is the first failure of a read that no source served.
type sourceReadError struct {
	error
	// unreachableIndexes has the indexes in SourcePeerIds of the sources that failed with CodeUnavailable.
	unreachableIndexes []int
}

func (e *sourceReadError) Unwrap() error { return e.error }

// addSourceRetries returns a transferPart for one file that repeats a part once an unreachable source answers again.
// A part waits no longer than the delivered parts took, which is what a restart would cost, and holds no buffer meanwhile.
func (j *copyJob) addSourceRetries(transferPart func(context.Context, int64) error) func(context.Context, int64) error {
	start := time.Now()
	var deliveryDuration atomic.Int64
	return func(ctx context.Context, index int64) error {
		err := transferPart(ctx, index)
		for failedAt := time.Now(); err != nil; err = transferPart(ctx, index) {
			deadline := failedAt.Add(min(time.Duration(deliveryDuration.Load()), MaxSourceWait))
			if failure, ok := errors.AsType[*sourceReadError](err); !ok || !j.waitForSource(ctx, failure.unreachableIndexes, deadline) {
				return err
			}
		}
		deliveryDuration.Store(int64(time.Since(start)))
		return nil
	}
}

// sendProbe makes a call that a peer answers at once.
func sendProbe(ctx context.Context, caller link.Caller) error {
	_, err := wire.Locate.Call(ctx, caller, &wire.LocateRequest{})
	return err
}

// waitForSource reports whether one of sourceIndexes answered a probe before deadline, and clears that source's failure.
func (j *copyJob) waitForSource(ctx context.Context, sourceIndexes []int, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// abandonSlowDestination must not attribute this time to the destination.
	j.readingPartCount.Add(1)
	defer j.readingPartCount.Add(-1)
	for len(sourceIndexes) > 0 && syncutil.Sleep(ctx, sourceProbeInterval) {
		for _, index := range sourceIndexes {
			if j.copier.config.Health.GetPeer(j.request.SourcePeerIds[index]).GuardCall(ctx, sourceProbeTimeout, sendProbe) == nil {
				j.sourceFailures[index].Store(nil)
				return true
			}
		}
	}
	return false
}
