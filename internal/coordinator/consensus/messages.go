package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

// contact is what a replica knows of a member, or of another host that has sent it a message.
type contact struct {
	address string
	// acknowledged is the last append that this replica acknowledged to the contact since the contact's last heartbeat.
	acknowledged entryID
	// The other fields are from the contact's latest message.
	heardAt         time.Time
	incarnation     uint64
	appliedIndex    uint64
	isRecovering    bool
	hasStorageFault bool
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
	r.endHandoverUnlessFrom(sender.address, envelope.Incarnation)
	sender.heardAt, sender.incarnation = time.Now(), envelope.Incarnation
	sender.appliedIndex, sender.isRecovering, sender.hasStorageFault = envelope.AppliedIndex, envelope.Recovering, envelope.HasStorageFault
	if !r.recovery.allowsMessage(message) {
		return nil
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		if r.leadership != nil && len(r.log.membership.Voters) == 1 && message.GetTerm() >= r.getTerm() && !isMember(r.log.membership, sender.address) {
			return fmt.Errorf("this replica leads as the only voter in term %d, but %s leads in term %d: the disk predates a membership change; delete %s and restart",
				r.getTerm(), sender.address, message.GetTerm(), r.host.getPath(r.id, databaseSuffix))
		}
		if message.GetType() == raftpb.MsgHeartbeat {
			r.limitHeartbeatCommit(message)
			sender.acknowledged = entryID{}
		}
	case raftpb.MsgAppResp:
		// Only TrustDisk on an old disk leaves a follower with commits that its leader lacks.
		if r.leadership != nil && !message.GetReject() && message.GetTerm() == r.getTerm() && message.GetIndex() > r.log.last.index {
			return nil
		}
	}
	r.stepMessage(message)
	return nil
}

// limitHeartbeatCommit lowers a heartbeat's commit index to what is known to match the leader's log. Raft applies the
// index unchecked, although it may rest on an acknowledgement made before this replica's disk was replaced. A log that
// ends in the leader's term is a prefix of the leader's; any other learns the commit index from appends.
func (r *replica) limitHeartbeatCommit(heartbeat *raftpb.Message) {
	var matchingIndex uint64
	if r.log.last.term == heartbeat.GetTerm() {
		matchingIndex = r.log.last.index
	}
	heartbeat.Commit = new(min(heartbeat.GetCommit(), matchingIndex))
}

func (r *replica) sendMessage(message *raftpb.Message) {
	receiver := r.contacts[message.GetTo()]
	if receiver == nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		r.startSnapshotTransfer(receiver.address, message.GetTerm())
		return
	case raftpb.MsgAppResp:
		// An append that only announces a commit would repeat the last acknowledgement. If that one was lost, the
		// leader asks again after its next heartbeat.
		if !message.GetReject() {
			acknowledged := entryID{message.GetTerm(), message.GetIndex()}
			if acknowledged == receiver.acknowledged {
				return
			}
			receiver.acknowledged = acknowledged
		}
	case raftpb.MsgPreVote:
		// A candidate wins on the others' votes before its own is synced, and would then lead without serving.
		if !r.recovery.isComplete || r.writer.isStalled() {
			return
		}
	case raftpb.MsgPreVoteResp:
		if !message.GetReject() {
			r.recovery.campaignTerm = max(r.recovery.campaignTerm, message.GetTerm())
		}
	case raftpb.MsgTimeoutNow:
		r.recovery.campaignTerm = max(r.recovery.campaignTerm, message.GetTerm()+1)
	}
	envelope := &consensuspb.Envelope{
		GroupId:         r.id,
		Incarnation:     r.incarnation,
		MembershipIndex: r.log.membership.GetIndex(),
		AppliedIndex:    r.log.applied.index,
		Recovering:      !r.recovery.isComplete,
		HasStorageFault: r.hasStorageFault(),
	}
	if !r.host.transport.send(receiver.address, envelope, message) {
		r.node.ReportUnreachable(message.GetTo())
	}
}
