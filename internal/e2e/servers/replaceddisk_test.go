//go:build unix

package servers

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOldDiskOfReplacedCoordinatorHaltsNothing(t *testing.T) {
	c := startCluster(t, 1)
	oldAddress, newAddress, dataDirectory := c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress(), t.TempDir()
	startSuccessor := func() (kill func()) {
		return c.startProcess("coordinator", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", dataDirectory, "--link-address", newAddress)
	}
	c.Require(c.KillNode("coordinator-0"))
	restoreDisk := c.CopyDisks("coordinator-0")
	c.Require(c.StartNode("coordinator-0"))
	killSuccessor := startSuccessor()
	c.WaitUntil(func() error {
		_, err := wire.GetCoordinatorStatus.Call(t.Context(), c.GetPool().Get(newAddress), &wire.Empty{})
		return err
	})
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", oldAddress, newAddress)
	path := c.putObject()
	c.Require(c.KillNode("coordinator-0"))
	restoreDisk()
	c.Require(c.StartNode("coordinator-0"))

	// The successor reads the peers' positions when it starts. The replaced coordinator could store its own at any time.
	positionsPath := filepath.Join(c.GetNode(c.ListNodes(localcluster.RolePeer)[0]).DataDirectory, "holdfast-positions")
	for range 3 {
		killSuccessor()
		previous, _ := os.ReadFile(positionsPath)
		killSuccessor = startSuccessor()
		c.WaitUntil(func() error {
			// A leader replaces a position only after it has checked it.
			if current, err := os.ReadFile(positionsPath); err != nil || bytes.Equal(current, previous) {
				return errors.Join(err, errors.New("the peer has no new position"))
			}
			_, err := wire.GetShardStatus.Call(t.Context(), c.GetPool().Get(newAddress), &wire.ShardRequest{})
			return err
		})
	}
	c.Require(c.KillNode("coordinator-0"))
	if response := c.WaitForAnswer(0, http.MethodGet, path, nil); string(response.Body) != "content" {
		t.Fatalf("GET %s returned %q; expected the object", path, response.Body)
	}
}

// The old disk lacks the bucket, and its only log store is wiped.
func TestReturnToReplacedCoordinatorServesNothing(t *testing.T) {
	c := startCluster(t, 1)
	oldAddress, newAddress := c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress()
	oldClusterFile, err := os.ReadFile(c.Manifest().ClusterFile)
	c.Require(err)
	c.Require(c.KillNode("coordinator-0"))
	restoreDisk := c.CopyDisks("coordinator-0")
	c.Require(c.StartNode("coordinator-0"))
	killSuccessor := c.startCoordinator(newAddress)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "replace", oldAddress, newAddress)
	c.Require(c.KillNode("coordinator-0"))
	positionsPath := filepath.Join(c.GetNode(c.ListNodes(localcluster.RolePeer)[0]).DataDirectory, "holdfast-positions")
	c.Require(os.RemoveAll(positionsPath))
	c.WaitForAnswer(0, http.MethodPut, "/v1/buckets/photos", nil)
	c.WaitUntil(func() error {
		record, err := os.ReadFile(positionsPath)
		if len(record) == 0 {
			return errors.Join(err, fmt.Errorf("%s has no position", positionsPath))
		}
		return nil
	})
	killSuccessor()
	restoreDisk()
	c.Require(os.WriteFile(c.Manifest().ClusterFile, oldClusterFile, 0o600))
	c.Require(c.StartNode("coordinator-0"))
	c.Require(c.WipeNode("gateway-0"))
	c.Require(c.StartNode("gateway-0"))
	c.WaitUntil(func() error {
		// Only a false confirmation starts the disk. The command's result depends on the time of the halt.
		_ = clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "log-stores", "refill", "--confirm-current", "--wait=1s")
		if response, err := c.SendRequest(0, http.MethodGet, "/v1/buckets", nil); err == nil && response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("the list of buckets has status %d and body %s; expected 503", response.StatusCode, response.Body)
		}
		log, err := os.ReadFile(filepath.Join(c.Options.Directory, "logs", "coordinator-0.log"))
		if err == nil && !bytes.Contains(log, []byte("the group is halted")) {
			return errors.New("no group is halted")
		}
		return err
	})
}
