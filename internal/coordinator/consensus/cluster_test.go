package consensus

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	testGroupID = 7
	testTimeout = time.Minute
	// observationPeriod is long enough for an election that must not happen.
	observationPeriod = 3 * electionTicks * tickInterval
)

var (
	countKey = []byte{firstStatePrefix}
	seedKey  = []byte{0xff, 0xff}
)

// testMachine stores each command under its first 16 bytes, and returns the number of commands applied so far.
type testMachine struct {
	appliedCount   uint64
	publishedCount atomic.Uint64
	loadCount      atomic.Int32
}

func makeRecordKey(command []byte) []byte {
	return append([]byte{firstStatePrefix + 1}, command[:min(16, len(command))]...)
}

func (m *testMachine) Load(reader pebble.Reader) error {
	value, err := readValue(reader, countKey[0])
	m.appliedCount, _ = binary.Uvarint(value)
	m.loadCount.Add(1)
	m.Publish()
	return err
}

func (m *testMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	if string(command) == "fail" {
		return nil, errors.New("injected apply error")
	}
	m.appliedCount++
	return m.appliedCount, errors.Join(
		batch.Set(makeRecordKey(command), command, nil), batch.Set(countKey, binary.AppendUvarint(nil, m.appliedCount), nil))
}

func (m *testMachine) Publish() { m.publishedCount.Store(m.appliedCount) }

// testCluster runs hosts that talk over loopback sockets, and records every acknowledged command.
type testCluster struct {
	t                    testing.TB
	serverTLS, clientTLS *tls.Config
	nodes                []*testNode
	stores               []*testStore
	// isProduction makes it count that all stores and voters share one host.
	isProduction  bool
	mayLackStores bool
	retention     retentionPolicy
	lead          func(context.Context, *Group)

	commandCount atomic.Uint64
	mutex        sync.Mutex
	acknowledged map[uint64][]byte // by result
}

type testNode struct {
	cluster    *testCluster
	address    string
	filesystem vfs.FS
	directory  string
	trustDisk  bool

	host atomic.Pointer[Host]
	mux  atomic.Pointer[link.Mux]
	pool *link.Pool
	// isIsolated drops the Raft messages and snapshots to and from the node. isPaused blocks calls to it.
	isIsolated, isPaused atomic.Bool
	// isCutOff fails every call between the node and the others, those of recovery too.
	isCutOff atomic.Bool
	// blocksStores makes the node's connections to the stores fail.
	blocksStores atomic.Bool
	// dropsAppends loses the appends to the node, which then follows a leader without catching up.
	dropsAppends atomic.Bool
	// snapshotGate is held to block snapshot chunks after the first.
	snapshotGate  sync.RWMutex
	snapshotCount atomic.Int32
}

func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	authority := identity.NewAuthority(crypt.Key{1})
	c := &testCluster{t: t, serverTLS: authority.NewServerTLS(), clientTLS: authority.NewClientTLS(), acknowledged: map[uint64][]byte{}}
	ctx, cancel := context.WithCancel(context.Background())
	var servers sync.WaitGroup
	// The listener outlives restarts, so that no other process can take its port.
	serve := func(handler link.Caller) (address string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		servers.Go(func() {
			_ = link.Serve(ctx, listener, c.serverTLS, func(tls.ConnectionState) (link.Options, error) {
				return link.Options{Handler: handler}, nil
			})
		})
		return listener.Addr().String()
	}
	for range nodeCount {
		node := &testNode{cluster: c, filesystem: vfs.NewCrashableMem(), directory: "/data"}
		c.nodes, node.address = append(c.nodes, node), serve(node)
	}
	for range testStoreCount {
		store := &testStore{t: t, filesystem: vfs.NewCrashableMem(), directory: "/store"}
		c.stores, store.address = append(c.stores, store), serve(store)
	}
	t.Cleanup(func() {
		stopNodes(c.nodes...)
		stopStores(c.stores...)
		cancel()
		servers.Wait()
	})
	return c
}

// startTestCluster bootstraps the group on the first voterCount nodes, gives it three stores and commits one command.
func startTestCluster(t testing.TB, nodeCount, voterCount int) *testCluster {
	c := newTestCluster(t, nodeCount)
	c.bootstrap(voterCount)
	return c
}

// startDiskCluster is startTestCluster on the real filesystem.
func startDiskCluster(t testing.TB, nodeCount, voterCount int) *testCluster {
	c := newTestCluster(t, nodeCount)
	for _, node := range c.nodes {
		node.filesystem, node.directory = vfs.Default, t.TempDir()
	}
	for _, store := range c.stores {
		store.filesystem, store.directory = vfs.Default, t.TempDir()
	}
	t.Cleanup(func() { stopNodes(c.nodes...); stopStores(c.stores...) })
	c.bootstrap(voterCount)
	return c
}

func (c *testCluster) bootstrap(voterCount int) {
	startStores(c.stores...)
	startNodes(c.nodes...)
	for _, node := range c.nodes[:voterCount] {
		testutil.RequireNoError(c.t, node.host.Load().Bootstrap(testGroupID, listAddresses(c.nodes[:voterCount]), nil, writeTestSeed))
	}
	c.changeStores(c.stores[:3]...)
	c.commitCommands(1)
	c.verifyReplicas(c.nodes[:voterCount]...)
}

func writeTestSeed(batch *pebble.Batch) error { return batch.Set(seedKey, []byte("seed"), nil) }

// Call serves a request to the node, subject to the injected faults.
func (n *testNode) Call(ctx context.Context, request link.Request) (link.Response, error) {
	for n.isPaused.Load() && ctx.Err() == nil {
		time.Sleep(tickInterval)
	}
	var sender string
	switch request.Method {
	case deliverMethod.ID:
		delivery := &consensuspb.DeliverRequest{}
		if err := proto.Unmarshal(request.Header, delivery); err != nil {
			return link.Response{}, err
		}
		if n.dropsAppends.Load() && slices.ContainsFunc(delivery.Envelopes, isAppendEnvelope) {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "node %s drops appends", n.address)
		}
		sender = delivery.Sender
	case snapshotMethod.ID:
		chunk := &consensuspb.SnapshotChunk{}
		if err := proto.Unmarshal(request.Header, chunk); err != nil {
			return link.Response{}, err
		}
		if sender = chunk.Sender; chunk.Sequence == 0 {
			n.snapshotCount.Add(1)
		} else {
			n.snapshotGate.RLock()
			defer n.snapshotGate.RUnlock()
		}
	}
	mux := n.mux.Load()
	isSenderIsolated := slices.ContainsFunc(n.cluster.nodes, func(other *testNode) bool { return other.address == sender && other.isIsolated.Load() })
	if mux == nil || n.isCutOff.Load() || isSenderIsolated || sender != "" && n.isIsolated.Load() {
		return link.Response{}, link.Errorf(link.CodeUnavailable, "node %s is stopped or isolated", n.address)
	}
	return mux.Call(ctx, request)
}

func isAppendEnvelope(envelope *consensuspb.Envelope) bool {
	message := &raftpb.Message{}
	return proto.Unmarshal(envelope.Message, message) == nil && message.GetType() == raftpb.MsgApp
}

func (n *testNode) openHost() error {
	c, mux := n.cluster, link.NewMux()
	logger := slog.New(slog.DiscardHandler)
	if _, isTest := c.t.(*testing.T); isTest {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.address)
	}
	pool := link.NewPool(c.clientTLS)
	pool.DialSocket = n.dialSocket
	host, err := Open(Config{
		Directory: n.directory, Address: n.address, Pool: pool, Logger: logger, TrustDisk: n.trustDisk, Lead: c.lead,
		NewStateMachine:    func(uint32) StateMachine { return &testMachine{} },
		ListPossibleStores: func(uint32) []string { return listStoreAddresses(c.stores) },
		ListFilledStores:   c.listFilledStores,
		MayLackStores:      func(uint32) bool { return c.mayLackStores },
		filesystem:         n.filesystem, retention: c.retention,
	}, mux)
	if err != nil {
		pool.Close()
		return err
	}
	n.pool = pool
	n.host.Store(host)
	n.mux.Store(mux)
	return nil
}

func (n *testNode) closeHost() error {
	n.mux.Store(nil)
	host := n.host.Swap(nil)
	if host == nil {
		return nil
	}
	defer n.pool.Close()
	return host.Close()
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		testutil.RequireNoError(node.cluster.t, node.openHost())
	}
}

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if err := node.closeHost(); err != nil {
			node.cluster.t.Errorf("closing node %s: %v", node.address, err)
		}
	}
}

// copyDisk returns what a power loss would leave on the node's disk.
func (n *testNode) copyDisk() vfs.FS {
	return n.filesystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

// cutPower stops the nodes and discards their unsynced writes. Nothing that they write later can be acknowledged.
func cutPower(nodes ...*testNode) {
	for _, node := range nodes {
		node.host.Load().cancel()
	}
	var disks []vfs.FS
	for _, node := range nodes {
		disks = append(disks, node.copyDisk())
	}
	stopNodes(nodes...)
	for i, node := range nodes {
		node.filesystem = disks[i]
	}
}

func (n *testNode) getGroup() *Group {
	if host := n.host.Load(); host != nil {
		return host.GetGroup(testGroupID)
	}
	return nil
}

func (n *testNode) getStatus() Status {
	if group := n.getGroup(); group != nil {
		return group.GetStatus()
	}
	return Status{}
}

func listAddresses(nodes []*testNode) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.address)
	}
	return addresses
}

func (c *testCluster) listOtherNodes(excluded *testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == excluded })
}

func (c *testCluster) findLeader() *testNode {
	for _, node := range c.nodes {
		if node.getStatus().IsLeader && !node.isIsolated.Load() {
			return node
		}
	}
	return nil
}

func (c *testCluster) waitForLeader() (leader *testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "a leader is elected", func() bool { leader = c.findLeader(); return leader != nil })
	return leader
}

// proposeCommand proposes a new command of commandBytes once, and reports whether it was acknowledged.
func (c *testCluster) proposeCommand(commandBytes int) bool {
	var group *Group
	if leader := c.findLeader(); leader != nil {
		group = leader.getGroup()
	}
	if group == nil {
		return false
	}
	command := make([]byte, commandBytes)
	copy(command, fmt.Sprintf("%016d", c.commandCount.Add(1)))
	result, err := group.Propose(context.Background(), command)
	if err != nil {
		if link.GetCode(err) != link.CodeNotLeader {
			c.t.Errorf("Propose returned %v; expected nil or CodeNotLeader", err)
		}
		return false
	}
	count := result.(uint64)
	if published := group.StateMachine().(*testMachine).publishedCount.Load(); published < count {
		c.t.Errorf("result %d was delivered with only %d commands published", count, published)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acknowledged[count] != nil {
		c.t.Errorf("two commands were acknowledged with result %d", count)
	}
	c.acknowledged[count] = command[:16]
	return true
}

func (c *testCluster) commitCommands(count int) {
	c.t.Helper()
	for range count {
		testutil.WaitUntil(c.t, "a command is acknowledged", func() bool { return c.proposeCommand(16) })
	}
}

// startLoad proposes commands until the returned function is called.
func (c *testCluster) startLoad() (stopLoad func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				c.proposeCommand(64)
			}
		})
	}
	stopLoad = func() { isStopped.Store(true); clients.Wait() }
	c.t.Cleanup(stopLoad)
	return stopLoad
}

// verifyReplicas waits for the nodes to converge, and checks that their states are equal and lack no acknowledged command.
func (c *testCluster) verifyReplicas(nodes ...*testNode) {
	c.t.Helper()
	c.commitCommands(1)
	appliedIndex := c.waitForLeader().getStatus().AppliedIndex
	var firstKeys []string
	for _, node := range nodes {
		testutil.WaitUntil(c.t, node.address+" catches up", func() bool {
			status := node.getStatus()
			return status.AppliedIndex >= appliedIndex && status.HasState && !status.Recovering
		})
		keys := node.listStateKeys()
		if firstKeys == nil {
			firstKeys = keys
		}
		if !slices.Equal(keys, firstKeys) || !slices.Contains(keys, string(seedKey)) {
			c.t.Fatalf("node %s has %d keys; expected the seed and the same %d keys as node %s", node.address, len(keys), len(firstKeys), nodes[0].address)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, command := range c.acknowledged {
		if _, isFound := slices.BinarySearch(firstKeys, string(makeRecordKey(command))); !isFound {
			c.t.Fatalf("acknowledged command %s is missing", command)
		}
	}
}

func (n *testNode) listStateKeys() (keys []string) {
	testutil.RequireNoError(n.cluster.t, n.getGroup().View(func(reader pebble.Reader) error {
		iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: countKey})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			keys = append(keys, string(iterator.Key()))
		}
		return iterator.Close()
	}))
	return keys
}

// changeMembers waits until the group has these members, the first voter leads and no other node has a replica.
func (c *testCluster) changeMembers(voters, learners []*testNode) {
	c.t.Helper()
	voterAddresses, learnerAddresses := listAddresses(voters), listAddresses(learners)
	testutil.WaitUntil(c.t, fmt.Sprintf("voters are %v and learners %v", voterAddresses, learnerAddresses), func() bool {
		isConverged := voters[0].getStatus().IsLeader
		for _, node := range c.nodes {
			group, status := node.getGroup(), node.getStatus()
			if group != nil {
				group.SetMembers(voterAddresses, learnerAddresses)
			}
			if slices.Contains(voters, node) || slices.Contains(learners, node) {
				isConverged = isConverged && isSameSet(status.Voters, voterAddresses) && isSameSet(status.Learners, learnerAddresses)
			} else {
				isConverged = isConverged && group == nil
			}
		}
		return isConverged
	})
}

func isSameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(tickInterval) {
		if leader := c.findLeader(); leader != nil {
			c.t.Fatalf("node %s leads; expected no leader", leader.address)
		}
	}
}
