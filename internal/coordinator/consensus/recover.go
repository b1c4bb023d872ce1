package consensus

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
)

const (
	// The interval between a recovering replica's attempts grows with the time that it has waited.
	firstStateQueryInterval = 100 * time.Millisecond
	maxStateQueryInterval   = time.Second
	// leaderlessStateQueryInterval is how long a queried replica goes without a leader before it asks again. The owner of
	// its log floor may be gone, or the group may have removed it.
	leaderlessStateQueryInterval = 2 * time.Second
	// A replica leaves a cold start to another voter for between one and two preemptionDelay. The delay doubles with every
	// second cold start that yields no leader, so that slow disks cannot make them interrupt each other for ever.
	maxPreemptionDoublings = 4
	preemptionDelay        = time.Second
	// candidateDelayFactor lets the others go first after a cold start whose candidate was this replica, because only they can omit its log.
	candidateDelayFactor    = 4
	recoveryWarningInterval = 10 * time.Second
	// confirmationLifetime keeps ConfirmCurrent from covering a later cold start. The operator's command repeats the call.
	confirmationLifetime = 5 * time.Second
)

// replicaOrigin is what a process knows of the age of a replica's disk.
type replicaOrigin uint8

const (
	originUnknown replicaOrigin = iota
	// originSeeded is a replica that this process has seeded.
	originSeeded
	// originTrusted is a replica that was opened with Config.TrustDisk and has not recovered since.
	originTrusted
)

// recoverySchedule times a replica's attempts to recover.
type recoverySchedule struct {
	origin           replicaOrigin
	isAttemptRunning bool
	// restore waits for the next attempt.
	restore *restoreRequest
	// confirmationExpiry ends the effect of ConfirmCurrent.
	confirmationExpiry time.Time
	// incarnationCount counts the incarnations since the replica last had a leader.
	incarnationCount int
	// failedCandidates has the candidates of the cold starts since then.
	failedCandidates []string
	// waitReason is why the latest attempt failed.
	waitReason string

	nextAttemptTime, preemptionTime, nextWarningTime time.Time

	completionTick uint64
	// completionEntry is the end of the log when the replica recovered.
	completionEntry entryID
}

func (s *recoverySchedule) postponePreemption(now time.Time, baseDelay time.Duration) {
	delay := baseDelay << min(s.incarnationCount/2, maxPreemptionDoublings)
	s.preemptionTime = now.Add(delay + rand.N(delay))
}

// ConfirmCurrent states that the voters' disks are current. For a few seconds, a cold start of this replica then counts empty stores,
// and accepts a log that names none.
func (g *Group) ConfirmCurrent() {
	// An error here means that the replica has stopped.
	_ = g.callInLoop(g.ctx, func(r *replica) error {
		now := time.Now()
		if r.recovery.waitReason != "" && now.After(r.recovery.confirmationExpiry) {
			r.logger.Warn("an operator has confirmed that the coordinators' disks are current", "wait_reason", r.recovery.waitReason)
		}
		r.recovery.confirmationExpiry = now.Add(confirmationLifetime)
		return nil
	})
}

// beginIncarnation puts the replica outside Raft, as after a start. Both workers are idle.
func (r *replica) beginIncarnation() error {
	r.member, r.durableIndex = recovery.Member{Ballot: recovery.GetBallot(r.getTerm()), Incarnation: rand.Uint64() | 1}, 0
	clear(r.durableHistory[:])
	now := time.Now()
	r.recovery.postponePreemption(now, r.scaleDuration(preemptionDelay))
	r.recovery.incarnationCount++
	if next := now.Add(firstStateQueryInterval); next.Before(r.recovery.nextAttemptTime) {
		r.recovery.nextAttemptTime = next
	}
	return r.startNode(recovery.ComputeInitialCommit(r.log.applied.Index, r.log.pendingMemberships))
}

// leaveRaft makes the replica recover again. It syncs ballot if that is higher than the replica's term.
func (r *replica) leaveRaft(ballot uint64) error {
	if err := r.drainWorkers(); err != nil {
		return err
	}
	r.softState = raft.SoftState{}
	r.endLeadership()
	r.followLeadership()
	if ballot > r.getTerm() {
		if err := r.db.Set([]byte{versionPrefix}, []byte{databaseVersion}, pebble.NoSync); err != nil {
			return fmt.Errorf("writing the format version: %w", err)
		}
		r.log.hardState = &raftpb.HardState{Term: new(ballot)}
		if err := r.writeLog([]writeTask{{hardState: r.log.hardState}}); err != nil {
			return fmt.Errorf("writing ballot %d: %w", ballot, err)
		}
	}
	defer r.publishStatus()
	return r.beginIncarnation()
}

func (r *replica) describeState() *consensuspb.StateQueryResponse {
	return &consensuspb.StateQueryResponse{
		Recovered:          r.member.IsComplete,
		IsLeader:           r.softState.RaftState == raft.StateLeader,
		Term:               r.getTerm(),
		CampaignTerm:       r.member.CampaignTerm,
		LastEntry:          r.log.last.Encode(),
		AppliedEntry:       r.log.applied.Encode(),
		Membership:         r.log.membership,
		PendingMemberships: slices.Clone(r.log.pendingMemberships),
		Incarnation:        r.member.Incarnation,
		IsQueried:          r.member.IsQueried,
		HasActiveLeader:    r.isLeaderActive(),
		IsColdStarting:     r.isColdStarting.Load(),
		IsNew:              r.recovery.origin == originSeeded,
		InstanceId:         r.host.instanceID,
	}
}

func (h *Host) handleStateQuery(ctx context.Context, request *consensuspb.StateQueryRequest) (answer *consensuspb.StateQueryResponse, err error) {
	answer, group := &consensuspb.StateQueryResponse{InstanceId: h.instanceID}, h.GetGroup(request.GroupId)
	if group == nil && request.Ballot != 0 {
		if group, err = h.createGroup(request.GroupId, nil); err != nil {
			return nil, err
		}
	}
	if group != nil {
		var haltErr error
		err := group.callInLoop(ctx, func(r *replica) (err error) {
			if r.isHaltOutdated(request.LossBallot) {
				err = r.endHalt()
			}
			if haltErr = r.getHaltError(); haltErr == nil && err == nil {
				answer, err = r.answerStateQuery(request)
			}
			return err
		})
		if err := cmp.Or(err, haltErr); err != nil {
			return nil, err
		}
	}
	if tombstone := h.getTombstone(request.GroupId); tombstone.GetIndex() > answer.Membership.GetIndex() && answer.LastEntry.GetIndex() == 0 {
		answer.Membership = tombstone
	}
	return answer, nil
}

func (r *replica) answerStateQuery(request *consensuspb.StateQueryRequest) (answer *consensuspb.StateQueryResponse, err error) {
	isFenced := request.Ballot > r.getTerm()
	switch {
	case isFenced:
		err = r.leaveRaft(request.Ballot)
		r.getContact(request.Asker)
	case request.Decision != nil:
		err = r.acceptDecision(request.Decision)
	default:
		err = r.advanceTerm(request.FenceTerm)
	}
	answer = r.describeState()
	answer.IsFenced = isFenced
	return answer, err
}

func (r *replica) acceptDecision(decision *consensuspb.Decision) error {
	if !r.member.AcceptDecision(decision) {
		return nil
	}
	r.recovery.nextAttemptTime, r.recovery.waitReason = time.Now().Add(r.scaleDuration(leaderlessStateQueryInterval)), ""
	if !slices.Contains(r.recovery.failedCandidates, decision.Candidate) {
		r.recovery.failedCandidates = append(r.recovery.failedCandidates, decision.Candidate)
	}
	if decision.Candidate == r.address {
		r.recovery.postponePreemption(time.Now(), r.scaleDuration(candidateDelayFactor*preemptionDelay))
	}
	if r.log.last != recovery.GetEntryID(decision.Floor) {
		return nil
	}
	if err := r.drainWorkers(); err != nil {
		return err
	}
	if err := r.startNode(max(r.log.committedIndex, recovery.ComputeWinnerCommit(r.address, r.log.last.Index, r.log.pendingMemberships))); err != nil {
		return err
	}
	r.completeRecoveryIfCaughtUp()
	return nil
}

// advanceTerm makes the replica a follower in term, if that is a later one of its ballot.
func (r *replica) advanceTerm(term uint64) error {
	if term > r.getTerm() && recovery.GetBallot(term) == r.member.Ballot {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	}
	return r.processReady()
}

func (r *replica) startAttemptIfDue() {
	schedule, now := &r.recovery, time.Now()
	if r.member.IsQueried && r.isLeaderActive() {
		schedule.nextAttemptTime, schedule.waitReason, schedule.incarnationCount = now.Add(r.scaleDuration(leaderlessStateQueryInterval)), "", 0
		schedule.failedCandidates = nil
		schedule.postponePreemption(now, r.scaleDuration(preemptionDelay))
	}
	restore := schedule.restore
	if schedule.isAttemptRunning || restore == nil && (now.Before(schedule.nextAttemptTime) || len(r.contacts) == 0) {
		return
	}
	if r.haltReason != "" && restore == nil {
		schedule.nextAttemptTime = now.Add(haltInterval)
		r.announceHalt()
		return
	}
	options := recovery.Options{
		GroupID: r.id, Address: r.address, Own: r.describeState(), BallotSuffix: rand.N[uint16](recovery.TrustedSuffix), Destroyed: r.destroyed.addresses,
		MayPreempt: now.After(schedule.preemptionTime), IsStoreless: r.host.config.ListPossibleStores == nil, IsConfirmedCurrent: now.Before(schedule.confirmationExpiry),
		FailedCandidates: slices.Clone(schedule.failedCandidates),
	}
	// The delay gives the stores a chance to answer.
	options.TrustsDisk = schedule.origin == originTrusted && options.MayPreempt
	for _, contact := range r.contacts {
		options.Contacts = append(options.Contacts, contact.address)
	}
	if restore != nil {
		options.RestoreStores, options.Own.Recovered = restore.stores, false
	}
	schedule.isAttemptRunning, schedule.restore = true, nil
	r.goroutines.Go(func() {
		attempt := r.runAttempt(options)
		// An error here means that the replica has stopped.
		_ = r.callInLoop(r.ctx, func(r *replica) error { return r.finishAttempt(attempt, options.Own.Incarnation) })
		if restore != nil {
			restore.result <- attempt.Err
		}
	})
}

// isLeaderActive reports whether the replica leads or has recently heard its leader. A learner never forgets a leader.
func (r *replica) isLeaderActive() bool {
	leader := r.contacts[r.softState.Lead]
	return r.softState.RaftState == raft.StateLeader || leader != nil && time.Since(leader.heardAt) < r.scaleDuration(electionTicks*tickInterval)
}

// finishAttempt uses the state query of an attempt that began in incarnation. A cold start has had its effect already.
func (r *replica) finishAttempt(attempt *recovery.Attempt, incarnation uint64) error {
	schedule, stateQuery, now := &r.recovery, attempt.StateQuery, time.Now()
	schedule.isAttemptRunning, schedule.waitReason = false, ""
	if schedule.restore == nil && r.haltReason == "" {
		r.stopIfRemoved(stateQuery.Applied, stateQuery.Pending)
	}
	if stateQuery.IsSufficient && incarnation == r.member.Incarnation && !r.member.IsComplete && r.tombstone == nil {
		if ballot := recovery.GetBallot(stateQuery.Term); ballot > r.member.Ballot {
			return r.leaveRaft(ballot)
		}
		r.member.AcceptStateQuery(stateQuery)
		if err := r.advanceTerm(stateQuery.Term); err != nil {
			return err
		}
		r.completeRecoveryIfCaughtUp()
	}
	schedule.nextAttemptTime = now.Add(r.scaleDuration(leaderlessStateQueryInterval))
	if !r.member.IsQueried {
		interval := min(max(now.Sub(schedule.preemptionTime)/10, firstStateQueryInterval), maxStateQueryInterval)
		schedule.nextAttemptTime = now.Add(interval/2 + rand.N(interval))
	}
	if attempt.Err == nil || r.member.IsComplete {
		schedule.nextWarningTime = time.Time{}
		return nil
	}
	if schedule.waitReason = attempt.Err.Error(); now.After(schedule.nextWarningTime) {
		if !schedule.nextWarningTime.IsZero() {
			r.logger.Warn("replica cannot yet show that its disk is current", "reason", attempt.Err)
		}
		schedule.nextWarningTime = now.Add(recoveryWarningInterval)
	}
	return nil
}

func (r *replica) completeRecoveryIfCaughtUp() {
	if r.member.CompleteIfCaughtUp(r.log.last) {
		if r.recovery.origin == originTrusted {
			r.recovery.origin = originUnknown
		}
		r.recovery.completionTick, r.recovery.completionEntry = r.tickCount, r.log.last
		r.logger.Info("replica recovered", "term", r.getTerm(), "last_index", r.log.last.Index)
		r.campaignAtStart()
	}
}

// campaignAtStart spares a group that has just started the wait for an election timeout. Only one voter
// campaigns, so votes do not split, and members that have a leader ignore its pre-votes.
func (r *replica) campaignAtStart() {
	if !r.member.IsComplete || r.tickCount > r.recovery.completionTick+electionTicks || cmp.Or(r.member.Candidate, r.log.getRaftMembership().Voters[0]) != r.address {
		return
	}
	if status := r.node.BasicStatus(); status.Lead == raft.None && status.RaftState != raft.StateCandidate {
		if err := r.node.Campaign(); err != nil {
			r.logger.Warn("campaign not started", "error", err)
		}
	}
}
