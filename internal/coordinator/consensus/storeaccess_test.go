package consensus

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// blockableConn fails its writes while isBlocked is set.
type blockableConn struct {
	net.Conn
	isBlocked *atomic.Bool
}

func (c blockableConn) Write(data []byte) (int, error) {
	if c.isBlocked.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (n *testNode) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err == nil && slices.Contains(listStoreAddresses(n.cluster.stores), address) {
		conn = blockableConn{conn, &n.blocksStores}
	} else if err == nil {
		conn = blockableConn{conn, &n.isCutOff}
	}
	return conn, err
}

func TestVoterWithoutStoresYieldsLeadership(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"WhileLeading":   func(t *testing.T) { testVoterWithoutStores(t, false) },
		"AfterColdStart": func(t *testing.T) { testVoterWithoutStores(t, true) },
	})
}

func testVoterWithoutStores(t *testing.T, restartsAll bool) {
	c := startTestCluster(t, 3, 3)
	preferred := c.nodes[0]
	c.changeMembers(c.nodes, nil)
	preferred.blocksStores.Store(true)
	if restartsAll {
		stopNodes(c.nodes...)
		startNodes(c.nodes...)
		for _, node := range c.nodes {
			node.getGroup().SetMembers(listAddresses(c.nodes), nil)
		}
	}
	testutil.WaitUntil(t, "the preferred voter has yielded", func() bool {
		leader := c.findLeader()
		return leader != nil && leader != preferred && preferred.hasReplicaState(func(r *replica) bool { return r.storeProbe.access == storesUnreachable })
	})
	c.verifyReplicas(c.nodes...)
	leader := c.waitForLeader()
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(tickInterval) {
		if leader.hasReplicaState(func(r *replica) bool { return r.planTransfer([]string{preferred.address}).kind != stepNone }) {
			t.Fatalf("node %s would return the leadership to %s, which reaches no store", leader.address, preferred.address)
		}
	}
	preferred.blocksStores.Store(false)
	c.changeMembers(c.nodes, nil)
	c.verifyReplicas(c.nodes...)
}
