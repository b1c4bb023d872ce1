package consensus

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestStorageFaults(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"CorruptTable":          testCorruptTable,
		"ReadError":             testReadError,
		"BlockedRead":           testBlockedRead,
		"StalledElectionWinner": testStalledElectionWinner,
		"FullDiskOfLeader":      testFullDiskOfLeader,
		"FullDiskOfSoleVoter":   testFullDiskOfSoleVoter,
	})
}

// startWithTable returns a cluster whose preferred leader, the first node, has the seed in a table that it has not read.
// inject is called for each read of one of that node's tables.
func startWithTable(t *testing.T, inject func() error) *testCluster {
	c := newTestCluster(t, 3)
	node := c.nodes[0]
	node.filesystem = errorfs.Wrap(node.filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return inject()
		}
		return nil
	}))
	c.bootstrap(3)
	c.changeMembers(c.nodes, nil)
	// The filler keeps the seed out of the blocks that the replica reads by itself.
	db := node.getGroup().db
	testutil.RequireNoError(t, db.Set([]byte{0xff}, make([]byte, 64<<10), nil))
	testutil.RequireNoError(t, db.Flush())
	testutil.RequireNoError(t, db.Delete([]byte{0xff}, nil))
	return c
}

func (n *testNode) readSeed() error {
	return n.getGroup().View(func(reader pebble.Reader) error {
		_, closer, err := reader.Get(seedKey)
		if err == nil {
			err = closer.Close()
		}
		return err
	})
}

// requireStepDown checks that the first node reports a fault and loses the leadership for good, although it is preferred.
func (c *testCluster) requireStepDown(expectedText string) {
	c.t.Helper()
	faulty := c.nodes[0]
	testutil.WaitUntil(c.t, "the fault is reported and another node leads", func() bool {
		fault, leader := faulty.getGroup().GetStorageFault(), c.findLeader()
		return fault != nil && strings.Contains(fault.Error(), expectedText) && leader != nil && leader != faulty
	})
	c.commitCommands(3)
	leader := c.waitForLeader()
	time.Sleep(firstTransferDelay)
	testutil.RequireNoError(c.t, leader.getGroup().callInLoop(c.t.Context(), func(r *replica) error {
		if step := r.planIntendedStep(); step.address == faulty.address {
			c.t.Errorf("the leader plans %v; expected no transfer to the faulty node", step)
		}
		return nil
	}))
	testutil.WaitUntil(c.t, "another node still leads", func() bool { leader = c.findLeader(); return leader != nil && leader != faulty })
}

func testCorruptTable(t *testing.T) {
	c := startWithTable(t, func() error { return nil })
	node := c.nodes[0]
	directory := node.host.Load().getPath(testGroupID, databaseSuffix)
	names, err := node.filesystem.List(directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		table, err := node.filesystem.OpenReadWrite(node.filesystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		content, err := io.ReadAll(table)
		testutil.RequireNoError(t, err)
		if offset := strings.Index(string(content), "seed"); offset >= 0 {
			_, err = table.WriteAt([]byte("S"), int64(offset))
		}
		testutil.RequireNoError(t, errors.Join(err, table.Close()))
	}
	if err := node.readSeed(); !pebble.IsCorruptionError(err) {
		t.Fatalf("the read returned %v; expected a corruption error", err)
	}
	c.requireStepDown("checksum mismatch")
}

func testReadError(t *testing.T) {
	var isFailing atomic.Bool
	c := startWithTable(t, func() error {
		if isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})
	c.commitCommands(1) // caches the block that the applier reads
	isFailing.Store(true)
	err := c.nodes[0].readSeed()
	isFailing.Store(false)
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("the read returned %v; expected EIO", err)
	}
	c.requireStepDown(syscall.EIO.Error())
}

func testBlockedRead(t *testing.T) {
	var diskGate sync.RWMutex
	c := startWithTable(t, func() error {
		diskGate.RLock()
		defer diskGate.RUnlock()
		return nil
	})
	var reader sync.WaitGroup
	defer reader.Wait()
	diskGate.Lock()
	defer diskGate.Unlock()
	reader.Go(func() {
		if err := c.nodes[0].readSeed(); err != nil {
			t.Errorf("the delayed read returned %v", err)
		}
	})
	c.requireStepDown(errReadStalled.Error())
}

func testStalledElectionWinner(t *testing.T) {
	c := newTestCluster(t, 3)
	stalled := c.nodes[0]
	var diskGate sync.RWMutex
	stalled.gateSyncs(&diskGate)
	c.bootstrap(3)
	unlockDisk := func() {}
	defer func() { unlockDisk() }()
	// A stalled node that lacks an entry can neither win nor catch up, so each attempt begins with a working disk.
	testutil.WaitUntil(t, "the stalled node wins an election", func() bool {
		unlockDisk()
		c.changeMembers([]*testNode{c.nodes[1], c.nodes[2], stalled}, nil)
		c.verifyReplicas(c.nodes...)
		diskGate.Lock()
		unlockDisk = sync.OnceFunc(diskGate.Unlock)
		return stalled.forceElection(t) == raft.StateLeader
	})
	c.requireStepDown(errWriteStalled.Error())
}

// forceElection makes the node a candidate, and returns the state in which that candidacy ends.
func (n *testNode) forceElection(t *testing.T) (state raft.StateType) {
	t.Helper()
	testutil.RequireNoError(t, n.getGroup().callInLoop(t.Context(), func(r *replica) error {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.softState.Lead), Term: new(r.getTerm())})
		return nil
	}))
	testutil.WaitUntil(t, "the candidacy ends", func() bool {
		testutil.RequireNoError(t, n.getGroup().callInLoop(t.Context(), func(r *replica) error {
			state = r.node.BasicStatus().RaftState
			return nil
		}))
		return state != raft.StateCandidate
	})
	return state
}

// fillableFS has no space while isFull is set. The write that finds it so is partial.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

type fillableFile struct {
	vfs.File
	isFull *atomic.Bool
}

func (fs fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fillableFile{file, fs.isFull}, err
}

func (f fillableFile) Write(data []byte) (int, error) {
	if !f.isFull.Load() {
		return f.File.Write(data)
	}
	count, _ := f.File.Write(data[:len(data)/2])
	return count, &os.PathError{Op: "write", Err: syscall.ENOSPC}
}

// startFillableCluster returns a cluster whose first node leads, and has a full disk while the flag is set.
func startFillableCluster(t *testing.T, nodeCount int) (*testCluster, *atomic.Bool) {
	c, isFull := newTestCluster(t, nodeCount), &atomic.Bool{}
	t.Cleanup(func() { isFull.Store(false) })
	c.nodes[0].filesystem = fillableFS{c.nodes[0].filesystem, isFull}
	c.bootstrap(nodeCount)
	c.changeMembers(c.nodes, nil)
	return c, isFull
}

func testFullDiskOfLeader(t *testing.T) {
	c, isFull := startFillableCluster(t, 3)
	isFull.Store(true)
	c.commitCommands(1)
	c.requireStepDown(errDiskFull.Error())
	isFull.Store(false)
	c.changeMembers(c.nodes, nil)
	c.verifyReplicas(c.nodes...)
}

func testFullDiskOfSoleVoter(t *testing.T) {
	c, isFull := startFillableCluster(t, 1)
	node := c.nodes[0]
	group := node.getGroup()
	isFull.Store(true)
	var writer sync.WaitGroup
	writer.Go(func() { c.proposeCommand(64) })
	testutil.WaitUntil(t, "the fault is reported", func() bool { return errors.Is(group.GetStorageFault(), errDiskFull) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(t, errors.Join(group.ConfirmLeadership(ctx), node.readSeed()))
	isFull.Store(false)
	writer.Wait()
	testutil.WaitUntil(t, "the fault ends", func() bool { return group.GetStorageFault() == nil })
	// The log that was written in parts must be readable.
	stopNodes(node)
	startNodes(node)
	c.verifyReplicas(node)
}
