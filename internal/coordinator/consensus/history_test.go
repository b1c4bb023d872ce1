package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestHistory(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"PositionsRevealRollback": testPositionsRevealRollback,
		"HaltSurvivesRestarts":    testHaltSurvivesRestarts,
		"HaltedOldDisksFollow":    testHaltedOldDisksFollowLaterHistory,
		"SecondBootstrapHalts":    testSecondBootstrapHalts,
		"ReplicaWithoutBallots":   testReplicaWithoutBallots,
	})
}

func (c *testCluster) requirePosition(description string, position Position, expected error) {
	c.t.Helper()
	var err error
	testutil.WaitUntil(c.t, "a leader checks "+description, func() bool {
		err = c.waitForLeader().getGroup().CheckPosition(c.t.Context(), position)
		return link.GetCode(err) != link.CodeNotLeader
	})
	if !errors.Is(err, expected) {
		c.t.Errorf("CheckPosition of %s returned %v; expected %v", description, err, expected)
	}
}

func (c *testCluster) waitForHalt(reason string) {
	c.t.Helper()
	for _, node := range c.nodes {
		testutil.WaitUntil(c.t, node.address+" is halted", func() bool { return strings.Contains(node.getStatus().HaltReason, reason) })
	}
}

// acceptLoss gives nodes a new history without commands.
func (c *testCluster) acceptLoss(nodes ...*testNode) {
	c.acknowledged = map[uint64][]byte{}
	options := RestoreOptions{Voters: listAddresses(c.nodes), Time: time.Now(), Seed: writeTestSeed}
	for _, node := range nodes {
		testutil.RequireNoError(c.t, errors.Join(node.host.Load().DiscardGroup(testGroupID), node.host.Load().Restore(testGroupID, options)))
	}
}

func testPositionsRevealRollback(t *testing.T) {
	c := newTestCluster(t, 1)
	c.retention = shortRetention
	c.bootstrap(1)
	node := c.nodes[0]
	kept, disks, storeDisks := node.getGroup().GetPosition(), copyDisks(c.nodes), map[*testStore]vfs.FS{}
	for _, store := range c.stores {
		storeDisks[store] = store.copyDisk()
	}
	c.commitCommands(3)
	lost := node.getGroup().GetPosition()
	c.requirePosition("the applied entry", lost, nil)
	c.requirePosition("another hash", Position{lost.Term, lost.Index, kept.Hash[:8]}, ErrOutsideHistory)
	stopNodes(node)
	stopStores(c.stores...)
	clear(c.acknowledged)
	for store, disk := range storeDisks {
		store.filesystem = disk
	}
	startStores(c.stores...)
	restartOnDisks(c.nodes, disks)
	c.requirePosition("a lost entry beyond the log", lost, ErrOutsideHistory)
	c.commitCommands(3)
	c.requirePosition("a replaced entry", lost, ErrOutsideHistory)
	testutil.WaitUntil(t, "the entry is compacted", func() bool {
		c.commitCommands(10)
		return node.hasReplicaState(func(r *replica) bool { return r.log.compacted.Index > lost.Index })
	})
	c.requirePosition("a replaced and compacted entry", lost, ErrOutsideHistory)
	c.requirePosition("a compacted entry", kept, nil)
	c.acceptLoss(node)
	c.requirePosition("an entry of an accepted loss", lost, nil)
}

func testHaltSurvivesRestarts(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	c.waitForLeader().getGroup().Halt("a peer is ahead")
	c.waitForHalt("a peer is ahead")
	cutPower(c.nodes...)
	startNodes(c.nodes...)
	c.waitForHalt("a peer is ahead")
	c.requireNoLeader()
	if _, err := c.nodes[0].getGroup().Propose(t.Context(), []byte("fail")); link.GetCode(err) != link.CodeUnavailable {
		t.Fatalf("Propose returned %v; expected CodeUnavailable", err)
	}
	c.acceptLoss(c.nodes[:2]...)
	c.changeStores(c.stores[:3]...)
	c.verifyReplicas(c.nodes...)
}

func testSecondBootstrapHalts(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	c.commitCommands(10)
	restartOnDisks(c.nodes, []vfs.FS{makeEmptyDisk(nil)})
	host := c.nodes[0].host.Load()
	for _, store := range c.stores {
		store.refusesCalls.Store(true)
	}
	testutil.RequireNoError(t, host.Bootstrap(testGroupID, listAddresses(c.nodes), nil, writeTestSeed))
	c.requireWaitReason(c.nodes[0], "have announced a log of the group")
	for _, store := range c.stores {
		store.refusesCalls.Store(false)
	}
	c.verifyReplicas(c.nodes...) // The stores roll the seed forward.

	stopStores(c.stores...)
	restartOnDisks(c.nodes, []vfs.FS{makeEmptyDisk(nil)})
	host = c.nodes[0].host.Load()
	testutil.RequireNoError(t, host.Bootstrap(testGroupID, listAddresses(c.nodes), nil, writeTestSeed))
	group := c.waitForLeader().getGroup()
	startStores(c.stores...)
	group.SetStores(listStoreAddresses(c.stores[:3]), true)
	c.waitForHalt("history")
	testutil.RequireNoError(t, host.DiscardGroup(testGroupID))
	testutil.WaitUntil(t, "the restore succeeds", func() bool {
		return host.RestoreFromStores(t.Context(), testGroupID, listStoreAddresses(c.stores)) == nil
	})
	c.verifyReplicas(c.nodes...)
}

// Earlier releases derived a restored group's terms and indexes from the time. The replicas have applied different prefixes.
func testReplicaWithoutBallots(t *testing.T) {
	c := newTestCluster(t, 3)
	c.mayLackStores = true
	seed := entryID{Term: 1_800_000_000_000, Index: 1_800_000_000_000_000}
	membership := &logstorepb.Configuration{Index: seed.Index, Voters: listAddresses(c.nodes)}
	for appliedCount, node := range c.nodes {
		db, err := pebble.Open(fmt.Sprintf("/data/group-%d", testGroupID), &pebble.Options{FS: node.filesystem, Logger: pebbleLogger{libraryLogger{slog.New(slog.DiscardHandler)}}})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, writeSeed(db, entryID{Term: seed.Term, Index: seed.Index + uint64(appliedCount)}, membership, func(batch *pebble.Batch) error {
			machine, err := &testMachine{}, writeTestSeed(batch)
			for offset := range 3 {
				command, index := fmt.Appendf(nil, "earlier %d", offset), seed.Index+1+uint64(offset)
				if c.acknowledged[uint64(offset+1)] = command; offset < appliedCount {
					_, applyErr := machine.Apply(batch, command)
					err = errors.Join(err, applyErr)
				} else {
					entry := &raftpb.Entry{Term: &seed.Term, Index: &index, Data: protowire.AppendBytes([]byte{formatVersion}, command)}
					err = errors.Join(err, writeMessage(batch, makeLogKey(index), entry))
				}
			}
			return err
		}))
		testutil.RequireNoError(t, db.Close())
	}
	startStores(c.stores...)
	startNodes(c.nodes...)
	disks := copyDisks(c.nodes)
	c.changeStores(c.stores[:3]...)
	c.verifyReplicas(c.nodes...)
	c.changeMembers([]*testNode{c.nodes[2], c.nodes[1], c.nodes[0]}, nil) // The stores accept another replica's hashes.
	c.verifyReplicas(c.nodes...)
	c.requirePosition("an entry of the earlier release", Position{Index: seed.Index + 3}, nil)
	restartOnDisks(c.nodes, disks)
	c.verifyReplicas(c.nodes...)
}

func testHaltedOldDisksFollowLaterHistory(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	c.waitForLeader().getGroup().Halt("a peer is ahead")
	c.waitForHalt("a peer is ahead")
	haltedDisks := copyDisks(c.nodes[1:])
	c.acceptLoss(c.nodes...)
	c.changeStores(c.stores[:3]...)
	c.commitCommands(1)
	c.verifyReplicas(c.nodes...)
	stopNodes(c.nodes[0])
	restartOnDisks(c.nodes[1:], haltedDisks)
	startNodes(c.nodes[0])
	c.verifyReplicas(c.nodes...)
}
