package childprocess

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// pauseTimeout bounds the wait for a thread in an uninterruptible system call, such as a write to a frozen file system.
	pauseTimeout      = time.Minute
	pausePollInterval = 200 * time.Microsecond
	// inactiveStates are those of proc(5) for a thread that is stopped, is stopped by its tracer, or has exited.
	inactiveStates = "TtZX"
)

// WaitUntilPaused waits until no thread of a process that was sent SIGSTOP runs any more. The signal's delivery is
// asynchronous, and on a loaded machine the process can serve whole requests before it.
func WaitUntilPaused(pid int) error {
	isActive := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !strings.Contains(inactiveStates, stat.State)
	}
	for deadline := time.Now().Add(pauseTimeout); ; time.Sleep(pausePollInterval) {
		threads, _ := procfs.AllThreads(pid) // A process that was reaped has none.
		index := slices.IndexFunc(threads, isActive)
		if index < 0 {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("thread %d of process %d has not stopped %v after SIGSTOP", threads[index].PID, pid, pauseTimeout)
		}
	}
}
