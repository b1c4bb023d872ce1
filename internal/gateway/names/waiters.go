package names

import (
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway"
)

// Lookups that have had no answer for outageTime, which outlasts an election, are probably in vain. Only maxOutageWaiters
// then wait, and the first answer to one of them ends that limit.
const (
	outageTime       = callTimeout / 2
	maxOutageWaiters = 16
	// After maxFailureGap without a lookup, earlier failures say nothing about the present.
	maxFailureGap = time.Second
)

var (
	errOutage         = fmt.Errorf("%w: the catalog has answered no lookup of this kind for %v", gateway.ErrUnavailable, outageTime)
	errTooManyWaiters = fmt.Errorf("%w: too many requests are waiting for the catalog", gateway.ErrUnavailable)
)

// waiterGroup bounds the lookups that wait for the same part of the catalog, each of which may hold a client's connection.
type waiterGroup struct {
	// All groups share budget, in which the lookups of a failed shard leave room for those of the others.
	budget *fairshare.Budget
	id     fairshare.Client

	mutex sync.Mutex
	count int
	// Lookups have been waiting since unansweredSince without an answer. failedAt is when the latest one ended, or zero if it had one.
	unansweredSince, failedAt time.Time
}

// beginWait returns the error of a lookup that must not wait. After nil, endWait must follow.
func (g *waiterGroup) beginWait() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.count >= maxOutageWaiters && time.Since(g.unansweredSince) >= outageTime:
		return errOutage
	case !g.budget.TryAcquire(g.id, 1):
		return errTooManyWaiters
	case g.count == 0 && time.Since(g.failedAt) > maxFailureGap:
		g.unansweredSince = time.Now()
	}
	g.count++
	return nil
}

func (g *waiterGroup) endWait(isAnswered bool) {
	g.budget.Release(g.id, 1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.count--; isAnswered {
		g.unansweredSince, g.failedAt = time.Now(), time.Time{}
	} else {
		g.failedAt = time.Now()
	}
}
