package upload

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type targetState = int32

const (
	targetIdle targetState = iota
	targetRunning
	targetSynced
	targetFailed
)

type uploadTarget struct {
	peer      *health.Peer
	placement uint32
	hasCopy   bool
	group     int32
	startedAt time.Time
	// isRecorded means that the leader has been told of the synced copy.
	isRecorded bool

	state atomic.Int32
	// err is set before state becomes targetFailed.
	err error
	// announcement is the state of the call that tells the peer of the commit. announcementErr is set before it fails.
	announcement     atomic.Int32
	announcementErr  error
	progressDeadline atomic.Pointer[time.Time]
	writtenPartCount atomic.Int64
	// verifyOnly is set while the copy limit forbids replacing a damaged copy.
	verifyOnly atomic.Bool
	// isYielding is set while the acknowledgement waits for other targets, which are further ahead.
	isYielding atomic.Bool
}

// getState combines the copy's state with that of its announcement, once that has started.
func (t *uploadTarget) getState() targetState {
	state, announcement := t.state.Load(), t.announcement.Load()
	if state == targetSynced && announcement != targetIdle {
		return announcement
	}
	return state
}

// getError requires that getState has returned targetFailed.
func (t *uploadTarget) getError() error {
	if t.state.Load() == targetFailed {
		return t.err
	}
	return t.announcementErr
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

// isStalled is false for a target that is only busy with other writes, because a replacement would add to the load.
func (t *uploadTarget) isStalled(now time.Time) bool {
	return now.After(*t.progressDeadline.Load()) && !t.peer.IsAcceptingWrites(now, writeStallTimeout) ||
		t.peer.CheckSilence(now, t.startedAt) > max(targetSilenceTimeout, 2*t.peer.GetProbeDelay())
}

func countGroups(targets []*uploadTarget) (count int) {
	for index, target := range targets {
		if !slices.ContainsFunc(targets[:index], func(other *uploadTarget) bool { return other.group == target.group }) {
			count++
		}
	}
	return count
}

// countDeficit returns the number of churn groups that targets lack for an acknowledgement.
func countDeficit(targets []*uploadTarget) int {
	return max(wire.AcknowledgementGroups-countGroups(targets), 0)
}

// prioritizeFastest makes the other targets yield to those that will meet the rule first. Where targets
// share a bottleneck, that brings the acknowledgement forward; elsewhere a yielding target can still overtake.
func prioritizeFastest(targets []*uploadTarget) {
	progress := make(map[*uploadTarget]int64, len(targets))
	for _, target := range targets {
		// Counting the parts in flight keeps equally fast targets from taking turns at yielding.
		if progress[target] = target.writtenPartCount.Load(); !target.isYielding.Load() {
			progress[target] += peerwrite.PartWindow - 1
		}
	}
	slices.SortStableFunc(targets, func(left, right *uploadTarget) int { return cmp.Compare(progress[left], progress[right]) })
	// The fastest are those that remain when every target that the rule can spare is removed, slowest first.
	fastest := targets
	for _, target := range targets {
		others := slices.DeleteFunc(slices.Clone(fastest), func(other *uploadTarget) bool { return other == target })
		if countDeficit(others) == 0 {
			fastest = others
		}
	}
	for _, target := range targets {
		// Until each of the fastest has written a part, the order says nothing about speed.
		target.isYielding.Store(fastest[0].writtenPartCount.Load() > 0 && !slices.Contains(fastest, target))
	}
}
