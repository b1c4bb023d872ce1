package health

import (
	"context"
	"sync"
	"time"
)

const (
	// Reads of last copies have priority over downloads for priorityPerYield times as long as they yield to them.
	priorityPerYield = 7
	// minYieldTime lets a stalled download fill the uplink again. The priority that precedes it is far below a download's timeout.
	minYieldTime = 1500 * time.Millisecond
	// maxYieldTime ends a period in which a read with priority never returns.
	maxYieldTime = time.Minute
)

// LastCopyShare divides the time of one source's uplink between last copies and downloads. The source sends by deadline, so a
// backlog of last copies would otherwise starve every download. The zero value is ready for concurrent use.
type LastCopyShare struct {
	mutex             sync.Mutex
	priorityReadCount int
	// owedTime rises while a read with priority is pending, and falls while none is.
	owedTime  time.Duration
	updatedAt time.Time
	// yieldPeriod is nil while new reads get priority.
	yieldPeriod    context.Context
	endYieldPeriod context.CancelFunc
}

// BeginRead precedes each read of a last copy, and finish follows it. If yieldPeriod is not nil, the read must yield to
// downloads, and must be cancelled and repeated when yieldPeriod ends.
func (s *LastCopyShare) BeginRead() (yieldPeriod context.Context, finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateOwedTime(); s.yieldPeriod != nil && s.yieldPeriod.Err() != nil {
		s.yieldPeriod, s.owedTime = nil, 0
	}
	if s.yieldPeriod == nil && s.owedTime >= minYieldTime {
		s.yieldPeriod, s.endYieldPeriod = context.WithTimeout(context.Background(), maxYieldTime)
		s.scheduleEndOfYield()
	}
	if s.yieldPeriod != nil {
		return s.yieldPeriod, func() {}
	}
	s.priorityReadCount++
	return nil, s.finishPriorityRead
}

func (s *LastCopyShare) finishPriorityRead() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateOwedTime()
	s.priorityReadCount--
	s.scheduleEndOfYield()
}

// scheduleEndOfYield waits for the last read with priority, because downloads get no bytes before it has ended.
func (s *LastCopyShare) scheduleEndOfYield() {
	if s.yieldPeriod != nil && s.priorityReadCount == 0 {
		time.AfterFunc(s.owedTime, s.endYieldPeriod)
	}
}

func (s *LastCopyShare) updateOwedTime() {
	now := time.Now()
	if elapsed := now.Sub(s.updatedAt); s.priorityReadCount > 0 {
		s.owedTime += elapsed / priorityPerYield
	} else {
		s.owedTime = max(s.owedTime-elapsed, 0)
	}
	s.updatedAt = now
}
