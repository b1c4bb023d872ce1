package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const backlogCommandCount, backlogCommandBytes = 40, 64 << 10

// deliveryCounters describes the Raft messages that have arrived at a node.
type deliveryCounters struct {
	heartbeatCount, entryBytes atomic.Int64
	// entryGate is held to block the calls that carry entries.
	entryGate sync.RWMutex
}

func (n *testNode) countDeliveries() *deliveryCounters {
	counters := &deliveryCounters{}
	n.mux.Load().WrapHandler(deliverMethod.ID, func(handler link.Caller) link.CallerFunc {
		return func(ctx context.Context, request link.Request) (link.Response, error) {
			delivery, entryBytes := &consensuspb.DeliverRequest{}, 0
			if err := proto.Unmarshal(request.Header, delivery); err != nil {
				return link.Response{}, err
			}
			for _, envelope := range delivery.Envelopes {
				message := &raftpb.Message{}
				if err := proto.Unmarshal(envelope.Message, message); err != nil {
					return link.Response{}, err
				}
				if entryBytes += countEntryBytes(message.Entries); message.GetType() == raftpb.MsgHeartbeat {
					counters.heartbeatCount.Add(1)
				}
			}
			if counters.entryBytes.Add(int64(entryBytes)); entryBytes > 0 {
				counters.entryGate.RLock()
				defer counters.entryGate.RUnlock()
			}
			return handler.Call(ctx, request)
		}
	})
	return counters
}

func (d *deliveryCounters) waitForHeartbeats(t *testing.T, count int64) {
	t.Helper()
	expectedCount := d.heartbeatCount.Load() + count
	testutil.WaitUntil(t, "heartbeats arrive", func() bool { return d.heartbeatCount.Load() >= expectedCount })
}

func (c *testCluster) commitBacklog() {
	for range backlogCommandCount {
		testutil.WaitUntil(c.t, "a large command is acknowledged", func() bool { return c.proposeCommand(backlogCommandBytes) })
	}
}

func TestCatchUp(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"FullDisk":         testFollowerWithFullDisk,
		"StalledLink":      testFollowerBehindStalledLink,
		"LagAfterRecovery": testLagAfterRecovery,
	})
}

func testFollowerWithFullDisk(t *testing.T) {
	c, isFull := startFillableCluster(t, 3)
	follower := c.nodes[0]
	counters := follower.countDeliveries()
	isFull.Store(true)
	c.commitCommands(1)
	c.requireStepDown(errDiskFull.Error())
	c.commitBacklog()
	counters.waitForHeartbeats(t, 30)
	var responseCount int
	testutil.RequireNoError(t, follower.getGroup().callInLoop(t.Context(), func(r *replica) error {
		for _, task := range r.writer.queued {
			responseCount += len(task.responses)
		}
		return nil
	}))
	if entryBytes := counters.entryBytes.Load(); entryBytes > backlogCommandCount*backlogCommandBytes || responseCount >= 30 {
		t.Errorf("the follower has received %d bytes and queued %d responses; expected less than its backlog, and than one for each heartbeat", entryBytes, responseCount)
	}
	isFull.Store(false)
	c.verifyReplicas(c.nodes...)
}

func testFollowerBehindStalledLink(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	follower := c.nodes[2]
	c.changeMembers(c.nodes, nil)
	stopNodes(follower)
	c.commitBacklog()
	follower.isCutOff.Store(true)
	startNodes(follower)
	counters := follower.countDeliveries()
	func() {
		counters.entryGate.Lock()
		defer counters.entryGate.Unlock()
		follower.isCutOff.Store(false)
		testutil.WaitUntil(t, "entries arrive", func() bool { return counters.entryBytes.Load() > 0 })
		counters.waitForHeartbeats(t, 20)
	}()
	c.verifyReplicas(c.nodes...)
	if entryBytes := counters.entryBytes.Load(); entryBytes > backlogCommandCount*backlogCommandBytes*3/2 {
		t.Errorf("the follower has received %d bytes for a backlog of %d", entryBytes, backlogCommandCount*backlogCommandBytes)
	}
}

func testLagAfterRecovery(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	follower := c.nodes[2]
	c.changeMembers(c.nodes, nil)
	follower.dropsAppends.Store(true)
	c.commitCommands(3)
	isLagging := func() bool { status := follower.getStatus(); return status.AppliedIndex < status.RequiredIndex }
	testutil.WaitUntil(t, "the follower reports its lag", isLagging)
	follower.dropsAppends.Store(false)
	testutil.WaitUntil(t, "the lag ends", func() bool { return !isLagging() })
}
