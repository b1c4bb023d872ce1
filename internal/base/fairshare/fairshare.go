// Package fairshare divides a bounded resource among clients, without a list of them.
//
// A client may hold at most maxHeldRatio times what is still free: the dynamic threshold of Choudhury and Hahne. One
// client alone gets most of the resource, but what it leaves suffices for every client that holds little.
package fairshare

import (
	"hash/maphash"
	"net"
	"sync/atomic"
)

const (
	maxHeldRatio = 16
	// Clients share slotCount counters.
	slotCount = 1024
)

// Client identifies a client within this process. The zero value is valid.
type Client uint64

var seed = maphash.MakeSeed()

// IdentifyClient returns one value for all ports of a host, and one for all addresses without a port.
func IdentifyClient(address net.Addr) Client {
	if address, ok := address.(*net.TCPAddr); ok {
		return Client(maphash.Bytes(seed, address.IP.To16()))
	}
	return 0
}

// Budget never blocks, and is safe for concurrent use.
type Budget struct {
	Limit int64
	used  atomic.Int64
	held  [slotCount]atomic.Int64
}

// TryAcquire takes amount for client, unless that exceeds Limit or the client has its share already.
func (b *Budget) TryAcquire(client Client, amount int64) bool {
	held := &b.held[client%slotCount]
	for {
		used := b.used.Load()
		if free := b.Limit - used; amount > free || held.Load() > maxHeldRatio*free {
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
