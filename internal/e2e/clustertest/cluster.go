//go:build unix

package clustertest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// WaitTimeout is generous: it only bounds a failing test.
const WaitTimeout = 60 * time.Second

// startTimeout is longer, because all packages start their first clusters at once.
const startTimeout = 3 * WaitTimeout

// Cluster is a running cluster that belongs to one test. Its methods end the test when they fail.
type Cluster struct {
	*localcluster.Cluster
	T       *testing.T
	Options localcluster.Options
	// API is a client of all gateways that does not retry.
	API *client.Client
}

// Start marks the test as parallel, and starts 12 peers, one gateway without a cache and one coordinator with two
// shards, unless configure changes that. configure may be nil.
func Start(t *testing.T, configure func(*localcluster.Options)) *Cluster {
	t.Helper()
	t.Parallel()
	c := &Cluster{T: t, Options: NewOptions(t, configure)}
	c.Open()
	return c
}

// Open starts the nodes of Options, with their existing data if the cluster was stopped.
func (c *Cluster) Open() {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, c.Options)
	if err != nil {
		printLogs(c.T, c.Options.Directory)
	}
	c.Require(err)
	c.T.Cleanup(func() {
		cluster.Stop()
		if c.T.Failed() {
			PrintServerLogs(c.T, cluster)
		}
	})
	c.Cluster = cluster
	c.API = c.Connect(c.Manifest().Gateways...)
}

// NewOptions returns the options with which Start starts a cluster.
func NewOptions(t *testing.T, configure func(*localcluster.Options)) localcluster.Options {
	options := localcluster.Options{
		Directory: t.TempDir(), Executable: Executable, GatewayCount: 1, CoordinatorCount: 1, GatewayCacheBytes: localcluster.NoGatewayCache,
		Peers: localcluster.GeneratePeers(12), Settings: localcluster.NewDefaultSettings(1),
	}
	// As with the flags, the floor follows the target, and the replica count the coordinators, unless configure sets them.
	options.Settings.ShardCount, options.Settings.Floor, options.Settings.ReplicaCount = 2, 0, 0
	if configure != nil {
		configure(&options)
	}
	if options.Settings.Floor == 0 {
		options.Settings.Floor = wire.ChooseFloor(options.Settings.Target)
	}
	if options.Settings.ReplicaCount == 0 {
		options.Settings.ReplicaCount = wire.ChooseReplicaCount(options.CoordinatorCount)
	}
	return options
}

// printLogs is PrintServerLogs for a cluster that did not start.
func printLogs(t *testing.T, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "[cg]*.log")) // The pattern is valid.
	for _, path := range paths {
		printLogEnd(t, path)
	}
}

func printLogEnd(t *testing.T, path string) {
	if log, err := os.ReadFile(path); err == nil {
		t.Logf("end of %s:\n%s", filepath.Base(path), log[max(0, len(log)-3000):])
	}
}

// PrintServerLogs logs the end of each gateway's and coordinator's log.
func PrintServerLogs(t *testing.T, cluster *localcluster.Cluster) {
	for _, node := range cluster.Manifest().Nodes {
		if node.Role != localcluster.RolePeer {
			printLogEnd(t, node.LogFile)
		}
	}
}

// Connect returns a client of gateways that does not retry. The test's cleanup closes it.
func (c *Cluster) Connect(gateways ...string) *client.Client {
	c.T.Helper()
	connected, err := client.New(client.Options{Gateways: gateways, Token: c.Manifest().Token, MaxAttempts: 1})
	c.Require(err)
	c.T.Cleanup(func() { connected.Close() })
	return connected
}

// Require ends the test if err is not nil.
func (c *Cluster) Require(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// Poll calls check until it returns nil or timeout has passed, and returns its last result.
func Poll(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// WaitUntil ends the test unless check returns nil within WaitTimeout.
func (c *Cluster) WaitUntil(check func() error) {
	c.T.Helper()
	if err := Poll(WaitTimeout, check); err != nil {
		c.T.Fatalf("after %v: %v", WaitTimeout, err)
	}
}

// ApplyToNodes applies an operation, such as KillNode, to each named node.
func (c *Cluster) ApplyToNodes(operation func(name string) error, names ...string) {
	c.T.Helper()
	for _, name := range names {
		c.Require(operation(name))
	}
}

// ListNodes returns the names of the nodes that have a role.
func (c *Cluster) ListNodes(role string) (names []string) {
	for _, node := range c.Manifest().Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

// GetNode returns the named node's current description.
func (c *Cluster) GetNode(name string) localcluster.Node {
	nodes := c.Manifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })]
}

// CopyDisks copies the data directories of nodes that are not running. The returned function kills the nodes and puts
// the copies back, without starting them.
func (c *Cluster) CopyDisks(names ...string) (restoreDisks func()) {
	c.T.Helper()
	directory := c.T.TempDir()
	for _, name := range names {
		c.Require(os.CopyFS(filepath.Join(directory, name), os.DirFS(c.GetNode(name).DataDirectory)))
	}
	return func() {
		c.T.Helper()
		c.ApplyToNodes(c.WipeNode, names...)
		for _, name := range names {
			c.Require(os.CopyFS(c.GetNode(name).DataDirectory, os.DirFS(filepath.Join(directory, name))))
		}
	}
}

// GetStatus returns the cluster's status.
func (c *Cluster) GetStatus() client.Status {
	c.T.Helper()
	status, err := c.API.GetStatus(c.T.Context())
	c.Require(err)
	return status
}

// WaitForPeersOnline waits until the status reports count online peers.
func (c *Cluster) WaitForPeersOnline(count int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := c.API.GetStatus(c.T.Context())
		if err == nil && status.PeersOnline != int64(count) {
			return fmt.Errorf("%d peers are online, expected %d", status.PeersOnline, count)
		}
		return err
	})
}
