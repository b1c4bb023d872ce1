// Package changeguard keeps a client's change from taking effect late, after a change that the client made next.
//
// A gateway commits every change in three steps. It reads the state that the change may replace, and the leader's clock.
// It calls CheckClient. It then sends a command that fails if that state has changed, and that has a Deadline. So the
// command replaces only what the shard had while the client still waited, and is not proposed after the gateway's answer.
//
// A request can also be delayed on its way to the gateway, ahead of its client's disconnect. WaitForDisconnect covers
// a round trip of that, and ComputeRequestKey lets the shard apply only one of the request's attempts.
// If all of them are delayed, only CheckVersion refuses them, for a client that asks for it.
package changeguard

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// commandLifetime is the time that a command has to reach its leader, and to wait there for revocations.
	commandLifetime = 5 * time.Second
	// expiryMargin covers clock rates that differ, and the commit of a command that was proposed at its deadline.
	expiryMargin = commandLifetime / 10
)

// ComputeRequestKey returns the key of one change that a request makes, which subject identifies. It returns nil for the
// gateway's own work.
func ComputeRequestKey(ctx context.Context, subject ...any) []byte {
	actor := auth.GetActor(ctx)
	if actor == nil {
		return nil
	}
	digest := sha256.New()
	for _, field := range append([]any{actor.AccessKey, actor.IdempotencyKey}, subject...) {
		fmt.Fprintf(digest, "%q", fmt.Sprint(field))
	}
	return digest.Sum(nil)
}

// ComputeFileDeleteKey is ComputeRequestKey for a delete by hash.
func ComputeFileDeleteKey(ctx context.Context, fileID []byte) []byte {
	return ComputeRequestKey(ctx, "delete_file", fileID)
}

// Deadline is the time from which a leader refuses a command.
type Deadline struct {
	// LeaderTime is nil in the zero Deadline, which a leader never refuses.
	LeaderTime *wire.LeaderTime
	expiresAt  time.Time
}

// NewDeadline takes a reading of the leader's clock that has already arrived, or nil.
func NewDeadline(reading *wire.LeaderTime) Deadline {
	if reading == nil {
		return Deadline{}
	}
	return Deadline{
		LeaderTime: &wire.LeaderTime{TermId: reading.TermId, ElapsedMs: reading.ElapsedMs + commandLifetime.Milliseconds()},
		expiresAt:  time.Now().Add(commandLifetime + expiryMargin),
	}
}

// WaitForExpiry returns once the leader refuses the command, or ctx ends. It precedes the answer to a client whose
// command may still be on its way.
func (d Deadline) WaitForExpiry(ctx context.Context) {
	if d.LeaderTime != nil {
		syncutil.Sleep(ctx, time.Until(d.expiresAt))
	}
}
