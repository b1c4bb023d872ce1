package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

// Answer describes a replica, and is empty from a host that has never had one.
type Answer = consensuspb.StateQueryResponse

// Member keeps a replica whose disk may be old from contradicting its earlier votes and acknowledgements.
// A replica takes a new one, with a new incarnation, when it starts and whenever it leaves Raft for a higher ballot.
type Member struct {
	Ballot, Incarnation uint64
	// Until IsQueried the replica ignores Raft messages. Until IsComplete it does not campaign.
	IsQueried, IsComplete bool
	// CampaignTerm is the highest term in which the replica has allowed a campaign.
	CampaignTerm uint64
	// Candidate is the voter that a cold start has asked to campaign at once, or empty.
	Candidate string

	// The replica votes only in terms after termFloor and, until IsComplete, for logs that reach both entries.
	termFloor              uint64
	logFloor, appliedFloor EntryID
}

// isLogSufficient reports whether a log that ends at last has every commit that this replica may have contributed to.
func (m *Member) isLogSufficient(last EntryID) bool {
	return m.IsQueried && !last.IsBefore(m.logFloor) && !last.IsBefore(m.appliedFloor)
}

// AllowsInbound reports whether Raft may be given message, which is not of a higher ballot.
func (m *Member) AllowsInbound(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if message.GetType() == raftpb.MsgVote && message.GetTerm() <= m.termFloor {
			return false
		}
		return m.IsComplete || m.isLogSufficient(EntryID{message.GetLogTerm(), message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return m.IsComplete
	default:
		return m.IsQueried
	}
}

// hasLosingTail reports whether the log ends after the winning one of a cold start, which a log does if its replica could not campaign.
func (m *Member) hasLosingTail(last EntryID) bool {
	return last.Term < m.Ballot && m.logFloor.IsBefore(last)
}

// CorrectInbound modifies an allowed message where Raft would wrongly trust this replica's log, which ends at last.
func (m *Member) CorrectInbound(message *raftpb.Message, last EntryID) {
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// The commit index may rest on an acknowledgement made before the disk was replaced. A log that ends in the leader's
		// term is a prefix of the leader's; any other learns the commit index from appends.
		if message.Commit = new(min(message.GetCommit(), last.Index)); last.Term != message.GetTerm() {
			message.Commit = nil
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if m.hasLosingTail(last) {
			message.LogTerm, message.Index = &last.Term, &last.Index
		}
	}
}

// RecordOutbound notes the campaigns that message allows, and reports whether it may be sent.
func (m *Member) RecordOutbound(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote:
		return m.IsComplete
	case raftpb.MsgPreVoteResp:
		if !message.GetReject() {
			m.CampaignTerm = max(m.CampaignTerm, message.GetTerm())
		}
	case raftpb.MsgTimeoutNow:
		m.CampaignTerm = max(m.CampaignTerm, message.GetTerm()+1)
	}
	return true
}

// AcceptStateQuery lets the replica follow a leader. The state query is sufficient, is of the member's ballot, and began in its
// incarnation. The caller then advances Raft to stateQuery.Term.
func (m *Member) AcceptStateQuery(stateQuery StateQuery) {
	// Any sufficient state query is enough by itself, so the lowest logFloor holds.
	if !m.IsQueried {
		m.logFloor, m.appliedFloor = stateQuery.logFloor, stateQuery.appliedFloor
	} else if stateQuery.logFloor.IsBefore(m.logFloor) {
		m.logFloor = stateQuery.logFloor
	}
	m.IsQueried, m.termFloor = true, max(m.termFloor, stateQuery.Term)
}

// AcceptDecision lets the replica vote for the winning log of a cold start, and reports whether the decision is for it.
func (m *Member) AcceptDecision(decision *consensuspb.Decision) bool {
	if m.IsQueried || !slices.Contains(decision.Incarnations, m.Incarnation) {
		return false
	}
	m.IsQueried, m.logFloor, m.Candidate = true, GetEntryID(decision.Floor), decision.Candidate
	return true
}

// CompleteIfCaughtUp sets IsComplete once the log, which ends at last, is sufficient, and reports whether this call set it.
func (m *Member) CompleteIfCaughtUp(last EntryID) bool {
	if m.IsComplete || last.Index == 0 || !m.isLogSufficient(last) || m.hasLosingTail(last) {
		return false
	}
	m.IsComplete = true
	return true
}

// ComputeInitialCommit returns the commit index with which a replica enters Raft, because a cold start may have replaced
// any entry that was never applied. A configuration that is not forced shows that the one before it was applied, so the
// replica's voters are at most one change behind its log. A leader also applies that far without the stores: a voter that it needs
// for a commit may be empty, and accepts only a snapshot that names it.
func ComputeInitialCommit(appliedIndex uint64, pending []*Configuration) uint64 {
	for i := len(pending) - 1; i > 0; i-- {
		if !pending[i].IsForced {
			return pending[i-1].Index
		}
	}
	return appliedIndex
}

// ComputeWinnerCommit returns the commit index of a replica that has the winning log of a cold start. Every leader of the
// ballot has all of that log. A last configuration without the replica is left out, so that the replica can campaign.
func ComputeWinnerCommit(address string, lastIndex uint64, pending []*Configuration) uint64 {
	for i := len(pending) - 1; i >= 0 && !slices.Contains(pending[i].Voters, address); i-- {
		lastIndex = pending[i].Index - 1
	}
	return lastIndex
}

// canCampaign reports whether a replica is a voter at ComputeWinnerCommit, which must not be below ComputeInitialCommit.
func canCampaign(address string, answer *Answer) bool {
	commitIndex := ComputeInitialCommit(answer.AppliedEntry.GetIndex(), answer.PendingMemberships)
	for _, configuration := range slices.Backward(listConfigurations(answer)) {
		if isVoter := slices.Contains(configuration.GetVoters(), address); isVoter || configuration.GetIndex() <= commitIndex {
			return isVoter
		}
	}
	return false
}

func listConfigurations(answer *Answer) []*Configuration {
	return append([]*Configuration{answer.GetMembership()}, answer.GetPendingMemberships()...)
}
