package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

const (
	// A healthy member has been heard within, and has applied what was committed before, this many heartbeats.
	maxLagHeartbeats = 5
	maxLag           = maxLagHeartbeats * heartbeatTicks * tickInterval

	firstTransferDelay = time.Second
	// transferRetryInterval is long because proposals wait for an election timeout when a transfer fails.
	transferRetryInterval = 5 * time.Second

	// placeholderID is a Raft ID that computeMemberID never returns.
	placeholderID = 1
)

// computeMemberID hashes an address to a Raft ID that is neither zero nor one of Raft's reserved IDs.
func computeMemberID(address string) uint64 {
	digest := sha256.Sum256([]byte(address))
	return binary.BigEndian.Uint64(digest[:])>>2 | 1<<62
}

func listMembers(membership *consensuspb.Membership) []string {
	return slices.Concat(membership.GetVoters(), membership.GetLearners())
}

func isVoter(membership *consensuspb.Membership, address string) bool {
	return slices.Contains(membership.GetVoters(), address)
}

func isMember(membership *consensuspb.Membership, address string) bool {
	return isVoter(membership, address) || slices.Contains(membership.GetLearners(), address)
}

func validateMembership(membership *consensuspb.Membership) error {
	if len(membership.GetVoters()) == 0 {
		return errors.New("voters is empty")
	}
	seenIDs := map[uint64]bool{}
	for _, address := range listMembers(membership) {
		id := computeMemberID(address)
		if address == "" || seenIDs[id] {
			return fmt.Errorf("address %q in voters %v and learners %v is empty or repeated", address, membership.Voters, membership.Learners)
		}
		seenIDs[id] = true
	}
	return nil
}

func makeConfState(membership *consensuspb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, address := range membership.GetVoters() {
		state.Voters = append(state.Voters, computeMemberID(address))
	}
	for _, address := range membership.GetLearners() {
		state.Learners = append(state.Learners, computeMemberID(address))
	}
	return state
}

// decodeMembershipChange returns an entry's change and, from the change's context, the resulting membership.
func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *consensuspb.Membership, error) {
	change, membership := &raftpb.ConfChange{}, &consensuspb.Membership{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = proto.Unmarshal(change.Context, membership)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decoding the membership change at index %d: %w", entry.GetIndex(), err)
	}
	membership.Index = entry.GetIndex()
	return change, membership, nil
}

func (r *replica) applyMembershipChange(entry *raftpb.Entry) error {
	change, membership, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	r.node.ApplyConfChange(change)
	r.log.membership, r.log.pendingMemberships = membership, r.log.pendingMemberships[1:]
	r.refreshContacts()
	r.logger.Info("membership changed", "voters", membership.Voters, "learners", membership.Learners)
	r.stopIfRemoved(membership, r.log.pendingMemberships)
	return nil
}

// stopIfRemoved removes the replica if neither a committed membership nor any later one includes it. Two
// different memberships with one index come from two bootstraps, so neither is evidence of a removal.
func (r *replica) stopIfRemoved(committed *consensuspb.Membership, pending []*consensuspb.Membership) {
	if committed == nil || isMember(committed, r.address) {
		return
	}
	for _, membership := range slices.Concat(pending, r.log.pendingMemberships, []*consensuspb.Membership{r.log.membership}) {
		if membership.GetIndex() >= committed.Index && isMember(membership, r.address) {
			return
		}
	}
	r.tombstone = committed
}

// refreshContacts makes r.contacts contain every member and drops former members, except for the leader.
func (r *replica) refreshContacts() {
	maps.DeleteFunc(r.contacts, func(id uint64, contact *contact) bool {
		return id != r.softState.Lead && !isMember(r.log.membership, contact.address)
	})
	for _, address := range listMembers(r.log.membership) {
		r.getContact(address)
	}
}

// resetProgress makes the leader forget what a member has acknowledged. Raft never lowers a member's match index, but
// creates it anew when the member is added. The changes here are local to the leader's tracker and cancel out. A
// placeholder that has acknowledged nothing replaces the voter, so no intermediate quorum is easier to reach.
func (r *replica) resetProgress(address string) {
	applyChange := func(changeType raftpb.ConfChangeType, id uint64) {
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id)})
	}
	if id := computeMemberID(address); isVoter(r.log.membership, address) {
		applyChange(raftpb.ConfChangeAddNode, placeholderID)
		applyChange(raftpb.ConfChangeRemoveNode, id)
		applyChange(raftpb.ConfChangeAddNode, id)
		applyChange(raftpb.ConfChangeRemoveNode, placeholderID)
	} else if isMember(r.log.membership, address) {
		applyChange(raftpb.ConfChangeRemoveNode, id)
		applyChange(raftpb.ConfChangeAddLearnerNode, id)
	}
}

// reconcileMembership takes the leader's next step toward the intended membership, or away from faulty storage. It runs
// once per heartbeat. A replica whose disk stalls as it is elected is Raft's leader without ever having a leadership.
func (r *replica) reconcileMembership() {
	copy(r.commitHistory[:], r.commitHistory[1:])
	r.commitHistory[len(r.commitHistory)-1] = r.log.hardState.GetCommit()
	if r.softState.RaftState != raft.StateLeader || r.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	var step membershipStep
	if r.mustStepDown() {
		step = r.planTransfer(r.log.membership.Voters)
	}
	if step.kind == stepNone {
		step = r.planIntendedStep()
	}
	switch step.kind {
	case stepNone:
	case stepTransferLeadership:
		if r.transferTerm != r.getTerm() || time.Now().After(r.nextTransferTime) {
			r.transferTerm, r.nextTransferTime = r.getTerm(), time.Now().Add(transferRetryInterval)
			r.node.TransferLeader(computeMemberID(step.address))
		}
	default:
		if err := r.proposeMembershipStep(step); err != nil {
			r.logger.Warn("membership change not proposed", "member", step.address, "error", err)
		}
	}
}

// planIntendedStep returns the leader's next step toward the intended membership and its preferred leader.
func (r *replica) planIntendedStep() membershipStep {
	intended := r.intendedMembership.Load()
	if r.leadership == nil || intended == nil || len(r.log.pendingMemberships) > 0 {
		return membershipStep{}
	}
	step := planMembershipStep(r.log.membership, intended, r.address, r.findHealthyMembers())
	switch {
	case step.kind != stepTransferLeadership:
		return step
	case time.Since(r.leadership.startTime) < firstTransferDelay:
		return membershipStep{}
	case isVoter(intended, r.address):
		return r.planTransfer([]string{step.address})
	default:
		return r.planTransfer(intended.Voters)
	}
}

func (r *replica) findHealthyMembers() map[string]bool {
	isHealthy := map[string]bool{r.address: true}
	requiredIndex := max(r.commitHistory[0], r.log.membership.Index)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := r.contacts[id]
		if progress.State == tracker.StateReplicate && time.Since(member.heardAt) < maxLag && !member.isRecovering && member.appliedIndex >= requiredIndex {
			isHealthy[member.address] = true
		}
	})
	return isHealthy
}

func (r *replica) proposeMembershipStep(step membershipStep) error {
	encoded, err := proto.Marshal(step.applyTo(r.log.membership))
	if err != nil {
		return err
	}
	changeType := map[stepKind]raftpb.ConfChangeType{
		stepMakeLearner: raftpb.ConfChangeAddLearnerNode,
		stepMakeVoter:   raftpb.ConfChangeAddNode,
		stepRemove:      raftpb.ConfChangeRemoveNode,
	}[step.kind]
	return r.node.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(computeMemberID(step.address)), Context: encoded})
}
