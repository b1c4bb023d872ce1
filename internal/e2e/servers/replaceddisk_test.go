//go:build unix

package servers

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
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

	// The successor reads the peers' positions when it starts. The replaced coordinator may not have stored its own yet.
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
	testutil.ExpectIntermittentFailure(t, "a replaced coordinator's old disk makes its successor record a rollback", symptom)
}
