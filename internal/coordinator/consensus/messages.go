package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
)

// contact is what a replica knows of a member, or of another host that has sent it a message.
type contact struct {
	address string
	// acknowledged is the last append that this replica acknowledged to the contact since the contact's last heartbeat.
	acknowledged entryID
	// appended is the end of the last append that this replica sent since the contact's last rejection or answer to a heartbeat.
	appended entryID
	// appendTerm is the term of the last append that this replica sent.
	appendTerm uint64
	// The other fields are from the contact's latest message.
	heardAt         time.Time
	incarnation     uint64
	appliedIndex    uint64
	isRecovering    bool
	hasStorageFault bool
	// storeAccess has not changed since storeAccessSince.
	storeAccess      consensuspb.StoreAccess
	storeAccessSince time.Time
}

// inboundMessage is a message from sender. A nil message reports that sender is unreachable.
type inboundMessage struct {
	sender   string
	envelope *consensuspb.Envelope
	message  *raftpb.Message
}

func (g *Group) enqueueMessage(message inboundMessage) {
	select {
	case g.inbox <- message:
	default:
		g.logger.Debug("message dropped", "reason", "inbox full", "sender", message.sender)
	}
}

func (r *replica) getContact(address string) *contact {
	id := computeMemberID(address)
	if r.contacts[id] == nil {
		r.contacts[id] = &contact{address: address}
	}
	return r.contacts[id]
}

func (r *replica) handleMessage(inbound inboundMessage) error {
	message, envelope := inbound.message, inbound.envelope
	if message == nil {
		r.node.ReportUnreachable(computeMemberID(inbound.sender))
		return nil
	}
	sender := r.contacts[message.GetFrom()]
	if sender == nil {
		sender = r.getContact(inbound.sender)
	}
	// A member that has restarted may have lost entries that it acknowledged.
	if sender.incarnation != 0 && sender.incarnation != envelope.Incarnation && r.node.BasicStatus().RaftState == raft.StateLeader {
		r.resetProgress(sender.address)
	}
	sender.heardAt, sender.incarnation = time.Now(), envelope.Incarnation
	sender.appliedIndex, sender.isRecovering, sender.hasStorageFault = envelope.AppliedIndex, envelope.Recovering, envelope.HasStorageFault
	if sender.storeAccess != envelope.StoreAccess {
		sender.storeAccess, sender.storeAccessSince = envelope.StoreAccess, sender.heardAt
	}
	if r.isHaltOutdated(envelope.LossBallot) {
		return r.endHalt()
	}
	ballot := recovery.GetBallot(message.GetTerm())
	if ballot > r.member.Ballot && r.haltReason == "" {
		return r.leaveRaft(ballot)
	}
	if !r.member.AllowsInbound(message) {
		return nil
	}
	// Such a leader continues from a loss that was accepted with a clock that was behind. Its indexes may be below this replica's.
	if isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat; isFromLeader && envelope.LossBallot < r.log.membership.GetLossBallot() {
		r.recovery.waitReason = fmt.Sprintf("an accepted loss separates this replica from its leader %s; empty the data directories from before it", sender.address)
		return nil
	}
	if ballot == r.member.Ballot {
		r.durableIndex = max(r.durableIndex, envelope.DurableIndex)
	}
	r.member.CorrectInbound(message, r.log.last)
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		sender.acknowledged = entryID{}
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		if message.GetType() == raftpb.MsgHeartbeatResp || message.GetReject() {
			sender.appended = entryID{}
		}
		if r.gate == nil || message.GetTerm() != r.gate.term {
			break
		}
		if applied := (Position{Term: envelope.AppliedTerm, Index: envelope.AppliedIndex}); !r.log.containsPosition(applied) {
			return r.halt(fmt.Sprintf("%s has applied entry %d of term %d, which is not in the history of %s", sender.address, applied.Index, applied.Term, r.address))
		}
		// Raft trusts the index, which is a follower's commit index if that is beyond the append.
		if !message.GetReject() && message.GetIndex() > r.log.last.Index {
			return nil
		}
	}
	// Raft reads the entries of a probe after each answer to a heartbeat, and sendMessage omits them.
	r.log.readsOneEntry = message.GetType() == raftpb.MsgHeartbeatResp
	r.stepMessage(message)
	r.log.readsOneEntry = false
	return nil
}

func (r *replica) sendMessage(message *raftpb.Message) {
	receiver := r.contacts[message.GetTo()]
	if receiver == nil || !r.member.RecordOutbound(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		r.startSnapshotTransfer(receiver.address, message.GetTerm())
		return
	case raftpb.MsgApp:
		// Raft repeats a probe after each heartbeat, outside its flow control. So only a term's first carries its entry.
		if len(message.Entries) > 0 && receiver.appendTerm == message.GetTerm() && r.isProbing(message.GetTo()) {
			message.Entries = nil
		}
		receiver.appendTerm = message.GetTerm()
		// An append that only announces a commit is of no use before the stores have the entry. The next heartbeat announces both.
		appended := getAppendEnd(message)
		if len(message.Entries) == 0 && appended == receiver.appended {
			return
		}
		receiver.appended = appended
	case raftpb.MsgAppResp:
		// An append that only announces a commit would repeat the last acknowledgement. If that one was lost, the
		// leader asks again after its next heartbeat.
		if !message.GetReject() {
			acknowledged := entryID{Term: message.GetTerm(), Index: message.GetIndex()}
			if acknowledged == receiver.acknowledged {
				return
			}
			receiver.acknowledged = acknowledged
		}
	case raftpb.MsgPreVote:
		// A candidate wins on the others' votes before its own is synced, and would then lead without serving.
		if r.writer.isStalled() {
			return
		}
	}
	envelope := &consensuspb.Envelope{
		GroupId:         r.id,
		Incarnation:     r.member.Incarnation,
		MembershipIndex: r.log.membership.GetIndex(),
		AppliedIndex:    r.log.applied.Index,
		AppliedTerm:     r.log.applied.Term,
		LossBallot:      r.log.membership.GetLossBallot(),
		DurableIndex:    r.durableIndex,
		Recovering:      !r.member.IsComplete,
		HasStorageFault: r.hasStorageFault(),
		StoreAccess:     r.storeProbe.access,
	}
	r.host.transport.send(receiver.address, envelope, message)
}

// isProbing reports whether the leader has yet to find where a member's log matches its own.
func (r *replica) isProbing(memberID uint64) (isProbing bool) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || id == memberID && progress.State == tracker.StateProbe
	})
	return isProbing
}
