package consensus

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

// hasReplicaState reports whether the node has a replica that satisfies isReached, which runs in the Raft loop.
func (n *testNode) hasReplicaState(isReached func(*replica) bool) (result bool) {
	group := n.getGroup()
	return group != nil && group.callInLoop(n.cluster.t.Context(), func(r *replica) error { result = isReached(r); return nil }) == nil && result
}

// requestVote delivers a request of a candidate whose log equals the replica's, and reports whether that has its vote.
func requestVote(t *testing.T, r *replica, messageType raftpb.MessageType, candidate *testNode, term uint64) bool {
	candidateID, last := computeMemberID(candidate.address), r.log.last
	message := &raftpb.Message{Type: messageType.Enum(), From: &candidateID, To: new(computeMemberID(r.address)), Term: &term, LogTerm: &last.Term, Index: &last.Index}
	if err := r.handleMessage(inboundMessage{candidate.address, &consensuspb.Envelope{GroupId: testGroupID}, message}); err != nil {
		t.Error(err)
	}
	status := r.node.BasicStatus()
	return status.GetTerm() == term && status.GetVote() == candidateID
}

// A silent candidate has its own vote and one that an old disk forgets. Its delayed request must not gain the third, because
// the forgetful voter and the other two are a quorum too.
func TestDelayedVoteCannotCompleteQuorumWithForgottenVote(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, 5)
	candidate, forgetful, delayed := c.nodes[0], c.nodes[1], c.nodes[2]
	var term uint64
	for _, node := range c.nodes {
		testutil.WaitUntil(t, "the replica has recovered", func() bool { return node.hasReplicaState(func(r *replica) bool { return r.member.IsComplete }) })
	}
	for _, node := range c.nodes {
		node.isIsolated.Store(true)
	}
	for _, node := range c.nodes {
		testutil.WaitUntil(t, "the replica has no leader", func() bool {
			return node.hasReplicaState(func(r *replica) bool {
				term = max(term, r.getTerm()+1)
				return r.node.BasicStatus().RaftState == raft.StatePreCandidate
			})
		})
	}
	oldDisk := forgetful.copyDisk()
	for _, node := range []*testNode{forgetful, delayed} {
		testutil.WaitUntil(t, "the pre-vote is granted", func() bool {
			return node.hasReplicaState(func(r *replica) bool {
				requestVote(t, r, raftpb.MsgPreVote, candidate, term)
				return r.member.CampaignTerm >= term
			})
		})
	}
	if !forgetful.hasReplicaState(func(r *replica) bool { return requestVote(t, r, raftpb.MsgVote, candidate, term) }) {
		t.Fatal("the first vote was refused")
	}
	cutPower(candidate, forgetful)
	forgetful.filesystem = oldDisk
	startNodes(forgetful)
	testutil.WaitUntil(t, "the old disk has queried the others", func() bool {
		return forgetful.hasReplicaState(func(r *replica) bool { return r.member.IsQueried })
	})
	if forgetful.hasReplicaState(func(r *replica) bool { return requestVote(t, r, raftpb.MsgVote, c.nodes[3], term) }) {
		t.Errorf("the old disk voted a second time in term %d", term)
	}
	if delayed.hasReplicaState(func(r *replica) bool { return requestVote(t, r, raftpb.MsgVote, candidate, term) }) {
		t.Errorf("the delayed request gained a third vote in term %d", term)
	}
}
