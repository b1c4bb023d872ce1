package admission

import (
	"sync/atomic"
	"time"
)

const (
	// Demand is halved every shareHalfLife.
	shareHalfLife = 2 * time.Second
	// Clients share shareSlotCount counters.
	shareSlotCount = 1024
)

// shares compares the recent demand of clients, in constant memory and without a lock. A request that arrives during a halving
// may be missing from the sums until the next one. The zero value is ready.
type shares struct {
	demands      [shareSlotCount]atomic.Int64
	total, count atomic.Int64
	// halvedAt is in nanoseconds since the Unix epoch.
	halvedAt atomic.Int64
}

// addDemand records a request, and reports whether its client asks for less than half of the mean of the active ones.
func (s *shares) addDemand(now time.Time, addressHash uint64, amount int64) (isLight bool) {
	halvedAt := s.halvedAt.Load()
	// A step of the clock in either direction ages the demands.
	if shift := time.Duration(now.UnixNano()-halvedAt).Abs() / shareHalfLife; shift > 0 && s.halvedAt.CompareAndSwap(halvedAt, now.UnixNano()) {
		var total, count int64
		for index := range s.demands {
			demand := s.demands[index].Load() >> shift
			s.demands[index].Store(demand)
			total, count = total+demand, count+min(demand, 1)
		}
		s.total.Store(total)
		s.count.Store(count)
	}
	demand := s.demands[addressHash%shareSlotCount].Add(amount)
	if demand == amount {
		s.count.Add(1)
	}
	// Concurrent calls can add to total first, which must not make the only client lighter than itself.
	clientCount, total := s.count.Load(), s.total.Add(amount)
	return clientCount > 1 && 2*demand*clientCount < total
}
