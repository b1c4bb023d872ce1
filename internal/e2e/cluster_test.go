//go:build unix

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// waitTimeout is generous: it only bounds a failing test.
const waitTimeout = 60 * time.Second

var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "holdfast-e2e")
	if err != nil {
		panic(err)
	}
	executable = filepath.Join(directory, "holdfast")
	build := exec.CommandContext(context.Background(), "go", "build", "-o", executable, "../../cmd/holdfast")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build holdfast: %v\n%s", err, output))
	}
	code := m.Run()
	if err := os.RemoveAll(directory); err != nil {
		panic(err)
	}
	os.Exit(code)
}

type testCluster struct {
	*localcluster.Cluster
	t       *testing.T
	options localcluster.Options
	client  *client.Client
}

// startCluster starts 12 peers, one gateway without a cache and one coordinator, unless configure changes that.
func startCluster(t *testing.T, configure func(*localcluster.Options)) *testCluster {
	t.Helper()
	t.Parallel()
	options := localcluster.Options{
		Directory: t.TempDir(), Executable: executable, GatewayCount: 1, CoordinatorCount: 1, GatewayCacheBytes: -1,
		Peers: localcluster.GeneratePeers(12), Settings: localcluster.NewDefaultSettings(1),
	}
	options.Settings.ShardCount = 2
	if configure != nil {
		configure(&options)
	}
	options.Settings.ReplicaCount = wire.ChooseReplicaCount(options.CoordinatorCount)
	cluster := &testCluster{t: t, options: options}
	cluster.open()
	t.Cleanup(func() {
		cluster.client.Close()
		cluster.Stop()
		if t.Failed() {
			cluster.printServerLogs()
		}
	})
	return cluster
}

func (c *testCluster) open() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	var err error
	c.Cluster, err = localcluster.Start(ctx, c.options)
	c.require(err)
	c.client = c.connect(c.Manifest().Gateways...)
}

func (c *testCluster) connect(gateways ...string) *client.Client {
	c.t.Helper()
	connected, err := client.New(client.Options{Gateways: gateways, Token: c.Manifest().Token, MaxAttempts: 1})
	c.require(err)
	return connected
}

func (c *testCluster) printServerLogs() {
	for _, node := range c.Manifest().Nodes {
		if log, err := os.ReadFile(node.LogFile); err == nil && node.Role != localcluster.RolePeer {
			c.t.Logf("log of %s:\n%s", node.Name, log[max(0, len(log)-3000):])
		}
	}
}

func (c *testCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// waitUntil polls until check returns nil.
func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v: %v", waitTimeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// forNodes applies an operation, such as KillNode, to each named node.
func (c *testCluster) forNodes(operation func(name string) error, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.require(operation(name))
	}
}

func (c *testCluster) listNodes(role string) (names []string) {
	for _, node := range c.Manifest().Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *testCluster) getDataDirectory(name string) string {
	nodes := c.Manifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })].DataDirectory
}

type testFile struct {
	content []byte
	hash    string
	fileID  string
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

func (c *testCluster) upload(content []byte) testFile {
	c.t.Helper()
	result, err := c.client.PutBytes(c.t.Context(), content)
	c.require(err)
	copies, err := c.client.ListCopies(c.t.Context(), result.SHA256)
	c.require(err)
	return testFile{content, result.SHA256, copies.FileID}
}

func (c *testCluster) checkRead(file testFile) error {
	var body bytes.Buffer
	if _, err := c.client.Get(c.t.Context(), file.hash, &body); err != nil {
		return err
	}
	if !bytes.Equal(body.Bytes(), file.content) {
		c.t.Fatalf("file %s has wrong bytes", file.hash)
	}
	return nil
}

// listHolders returns the peers that the catalog lists for a file in a state.
func (c *testCluster) listHolders(file testFile, state string) (names []string, err error) {
	list, err := c.client.ListCopies(c.t.Context(), file.hash)
	for _, holder := range list.Copies {
		if holder.State == state {
			names = append(names, holder.Peer)
		}
	}
	return names, err
}

// waitForHolders waits until the catalog lists count holders of a file in a state, and returns them.
func (c *testCluster) waitForHolders(file testFile, state string, count int) (names []string) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		if names, err = c.listHolders(file, state); err == nil && len(names) != count {
			return fmt.Errorf("%s holders are %v, expected %d", state, names, count)
		}
		return err
	})
	return names
}

// listDiskCopies returns the peers whose disks have an intact copy of a file.
func (c *testCluster) listDiskCopies(file testFile) (names []string) {
	c.t.Helper()
	for _, name := range c.listNodes(localcluster.RolePeer) {
		// A wiped peer has no directory until it has started.
		if _, err := os.Stat(c.getDataDirectory(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		copies, err := peer.Inspect(c.getDataDirectory(name))
		c.require(err)
		for _, status := range copies {
			if fmt.Sprint(status.FileID) == file.fileID && status.Intact {
				names = append(names, name)
			}
		}
	}
	return names
}

func (c *testCluster) waitForDiskCopies(file testFile, count int) {
	c.t.Helper()
	c.waitUntil(func() error {
		if names := c.listDiskCopies(file); len(names) != count {
			return fmt.Errorf("copies are on the disks of %v, expected %d", names, count)
		}
		return nil
	})
}

func (c *testCluster) getStatus() client.Status {
	c.t.Helper()
	status, err := c.client.GetStatus(c.t.Context())
	c.require(err)
	return status
}

func (c *testCluster) waitForPeersOnline(count int64) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.client.GetStatus(c.t.Context())
		if err == nil && status.PeersOnline != count {
			return fmt.Errorf("%d peers are online, expected %d", status.PeersOnline, count)
		}
		return err
	})
}
