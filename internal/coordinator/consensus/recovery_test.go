package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestRecovery(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"PowerLossOnAllNodes":         testPowerLossOnAllNodes,
		"OldDiskCannotLoseCommit":     func(t *testing.T) { testReplacedDiskCannotLoseCommit(t, (*testNode).copyDisk) },
		"EmptyDiskCannotLoseCommit":   func(t *testing.T) { testReplacedDiskCannotLoseCommit(t, makeEmptyDisk) },
		"OldDiskUnderIdleLeader":      testOldDiskUnderIdleLeader,
		"OldDiskWithUncommittedEntry": testOldDiskWithUncommittedEntry,
		"OldDiskWithOldMembership":    testOldDiskWithOldMembership,
		"OldDiskOfSoleVoter":          testOldDiskOfSoleVoter,
		"OldDiskFromSingleVoterGroup": testOldDiskFromSingleVoterGroup,
		"EmptySoleVoterWithLearner":   testEmptySoleVoterWithLearner,
		"EmptyVoterOfTwo":             testEmptyVoterOfTwo,
		"FiveVotersWithLeaderDown":    testFiveVotersWithLeaderDown,
		"TrustDisk":                   testTrustDisk,
		"RandomFaults":                testRandomFaults,
	})
}

func makeEmptyDisk(*testNode) vfs.FS { return vfs.NewCrashableMem() }

func testPowerLossOnAllNodes(t *testing.T) {
	c := newTestCluster(t, 3)
	c.retention = shortRetention
	c.bootstrap(3)
	stopLoad := c.startLoad()
	for range 5 {
		c.commitCommands(100)
		cutPower(c.nodes...)
		startNodes(c.nodes...)
	}
	stopLoad()
	c.verifyReplicas(c.nodes...)
}

// testReplacedDiskCannotLoseCommit commits on two nodes, replaces the disk of one and stops the other.
func testReplacedDiskCannotLoseCommit(t *testing.T, makeDisk func(*testNode) vfs.FS) {
	c := startTestCluster(t, 3, 3)
	survivor, replaced, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	disk := makeDisk(replaced)
	stopNodes(lagging)
	c.commitCommands(10)
	stopNodes(survivor, replaced)
	replaced.filesystem = disk
	stopStores(c.stores[:2]...)
	startNodes(replaced, lagging)
	c.requireNoLeader()

	// The survivor now answers state queries, but can neither vote nor be elected.
	startStores(c.stores[:2]...)
	survivor.isIsolated.Store(true)
	startNodes(survivor)
	testutil.WaitUntil(t, "the survivor recovers", func() bool { return survivor.hasReplicaState(func(r *replica) bool { return r.member.IsQueried }) })
	survivor.isIsolated.Store(false)
	c.verifyReplicas(c.nodes...)
}

func testOldDiskUnderIdleLeader(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	follower := c.listOtherNodes(c.waitForLeader())[0]
	for _, disk := range []vfs.FS{follower.copyDisk(), makeEmptyDisk(follower)} {
		c.commitCommands(10)
		c.verifyReplicas(c.nodes...)
		appliedIndex := follower.getStatus().AppliedIndex
		stopNodes(follower)
		follower.filesystem = disk
		startNodes(follower)
		testutil.WaitUntil(t, "the follower catches up", func() bool { return follower.getStatus().AppliedIndex >= appliedIndex })
	}
	c.verifyReplicas(c.nodes...)
}

// testOldDiskWithUncommittedEntry restores a disk whose last entry was since overwritten and acknowledged.
func testOldDiskWithUncommittedEntry(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	node := c.waitForLeader()
	node.isIsolated.Store(true)
	if _, err := node.getGroup().Propose(t.Context(), []byte("fail")); err == nil { // fatal if it is ever applied
		t.Fatal("an isolated leader committed a command")
	}
	disk := node.copyDisk()
	c.commitCommands(1)
	node.isIsolated.Store(false)
	c.verifyReplicas(c.nodes...)
	stopNodes(node)
	node.filesystem = disk
	startNodes(node)
	c.verifyReplicas(c.nodes...)
}

func testOldDiskWithOldMembership(t *testing.T) {
	c := startTestCluster(t, 5, 3)
	node, voters := c.nodes[0], []*testNode{c.nodes[0], c.nodes[3], c.nodes[4]}
	disk := node.copyDisk()
	c.changeMembers(voters, nil)
	c.commitCommands(10)
	stopNodes(c.nodes...)
	node.filesystem = disk
	startNodes(c.nodes[:3]...)
	c.requireNoLeader()
	if !node.getStatus().Recovering {
		t.Fatal("the replica recovered with answers only from removed members")
	}
	startNodes(c.nodes[3:]...)
	c.verifyReplicas(voters...)
}

func testOldDiskOfSoleVoter(t *testing.T) {
	c := startTestCluster(t, 2, 1)
	voter := c.nodes[0]
	c.changeMembers(c.nodes[:1], c.nodes[1:])
	disk := voter.copyDisk()
	c.verifyReplicas(c.nodes...)
	stopNodes(voter)
	stopNodes(c.nodes[1])
	stopStores(c.stores...)
	voter.filesystem = disk
	startNodes(voter)
	c.requireNoLeader()
	startStores(c.stores...)
	c.verifyReplicas(voter)
	startNodes(c.nodes[1])
	c.verifyReplicas(c.nodes...)
}

func testOldDiskFromSingleVoterGroup(t *testing.T) {
	c := startTestCluster(t, 3, 1)
	node := c.nodes[0]
	disk := node.copyDisk()
	c.changeMembers([]*testNode{c.nodes[1], c.nodes[2], node}, nil)
	stopNodes(node)
	node.filesystem = disk
	node.isIsolated.Store(true)
	startNodes(node)
	testutil.WaitUntil(t, "the old disk has queried the others", func() bool { return node.hasReplicaState(func(r *replica) bool { return r.member.IsQueried }) })
	if status := node.getStatus(); !status.Recovering || status.IsLeader {
		t.Fatalf("status is %+v; expected the old disk to wait for its leader", status)
	}
	node.isIsolated.Store(false)
	c.verifyReplicas(c.nodes...)
}

func testEmptySoleVoterWithLearner(t *testing.T) {
	c := startTestCluster(t, 2, 1)
	c.changeMembers(c.nodes[:1], c.nodes[1:])
	c.commitCommands(3)
	stopNodes(c.nodes...)
	c.nodes[0].filesystem = makeEmptyDisk(c.nodes[0])
	startNodes(c.nodes...)
	c.verifyReplicas(c.nodes...)
}

func testEmptyVoterOfTwo(t *testing.T) {
	c := startTestCluster(t, 2, 2)
	stopNodes(c.nodes...)
	c.nodes[1].filesystem = makeEmptyDisk(c.nodes[1])
	startNodes(c.nodes...)
	c.verifyReplicas(c.nodes...)
}

func TestRecoveringVoterVotesAfterItsLeaderStepsDown(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"EmptyDisk": func(t *testing.T) {
			c := startTestCluster(t, 2, 2)
			testStepDownDuringRecovery(t, c.nodes[0], c.nodes[1], makeEmptyDisk(c.nodes[1]))
		},
		"DiskOfLearner": func(t *testing.T) {
			c := startTestCluster(t, 2, 1)
			c.changeMembers(c.nodes[:1], c.nodes[1:])
			testStepDownDuringRecovery(t, c.nodes[0], c.nodes[1], c.nodes[1].copyDisk())
		},
		"DiskOfSoleVoter": func(t *testing.T) {
			c := startTestCluster(t, 2, 1)
			c.changeMembers(c.nodes[:1], c.nodes[1:])
			c.commitCommands(1) // Syncs the applied membership, which names the learner.
			testStepDownDuringRecovery(t, c.nodes[1], c.nodes[0], c.nodes[0].copyDisk())
		},
	})
}

// testStepDownDuringRecovery restarts follower on disk, and makes leader lose its quorum before follower has caught up.
func testStepDownDuringRecovery(t *testing.T, leader, follower *testNode, disk vfs.FS) {
	c := leader.cluster
	c.changeMembers([]*testNode{leader, follower}, nil)
	stopNodes(follower)
	follower.filesystem = disk
	follower.dropsAppends.Store(true)
	startNodes(follower)
	testutil.WaitUntil(t, "the follower has a leader", func() bool { return follower.getStatus().Leader == leader.address })
	follower.isIsolated.Store(true)
	testutil.WaitUntil(t, "the leader steps down", func() bool { return leader.getStatus().Leader == "" })
	follower.dropsAppends.Store(false)
	follower.isIsolated.Store(false)
	c.verifyReplicas(c.nodes...)
}

func testFiveVotersWithLeaderDown(t *testing.T) {
	c := startTestCluster(t, 5, 5)
	leader := c.waitForLeader()
	others := c.listOtherNodes(leader)
	disk := others[0].copyDisk()
	c.commitCommands(10)
	stopNodes(leader, others[0])
	others[0].filesystem = disk
	startNodes(others[0])
	c.verifyReplicas(others...)
}

func testTrustDisk(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	before := c.nodes[1].getStatus().Ballot
	stopNodes(c.nodes...)
	stopStores(c.stores...)
	for _, node := range c.nodes[1:] {
		node.trustDisk = true
		startNodes(node)
	}
	testutil.WaitUntil(t, "Raft has a leader", func() bool { return c.nodes[1].getStatus().Leader != "" })
	if after := c.nodes[1].getStatus().Ballot; after <= before {
		t.Fatalf("the ballot is %d; expected one above %d", after, before)
	}
	startStores(c.stores...)
	c.verifyReplicas(c.nodes[1:]...)
	trusted := c.nodes[1].getStatus().TrustedBallot
	stopNodes(c.nodes...)
	startNodes(c.nodes[1:]...)
	c.verifyReplicas(c.nodes[1:]...)
	if later := c.nodes[1].getStatus().TrustedBallot; trusted <= before || later != trusted {
		t.Fatalf("TrustedBallot is %d, and %d after a start with all stores; expected the same ballot above %d", trusted, later, before)
	}
}

func testRandomFaults(t *testing.T) {
	const seed = 1
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := newTestCluster(t, 5)
	c.retention = shortRetention
	c.bootstrap(5)
	oldDisks := map[*testNode]*vfs.MemFS{}
	stopLoad := c.startLoad()
	for range 6 {
		order := random.Perm(len(c.nodes))
		restarted, isolated := c.nodes[order[0]], c.nodes[order[1]]
		oldDisks[isolated] = isolated.copyDisk().(*vfs.MemFS)
		isolated.isIsolated.Store(true)
		c.commitCommands(20)
		cutPower(restarted)
		if disk := oldDisks[restarted]; disk != nil {
			restarted.filesystem = disk
			delete(oldDisks, restarted)
		} else if random.IntN(2) == 0 {
			restarted.filesystem = makeEmptyDisk(restarted)
		}
		startNodes(restarted)
		c.commitCommands(20)
		isolated.isIsolated.Store(false)
		testutil.WaitUntil(t, "the restarted node recovers", func() bool {
			status := restarted.getStatus()
			return status.HasState && !status.Recovering
		})
	}
	stopLoad()
	c.verifyReplicas(c.nodes...)
}
