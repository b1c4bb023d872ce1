package replicate

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// MaxQueueTime is how long a deferrable request waits behind files at risk. It is below a leader's shortest timeout, which
	// would count against the destination.
	MaxQueueTime          = 20 * time.Second
	deferralCheckInterval = time.Second
)

var errDeferred = errors.New("the source is sending files at risk")

// deferral counts a job's files that have begun and not ended. A job with such a file is never deferred, so no part is read twice.
type deferral struct{ runningFileCount atomic.Int32 }

// trackFile returns the functions that note each admission of a file's parts, and the file's end.
func (d *deferral) trackFile() (markBegun, markEnded func()) {
	var hasBegun atomic.Bool
	return sync.OnceFunc(func() {
			hasBegun.Store(true)
			d.runningFileCount.Add(1)
		}), func() {
			if hasBegun.Load() {
				d.runningFileCount.Add(-1)
			}
		}
}

// deferWhileSourceIsBusy ends the job once it has lasted MaxQueueTime, if it only waits for a source that sends files at risk.
func (j *copyJob) deferWhileSourceIsBusy(ctx context.Context) {
	for delay := MaxQueueTime; syncutil.Sleep(ctx, delay); delay = deferralCheckInterval {
		if j.deferral.runningFileCount.Load() == 0 && j.readingPartCount.Load() > 0 && j.copier.config.Health.GetPeer(j.getFirstSource()).IsSendingUrgentCopies() {
			for _, result := range j.results {
				result.recordCause(errDeferred)
			}
			j.abort()
			return
		}
	}
}
