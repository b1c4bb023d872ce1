package fsutil

import (
	"errors"
	"sync/atomic"
	"time"
)

// ErrStalled means that a disk has not finished an operation within its StallGuard's timeout.
var ErrStalled = errors.New("the disk has stalled")

// StallGuard bounds the wait for one disk, whose system calls cannot be cancelled. It is safe for concurrent use.
type StallGuard struct {
	Timeout      time.Duration
	overdueCount atomic.Int64
}

// IsStalled reports whether an operation has passed the timeout and is still running.
func (g *StallGuard) IsStalled() bool { return g.overdueCount.Load() > 0 }

// Run returns the result of operation, or ErrStalled. After that error operation may still be running, so the caller
// must not use what it writes to. No operation starts while the disk is stalled, which bounds the blocked threads.
func (g *StallGuard) Run(operation func() error) error {
	if g.IsStalled() {
		return ErrStalled
	}
	done, timer := make(chan error, 1), time.NewTimer(g.Timeout)
	defer timer.Stop()
	go func() { done <- operation() }()
	select {
	case err := <-done:
		return err
	case <-timer.C:
	}
	g.overdueCount.Add(1)
	go func() {
		<-done //nolint:errcheck // The caller has had ErrStalled.
		g.overdueCount.Add(-1)
	}()
	return ErrStalled
}
