package consensus

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

const (
	tickInterval   = 25 * time.Millisecond
	heartbeatTicks = 4
	// electionTicks makes a follower campaign after 700 to 1,400 ms without a leader.
	electionTicks = 28

	maxAppendMessageBytes = 1 << 20
	maxInflightMessages   = 256
	maxInflightBytes      = 32 << 20
	maxApplyingBytes      = 4 << 20
)

// replica is the state of a Group that only its Raft loop may use.
type replica struct {
	*Group
	address     string
	memberID    uint64
	incarnation uint64
	node        *raft.RawNode
	log         *raftLog
	softState   raft.SoftState
	tickCount   uint64
	contacts    map[uint64]*contact
	goroutines  sync.WaitGroup

	writer     worker[writeTask, error]
	applier    worker[*raftpb.Message, applyResult]
	leadership *leadership // nil unless the replica leads and has applied an entry of its term
	// commitHistory has the commit index at the latest heartbeats, oldest first.
	commitHistory [maxLagHeartbeats]uint64
	// nextTransferTime delays the repetition of a leadership transfer that was started in transferTerm.
	nextTransferTime time.Time
	transferTerm     uint64
	// leadDone is closed when the latest call of Config.Lead has returned.
	leadDone chan struct{}
	recovery recovery
	// handoverToken is the token that this replica found on its disk, or zero. It never changes.
	handoverToken uint64
	// issuedHandover is the token that this replica last issued to another voter, or nil.
	issuedHandover *issuedHandover
	// outgoingSnapshots has the IDs of the members to which a snapshot is being sent.
	outgoingSnapshots map[uint64]bool
	// stagedSnapshot is set only while its MsgSnap is being processed.
	stagedSnapshot *stagedSnapshot
	// tombstone is the membership that removed this replica. Setting it stops the loop.
	tombstone *consensuspb.Membership
}

func newReplica(group *Group, trustDisk bool) (*replica, error) {
	log, err := loadLog(group.db)
	if err != nil {
		return nil, err
	}
	address := group.host.config.Address
	r := &replica{
		Group: group, address: address, memberID: computeMemberID(address), incarnation: rand.Uint64() | 1, log: log,
		contacts: map[uint64]*contact{}, outgoingSnapshots: map[uint64]bool{},
		recovery: recovery{isSurveyed: trustDisk, isComplete: trustDisk, completionEntry: log.last},
	}
	if r.handoverToken, err = loadHandoverToken(log); err != nil {
		return nil, err
	}
	r.refreshContacts()
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        r.memberID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   log,
		Applied:                   log.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    libraryLogger{group.logger.With("library", "raft")},
	})
	return r, err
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
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	r.startSurveyIfDue()
	for err == nil && r.tombstone == nil {
		select {
		case <-r.ctx.Done():
			if r.canHandOver() {
				return r.drainWorkers()
			}
			return nil
		case <-timer.C:
			timer.Reset(syncutil.GetTimeToTick(tickInterval))
			r.handleTick()
		case <-r.wakeup:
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
	r.writer.dispatch()
	r.applier.dispatch()
	return nil
}

// stop fails the unfinished requests and waits for the replica's goroutines. The group's context has ended.
func (r *replica) stop() {
	r.softState = raft.SoftState{}
	r.endLeadership()
	r.publishStatus()
	r.submitRequests()
	close(r.writer.batches)
	close(r.applier.batches)
	r.goroutines.Wait()
}

func (r *replica) handleTick() {
	r.tickCount++
	// A sole voter needs no message to win an election, so only withholding ticks keeps it from leading.
	if r.recovery.isComplete || r.recovery.isSurveyed && len(r.log.membership.GetVoters()) > 1 {
		r.node.Tick()
	} else if r.recovery.isSurveyed {
		// Raft ignores vote requests until electionTicks after the leader's last message, so its clock must still advance.
		r.node.TickQuiesced()
	}
	r.startSurveyIfDue()
	if r.tickCount%heartbeatTicks == 0 {
		r.checkStorage()
		r.campaignAtStart()
		r.requestReadIndex()
		r.reconcileMembership()
		r.compactLog()
		r.expireStagedSnapshot()
	}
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
				r.applier.queued = append(r.applier.queued, message)
			default:
				r.sendMessage(message)
			}
		}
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
	status := Status{
		Leader:       r.getLeaderAddress(),
		IsLeader:     r.leadership != nil,
		Recovering:   !r.recovery.isComplete,
		HasState:     r.log.applied.index > 0,
		Term:         r.getTerm(),
		AppliedIndex: r.log.applied.index,
		Voters:       r.log.membership.GetVoters(),
		Learners:     r.log.membership.GetLearners(),
	}
	if r.recovery.isComplete && status.HasState && !r.log.applied.isBefore(r.recovery.completionEntry) {
		r.isConfirmed.Store(true)
	}
	r.statusMutex.Lock()
	r.status = status
	r.statusMutex.Unlock()
}
