package shardleader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// A failed task's slot waits minRetryDelay, doubled for each earlier failure up to maxRetryDoubles times.
	minRetryDelay   = 250 * time.Millisecond
	maxRetryDoubles = 7
	// peersPerCompletion raises the limit on completions in a large cluster, where uplinks are what bounds them.
	peersPerCompletion = 2
)

// taskKind is a class of tasks that share a concurrency limit.
type taskKind int

const (
	taskPeerRequest taskKind = iota
	taskCleanup
	taskTrim
	taskCompletion
	// The planner's budgets limit repair before this package's limit does.
	taskRepair
	taskInventory
	taskAudit
	taskFollowUpAudit
	taskAbort
	taskRelease
	taskReleasePoll
	taskReconstruction
	// These two read whole volumes over one uplink.
	taskReadBack
	taskSuspectRead
	taskKindCount
)

var (
	taskLimits = [taskKindCount]int{
		taskPeerRequest: 512, taskCleanup: 128, taskTrim: 128, taskCompletion: 64, taskRepair: 1 << 16, taskInventory: 64, taskAudit: 4,
		taskFollowUpAudit: 16, taskAbort: 1, taskRelease: 16, taskReleasePoll: 64, taskReconstruction: 16, taskReadBack: 64, taskSuspectRead: 16,
	}
	taskNames = [taskKindCount]string{
		"request", "cleanup", "trim", "completion", "repair", "inventory", "audit", "follow-up audit", "abort", "release", "release poll", "reconstruction",
		"read-back", "read-back of a suspect",
	}
)

// taskSlot lets one task run at a time, and delays the next one after failures.
type taskSlot struct {
	cancel       context.CancelFunc
	failureCount int
	retryTime    time.Time
	// isReset reports that resetBackoff was called since the last task started.
	isReset bool
}

// resetBackoff lets the next task start at once, even if the running one fails.
func (s *taskSlot) resetBackoff() { s.retryTime, s.failureCount, s.isReset = time.Time{}, 0, true }

func (s *taskSlot) isRunning() bool { return s.cancel != nil }

func (s *taskSlot) isReady() bool { return !s.isRunning() && !time.Now().Before(s.retryTime) }

// taskRunner runs maintenance's I/O in goroutines, within limits, and returns the results to the maintenance goroutine.
type taskRunner struct {
	*shardAccess

	queue      *workQueue
	events     chan func()
	stopped    chan struct{}
	tasks      sync.WaitGroup
	taskCounts [taskKindCount]int
	// onlineCount is the number of online peers, and policyTime the peer table's time, at the last call of applyChanges.
	onlineCount int
}

// isAtTaskLimit also has the visited volume, if there is one, visited again when the limit has room.
func (r *taskRunner) isAtTaskLimit(kind taskKind) bool {
	limit := taskLimits[kind]
	if kind == taskCompletion {
		limit = max(limit, r.onlineCount/(peersPerCompletion*int(r.Settings.ShardCount)))
	}
	if r.taskCounts[kind] < limit {
		return false
	}
	r.queue.blockVisited(kind)
	return true
}

// startTask runs task in a goroutine unless its slot or its kind is busy. finish, if not nil, runs afterwards on the
// maintenance goroutine.
func (r *taskRunner) startTask(ctx context.Context, kind taskKind, slot *taskSlot, task func(context.Context) error, finish func(error)) bool {
	if !slot.isReady() || r.isAtTaskLimit(kind) {
		return false
	}
	taskContext, cancel := context.WithCancel(ctx)
	slot.cancel, slot.isReset = cancel, false
	r.taskCounts[kind]++
	visited := r.queue.visited
	r.tasks.Go(func() {
		defer cancel()
		err := task(taskContext)
		hasFailed := err != nil && taskContext.Err() == nil
		if hasFailed {
			r.Logger.Debug("maintenance task failed", "task", taskNames[kind], "error", err)
		}
		event := func() {
			slot.cancel = nil
			r.taskCounts[kind]--
			if errors.Is(err, errRemovalPostponed) && !slot.isReset {
				slot.retryTime, slot.failureCount = time.Now().Add(postponementInterval), 0
			} else if hasFailed && !slot.isReset {
				slot.retryTime = time.Now().Add(minRetryDelay << min(slot.failureCount, maxRetryDoubles))
				// A lost quorum says nothing about the task.
				if link.GetCode(err) != link.CodeNotLeader {
					slot.failureCount++
				}
			} else {
				slot.failureCount = 0
			}
			if r.queue.noteEvent(visited); finish != nil {
				finish(err)
			}
		}
		select {
		case r.events <- event:
		case <-r.stopped:
		}
	})
	return true
}

// inspectState runs visit on the maintenance goroutine and waits for it.
func (r *taskRunner) inspectState(ctx context.Context, visit func()) error {
	done := make(chan struct{})
	select {
	case r.events <- func() { visit(); close(done) }:
		<-done
		return nil
	case <-r.stopped:
		return link.Errorf(link.CodeNotLeader, "this replica stopped leading the shard")
	case <-ctx.Done():
		return ctx.Err()
	}
}
