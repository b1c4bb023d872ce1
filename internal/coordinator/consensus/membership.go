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

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	// A healthy member has been heard within, and has applied what was committed before, this many heartbeats.
	maxLagHeartbeats = 5
	maxLag           = maxLagHeartbeats * heartbeatInterval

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

func listMembers(membership *logstorepb.Configuration) []string {
	return slices.Concat(membership.GetVoters(), membership.GetLearners())
}

func isVoter(membership *logstorepb.Configuration, address string) bool {
	return slices.Contains(membership.GetVoters(), address)
}

func isMember(membership *logstorepb.Configuration, address string) bool {
	return isVoter(membership, address) || slices.Contains(membership.GetLearners(), address)
}

func validateMembership(membership *logstorepb.Configuration) error {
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

func makeConfState(membership *logstorepb.Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, address := range membership.GetVoters() {
		state.Voters = append(state.Voters, computeMemberID(address))
	}
	for _, address := range membership.GetLearners() {
		state.Learners = append(state.Learners, computeMemberID(address))
	}
	return state
}

// encodeMembershipChange returns the entry data that makes membership. Only the context is ever read.
func encodeMembershipChange(membership *logstorepb.Configuration) (*raftpb.ConfChange, error) {
	encoded, err := proto.Marshal(membership)
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: encoded}, err
}

func decodeMembershipChange(entry *raftpb.Entry) (*logstorepb.Configuration, error) {
	change, membership := &raftpb.ConfChange{}, &logstorepb.Configuration{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = proto.Unmarshal(change.Context, membership)
	}
	if err != nil {
		return nil, fmt.Errorf("decoding the membership change at index %d: %w", entry.GetIndex(), err)
	}
	membership.Index = entry.GetIndex()
	return membership, nil
}

func (r *replica) applyConfChange(changeType raftpb.ConfChangeType, id uint64) {
	r.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id)})
}

func (r *replica) changeRaftMembership(previous, next *logstorepb.Configuration) {
	for _, change := range recovery.ListRaftChanges(previous, next) {
		r.applyConfChange(change.Type, computeMemberID(change.Address))
	}
	r.refreshContacts()
}

func (r *replica) applyMembership(membership *logstorepb.Configuration) {
	appliedCount := slices.Index(r.log.pendingMemberships, membership) + 1
	r.log.membership, r.log.pendingMemberships = membership, r.log.pendingMemberships[appliedCount:]
	r.logger.Info("membership changed", "voters", membership.Voters, "learners", membership.Learners, "stores", membership.Stores, "old_stores", membership.OldStores)
	r.stopIfRemoved(membership, nil)
}

func (r *replica) stopIfRemoved(applied *logstorepb.Configuration, pending []*logstorepb.Configuration) {
	if recovery.IsRemoved(r.address, r.describeState(), applied, pending) {
		r.tombstone = applied
	}
}

// refreshContacts makes r.contacts contain every member and drops former members, except for the leader.
func (r *replica) refreshContacts() {
	maps.DeleteFunc(r.contacts, func(id uint64, contact *contact) bool {
		return id != r.softState.Lead && !isMember(r.log.getRaftMembership(), contact.address)
	})
	for _, address := range listMembers(r.log.getRaftMembership()) {
		r.getContact(address)
	}
}

// resetProgress makes the leader forget what a member has acknowledged. Raft never lowers a member's match index, but
// creates it anew when the member is added. The changes here are local to the leader's tracker and cancel out. A
// placeholder that has acknowledged nothing replaces the voter, so no intermediate quorum is easier to reach.
func (r *replica) resetProgress(address string) {
	if id := computeMemberID(address); isVoter(r.log.getRaftMembership(), address) {
		r.applyConfChange(raftpb.ConfChangeAddNode, placeholderID)
		r.applyConfChange(raftpb.ConfChangeRemoveNode, id)
		r.applyConfChange(raftpb.ConfChangeAddNode, id)
		r.applyConfChange(raftpb.ConfChangeRemoveNode, placeholderID)
	} else if isMember(r.log.getRaftMembership(), address) {
		r.applyConfChange(raftpb.ConfChangeRemoveNode, id)
		r.applyConfChange(raftpb.ConfChangeAddLearnerNode, id)
	}
}

// reconcileMembership takes the leader's next step toward the intended membership, or away from faulty storage or unreachable
// stores. It runs once per heartbeat. A replica that is elected with either fault is Raft's leader without ever having a leadership.
func (r *replica) reconcileMembership() {
	copy(r.commitHistory[:], r.commitHistory[1:])
	r.commitHistory[len(r.commitHistory)-1] = r.log.hardState.GetCommit()
	if r.softState.RaftState != raft.StateLeader || r.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	var step membershipStep
	if r.mustStepDown() {
		step = r.planTransfer(r.log.getRaftMembership().Voters)
	} else if r.storeProbe.access == storesUnreachable {
		step = r.planTransfer(r.listVotersReachingStores())
	}
	if step.kind == stepNone {
		if membership := r.planStoreChange(); membership != nil {
			r.proposeMembership(membership)
			return
		}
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
		r.proposeMembership(step.applyTo(r.log.membership))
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
	requiredIndex := max(min(r.commitHistory[0], r.durableIndex), r.log.membership.Index)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := r.contacts[id]
		if progress.State == tracker.StateReplicate && time.Since(member.heardAt) < r.scaleDuration(maxLag) && !member.isRecovering &&
			progress.Match >= r.commitHistory[0] && member.appliedIndex >= requiredIndex {
			isHealthy[member.address] = true
		}
	})
	return isHealthy
}

func (r *replica) proposeMembership(membership *logstorepb.Configuration) {
	change, err := encodeMembershipChange(membership)
	if err == nil {
		err = r.node.ProposeConfChange(change)
	}
	if err != nil {
		r.logger.Warn("membership change not proposed", "error", err)
	}
}
