package consensus

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// The voters campaign campaignSpacingTicks apart, so that votes do not split, and each repeats its campaign until the
	// others have noticed the loss too.
	campaignSpacingTicks = 6
	campaignRepeatTicks  = 2
)

// leaderWatch spares a group the random part of the election timeout, and all of it if the leader's process has ended. It only
// starts pre-votes, which fail while a majority hears the leader. journal/failover-stalls.md has the measurements.
type leaderWatch struct {
	// The leader's last message arrived at heardAt, before heardTick. Ticks omit a pause of this process.
	heardAt   time.Time
	heardTick uint64
	isProbing bool
	// The leader at lostAddress was lost in lostTerm, at lostTick. lostAddress is empty once Raft's own timeout has taken over.
	lostAddress        string
	lostTerm, lostTick uint64
}

// watchLeader runs once per tick.
func (r *replica) watchLeader() {
	w, leader := &r.leaderWatch, r.contacts[r.softState.Lead]
	switch {
	case !r.member.IsQueried && !r.member.IsComplete || r.softState.RaftState == raft.StateLeader:
	case leader == nil:
		r.campaignInTurn()
	case !leader.heardAt.Equal(w.heardAt):
		w.heardAt, w.heardTick = leader.heardAt, r.tickCount
	case r.tickCount-w.heardTick >= electionTicks:
		r.forgetLeader(leader)
	case r.tickCount-w.heardTick >= heartbeatTicks && !w.isProbing:
		r.probeLeader(leader)
	}
}

// probeLeader forgets a leader whose host refuses connections, unless a message from it arrives meanwhile.
func (r *replica) probeLeader(leader *contact) {
	heardAt := leader.heardAt
	r.leaderWatch.isProbing = true
	r.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, electionTicks*tickInterval)
		defer cancel()
		err := r.host.pingMember(ctx, leader.address)
		// An error here means that the replica has stopped.
		_ = r.callInLoop(r.ctx, func(r *replica) error {
			if r.leaderWatch.isProbing = false; errors.Is(err, syscall.ECONNREFUSED) && r.contacts[r.softState.Lead] == leader && leader.heardAt.Equal(heardAt) {
				r.forgetLeader(leader)
			}
			return nil
		})
	})
}

// forgetLeader makes the replica grant pre-votes.
func (r *replica) forgetLeader(leader *contact) {
	if !isVoter(r.log.getRaftMembership(), r.address) {
		return
	}
	r.leaderWatch.lostAddress, r.leaderWatch.lostTerm, r.leaderWatch.lostTick = leader.address, r.getTerm(), r.tickCount
	if err := r.node.ForgetLeader(); err != nil {
		r.logger.Warn("leader not forgotten", "error", err)
	}
}

func (r *replica) campaignInTurn() {
	w := &r.leaderWatch
	if r.getTerm() != w.lostTerm || r.tickCount > w.lostTick+electionTicks {
		w.lostAddress = ""
	}
	if w.lostAddress == "" || !r.member.IsComplete {
		return
	}
	voters := slices.DeleteFunc(slices.Clone(r.log.getRaftMembership().GetVoters()), func(address string) bool { return address == w.lostAddress })
	rank := slices.Index(voters, r.address)
	if firstTick := w.lostTick + 1 + uint64(rank)*campaignSpacingTicks; rank >= 0 && r.tickCount >= firstTick && (r.tickCount-firstTick)%campaignRepeatTicks == 0 {
		if err := r.node.Campaign(); err != nil {
			r.logger.Warn("campaign not started", "error", err)
		}
	}
}
