// Package syncutil provides cancellable sleeps, non-blocking wakeups, periodic calls and leases.
package syncutil

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	// An expired timer runs on the caller's thread, which can abort the race detector under testing/synctest.
	if duration <= 0 {
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// Notify sends on a channel of capacity one unless a notification is already pending. A nil channel is ignored.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
