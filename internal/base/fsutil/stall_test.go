package fsutil

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestStallGuardFailsFastUntilTheOperationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, resume, startedAt := StallGuard{Timeout: time.Second}, make(chan error), time.Now()
		for range 2 {
			if err := guard.Run(func() error { return <-resume }); !errors.Is(err, ErrStalled) || time.Since(startedAt) != time.Second {
				t.Fatalf("Run returned %v after %v; expected %v after 1s", err, time.Since(startedAt), ErrStalled)
			}
		}
		resume <- nil
		synctest.Wait()
		if err := guard.Run(func() error { return io.EOF }); !errors.Is(err, io.EOF) {
			t.Fatalf("after the stall, Run returned %v; expected the operation's error", err)
		}
	})
}
