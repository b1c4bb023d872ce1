package consensus

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestColdStart(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"OldDisksOnAllVoters":       func(t *testing.T) { testOldDisksOnAllVoters(t, false) },
		"OldDisksNameRetiredStores": func(t *testing.T) { testOldDisksOnAllVoters(t, true) },
		"RetiredStoresAreEmpty":     testRetiredStoresAreEmpty,
		"RetiredStoresAreGone":      testRetiredStoresAreGone,
		"SharedHostIsDestroyed":     testSharedHostIsDestroyed,
		"DisksFromBeforeStores":     testDisksFromBeforeStores,
		"RestartBeforeFirstStores":  testRestartBeforeFirstStores,
		"CrashesWithOneVoterDown":   testCrashesWithOneVoterDown,
		"EmptyMembersNeedAll":       testEmptyMembersNeedAll,
		"AllStoresWiped":            testAllStoresWiped,
		"SharedHostNeedsAllVoters":  testSharedHostNeedsAllVoters,
		"GateHoldsWritesAndReads":   testGateHoldsWritesAndReads,
		"ConfirmDestroyed":          func(t *testing.T) { testConfirmDestroyed(t, false) },
		"ConfirmDestroyedAtStart":   func(t *testing.T) { testConfirmDestroyed(t, true) },
		"RestoreFromStores":         testRestoreFromStores,
		"RestoreBesideFormerVoter":  testRestoreBesideFormerVoter,
		"ElectionCountOverflows":    testElectionCountOverflows,
	})
}

func copyDisks(nodes []*testNode) (disks []vfs.FS) {
	for _, node := range nodes {
		disks = append(disks, node.copyDisk())
	}
	return disks
}

func restartOnDisks(nodes []*testNode, disks []vfs.FS) {
	stopNodes(nodes...)
	for i, node := range nodes {
		node.filesystem = disks[i]
	}
	startNodes(nodes...)
}

// requireWaitReason waits until node reports that it waits for reason, and checks that no node leads.
func (c *testCluster) requireWaitReason(node *testNode, reason string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "the replica reports: "+reason, func() bool { return strings.Contains(node.getStatus().WaitReason, reason) })
	c.requireNoLeader()
}

func testOldDisksOnAllVoters(t *testing.T, changesStores bool) {
	c := startTestCluster(t, 3, 3)
	disks := copyDisks(c.nodes)
	c.commitCommands(20)
	if changesStores {
		c.changeStores(c.stores[3:]...)
		c.commitCommands(20)
	}
	stopNodes(c.nodes...)
	stopStores(c.stores[0])
	restartOnDisks(c.nodes[1:], disks[1:])
	c.verifyReplicas(c.nodes[1:]...)
	restartOnDisks(c.nodes[:1], disks[:1])
	c.verifyReplicas(c.nodes...)
}

// startMovedCluster returns a group that has moved from the first three stores to the others, and its disks from before that.
func startMovedCluster(t *testing.T) (*testCluster, []vfs.FS) {
	c := startTestCluster(t, 3, 3)
	disks := copyDisks(c.nodes)
	c.changeStores(c.stores[3:]...)
	c.commitCommands(10)
	return c, disks
}

func testRetiredStoresAreEmpty(t *testing.T) {
	c, disks := startMovedCluster(t)
	wipeStores(c.stores[:3]...)
	stopStores(c.stores[3:]...)
	restartOnDisks(c.nodes, disks)
	c.requireWaitReason(c.nodes[0], "are empty")
	testutil.WaitUntil(t, "the confirmed replica waits for the successors", func() bool {
		c.nodes[0].getGroup().ConfirmCurrent()
		return strings.Contains(c.nodes[0].getStatus().WaitReason, "which may have a later log, did not answer")
	})
	c.requireNoLeader()
	startStores(c.stores[3:]...)
	c.verifyReplicas(c.nodes...)
}

func testRetiredStoresAreGone(t *testing.T) {
	c, disks := startMovedCluster(t)
	stopStores(c.stores[:3]...)
	restartOnDisks(c.nodes, disks)
	for _, node := range c.nodes {
		node.getGroup().ConfirmDestroyed(listStoreAddresses(c.stores[:3]))
	}
	c.verifyReplicas(c.nodes...)
}

func testSharedHostIsDestroyed(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isProduction = true
	c.bootstrap(3)
	c.changeStores(c.stores[:2]...)
	// Of the stores, only the one that is destroyed has the latest entries.
	stopStores(c.stores[1])
	c.commitCommands(10)
	cutPower(c.nodes...)
	stopStores(c.stores[0])
	startStores(c.stores[1])
	startNodes(c.nodes[1])
	c.nodes[1].getGroup().ConfirmDestroyed(listStoreAddresses(c.stores[:1]))
	c.requireWaitReason(c.nodes[1], "a majority of the voters")
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes[1:]...)
}

func testDisksFromBeforeStores(t *testing.T) {
	c := newTestCluster(t, 3)
	startNodes(c.nodes...)
	for _, node := range c.nodes {
		testutil.RequireNoError(t, node.host.Load().Bootstrap(testGroupID, listAddresses(c.nodes), nil, writeTestSeed))
	}
	c.verifyReplicas(c.nodes...)
	disks := copyDisks(c.nodes)
	startStores(c.stores...)
	c.changeStores(c.stores[0])
	c.commitCommands(10)
	stopStores(c.stores[0])
	restartOnDisks(c.nodes, disks)
	c.requireWaitReason(c.nodes[0], "names no log store")
	startStores(c.stores[0])
	c.verifyReplicas(c.nodes...)
}

func testCrashesWithOneVoterDown(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	cutPower(c.nodes[2])
	stopStores(c.stores[2])
	stopLoad := c.startLoad()
	for _, node := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[1]} {
		disk := node.copyDisk()
		c.commitCommands(20)
		cutPower(node)
		restartOnDisks([]*testNode{node}, []vfs.FS{disk})
	}
	stopLoad()
	c.verifyReplicas(c.nodes[:2]...)
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func testEmptyMembersNeedAll(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	stopNodes(c.nodes...)
	wipeStores(c.stores[1])
	stopStores(c.stores[2])
	c.nodes[1].filesystem = makeEmptyDisk(nil)
	startNodes(c.nodes[:2]...)
	c.requireWaitReason(c.nodes[0], "a majority of the voters")
	startNodes(c.nodes[2])
	c.requireWaitReason(c.nodes[0], "2 of the log stores")
	startStores(c.stores[2])
	c.verifyReplicas(c.nodes...)
}

// confirmCurrentDisks repeats the confirmation until there is a leader.
func (c *testCluster) confirmCurrentDisks() {
	c.t.Helper()
	testutil.WaitUntil(c.t, "the confirmed replicas elect a leader", func() bool {
		for _, node := range c.nodes {
			node.getGroup().ConfirmCurrent()
		}
		return c.findLeader() != nil
	})
}

func testRestartBeforeFirstStores(t *testing.T) {
	c := newTestCluster(t, 1)
	startNodes(c.nodes...)
	testutil.RequireNoError(t, c.nodes[0].host.Load().Bootstrap(testGroupID, listAddresses(c.nodes), nil, writeTestSeed))
	c.verifyReplicas(c.nodes...)
	cutPower(c.nodes...)
	startStores(c.stores...)
	startNodes(c.nodes...)
	c.requireWaitReason(c.nodes[0], "before the group's first one")
	c.confirmCurrentDisks()
	c.verifyReplicas(c.nodes...)
}

func testAllStoresWiped(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	disks := copyDisks(c.nodes)
	c.commitCommands(10)
	cutPower(c.nodes...)
	wipeStores(c.stores...)
	startNodes(c.nodes...)
	c.requireWaitReason(c.nodes[0], "are empty")
	c.confirmCurrentDisks()
	c.changeStores(c.stores[:3]...)
	restartOnDisks(c.nodes, disks)
	c.verifyReplicas(c.nodes...)
}

func testSharedHostNeedsAllVoters(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isProduction = true
	c.bootstrap(3)
	cutPower(c.nodes...)
	startNodes(c.nodes[:2]...)
	c.requireWaitReason(c.nodes[0], "shares a host")
	startNodes(c.nodes[2])
	c.verifyReplicas(c.nodes...)
}

func testGateHoldsWritesAndReads(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	stopStores(c.stores[0])
	c.verifyReplicas(c.nodes...)
	stopStores(c.stores[1])
	leader := c.waitForLeader()
	appliedIndex, results := leader.getStatus().AppliedIndex, make(chan bool, 2)
	go func() { results <- leader.getGroup().ConfirmLeadership(t.Context()) == nil }()
	testutil.WaitUntil(t, "the voters confirm the read", func() bool {
		return leader.hasReplicaState(func(r *replica) bool { return r.leadership == nil || r.leadership.readIndex != 0 })
	})
	go func() { results <- c.proposeCommand(16) }()
	testutil.WaitUntil(t, "a leader reports that it waits", func() bool {
		return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return strings.Contains(node.getStatus().WaitReason, "write quorum") })
	})
	for _, node := range c.nodes {
		if index := node.getStatus().AppliedIndex; index != appliedIndex {
			t.Errorf("node %s applied entry %d with one store of three; expected %d", node.address, index, appliedIndex)
		}
	}
	unfinishedCount := 2
	for ; len(results) > 0; unfinishedCount-- {
		if <-results {
			t.Error("a request succeeded with one store of three")
		}
	}
	startStores(c.stores[0])
	for range unfinishedCount {
		<-results
	}
	c.verifyReplicas(c.nodes...)
}

func testConfirmDestroyed(t *testing.T, restartsAll bool) {
	c := startTestCluster(t, 3, 3)
	c.commitCommands(10)
	restarted := []*testNode{c.waitForLeader()}
	if restartsAll {
		restarted = c.nodes
	}
	stopStores(c.stores[:3]...)
	cutPower(restarted...)
	startNodes(restarted...)
	for _, node := range c.nodes {
		node.getGroup().SetStores(listStoreAddresses(c.stores[3:4]), true)
	}
	c.requireNoLeader()
	for _, node := range c.nodes {
		node.getGroup().ConfirmDestroyed(listStoreAddresses(c.stores[:3]))
	}
	c.changeStores(c.stores[3])
	c.verifyReplicas(c.nodes...)
	for _, node := range c.nodes {
		if node.hasReplicaState(func(r *replica) bool { return len(r.destroyed.addresses) > 0 }) {
			t.Errorf("node %s still counts the stores as destroyed", node.address)
		}
	}
}

// The former voters keep running, and can reach the stores.
func testRestoreFromStores(t *testing.T) {
	c := startTestCluster(t, 6, 3)
	c.commitCommands(20)
	formerLeader, host, stores := c.waitForLeader().getGroup(), c.nodes[3].host.Load(), listStoreAddresses(c.stores)
	testutil.WaitUntil(t, "every store answers that it lacks an unknown group", func() bool {
		err := host.RestoreFromStores(t.Context(), testGroupID+1, stores)
		if code := link.GetCode(err); code != link.CodeNotFound && code != link.CodeUnavailable {
			t.Fatalf("a restore of an unknown group returned %v; expected CodeNotFound", err)
		}
		return link.GetCode(err) == link.CodeNotFound
	})
	stopStores(c.stores[:2]...)
	if err := host.RestoreFromStores(t.Context(), testGroupID, stores); link.GetCode(err) != link.CodeUnavailable {
		t.Fatalf("a restore from one store of three returned %v; expected CodeUnavailable", err)
	}
	startStores(c.stores[1])
	testutil.WaitUntil(t, "the restore succeeds", func() bool { return host.RestoreFromStores(t.Context(), testGroupID, stores[2:3]) == nil })
	ballot := c.nodes[3].getStatus().Ballot
	testutil.RequireNoError(t, host.RestoreFromStores(t.Context(), testGroupID, stores))
	if status := c.nodes[3].getStatus(); !status.IsRestored || status.Ballot != ballot {
		t.Fatalf("status is %+v; expected a restored group that is still in ballot %d", status, ballot)
	}
	if err := formerLeader.ConfirmLeadership(t.Context()); err == nil {
		t.Fatal("the former leader confirmed a read")
	}
	if _, err := formerLeader.Propose(t.Context(), []byte("fail")); err == nil {
		t.Fatal("the former leader applied a command")
	}
	c.changeMembers(c.nodes[3:], nil)
	c.verifyReplicas(c.nodes[3:]...)
}

func testRestoreBesideFormerVoter(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	c.commitCommands(20)
	for _, restorer := range c.nodes[:2] {
		stopNodes(c.nodes...)
		c.nodes[1].filesystem, c.nodes[2].filesystem = makeEmptyDisk(nil), makeEmptyDisk(nil)
		startNodes(c.nodes[:2]...)
		testutil.WaitUntil(t, "the restore succeeds", func() bool {
			return restorer.host.Load().RestoreFromStores(t.Context(), testGroupID, listStoreAddresses(c.stores)) == nil
		})
		startNodes(c.nodes[2])
		c.changeMembers(c.nodes, nil)
		c.verifyReplicas(c.nodes...)
	}
}

func testElectionCountOverflows(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	ballot := c.nodes[0].getStatus().Ballot
	for _, node := range c.nodes {
		testutil.RequireNoError(t, node.getGroup().callInLoop(t.Context(), func(r *replica) error { return r.advanceTerm(ballot + math.MaxUint16) }))
	}
	c.verifyReplicas(c.nodes...)
	if next := c.nodes[0].getStatus().Ballot; next < recovery.MakeBallotAbove(ballot, 0) {
		t.Fatalf("the group runs in ballot %x; expected a cold start above %x", next, ballot)
	}
}
