package consensus

import "testing"

// The voter with the longest log answers recovery's calls, but its Raft messages are lost, as behind an egress firewall rule.
func TestMajorityRecoversBesideVoterThatCannotSend(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 3)
	isolated := c.waitForLeader()
	others := c.listOtherNodes(isolated)
	isolated.isIsolated.Store(true)
	stopNodes(others...)
	if _, err := isolated.getGroup().Propose(t.Context(), []byte("fail")); err == nil { // fatal if it is ever applied
		t.Fatal("an isolated leader committed a command")
	}
	startNodes(others...)
	c.verifyReplicas(others...)
	isolated.isIsolated.Store(false)
	c.verifyReplicas(c.nodes...)
}
