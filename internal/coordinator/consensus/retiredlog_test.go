package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestRetiredLogs(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"DeletedLogsLeadOldDisksToSuccessors": testDeletedLogsLeadOldDisksToSuccessors,
		"DeletedLogIsRefilled":                testDeletedLogIsRefilled,
		"DeletedLogReplacesDestroyedStores":   testDeletedLogReplacesDestroyedStores,
		"RelocationYieldsOnlyToAcceptedLoss":  testRelocationYieldsOnlyToAcceptedLoss,
		"NeededLogsAreKept":                   testNeededLogsAreKept,
	})
}

// deleteRetiredLogs also checks that a restart finds neither the log nor a snapshot.
func (c *testCluster) deleteRetiredLogs(stores ...*testStore) {
	for _, s := range stores {
		testutil.WaitUntil(c.t, "the log is deleted", func() bool { return c.waitForLeader().getGroup().DeleteRetiredLog(c.t.Context(), s.address) == nil })
		names, err := s.filesystem.List(s.filesystem.PathJoin(s.directory, "snapshots"))
		testutil.RequireNoError(c.t, err)
		stopStores(s)
		startStores(s)
		if groupIDs := s.store.Load().ListFilledGroups(); len(groupIDs) > 0 || len(names) > 0 {
			c.t.Fatalf("the store has the groups %v and the snapshots %v; expected none", groupIDs, names)
		}
	}
}

func testDeletedLogsLeadOldDisksToSuccessors(t *testing.T) {
	c, disks := startMovedCluster(t)
	c.deleteRetiredLogs(c.stores[:3]...)
	stopNodes(c.nodes...)
	stopStores(c.stores[3:]...)
	// Only the relocations name the successors.
	successors := c.stores[3:]
	c.stores = c.stores[:3]
	t.Cleanup(func() { stopNodes(c.nodes...); stopStores(successors...) })
	restartOnDisks(c.nodes, disks)
	for _, node := range c.nodes {
		node.getGroup().ConfirmCurrent()
	}
	c.requireWaitReason(c.nodes[0], "the group has moved to the stores")
	startStores(successors...)
	c.verifyReplicas(c.nodes...)
}

// A relocation proves that the old disks lack applied entries. --trust-disk replaces only answers that are missing.
func testRelocationYieldsOnlyToAcceptedLoss(t *testing.T) {
	c, disks := startMovedCluster(t)
	c.deleteRetiredLogs(c.stores[:3]...)
	stopNodes(c.nodes...)
	stopStores(c.stores[3:]...)
	c.stores = c.stores[:3]
	for _, node := range c.nodes {
		node.trustDisk = true
	}
	restartOnDisks(c.nodes, disks)
	c.requireWaitReason(c.nodes[0], "holdfast restore --accept-loss")
	c.restoreEpoch(time.Now())
}

func testDeletedLogIsRefilled(t *testing.T) {
	c, _ := startMovedCluster(t)
	c.deleteRetiredLogs(c.stores[:3]...)
	c.changeStores(c.stores[:3]...)
	restartOnDisks(c.nodes, copyDisks(c.nodes))
	c.verifyReplicas(c.nodes...)
}

// The power failure loses the last applies, which are not synced, so every voter's state precedes the relocations.
func testDeletedLogReplacesDestroyedStores(t *testing.T) {
	c, _ := startMovedCluster(t)
	c.deleteRetiredLogs(c.stores[:3]...)
	cutPower(c.nodes...)
	stopStores(c.stores[3:]...)
	startNodes(c.nodes...)
	for _, node := range c.nodes {
		node.getGroup().ConfirmDestroyed(listStoreAddresses(c.stores[3:]))
	}
	c.changeStores(c.stores[:3]...)
	c.verifyReplicas(c.nodes...)
}

func testNeededLogsAreKept(t *testing.T) {
	c, _ := startMovedCluster(t)
	requireRefusal := func(s *testStore, expectedText string) {
		t.Helper()
		testutil.WaitUntil(t, "the leader refuses: "+expectedText, func() bool {
			err := c.waitForLeader().getGroup().DeleteRetiredLog(t.Context(), s.address)
			if err == nil {
				t.Fatalf("the log is deleted; expected %q", expectedText)
			}
			return strings.Contains(err.Error(), expectedText)
		})
	}
	requireRefusal(c.stores[3], "the group uses the log store")

	// This store continues its log in another history.
	forked := c.stores[0]
	report, err := logstore.ReportMethod.Call(t.Context(), forked, &logstorepb.ReportRequest{})
	testutil.RequireNoError(t, err)
	state := report.States[testGroupID]
	_, err = logstore.AppendMethod.Call(t.Context(), forked, &logstorepb.AppendRequest{
		GroupId: testGroupID, Authority: &logstorepb.Authority{Ballot: recovery.GetBallot(state.Last.Term)}, Previous: state.Last,
		Entries: []*logstorepb.Entry{{Term: state.Last.Term, Index: state.Last.Index + 1, Data: []byte("lost change")}},
	})
	testutil.RequireNoError(t, err)
	requireRefusal(forked, "not known to be in the group's history")

	stopStores(c.stores[4])
	testutil.WaitUntil(t, "the leader misses a store", func() bool { return c.waitForLeader().getStatus().StoreProgress[c.stores[4].address].Err != nil })
	requireRefusal(c.stores[1], "is not current")
}
