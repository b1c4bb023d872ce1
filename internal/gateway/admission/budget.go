package admission

import "sync/atomic"

// Budget is a bounded counter that never blocks.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

// TryAcquire adds amount to the counter, unless that would exceed Limit.
func (b *Budget) TryAcquire(amount int64) bool {
	for {
		used := b.used.Load()
		if amount > b.Limit-used {
			return false
		}
		if b.used.CompareAndSwap(used, used+amount) {
			return true
		}
	}
}

// Release subtracts an acquired amount.
func (b *Budget) Release(amount int64) { b.used.Add(-amount) }

// GetUsed returns the counter.
func (b *Budget) GetUsed() int64 { return b.used.Load() }
