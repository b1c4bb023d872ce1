// Package lease lets gateways use what they have cached from a catalog shard, and lets the shard's leader take that back.
//
// For each Kind, a gateway's Client has one long poll at the Server of each coordinator. It names the gateway's cursor in every
// shard, and the Server answers for the Tables of the shards that its coordinator leads. So the calls grow with gateways times
// coordinators, and each shard confirms its leadership once in each renewal interval, however many gateways there are.
//
// Invariants, which journal/leases.md derives:
//   - A lease ends at most Kind.Duration after a successful confirmation of its leader began.
//   - A Table waits out the leases that earlier ones may have granted.
//   - A lease is recorded before its response lists the changes, so each change is in the response or awaits the lease.
//   - A gateway's cursor and lease of a shard come from one Table.
//
// All methods are safe for concurrent use.
package lease

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Kind has the terms of one kind of lease.
type Kind struct {
	Method                  link.Method[wire.RenewLeasesRequest, wire.RenewLeasesResponse]
	Duration, RenewInterval time.Duration
	// callTimeout bounds a call's time without progress. It exceeds RenewInterval, for which a Server holds a call.
	callTimeout time.Duration
	// A Server holds each call for at least callSpacing times the number of other gateways, which bounds the calls' rate.
	callSpacing time.Duration
}

var (
	// Files outlasts a renewal interval plus an election, so that a failover leaves the caches in use. Every gateway needs each
	// delete, so deletes share calls once there would be more than 2,000 a second.
	Files = Kind{Method: wire.RenewFileLeases, Duration: 4 * time.Second, RenewInterval: time.Second, callTimeout: 2500 * time.Millisecond, callSpacing: 500 * time.Microsecond}
	// Names is short because an overwrite waits for it after a failover, or for a gateway that has failed.
	Names = Kind{Method: wire.RenewNameLeases, Duration: 600 * time.Millisecond, RenewInterval: 250 * time.Millisecond, callTimeout: time.Second}
)

// GetMaxWait returns how long a leader assumes that a lease lasts. The margin covers clock rates that differ.
func (k Kind) GetMaxWait() time.Duration { return k.Duration + k.Duration/10 }

// getRoundTimeout returns how long a round waits for its confirmations.
func (k Kind) getRoundTimeout() time.Duration { return k.RenewInterval * 3 / 4 }

// Cursor is a position in a sequence of changes. The zero value is before every sequence.
type Cursor struct{ ID, Count uint64 }

// includes reports whether c is at or after other in the same sequence.
func (c Cursor) includes(other Cursor) bool { return c.ID == other.ID && c.Count >= other.Count }
