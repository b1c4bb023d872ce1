package replicate

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
)

// A write that has received no part for writeRefreshInterval gets one again. Two intervals are shorter than the 2 minutes
// after which a peer discards a partial write.
const writeRefreshInterval = 40 * time.Second

// writeRefresher keeps a peer's partial write from expiring while the next part comes from a slow source.
type writeRefresher struct {
	writer *peerwrite.Writer

	mutex sync.Mutex
	// part is one that the peer has accepted, or has no data.
	part       peerwrite.Part
	index      int64
	appendTime time.Time
}

// recordAppend reports whether it retains the bytes of part.
func (r *writeRefresher) recordAppend(index int64, part peerwrite.Part) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.appendTime = time.Now(); r.part.Data == nil || len(part.Data) < len(r.part.Data) {
		r.part, r.index = part, index
		return true
	}
	return false
}

// run returns when ctx ends.
func (r *writeRefresher) run(ctx context.Context) {
	for syncutil.Sleep(ctx, writeRefreshInterval) {
		r.mutex.Lock()
		part, index, isIdle := r.part, r.index, time.Since(r.appendTime) >= writeRefreshInterval
		r.mutex.Unlock()
		if part.Data != nil && isIdle {
			_ = r.writer.AppendPart(ctx, index, part) // The next part, or the missing confirmation, shows a failure.
		}
	}
}
