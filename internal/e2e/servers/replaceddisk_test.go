//go:build unix

package servers

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOldDiskOfReplacedCoordinatorCausesNoRollback(t *testing.T) {
	c := startCluster(t, 1)
	oldAddress, newAddress, dataDirectory := c.getFlag("coordinator-0", "--link-address"), c.getSpareAddress(), t.TempDir()
	startSuccessor := func() (kill func()) {
		return c.startProcess("coordinator", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", dataDirectory, "--link-address", newAddress)
	}
	hasRollback := func(address string) (bool, error) {
		status, err := wire.GetRecoveryStatus.Call(t.Context(), c.GetPool().Get(address), &wire.ShardRequest{})
		return status.GetHistory().GetMayLackNames(), err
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
	var symptom error
	_ = clustertest.Poll(20*time.Second, func() error {
		killSuccessor()
		killSuccessor = startSuccessor()
		var isRecorded bool
		c.WaitUntil(func() (err error) {
			isRecorded, err = hasRollback(newAddress)
			return err
		})
		if !isRecorded {
			return errors.New("no rollback is recorded")
		}
		symptom = fmt.Errorf("coordinator %s recorded a rollback, although its disk is current", newAddress)
		return nil
	})
	c.Require(c.KillNode("coordinator-0"))
	if response := c.WaitForAnswer(0, http.MethodGet, path, nil); string(response.Body) != "content" {
		t.Fatalf("GET %s returned %q; expected the object", path, response.Body)
	}
	c.Require(symptom)
}

// Only the peers' positions show that the old disk lacks the bucket.
func TestReturnToReplacedCoordinatorRecordsRollback(t *testing.T) {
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
	c.WaitUntil(func() error {
		status, err := wire.GetCoordinatorStatus.Call(t.Context(), c.GetPool().Get(oldAddress), &wire.Empty{})
		if err == nil && (!status.HasRoster || status.GetUnreachedGatewayCount() == 0) {
			return fmt.Errorf("coordinator %s has the status {%v}; expected that the gateway refuses it", oldAddress, status)
		}
		return err
	})

	c.Require(c.WipeNode("gateway-0"))
	c.Require(c.StartNode("gateway-0"))
	c.WaitUntil(func() error {
		status, err := wire.GetRecoveryStatus.Call(t.Context(), c.GetPool().Get(oldAddress), &wire.ShardRequest{})
		if err == nil && !status.History.GetMayLackNames() {
			return fmt.Errorf("the shard's history is {%v}; expected a rollback", status.History)
		}
		return err
	})
}
