package admission

import "time"

const (
	// Demand is halved every shareHalfLife.
	shareHalfLife = 2 * time.Second
	// Clients share shareSlotCount counters.
	shareSlotCount = 1024
)

// shares compares the recent demand of clients, in constant memory. The zero value is ready.
type shares struct {
	demands      [shareSlotCount]int64
	total, count int64
	halvedAt     time.Time
}

// addDemand records a request, and reports whether its client asks for less than half of the mean of the active ones.
func (s *shares) addDemand(addressHash uint64, amount int64) (isLight bool) {
	if shift := time.Since(s.halvedAt) / shareHalfLife; shift > 0 {
		s.halvedAt, s.total, s.count = time.Now(), 0, 0
		for index := range s.demands {
			s.demands[index] >>= shift
			s.total, s.count = s.total+s.demands[index], s.count+min(s.demands[index], 1)
		}
	}
	demand := &s.demands[addressHash%shareSlotCount]
	if *demand == 0 {
		s.count++
	}
	*demand, s.total = *demand+amount, s.total+amount
	return 2**demand*s.count < s.total
}
