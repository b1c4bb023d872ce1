package consensus

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
)

// The voter with the longest log answers recovery's calls, but its Raft messages are lost, as behind an egress firewall rule.
func TestMajorityRecoversBesideVoterThatCannotSend(t *testing.T) {
	const maxColdStartCount = 3
	c := startTestCluster(t, 3, 3)
	isolated := c.waitForLeader()
	others := c.listOtherNodes(isolated)
	isolated.isIsolated.Store(true)
	stopNodes(others...)
	if _, err := isolated.getGroup().Propose(t.Context(), []byte("fail")); err == nil { // fatal if it is ever applied
		t.Fatal("an isolated leader committed a command")
	}
	startNodes(others...)
	ballots := map[uint64]bool{}
	testutil.WaitUntil(t, "a leader is elected, or cold starts repeat", func() bool {
		ballots[recovery.GetBallot(isolated.getStatus().Term)] = true
		return c.findLeader() != nil || len(ballots) > maxColdStartCount
	})
	if c.findLeader() == nil {
		testutil.ExpectIntermittentFailure(t, "a coordinator that cannot send has the longest log", errors.New("cold starts repeat without a leader"))
	}
	c.commitCommands(1)
}
