package consensus

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	tickInterval   = 25 * time.Millisecond
	heartbeatTicks = 4
	// electionTicks makes a follower campaign after 700 ms without a leader, and again every 700 to 1,400 ms.
	electionTicks = 28

	maxAppendMessageBytes = 256 << 10
	maxInflightMessages   = 256
	// maxInflightBytes bounds the entries that a leader holds for one follower, and that wait for the follower's disk.
	maxInflightBytes = 1 << 20
	maxApplyingBytes = 4 << 20
)

// replica is the state of a Group that only its Raft loop may use.
type replica struct {
	*Group
	address   string
	memberID  uint64
	node      *raft.RawNode
	log       *raftLog
	softState raft.SoftState
	tickCount uint64
	// dueTickCount is the number of ticks that the running timer stands for.
	dueTickCount int
	contacts     map[uint64]*contact
	goroutines   sync.WaitGroup

	writer  worker[writeTask, error]
	applier worker[applyTask, applyResult]
	// durableIndex is the last entry that a leader of this ballot has allowed to be applied.
	durableIndex uint64
	gate         *gate // nil unless the replica is Raft's leader
	destroyed    destroyedStores
	storeProbe   storeProbe
	leaderWatch  leaderWatch
	leadership   *leadership // nil unless the replica leads and has applied an entry of its term
	// commitHistory has the commit index at the latest heartbeats, oldest first.
	commitHistory [maxLagHeartbeats]uint64
	// durableHistory has durableIndex at the latest heartbeats, oldest first.
	durableHistory [lagTimeout / heartbeatInterval]uint64
	// nextTransferTime delays the repetition of a leadership transfer that was started in transferTerm.
	nextTransferTime time.Time
	transferTerm     uint64
	// leadDone is closed when the latest call of Config.Lead has returned.
	leadDone chan struct{}
	member   recovery.Member
	recovery recoverySchedule
	// haltReason is set while the group is halted. The replica then takes no part in it.
	haltReason string
	// outgoingSnapshots has the IDs of the members to which a snapshot is being sent.
	outgoingSnapshots map[uint64]bool
	// stagedSnapshot is set only while its MsgSnap is being processed.
	stagedSnapshot *stagedSnapshot
	// tombstone is the membership that removed this replica. Setting it stops the loop.
	tombstone *logstorepb.Configuration
}

func newReplica(group *Group, origin replicaOrigin) (*replica, error) {
	log, err := loadLog(group.db)
	if err != nil {
		return nil, err
	}
	haltReason, err := readValue(group.db, haltPrefix)
	if err != nil {
		return nil, err
	}
	address := group.host.config.Address
	r := &replica{
		Group: group, address: address, memberID: computeMemberID(address), log: log, haltReason: string(haltReason),
		contacts: map[uint64]*contact{}, outgoingSnapshots: map[uint64]bool{}, recovery: recoverySchedule{origin: origin},
	}
	return r, r.beginIncarnation()
}

// startNode replaces Raft's state with that of a follower that has committed the log up to commitIndex. Both workers are idle.
func (r *replica) startNode(commitIndex uint64) (err error) {
	r.log.committedIndex, r.softState = commitIndex, raft.SoftState{}
	r.log.hardState = &raftpb.HardState{Term: new(r.getTerm()), Vote: new(r.log.hardState.GetVote()), Commit: new(commitIndex)}
	r.refreshContacts()
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        r.memberID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   r.log,
		Applied:                   commitIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    libraryLogger{r.logger.With("library", "raft")},
	})
	return err
}

// runLoop processes events until the replica stops, is removed or fails.
func (r *replica) runLoop() (err error) {
	defer func() {
		if value := recover(); value != nil {
			failure, isReadError := value.(logReadError)
			if !isReadError {
				panic(value)
			}
			err = fmt.Errorf("reading the log: %w", failure.err)
		}
	}()
	r.writer.start(&r.goroutines, r.writeLog)
	r.applier.start(&r.goroutines, r.applyEntries)
	r.dueTickCount = 1
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	r.startAttemptIfDue()
	for err == nil && r.tombstone == nil {
		select {
		case <-r.ctx.Done():
			return nil
		case <-timer.C:
			timer.Reset(r.handleTimer())
		case <-r.wakeup:
		case <-r.storeWakeup:
			err = r.handleStoreProgress()
		case message := <-r.inbox:
			err = r.handleMessage(message)
			for count := len(r.inbox); count > 0 && err == nil; count-- {
				err = r.handleMessage(<-r.inbox)
			}
		case call := <-r.calls:
			err = call(r)
		case writeErr := <-r.writer.results:
			err = r.finishWrite(writeErr)
		case result := <-r.applier.results:
			err = r.finishApply(result)
		}
		if err == nil {
			err = r.advance()
		}
	}
	return err
}

// advance does the work that an event has made possible.
func (r *replica) advance() error {
	if err := r.processReady(); err != nil {
		return err
	}
	r.submitRequests()
	if err := r.processReady(); err != nil {
		return err
	}
	if ballot := recovery.GetBallot(r.getTerm()); ballot > r.member.Ballot { // The count of elections has overflowed.
		return r.leaveRaft(ballot)
	}
	r.advanceGate()
	if err := r.queueApply(); err != nil {
		return err
	}
	r.writer.dispatch()
	r.applier.dispatch()
	return nil
}

// stop fails the unfinished requests and waits for the replica's goroutines. The group's context has ended.
func (r *replica) stop() {
	r.softState = raft.SoftState{}
	r.endLeadership()
	r.followLeadership()
	r.publishStatus()
	r.submitRequests()
	close(r.writer.batches)
	close(r.applier.batches)
	r.goroutines.Wait()
}

// processReady hands Raft's output to the transport and the workers. Afterwards r.log and r.softState are current.
func (r *replica) processReady() error {
	for r.node.HasReady() {
		ready := r.node.Ready()
		if ready.SoftState != nil {
			r.softState = *ready.SoftState
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			r.log.hardState = ready.HardState
		}
		if r.leadership != nil && (r.softState.RaftState != raft.StateLeader || r.leadership.term != r.getTerm()) {
			r.endLeadership()
		}
		r.handleReadStates(ready.ReadStates)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				if err := r.queueWrite(message, ready.MustSync); err != nil {
					return err
				}
			case raftpb.MsgStorageApply:
				r.commitEntries(message)
			default:
				r.sendMessage(message)
			}
		}
		r.followLeadership()
		r.completeRecoveryIfCaughtUp()
	}
	r.publishStatus()
	return nil
}

// deliverResponses passes on the messages that Raft made conditional on a finished write or apply.
func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.memberID {
			r.stepMessage(response)
		} else {
			r.sendMessage(response)
		}
	}
}

// stepMessage passes message to Raft, which returns an error only for a message that it ignores.
func (r *replica) stepMessage(message *raftpb.Message) {
	if err := r.node.Step(message); err != nil {
		r.logger.Debug("Raft ignored a message", "type", message.GetType(), "error", err)
	}
}

func (r *replica) getTerm() uint64 { return r.log.hardState.GetTerm() }

func (r *replica) getLeaderAddress() string {
	if leader := r.contacts[r.softState.Lead]; leader != nil {
		return leader.address
	}
	return ""
}

func (r *replica) publishStatus() {
	last := r.log.getLastMembership()
	status := Status{
		Leader:        r.getLeaderAddress(),
		IsLeader:      r.leadership != nil,
		Recovering:    !r.member.IsComplete,
		HasState:      r.log.applied.Index > 0,
		Term:          r.getTerm(),
		AppliedIndex:  r.log.applied.Index,
		RequiredIndex: cmp.Or(r.durableHistory[0], r.durableIndex),
		Voters:        r.log.membership.GetVoters(),
		Learners:      r.log.membership.GetLearners(),
		Ballot:        r.member.Ballot,
		TrustedBallot: r.log.getTrustedBallot(),
		Stores:        last.GetStores(),
		OldStores:     last.GetOldStores(),
		IsTrial:       last.GetIsTrial(),
		IsRestored:    r.isRestored(),
		WaitReason:    r.getWaitReason(),
		HaltReason:    r.haltReason,
		LossBallot:    r.log.membership.GetLossBallot(),
		last:          r.log.last,
		ballotStarts:  r.log.listBallotStarts(),
	}
	if r.gate != nil {
		status.StoreProgress = r.gate.progress
	}
	if r.member.IsComplete && status.HasState && !r.log.applied.IsBefore(r.recovery.completionEntry) {
		r.isConfirmed.Store(true)
	}
	r.statusMutex.Lock()
	r.status, r.appliedEntry, r.appliedHash = status, r.log.applied, r.log.hashes[r.log.applied.Index-r.log.compacted.Index]
	r.statusMutex.Unlock()
}
