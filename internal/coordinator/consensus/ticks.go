package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	heartbeatInterval = heartbeatTicks * tickInterval
	// lagTimeout is the delay from which a replica or a log store counts as lagging.
	lagTimeout = 2 * time.Second
)

// handleTimer runs the due ticks, and returns the time until the next. Only an election needs each tick at its time. Otherwise a
// replica wakes once for each heartbeat, together with all others of its host, whose messages then share calls.
func (r *replica) handleTimer() time.Duration {
	// The ticks before the leader's last message do not count toward the election timeout.
	timedCount := r.dueTickCount
	if leader := r.contacts[r.softState.Lead]; leader != nil && r.softState.RaftState == raft.StateFollower {
		timedCount = min(timedCount, 1+int(time.Since(leader.heardAt)/r.scaleDuration(tickInterval)))
	}
	for remainingCount := r.dueTickCount; remainingCount > 0; remainingCount-- {
		r.handleTick(remainingCount <= timedCount)
	}
	if r.dueTickCount = 1; r.isSteady() {
		r.dueTickCount = heartbeatTicks
	}
	return syncutil.GetTimeToTick(time.Duration(r.dueTickCount) * r.scaleDuration(tickInterval))
}

// isSteady reports whether the replica leads, or follows a leader whose heartbeat is not late.
func (r *replica) isSteady() bool {
	leader := r.contacts[r.softState.Lead]
	return r.member.IsComplete && (r.leadership != nil || r.softState.RaftState == raft.StateFollower && leader != nil && time.Since(leader.heardAt) < r.scaleDuration(heartbeatInterval))
}

func (r *replica) handleTick(isTimed bool) {
	r.tickCount++
	if isTimed {
		r.advanceElectionClock()
	}
	r.startAttemptIfDue()
	if r.tickCount%heartbeatTicks == 0 {
		r.updateSlowdown()
		r.recordDurableIndex()
		r.checkStorage()
		r.checkStoreAccess()
		r.campaignAtStart()
		r.requestReadIndex()
		r.markProposalsDue()
		r.reconcileMembership()
		r.compactLog()
		r.expireStagedSnapshot()
	}
}

func (r *replica) advanceElectionClock() {
	// A sole voter needs no message to win an election, so only withholding ticks keeps it from leading.
	if r.member.IsComplete || r.member.IsQueried && len(r.log.getRaftMembership().GetVoters()) > 1 {
		r.node.Tick()
	} else if r.member.IsQueried {
		// Raft ignores vote requests until electionTicks after the leader's last message, so its clock must still advance.
		r.node.TickQuiesced()
	}
	r.watchLeader()
}

// recordDurableIndex runs once per heartbeat. The first index that a replica learns also stands for the time before.
func (r *replica) recordDurableIndex() {
	history := r.durableHistory[:]
	copy(history, history[1:])
	history[len(history)-1] = r.durableIndex
	for i := range history {
		history[i] = cmp.Or(history[i], r.durableIndex)
	}
}
