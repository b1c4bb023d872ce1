//go:build unix

package upgrade

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// requireNoService requires that the first gateway reads and stores nothing.
func (c testCluster) requireNoService() {
	c.T.Helper()
	for method, body := range map[string][]byte{http.MethodGet: nil, http.MethodPut: []byte("refused")} {
		var response clustertest.Response
		c.WaitUntil(func() (err error) {
			response, err = c.SendRequest(0, method, getObjectPath(storedCopyName), body)
			return err
		})
		if response.StatusCode != http.StatusServiceUnavailable {
			c.T.Fatalf("%s has status %d; expected 503", method, response.StatusCode)
		}
	}
}

func TestUpgradeWaitsForEveryServer(t *testing.T) {
	c := openFixture(t, restoredFixtureName)
	c.upgradeNodes(append(c.listPeers(), "coordinator-0", "coordinator-1", "gateway-0", "gateway-1")...)
	lostGateway := c.getAddress("gateway-2")
	c.waitForProblem("upgrade", lostGateway, "--confirm-destroyed")
	c.requireNoService()

	removal := make(chan error, 1)
	go func() {
		removal <- clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "log-stores", "remove", "--confirm-destroyed", lostGateway)
	}()
	c.waitForProblem("every coordinator must run this release", c.getAddress("coordinator-2"))
	c.requireNoService()
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "credentials", "create", "early")

	c.upgradeNodes("coordinator-2")
	c.Require(<-removal)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", "--confirm-stopped", lostGateway)
	c.API = c.Connect(c.Manifest().Gateways[0])
	c.requireBackedUpContent()
	c.WaitUntil(func() error { return c.API.Delete(t.Context(), c.Upload(clustertest.MakeContent(100)).Hash) })
}

func TestLostCoordinatorIsReplacedDuringUpgrade(t *testing.T) {
	c := openFixture(t, restoredFixtureName)
	c.upgradeNodes(slices.DeleteFunc(c.listAllNodes(), func(name string) bool { return name == "coordinator-0" })...)
	c.waitForProblem("every coordinator must run this release", c.getAddress("coordinator-0"))
	address := c.GetNodeFlag("coordinator-0", "--metrics-address")
	c.StartCommand(c.NewCommand("coordinator", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", t.TempDir(), "--link-address", address))
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", c.getAddress("coordinator-0"), address)
	c.requireBackedUpContent()
	c.requireFiles(storedLateFile, c.Upload(clustertest.MakeContent(100)))
}

func TestCoordinatorDisksFromBeforeUpgradeForkNothing(t *testing.T) {
	c, ctx := openFixture(t, killedFixtureName), t.Context()
	restoreDisks := c.CopyDisks(c.listCoordinators()...)
	c.upgradeNodes(c.listAllNodes()...)
	c.waitForService()
	added, overwritten, deleted, repeated := c.Upload(clustertest.MakeContent(100)), clustertest.MakeContent(100), storedFiles[1], storedLateFile
	c.putObject(storedCopyName, overwritten)
	mustSucceed(c.API.SetBucketSettings(ctx, storedBucket, client.BucketSettings{}))(t)
	c.Require(c.API.Delete(ctx, deleted.Hash))
	c.Require(c.API.Delete(ctx, repeated.Hash))

	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	c.readReplica("coordinator-0", wire.GetShardGroup(0), func(db *pebble.DB) {
		if version := c.readValue(db, versionKey); bytes.Equal(version, []byte{1}) {
			t.Error("an upgraded replica has format version 1, so an earlier release would open it")
		}
	})
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.ListServers()...)
	// The disks lack both this content's delete and the next file's upload.
	c.Upload(repeated.Content)
	if response := c.WaitForAnswer(0, http.MethodPut, "/v1/files", added.Content); response.StatusCode != http.StatusOK {
		t.Errorf("a repeated upload has status %d; expected 200 for known content", response.StatusCode)
	}
	c.requireContent(getObjectPath(storedCopyName), overwritten)
	c.requireContent("/v1/files/"+deleted.Hash, nil)
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath(storedCopyName), nil, "Authorization", "")
	c.waitForService()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify", "--names")
	c.requireFiles(added, repeated)
}

// installEarlierDisks gives the coordinators disks that lack storedLateFile.
func (c testCluster) installEarlierDisks() {
	for _, name := range c.listCoordinators() {
		c.Require(c.WipeNode(name))
		c.Require(os.CopyFS(c.GetNode(name).DataDirectory, os.DirFS(filepath.Join(c.getPath(earlierDisksName), name))))
	}
}

// removePositions removes the file of positions from each node's directory.
func (c testCluster) removePositions(fileName string, names []string) {
	for _, name := range names {
		c.Require(os.Remove(filepath.Join(c.GetNode(name).DataDirectory, fileName)))
	}
}

func TestPeersHaltUpgradeOfOldDisksThatNoGatewayReveals(t *testing.T) {
	c := openFixture(t, killedFixtureName)
	c.installEarlierDisks()
	c.removePositions("positions", c.listGateways())
	c.upgradeNodes(c.listAllNodes()...)
	c.waitForProblem(client.LogHalted, "a peer has seen changes")
	c.AcceptLoss()
	c.waitForService()
	c.requireRecovery()
	c.requireBackedUpContent()
	c.requireFiles(storedLateFile)
}

// Without the files of positions, the cluster is like one of the first two releases.
func TestUpgradeNoticesOldDisksWithoutPositions(t *testing.T) {
	c := openFixture(t, killedFixtureName)
	c.installEarlierDisks()
	c.removePositions("positions", c.listGateways())
	c.removePositions("holdfast-positions", c.listPeers())
	c.upgradeNodes(c.listAllNodes()...)
	c.waitForService()
	var symptom error
	if c.WaitForAnswer(0, http.MethodGet, "/v1/files/"+storedLateFile.Hash, nil).StatusCode == http.StatusNotFound {
		symptom = errors.New("an acknowledged file has status 404")
	}
	testutil.ExpectFailure(t, "the upgrade continues from old disks if no gateway or peer has a later position", symptom)
}

// The gateways' files of positions show that the earlier disks lack storedLateFile.
func TestUpgradeOfOldDisksHalts(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"CurrentDisks", "AcceptLoss"} {
		t.Run(remedy, func(t *testing.T) {
			c := openFixture(t, killedFixtureName)
			restoreDisks := c.CopyDisks(c.listCoordinators()...)
			c.installEarlierDisks()
			c.upgradeNodes(c.listAllNodes()...)
			c.waitForProblem(client.LogHalted, "has seen changes")
			c.requireNoService()
			if remedy == "CurrentDisks" {
				restoreDisks()
				c.upgradeNodes(c.listCoordinators()...)
			} else {
				c.AcceptLoss()
				c.waitForService()
				c.requireRecovery()
			}
			c.requireBackedUpContent()
			c.requireFiles(storedLateFile)
		})
	}
}
