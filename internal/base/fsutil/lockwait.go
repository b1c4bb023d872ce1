package fsutil

import (
	"context"
	"errors"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const lockRetryDelay = 50 * time.Millisecond

// WaitForLock repeats LockDirectory while another process has the lock, for up to timeout.
func WaitForLock(ctx context.Context, path string, timeout time.Duration) (unlock func() error, err error) {
	for start := time.Now(); ; {
		if unlock, err = LockDirectory(path); !errors.Is(err, ErrLocked) || time.Since(start) >= timeout || !syncutil.Sleep(ctx, lockRetryDelay) {
			return unlock, err
		}
	}
}
