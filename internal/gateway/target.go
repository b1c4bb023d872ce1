package gateway

import (
	"slices"
	"sync/atomic"
	"time"
)

type targetState = int32

const (
	targetIdle targetState = iota
	targetRunning
	targetSynced
	targetFailed
)

type uploadTarget struct {
	peer                 *peerState
	placement            uint32
	hasCopy              bool
	group, zone, network int32
	startedAt            time.Time
	// isRecorded means that the leader has been told of the synced copy.
	isRecorded bool

	state atomic.Int32
	// err is set before state becomes targetFailed.
	err              error
	progressDeadline atomic.Pointer[time.Time]
}

func (t *uploadTarget) markRunning() {
	t.startedAt = time.Now()
	t.expectProgress(writeStallTimeout)
	t.state.Store(targetRunning)
}

func (t *uploadTarget) expectProgress(timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	t.progressDeadline.Store(&deadline)
}

func (t *uploadTarget) isStalled(now time.Time) bool {
	return now.After(*t.progressDeadline.Load()) ||
		t.peer.checkSilence(now, t.startedAt) > max(targetSilenceTimeout, 2*t.peer.scheduler.getProbeDelay())
}

// spread counts distinct churn groups, time zones and networks.
type spread struct{ groupCount, zoneCount, networkCount int }

func measureSpread(targets []*uploadTarget) spread {
	countDistinct := func(getFactor func(*uploadTarget) int32) (count int) {
		for index, target := range targets {
			if !slices.ContainsFunc(targets[:index], func(other *uploadTarget) bool { return getFactor(other) == getFactor(target) }) {
				count++
			}
		}
		return count
	}
	return spread{
		groupCount:   countDistinct(func(t *uploadTarget) int32 { return t.group }),
		zoneCount:    countDistinct(func(t *uploadTarget) int32 { return t.zone }),
		networkCount: countDistinct(func(t *uploadTarget) int32 { return t.network }),
	}
}

// countDeficit returns zero if targets meet the rule.
func (rule spread) countDeficit(targets []*uploadTarget) int {
	actual := measureSpread(targets)
	return max(rule.groupCount-actual.groupCount, 0) + max(rule.zoneCount-actual.zoneCount, 0) + max(rule.networkCount-actual.networkCount, 0)
}
