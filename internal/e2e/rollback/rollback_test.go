//go:build unix

package rollback

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	peerCount    = 4
	bucketPath   = "/v1/buckets/family"
	originalPath = bucketPath + "/objects/original"
	copyPath     = bucketPath + "/objects/copy"
)

var absentHashPath = "/v1/files/" + strings.Repeat("0", 64)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*clustertest.Cluster
	coordinators, gateways []string
}

// startCluster starts a cluster of one shard, with an object at originalPath.
func startCluster(t *testing.T, coordinatorCount, gatewayCount int) *testCluster {
	c := &testCluster{Cluster: clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = coordinatorCount, gatewayCount, localcluster.GeneratePeers(peerCount)
		options.Settings.ShardCount, options.Settings.Target = 1, 3
	})}
	c.coordinators, c.gateways = c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, originalPath, clustertest.MakeContent(1000))
	return c
}

// copyCoordinatorDisks returns a function that kills the coordinators, and puts the copies back.
func (c *testCluster) copyCoordinatorDisks() (restoreDisks func()) {
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	defer c.ApplyToNodes(c.StartNode, c.coordinators...)
	return c.CopyDisks(c.coordinators...)
}

func (c *testCluster) takeBackup() (path string) {
	path = filepath.Join(c.T.TempDir(), "catalog.backup")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", path)
	return path
}

func (c *testCluster) restoreBackup(path string) (closedBuckets []string) {
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	var result struct {
		ClosedBuckets []string `json:"closed_buckets"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, "restore", path)
	return result.ClosedBuckets
}

func (c *testCluster) checkStatus(expected, gatewayIndex int, method, path string, headers ...string) error {
	response, err := c.SendRequest(gatewayIndex, method, path, nil, headers...)
	if err == nil && response.StatusCode != expected {
		return fmt.Errorf("%s %s on gateway %d has status %d, expected %d: %s", method, path, gatewayIndex, response.StatusCode, expected, response.Body)
	}
	return err
}

func (c *testCluster) waitForStatus(expected, gatewayIndex int, path string, headers ...string) {
	c.T.Helper()
	c.WaitUntil(func() error { return c.checkStatus(expected, gatewayIndex, http.MethodGet, path, headers...) })
}

func (c *testCluster) waitForRecordedRollback() {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := wire.GetRecoveryStatus.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ShardRequest{})
		if err == nil && !status.History.MayLackNames {
			return fmt.Errorf("the shard's history is {%v}; expected a rollback", status.History)
		}
		return err
	})
}

// A second name leaves no trace on the peers, and the gateway is killed right after it has acknowledged the name.
func TestRestartedGatewayRevealsLostName(t *testing.T) {
	c := startCluster(t, 1, 1)
	content := c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil).Body
	restoreDisks := c.copyCoordinatorDisks()
	c.RequireStatus(http.StatusOK, http.MethodPut, copyPath+"?copy_from=family/original", nil)
	c.ApplyToNodes(c.KillNode, c.gateways...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, slices.Concat(c.coordinators, c.gateways)...)
	c.waitForStatus(http.StatusOK, 0, originalPath)

	for _, path := range []string{copyPath, bucketPath} {
		c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, path))
	}
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "fsck")
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, originalPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/v1/files/%x", sha256.Sum256(content)), nil)
}

func TestPeersRevealOldDisksOfEveryServer(t *testing.T) {
	c := startCluster(t, 1, 1)
	content := c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil).Body
	servers, peers := slices.Concat(c.coordinators, c.gateways), c.ListNodes(localcluster.RolePeer)
	c.ApplyToNodes(c.KillNode, slices.Concat(servers, peers)...)
	restoreDisks := c.CopyDisks(servers...)
	getPositionsPath := func(peer string) string { return filepath.Join(c.GetNode(peer).DataDirectory, "holdfast-positions") }
	for _, peer := range peers {
		c.Require(os.RemoveAll(getPositionsPath(peer)))
	}
	c.ApplyToNodes(c.StartNode, slices.Concat(servers, peers)...)
	c.RequireStatus(http.StatusOK, http.MethodPut, copyPath+"?copy_from=family/original", nil)
	for _, peer := range peers {
		c.WaitUntil(func() error {
			record, err := os.ReadFile(getPositionsPath(peer))
			if len(record) == 0 {
				return errors.Join(err, fmt.Errorf("%s has no position", peer))
			}
			return nil
		})
	}
	c.ApplyToNodes(c.KillNode, peers...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, servers...)
	c.waitForStatus(http.StatusOK, 0, bucketPath+"/metadata/original")

	c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, copyPath))
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, originalPath, nil)
	c.ApplyToNodes(c.StartNode, peers...)
	c.waitForRecordedRollback()
	c.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/v1/files/%x", sha256.Sum256(content)), nil)
}

func TestOnlyWitnessOfLostNameIsAwaited(t *testing.T) {
	c := startCluster(t, 1, 3)
	content := c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil).Body
	// Without a position, the first gateway is no witness, and the wait for the others has no timeout.
	c.ApplyToNodes(c.WipeNode, c.gateways[0])
	restoreDisks := c.copyCoordinatorDisks()
	if response := c.WaitForAnswer(1, http.MethodPut, copyPath+"?copy_from=family/original", nil); response.StatusCode != http.StatusOK {
		t.Fatalf("the copy has status %d, expected 200", response.StatusCode)
	}
	c.ApplyToNodes(c.KillNode, c.gateways[1:]...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators[0], c.gateways[0])
	c.waitForStatus(http.StatusOK, 0, originalPath)

	for _, path := range []string{copyPath, absentHashPath} {
		c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, path))
	}
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, originalPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/v1/files/%x", sha256.Sum256(content)), nil)
	c.ApplyToNodes(c.StartNode, c.gateways[1:]...)
	c.waitForRecordedRollback()
}

// With two of three gateways down, only the coordinators that kept running can confirm the new leader's history.
func TestElectionAwaitsNoGateway(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.ApplyToNodes(c.KillNode, c.gateways[1:]...)
	for _, address := range c.Client().GetDirectory().CoordinatorAddresses {
		c.WaitUntil(func() error {
			response, err := wire.ShareConfirmation.Call(t.Context(), c.GetPool().Get(address), &wire.ShareConfirmationRequest{})
			if err == nil && !response.HasConfirmedHistory {
				return fmt.Errorf("coordinator %s has no confirmed history", address)
			}
			return err
		})
	}
	for _, coordinator := range c.coordinators {
		c.ApplyToNodes(c.PauseNode, coordinator)
		c.waitForStatus(http.StatusNotFound, 0, absentHashPath)
		c.ApplyToNodes(c.ResumeNode, coordinator)
	}
}

func TestDiskFromBeforeRestoreIsRefused(t *testing.T) {
	c := startCluster(t, 1, 1)
	address := c.Client().GetDirectory().CoordinatorAddresses[0]
	restoreOldDisk := c.copyCoordinatorDisks()
	c.restoreBackup(c.takeBackup())
	c.RequireStatus(http.StatusOK, http.MethodPut, copyPath+"?copy_from=family/original", nil)
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	restoreCurrentDisk := c.CopyDisks(c.coordinators...)

	restoreOldDisk()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.WaitUntil(func() error { // The old disk leads.
		_, err := wire.UpdateDirectory.Call(t.Context(), c.GetPool().Get(address), &wire.UpdateDirectoryRequest{})
		return err
	})
	c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, copyPath))

	restoreCurrentDisk()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.waitForStatus(http.StatusOK, 0, copyPath)
}
