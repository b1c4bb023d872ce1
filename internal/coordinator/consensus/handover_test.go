package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

func TestHandover(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"RestartsWithOneVoterDown":  testRestartsWithOneVoterDown,
		"RestartBeforeCatchUp":      testRestartBeforeCatchUp,
		"StopBeforeConfirmation":    testStopBeforeConfirmation,
		"StopCannotRenewUsedToken":  testStopCannotRenewUsedToken,
		"CrashWithOneVoterDown":     testCrashWithOneVoterDown,
		"DiskFromBeforeTheStop":     testDiskFromBeforeTheStop,
		"TokenIsConfirmedOnce":      testTokenIsConfirmedOnce,
		"StartWithAnotherDisk":      testStartWithAnotherDisk,
		"StartWithTrustedDisk":      testStartWithTrustedDisk,
		"SurveyOfEarlierRelease":    testSurveyOfEarlierRelease,
		"MembershipMustBeUnchanged": testHandoverNeedsUnchangedMembership,
	})
}

// silenceVoter cuts a voter's power, and waits until its last messages have reached issuer. One that arrived later would end a token.
func (c *testCluster) silenceVoter(voter, issuer *testNode) {
	cutPower(voter)
	stopTime := time.Now()
	testutil.WaitUntil(c.t, "the issuer no longer hears from the voter", func() (isSilent bool) {
		_ = issuer.getGroup().callInLoop(c.t.Context(), func(r *replica) error {
			isSilent = min(time.Since(stopTime), time.Since(r.getContact(voter.address).heardAt)) > 3*heartbeatTicks*tickInterval
			return nil
		})
		return isSilent
	})
}

// startWithOneVoterDown returns a cluster whose third node has lost its power.
func startWithOneVoterDown(t *testing.T) (c *testCluster, issuer, restarted *testNode) {
	c = startTestCluster(t, 3, 3)
	c.silenceVoter(c.nodes[2], c.nodes[0])
	c.commitCommands(3)
	return c, c.nodes[0], c.nodes[1]
}

func (c *testCluster) requireRecovering(node *testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "the leader without a quorum steps down", func() bool { return c.findLeader() == nil })
	c.requireNoLeader()
	if !node.getStatus().Recovering {
		c.t.Fatalf("node %s recovered with a disk that may be old", node.address)
	}
}

func testRestartsWithOneVoterDown(t *testing.T) {
	c, first, second := startWithOneVoterDown(t)
	stopLoad := c.startLoad()
	for _, node := range []*testNode{first, first, second, second, first} {
		stopNodes(node)
		startNodes(node)
		c.commitCommands(20)
	}
	stopLoad()
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func testRestartBeforeCatchUp(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	c.commitCommands(3)
	c.verifyReplicas(c.nodes...)
	node := c.nodes[1]
	testutil.WaitUntil(t, "every node has recovered", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.getStatus().Recovering })
	})
	node.isIsolated.Store(true)
	c.commitCommands(3)
	c.silenceVoter(c.nodes[2], c.nodes[0])
	stopNodes(node)
	startNodes(node)
	testutil.WaitUntil(t, "the node has surveyed the issuer, and lacks its entries", func() (isBehind bool) {
		_ = node.getGroup().callInLoop(t.Context(), func(r *replica) error { isBehind = r.recovery.isSurveyed && !r.recovery.isComplete; return nil })
		return isBehind
	})
	stopNodes(node)
	node.isIsolated.Store(false)
	startNodes(node)
	c.commitCommands(3)
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

// testStopBeforeConfirmation stops a node whose survey the issuer has answered, but which has not received the answer.
func testStopBeforeConfirmation(t *testing.T) {
	c, issuer, node := startWithOneVoterDown(t)
	stopNodes(node)
	issuer.dropsSurveyAnswers.Store(true)
	startNodes(node)
	testutil.WaitUntil(t, "the issuer has confirmed the token", func() (isConfirmed bool) {
		_ = issuer.getGroup().callInLoop(t.Context(), func(r *replica) error { isConfirmed = r.issuedHandover.startedIncarnation != 0; return nil })
		return isConfirmed
	})
	stopNodes(node)
	issuer.dropsSurveyAnswers.Store(false)
	startNodes(node)
	c.commitCommands(3)
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func testStopCannotRenewUsedToken(t *testing.T) {
	c, issuer, node := startWithOneVoterDown(t)
	stopNodes(node)
	disk := node.copyDisk()
	startNodes(node)
	c.commitCommands(3)
	cutPower(node)
	node.filesystem = disk
	issuer.dropsSurveyAnswers.Store(true)
	startNodes(node)
	stopNodes(node)
	issuer.dropsSurveyAnswers.Store(false)
	startNodes(node)
	c.requireRecovering(node)
}

// testCrashWithOneVoterDown has a current disk, which nothing that runs can tell from that of testDiskFromBeforeTheStop.
func testCrashWithOneVoterDown(t *testing.T) {
	c, _, node := startWithOneVoterDown(t)
	cutPower(node)
	startNodes(node)
	time.Sleep(observationPeriod)
	var symptom error
	if node.getStatus().Recovering {
		symptom = errors.New("two of three voters run on current disks, and the restarted one does not recover")
	}
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
	testutil.ExpectFailure(t, "a crash of a coordinator while another is down stops the catalog", symptom)
}

func testDiskFromBeforeTheStop(t *testing.T) {
	c, _, node := startWithOneVoterDown(t)
	disk := node.copyDisk()
	stopNodes(node)
	node.filesystem = disk
	startNodes(node)
	c.requireRecovering(node)
}

func testTokenIsConfirmedOnce(t *testing.T) {
	testHandoverDiskCannotLoseCommit(t, func(*testNode) {})
}

func testStartWithAnotherDisk(t *testing.T) {
	testHandoverDiskCannotLoseCommit(t, func(node *testNode) { node.filesystem = makeEmptyDisk(node) })
}

// testHandoverDiskCannotLoseCommit puts a disk with a token back after its node has committed with the third voter alone.
func testHandoverDiskCannotLoseCommit(t *testing.T, prepareStart func(*testNode)) {
	c, issuer, node := startWithOneVoterDown(t)
	third := c.nodes[2]
	// The issuer gets no Raft message from here on, so only surveys can end the token.
	issuer.isIsolated.Store(true)
	stopNodes(node)
	disk := node.copyDisk()
	prepareStart(node)
	startNodes(third, node)
	testutil.WaitUntil(t, "the node has surveyed the issuer", func() (isSurveyed bool) {
		group := node.getGroup()
		if group == nil {
			// An empty host creates its replica at a leader's message, and there is no leader without the issuer.
			group, _ = node.host.Load().createGroup(testGroupID, nil)
			group.enqueueMessage(inboundMessage{issuer.address, &consensuspb.Envelope{}, &raftpb.Message{}})
		}
		_ = group.callInLoop(t.Context(), func(r *replica) error { isSurveyed = r.recovery.isSurveyed; return nil })
		return isSurveyed
	})
	if node.getStatus().HasState {
		c.commitCommands(10)
	}
	cutPower(third, node)
	node.filesystem = disk
	issuer.isIsolated.Store(false)
	startNodes(node)
	c.requireRecovering(node)
	startNodes(third)
	c.verifyReplicas(c.nodes...)
}

// testStartWithTrustedDisk has the issuer learn of a start from a Raft message alone.
func testStartWithTrustedDisk(t *testing.T) {
	c, issuer, node := startWithOneVoterDown(t)
	stopNodes(node)
	message := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(computeMemberID(node.address))}
	testutil.RequireNoError(t, issuer.getGroup().callInLoop(t.Context(), func(r *replica) error {
		return r.handleMessage(inboundMessage{node.address, &consensuspb.Envelope{Incarnation: 1}, message})
	}))
	startNodes(node)
	c.requireRecovering(node)
}

func testSurveyOfEarlierRelease(t *testing.T) {
	c, issuer, node := startWithOneVoterDown(t)
	stopNodes(node)
	_, err := issuer.host.Load().handleSurvey(t.Context(), &consensuspb.SurveyRequest{GroupId: testGroupID})
	testutil.RequireNoError(t, err)
	startNodes(node)
	c.requireRecovering(node)
}

func testHandoverNeedsUnchangedMembership(t *testing.T) {
	three := &consensuspb.Membership{Index: 5, Voters: []string{"a", "b", "c"}}
	later := &consensuspb.Membership{Index: 9, Voters: []string{"a", "b", "c"}}
	five := &consensuspb.Membership{Index: 5, Voters: []string{"a", "b", "c", "d", "e"}}
	for name, test := range map[string]struct {
		own      *consensuspb.Membership
		issuer   *consensuspb.SurveyResponse
		expected bool
	}{
		"unchanged":   {three, &consensuspb.SurveyResponse{Membership: three}, true},
		"applied":     {three, &consensuspb.SurveyResponse{Membership: later}, false},
		"pending":     {three, &consensuspb.SurveyResponse{Membership: three, PendingMemberships: []*consensuspb.Membership{later}}, false},
		"five voters": {five, &consensuspb.SurveyResponse{Membership: five}, false},
	} {
		test.issuer.Recovered, test.issuer.ConfirmsHandover = true, true
		s := survey{asker: "a", answers: map[string]*consensuspb.SurveyResponse{"a": {Membership: test.own}, "b": test.issuer}}
		if isSufficient := s.evaluate().isSufficient; isSufficient != test.expected {
			t.Errorf("%s: isSufficient is %t; expected %t", name, isSufficient, test.expected)
		}
	}
}
