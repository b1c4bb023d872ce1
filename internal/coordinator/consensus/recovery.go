package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

const (
	firstSurveyInterval = 100 * time.Millisecond
	// leaderlessSurveyInterval is how long a surveyed replica goes without a leader before it asks again. The owner of
	// its log floor may be gone, or the group may have removed it.
	leaderlessSurveyInterval = 2 * time.Second
	recoveryWarningInterval  = 10 * time.Second
)

// recovery keeps a replica whose disk may be old from contradicting its earlier votes and acknowledgements.
// Until isSurveyed the replica ignores Raft messages. Until isComplete it does not campaign.
type recovery struct {
	isSurveyed, isComplete bool
	// isDiskCurrent is set by a confirmed handover, which may precede isComplete.
	isDiskCurrent bool
	// The replica votes only in terms after termFloor and, until isComplete, for logs that reach both entries.
	termFloor              uint64
	logFloor, appliedFloor entryID
	// campaignTerm is the highest term in which this replica has allowed a campaign.
	campaignTerm uint64

	isSurveyRunning bool
	nextSurveyTime  time.Time
	nextWarningTime time.Time
	completionTick  uint64
	// completionEntry is the end of the log when isComplete was set.
	completionEntry entryID
}

// isLogSufficient reports whether a log that ends at last has every commit that this replica may have contributed to.
func (s *recovery) isLogSufficient(last entryID) bool {
	return s.isSurveyed && !last.isBefore(s.logFloor) && !last.isBefore(s.appliedFloor)
}

func (s *recovery) allowsMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if message.GetType() == raftpb.MsgVote && message.GetTerm() <= s.termFloor {
			return false
		}
		return s.isComplete || s.isLogSufficient(entryID{message.GetLogTerm(), message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return s.isComplete
	default:
		return s.isSurveyed
	}
}

func (r *replica) describeState() *consensuspb.SurveyResponse {
	return &consensuspb.SurveyResponse{
		Recovered:          r.recovery.isComplete,
		IsLeader:           r.softState.RaftState == raft.StateLeader,
		Term:               r.getTerm(),
		CampaignTerm:       r.recovery.campaignTerm,
		LastEntry:          r.log.last.encode(),
		AppliedEntry:       r.log.applied.encode(),
		Membership:         r.log.membership,
		PendingMemberships: slices.Clone(r.log.pendingMemberships),
		Epoch:              r.getEpoch(),
	}
}

// advanceTerm makes the replica a follower in term, if that is higher than its own.
func (r *replica) advanceTerm(term uint64) error {
	if term > r.getTerm() {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	}
	return r.processReady()
}

func (r *replica) startSurveyIfDue() {
	state, now := &r.recovery, time.Now()
	if state.isSurveyed && r.isLeaderActive() {
		state.nextSurveyTime = now.Add(leaderlessSurveyInterval)
	}
	if state.isSurveyRunning || now.Before(state.nextSurveyTime) {
		return
	}
	var contacts []string
	for _, contact := range r.contacts {
		contacts = append(contacts, contact.address)
	}
	if len(contacts) == 0 {
		return
	}
	state.isSurveyRunning = true
	own := r.describeState()
	r.goroutines.Go(func() {
		outcome := r.runSurvey(own, contacts, 0)
		if !own.Recovered && outcome.isSufficient && outcome.fenceTerm > 0 {
			outcome = r.runSurvey(own, contacts, outcome.fenceTerm)
		}
		// An error here means that the replica has stopped.
		_ = r.callInLoop(r.ctx, func(r *replica) error { return r.finishSurvey(outcome) })
	})
}

// isLeaderActive reports whether the replica leads or has recently heard its leader. A learner never forgets a leader.
func (r *replica) isLeaderActive() bool {
	leader := r.contacts[r.softState.Lead]
	return r.softState.RaftState == raft.StateLeader || leader != nil && time.Since(leader.heardAt) < electionTicks*tickInterval
}

func (r *replica) finishSurvey(outcome surveyOutcome) error {
	state, now := &r.recovery, time.Now()
	state.isSurveyRunning = false
	r.stopIfRemoved(outcome.committed, outcome.pending)
	if len(outcome.otherEpochAddresses) > 0 && !state.isComplete && now.After(state.nextWarningTime) {
		r.logger.Warn("a restore replaced either this replica or these others; empty the data directories from before the restore",
			"epoch", r.getEpoch(), "others", outcome.otherEpochAddresses)
	}
	if state.appliedFloor.isBefore(outcome.appliedFloor) && !state.isSurveyed {
		state.appliedFloor = outcome.appliedFloor
	}
	if outcome.isSufficient && !state.isComplete && r.tombstone == nil {
		// Any sufficient survey is enough by itself, so the lowest logFloor holds.
		if !state.isSurveyed || outcome.logFloor.isBefore(state.logFloor) {
			state.logFloor = outcome.logFloor
		}
		state.isDiskCurrent = state.isDiskCurrent || outcome.isDiskCurrent
		state.isSurveyed, state.termFloor = true, max(state.termFloor, outcome.term)
		if err := r.advanceTerm(outcome.term); err != nil {
			return err
		}
		r.completeRecoveryIfCaughtUp()
	}
	state.nextSurveyTime = now.Add(leaderlessSurveyInterval)
	if !state.isSurveyed {
		state.nextSurveyTime = now.Add(firstSurveyInterval)
	}
	if !state.isComplete && now.After(state.nextWarningTime) {
		if !state.nextWarningTime.IsZero() {
			r.logger.Warn("replica cannot yet show that its disk is current; start the other voters",
				"voters", outcome.committed.GetVoters(), "enough_answers", outcome.isSufficient,
				"last_index", r.log.last.index, "required_index", max(outcome.logFloor.index, state.appliedFloor.index))
		}
		state.nextWarningTime = now.Add(recoveryWarningInterval)
	}
	return nil
}

func (r *replica) completeRecoveryIfCaughtUp() {
	state := &r.recovery
	if state.isComplete || r.log.applied.index == 0 || !state.isLogSufficient(r.log.last) {
		return
	}
	state.isComplete, state.completionTick, state.completionEntry = true, r.tickCount, r.log.last
	r.logger.Info("replica recovered", "term", r.getTerm(), "last_index", r.log.last.index)
	r.campaignAtStart()
}

// campaignAtStart spares a group that has just started the wait for an election timeout. Only the first voter
// campaigns, so votes do not split, and members that have a leader ignore its pre-votes.
func (r *replica) campaignAtStart() {
	if !r.recovery.isComplete || r.tickCount > r.recovery.completionTick+electionTicks || r.log.membership.Voters[0] != r.address {
		return
	}
	if status := r.node.BasicStatus(); status.Lead == raft.None && status.RaftState != raft.StateCandidate {
		if err := r.node.Campaign(); err != nil {
			r.logger.Warn("campaign not started", "error", err)
		}
	}
}
