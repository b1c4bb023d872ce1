package shardleader

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// leaseDuration outlasts a renewal interval plus an election, so that a failover leaves the caches in use.
	leaseDuration      = 4 * time.Second
	leaseRenewInterval = time.Second
	// maxListedDeletes is the most deletes in one response; a gateway that is further behind drops its cache.
	maxListedDeletes = 16384
)

type lease struct {
	expiry time.Time
	// revocationCount is the number of revocations that the gateway has confirmed.
	revocationCount uint64
}

// leaseTable records which gateways may be serving this shard's files, or names, from their caches. A revocation is
// a file's delete, or a coming change to a name.
type leaseTable struct {
	// wait is how long the leader assumes that a lease lasts; the margin covers clock rates that differ.
	wait time.Duration
	// inheritedExpiry is when the leases of earlier leaders have all ended.
	inheritedExpiry time.Time

	mutex  sync.Mutex
	leases map[uint64]lease
	// confirmed and revoked are closed and replaced at each confirmation and each revocation.
	confirmed, revoked chan struct{}
}

func newLeaseTable(duration time.Duration) *leaseTable {
	wait := duration + duration/10
	return &leaseTable{
		wait: wait, inheritedExpiry: time.Now().Add(wait), leases: map[uint64]lease{},
		confirmed: make(chan struct{}), revoked: make(chan struct{}),
	}
}

func broadcast(channel *chan struct{}) {
	close(*channel)
	*channel = make(chan struct{})
}

// confirm records a gateway's progress, and returns a channel that the next revocation closes.
func (t *leaseTable) confirm(gatewayID, revocationCount uint64) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.leases[gatewayID]; revocationCount > current.revocationCount {
		t.leases[gatewayID] = lease{current.expiry, revocationCount}
		broadcast(&t.confirmed)
	}
	return t.revoked
}

// waitForRevocation is the long poll of a gateway that has every revocation so far. revoked is from confirm.
func waitForRevocation(ctx context.Context, revoked <-chan struct{}, renewInterval time.Duration) {
	select {
	case <-ctx.Done():
	case <-revoked:
	case <-time.After(renewInterval):
	}
}

func (t *leaseTable) renew(gatewayID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.leases[gatewayID] = lease{now.Add(t.wait), t.leases[gatewayID].revocationCount}
	maps.DeleteFunc(t.leases, func(_ uint64, other lease) bool { return now.After(other.expiry) })
}

// waitForGateways returns once no gateway can serve from its cache what the first revocationCount revocations name.
// A lease that is granted after this call comes with those revocations, so only the current expiry times matter.
func (t *leaseTable) waitForGateways(ctx context.Context, revocationCount uint64) error {
	t.mutex.Lock()
	broadcast(&t.revoked)
	leases := maps.Clone(t.leases)
	t.mutex.Unlock()
	for {
		deadline := t.inheritedExpiry
		t.mutex.Lock()
		for gatewayID, earlier := range leases {
			if t.leases[gatewayID].revocationCount < revocationCount && earlier.expiry.After(deadline) {
				deadline = earlier.expiry
			}
		}
		confirmed := t.confirmed
		t.mutex.Unlock()
		if !time.Now().Before(deadline) {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-confirmed:
		case <-time.After(time.Until(deadline)):
		}
	}
}
