package consensus

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var shortRetention = retentionPolicy{entryCount: 4, byteCount: 1 << 20, maxByteCount: 1 << 30, memberTimeout: time.Second}

func TestReplication(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"Bootstrap":                testBootstrap,
		"RequestErrors":            testRequestErrors,
		"ApplyErrorIsFatal":        testApplyErrorIsFatal,
		"UnknownFormatVersion":     testUnknownFormatVersion,
		"Failover":                 testFailover,
		"IsolatedLeader":           testIsolatedLeader,
		"PausedFollower":           testPausedFollower,
		"StalledLeaderDisk":        testStalledLeaderDisk,
		"AllDisksStalled":          testAllDisksStalled,
		"SnapshotUnderLoad":        testSnapshotUnderLoad,
		"SnapshotReplacesOldState": testSnapshotReplacesOldState,
		"PowerLossDuringSnapshot":  testPowerLossDuringSnapshot,
		"GrowAndShrink":            testGrowAndShrink,
		"ReplaceLeader":            testReplaceLeader,
		"ReplaceStoppedVoter":      testReplaceStoppedVoter,
	})
}

func testBootstrap(t *testing.T) {
	c := newTestCluster(t, 1)
	node := c.nodes[0]
	node.filesystem, node.directory = vfs.Default, t.TempDir()
	t.Cleanup(func() { stopNodes(node) })
	startStores(c.stores...)
	startNodes(node)
	host, voters, seedErr := node.host.Load(), listAddresses(c.nodes), errors.New("injected seed error")
	failSeed := func(*pebble.Batch) error { return seedErr }
	requireCode(t, host.Bootstrap(testGroupID, nil, voters, writeTestSeed), link.CodeInvalid)
	requireCode(t, host.Bootstrap(testGroupID, voters, voters, writeTestSeed), link.CodeInvalid)
	if err := host.Bootstrap(testGroupID, voters, nil, failSeed); !errors.Is(err, seedErr) || len(host.ListGroups()) != 0 {
		t.Fatalf("Bootstrap returned %v and left %d groups; expected the seed's error and none", err, len(host.ListGroups()))
	}
	testutil.RequireNoError(t, host.Bootstrap(testGroupID, voters, nil, writeTestSeed))
	testutil.RequireNoError(t, host.Bootstrap(testGroupID+1, voters, nil, nil))
	c.commitCommands(3)
	testutil.RequireNoError(t, host.Bootstrap(testGroupID, voters, nil, failSeed))
	stopNodes(node)
	startNodes(node)
	c.confirmCurrentDisks()
	c.verifyReplicas(node)
	if groups := node.host.Load().ListGroups(); len(groups) != 2 || groups[1].ID() != testGroupID+1 {
		t.Fatalf("%d groups after the restart; expected 2 in order of ID", len(groups))
	}
}

// TestLargestCommand runs alone, because its copies take long enough to cause elections on a loaded machine.
func TestLargestCommand(t *testing.T) {
	c := startDiskCluster(t, 3, 3)
	command := bytes.Repeat([]byte{'x'}, MaxCommandBytes)
	testutil.WaitUntil(t, "the largest command is applied", func() bool {
		if _, err := c.waitForLeader().getGroup().Propose(t.Context(), command); err != nil {
			requireCode(t, err, link.CodeNotLeader)
			return false
		}
		c.verifyReplicas(c.nodes...)
		return slices.Contains(c.nodes[0].listStateKeys(), string(makeRecordKey(command)))
	})
}

func testRequestErrors(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	testutil.WaitUntil(t, "a follower redirects to the leader", func() bool {
		leader := c.waitForLeader()
		follower := c.listOtherNodes(leader)[0].getGroup()
		var linkErr *link.Error
		return errors.As(follower.ConfirmLeadership(t.Context()), &linkErr) && linkErr.Code == link.CodeNotLeader &&
			linkErr.Redirect == leader.address && leader.getGroup().ConfirmLeadership(t.Context()) == nil
	})
	group := c.waitForLeader().getGroup()
	_, err := group.Propose(t.Context(), make([]byte, MaxCommandBytes+1))
	requireCode(t, err, link.CodeInvalid)
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err = group.Propose(cancelledCtx, []byte("fail")); err == nil {
		t.Fatal("Propose with a cancelled context returned nil")
	}
	c.verifyReplicas(c.nodes...)

	stopNodes(c.nodes...)
	_, err = group.Propose(t.Context(), nil)
	requireCode(t, err, link.CodeNotLeader)
	requireCode(t, group.View(func(pebble.Reader) error { return nil }), link.CodeUnavailable)
	group.pendingCount = maxPendingRequests
	requireCode(t, group.ConfirmLeadership(t.Context()), link.CodeOverloaded)
}

func testApplyErrorIsFatal(t *testing.T) {
	node := startTestCluster(t, 1, 1).nodes[0]
	_, err := node.getGroup().Propose(t.Context(), []byte("fail"))
	requireCode(t, err, link.CodeNotLeader)
	<-node.host.Load().Done()
	if err := node.closeHost(); err == nil || !strings.Contains(err.Error(), "injected apply error") {
		t.Fatalf("Close returned %v; expected the apply error", err)
	}
}

func testUnknownFormatVersion(t *testing.T) {
	node := startTestCluster(t, 1, 1).nodes[0]
	testutil.RequireNoError(t, node.getGroup().db.Set([]byte{versionPrefix}, []byte{databaseVersion + 1}, pebble.Sync))
	stopNodes(node)
	if err := node.openHost(); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("Open returned %v; expected a format version error", err)
	}
}

func testFailover(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	stopLoad := c.startLoad()
	for range 2 {
		c.commitCommands(20)
		leader := c.waitForLeader()
		cutPower(leader)
		c.commitCommands(20)
		startNodes(leader)
		testutil.WaitUntil(t, "the former leader recovers", func() bool { return !leader.getStatus().Recovering })
	}
	stopLoad()
	c.verifyReplicas(c.nodes...)
}

func testIsolatedLeader(t *testing.T) {
	c := newTestCluster(t, 3)
	var leadContext atomic.Pointer[context.Context]
	c.lead = func(ctx context.Context, _ *Group) {
		leadContext.Store(&ctx)
		<-ctx.Done()
	}
	c.bootstrap(3)
	testutil.WaitUntil(t, "Lead is called", func() bool { return leadContext.Load() != nil })
	leader, firstContext := c.waitForLeader(), *leadContext.Load()
	// An election that takes 2 s starts a recovery. If that reached the leader, it would choose a log that no Raft message can bring.
	leader.isIsolated.Store(true)
	leader.isCutOff.Store(true)
	readErr := make(chan error)
	go func() { readErr <- leader.getGroup().ConfirmLeadership(t.Context()) }()
	_, err := leader.getGroup().Propose(t.Context(), []byte("fail")) // fatal if it is ever applied
	requireCode(t, <-readErr, link.CodeNotLeader)
	requireCode(t, err, link.CodeNotLeader)
	if firstContext.Err() == nil {
		t.Fatal("the context of Lead is live after the leadership ended")
	}
	c.commitCommands(5)
	leader.isIsolated.Store(false)
	leader.isCutOff.Store(false)
	c.verifyReplicas(c.nodes...)
	c.changeMembers(append([]*testNode{leader}, c.listOtherNodes(leader)...), nil)
	if _, err := leader.getGroup().Propose(firstContext, []byte("fail")); err == nil {
		t.Fatal("Propose accepted the context of an earlier term")
	}
	c.verifyReplicas(c.nodes...)
}

func testPausedFollower(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	follower := c.listOtherNodes(c.waitForLeader())[0]
	follower.isPaused.Store(true)
	c.commitCommands(2 * maxInflightMessages)
	follower.isPaused.Store(false)
	c.verifyReplicas(c.nodes...)
}

// gateSyncs makes the node's syncs block while gate is locked.
func (n *testNode) gateSyncs(gate *sync.RWMutex) {
	n.filesystem = errorfs.Wrap(n.filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))
}

func testAllDisksStalled(t *testing.T) {
	c := newTestCluster(t, 3)
	var diskGate sync.RWMutex
	for _, node := range c.nodes {
		node.gateSyncs(&diskGate)
	}
	c.bootstrap(3)
	group := c.waitForLeader().getGroup()
	func() {
		diskGate.Lock()
		defer diskGate.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout+3*heartbeatTicks*tickInterval)
		defer cancel()
		if _, err := group.Propose(ctx, []byte("unacknowledged")); err == nil {
			t.Fatal("a command was acknowledged without a sync")
		}
		testutil.RequireNoError(t, group.callInLoop(t.Context(), func(r *replica) error {
			if r.node.BasicStatus().LeadTransferee != 0 {
				t.Error("the leader is transferring the leadership to a member that is as slow")
			}
			return nil
		}))
	}()
	c.verifyReplicas(c.nodes...)
}

func testStalledLeaderDisk(t *testing.T) {
	c := newTestCluster(t, 3)
	stalled := c.nodes[0]
	var diskGate sync.RWMutex
	stalled.gateSyncs(&diskGate)
	c.bootstrap(3)
	c.changeMembers(c.nodes, nil)
	func() {
		diskGate.Lock()
		defer diskGate.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		_, err := stalled.getGroup().Propose(ctx, []byte("unacknowledged"))
		requireCode(t, err, link.CodeNotLeader)
		c.commitCommands(20)
	}()
	c.changeMembers(c.nodes, nil)
	c.verifyReplicas(c.nodes...)
}

// startBlockedSnapshot wipes a follower and returns it with its snapshot blocked after the first chunk.
func startBlockedSnapshot(t *testing.T) (*testCluster, *testNode) {
	c := newTestCluster(t, 3)
	c.retention = shortRetention
	c.bootstrap(3)
	for range 3 {
		testutil.WaitUntil(t, "a large command is acknowledged", func() bool { return c.proposeCommand(flowcontrol.MaxTurnBytes) })
	}
	c.verifyReplicas(c.nodes...)
	follower := c.listOtherNodes(c.waitForLeader())[0]
	stopNodes(follower)
	follower.filesystem = vfs.NewCrashableMem()
	follower.snapshotCount.Store(0)
	follower.snapshotGate.Lock()
	startNodes(follower)
	testutil.WaitUntil(t, "the snapshot starts", func() bool { return follower.snapshotCount.Load() > 0 })
	return c, follower
}

func testSnapshotUnderLoad(t *testing.T) {
	c, follower := startBlockedSnapshot(t)
	term, stopLoad := follower.getStatus().Term, c.startLoad()
	c.commitCommands(100)
	time.Sleep(3 * heartbeatTicks * tickInterval) // log compaction runs meanwhile
	follower.snapshotGate.Unlock()
	testutil.WaitUntil(t, "the snapshot is installed", func() bool { return follower.getStatus().HasState })
	stopLoad()
	c.verifyReplicas(c.nodes...)
	if count := follower.snapshotCount.Load(); count != 1 && follower.getStatus().Term == term {
		t.Fatalf("one leader sent %d snapshots; expected 1", count)
	}
}

func testPowerLossDuringSnapshot(t *testing.T) {
	c, follower := startBlockedSnapshot(t)
	cutPower(follower)
	follower.snapshotGate.Unlock()
	startNodes(follower)
	testutil.WaitUntil(t, "the snapshot is installed", func() bool { return follower.getStatus().HasState })
	cutPower(follower)
	startNodes(follower)
	if !follower.getStatus().HasState {
		t.Fatal("the installed snapshot did not survive a power loss")
	}
	c.verifyReplicas(c.nodes...)
}

func testSnapshotReplacesOldState(t *testing.T) {
	c := newTestCluster(t, 3)
	c.retention = shortRetention
	c.bootstrap(3)
	follower := c.listOtherNodes(c.waitForLeader())[0]
	testutil.RequireNoError(t, follower.getGroup().db.Set([]byte("\xff\xff\xff obsolete"), nil, pebble.Sync))
	stopNodes(follower)
	lastIndex := c.waitForLeader().getStatus().AppliedIndex
	testutil.WaitUntil(t, "both running replicas compact their logs", func() bool {
		c.commitCommands(1)
		isCompacted := true
		for _, node := range c.listOtherNodes(follower) {
			testutil.RequireNoError(t, node.getGroup().callInLoop(t.Context(), func(r *replica) error {
				isCompacted = isCompacted && r.log.compacted.Index > lastIndex+1
				return nil
			}))
		}
		return isCompacted
	})
	startNodes(follower)
	c.verifyReplicas(c.nodes...)
	if count := follower.getGroup().StateMachine().(*testMachine).loadCount.Load(); count < 2 {
		t.Fatalf("Load was called %d times; expected a call at open and one for the snapshot", count)
	}
}

func testGrowAndShrink(t *testing.T) {
	c := startTestCluster(t, 5, 1)
	stopLoad := c.startLoad()
	c.changeMembers(c.nodes[:3], nil)
	c.changeMembers(c.nodes, nil)
	c.changeMembers(c.nodes[2:], c.nodes[1:2])
	stopLoad()
	c.verifyReplicas(c.nodes[1:]...)
}

func testReplaceLeader(t *testing.T) {
	c := startTestCluster(t, 2, 1)
	stopLoad := c.startLoad()
	first := c.nodes[0].getGroup()
	c.changeMembers(c.nodes[1:], nil)
	<-first.Done()
	requireCode(t, c.nodes[0].host.Load().Bootstrap(testGroupID, listAddresses(c.nodes[:1]), nil, writeTestSeed), link.CodeConflict)
	c.changeMembers(c.nodes[:1], nil)
	stopLoad()
	c.verifyReplicas(c.nodes[0])
}

func testReplaceStoppedVoter(t *testing.T) {
	c := startTestCluster(t, 4, 3)
	stopNodes(c.nodes[2])
	voters := c.listOtherNodes(c.nodes[2])
	c.changeMembers(voters, nil)
	startNodes(c.nodes[2])
	testutil.WaitUntil(t, "the removed replica deletes itself", func() bool { return c.nodes[2].getGroup() == nil })
	c.verifyReplicas(voters...)
}

func TestLargestEntryIsCached(t *testing.T) {
	log := &raftLog{compacted: seedEntry, last: seedEntry, termStarts: []entryID{seedEntry}}
	for offset, size := range []int{MaxCommandBytes, 16} {
		entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(seedEntry.Index + 1 + uint64(offset)), Data: make([]byte, size)}
		testutil.RequireNoError(t, log.appendEntries([]*raftpb.Entry{entry}))
	}
	if len(log.cachedEntries) != 2 {
		t.Errorf("the cache has %d entries; expected the largest command and the next", len(log.cachedEntries))
	}
}
