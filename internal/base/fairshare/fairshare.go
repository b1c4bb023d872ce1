// Package fairshare divides a bounded resource among clients, without a list of them.
//
// A client may hold at most maxHeldRatio times what is still free: the dynamic threshold of Choudhury and Hahne. One
// client alone gets most of the resource, but what it leaves suffices for every client that holds little.
package fairshare

import (
	"sync/atomic"
)

const (
	maxHeldRatio = 32
	// Clients share slotCount counters.
	slotCount = 1024
)

// Client is a hash or a small number that identifies a client. The zero value is valid.
type Client uint64

// Budget never blocks, and is safe for concurrent use.
type Budget struct {
	Limit int64
	used  atomic.Int64
	held  [slotCount]atomic.Int64
}

// TryAcquire takes amount for client, unless that exceeds Limit or the client has its share already.
func (b *Budget) TryAcquire(client Client, amount int64) bool {
	return b.TryAcquireWithin(client, amount, b.Limit)
}

// TryAcquireWithin is TryAcquire with a lower limit, which leaves the rest to other uses.
func (b *Budget) TryAcquireWithin(client Client, amount, limit int64) bool {
	held := &b.held[client%slotCount]
	for {
		used := b.used.Load()
		if free := limit - used; amount > free || held.Load() > maxHeldRatio*free {
			return false
		}
		if b.used.CompareAndSwap(used, used+amount) {
			held.Add(amount)
			return true
		}
	}
}

// Release returns an amount that client has acquired.
func (b *Budget) Release(client Client, amount int64) {
	b.held[client%slotCount].Add(-amount)
	b.used.Add(-amount)
}

// GetUsed returns the sum that all clients hold.
func (b *Budget) GetUsed() int64 { return b.used.Load() }
