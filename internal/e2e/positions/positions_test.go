//go:build unix

package positions

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var peerExecutable = flag.String("peer-executable", "", "absolute path of another release's holdfast, for the peers")

func TestMain(m *testing.M) { clustertest.Main(m, TestPeersHaltServersThatAllWentBack) }

func startCluster(t *testing.T) (c *clustertest.Cluster, servers []string) {
	c = clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 3, localcluster.GeneratePeers(8)
		options.Settings.ShardCount = 1
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RolePeer && *peerExecutable != "" {
				node.Command[0] = *peerExecutable
			}
		}
	})
	return c, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway))
}

func getPositionsPath(c *clustertest.Cluster, peer string) string {
	return filepath.Join(c.GetNode(peer).DataDirectory, "holdfast-positions")
}

// readShardRecord returns nil while the peer has no position of shard 0.
func readShardRecord(c *clustertest.Cluster, peer string) []byte {
	if records, _ := os.ReadFile(getPositionsPath(c, peer)); len(records) > 0 && records[0] > 0 {
		return records[:min(len(records), 1+int(records[0]))]
	}
	return nil
}

// advancePositions uploads files until every peer's position of shard 0 has changed, and returns the last.
func advancePositions(c *clustertest.Cluster) (file clustertest.File) {
	previous := map[string][]byte{}
	for _, peer := range c.ListNodes(localcluster.RolePeer) {
		previous[peer] = readShardRecord(c, peer)
	}
	c.WaitUntil(func() error {
		file = c.Upload(clustertest.MakeContent(100))
		for peer, record := range previous {
			if bytes.Equal(record, readShardRecord(c, peer)) {
				return fmt.Errorf("%s has no new position", peer)
			}
		}
		return nil
	})
	return file
}

func countHaltedCoordinators(c *clustertest.Cluster, groupID uint32) (count int) {
	pattern := regexp.MustCompile(fmt.Sprintf(`is halted.* group=%d .*a peer has the position`, groupID))
	for _, name := range c.ListNodes(localcluster.RoleCoordinator) {
		log, err := os.ReadFile(filepath.Join(c.Options.Directory, "logs", name+".log"))
		if c.Require(err); pattern.Match(log) {
			count++
		}
	}
	return count
}

func TestPeersHaltServersThatAllWentBack(t *testing.T) {
	c, servers := startCluster(t)
	earlier := c.Upload(clustertest.MakeContent(100))
	c.WaitForDiskCopies(earlier, 8)
	c.ApplyToNodes(c.KillNode, servers...)
	restoreDisks := c.CopyDisks(servers...)
	c.ApplyToNodes(c.StartNode, servers...)
	lost := advancePositions(c)
	c.WaitForDiskCopies(lost, 8)
	restoreDisks()

	requireRefusals := func() {
		for method, file := range map[string]clustertest.File{http.MethodGet: lost, http.MethodDelete: earlier} {
			// A gateway that is still starting refuses the connection.
			if response, err := c.SendRequest(0, method, "/v1/files/"+file.Hash, nil); err == nil && response.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("%s has status %d; expected 503", method, response.StatusCode)
			}
		}
	}
	c.ApplyToNodes(c.StartNode, servers...)
	c.WaitUntil(func() error {
		requireRefusals()
		if count := countHaltedCoordinators(c, wire.GetShardGroup(0)); count < 3 {
			return fmt.Errorf("%d coordinators have halted the shard; expected 3", count)
		}
		return nil
	})
	requireRefusals()
	for _, file := range []clustertest.File{earlier, lost} {
		if copies := c.ListDiskCopies(file); len(copies) != 8 {
			t.Errorf("%v have copies; expected all 8 peers", copies)
		}
	}
}

func TestFalsePositionsHaltNothing(t *testing.T) {
	c, servers := startCluster(t)
	peers := c.ListNodes(localcluster.RolePeer)
	advancePositions(c)
	replayed, file := readShardRecord(c, peers[0]), advancePositions(c)
	c.ApplyToNodes(c.KillNode, servers...)
	altered := readShardRecord(c, peers[1])
	altered[len(altered)-1]++
	// A record has 128 bytes, and the second is the root group's.
	misplaced := append(make([]byte, 128), readShardRecord(c, peers[2])...)
	for index, records := range [][]byte{replayed, altered, misplaced, clustertest.MakeContent(256)} {
		c.Require(os.WriteFile(getPositionsPath(c, peers[index]), records, 0o600))
	}
	c.ApplyToNodes(c.StartNode, servers...)
	// A leader replaces a record only after it has checked it.
	advancePositions(c)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	if count := countHaltedCoordinators(c, wire.RootGroup) + countHaltedCoordinators(c, wire.GetShardGroup(0)); count > 0 {
		t.Fatalf("%d replicas are halted; expected 0", count)
	}
}
