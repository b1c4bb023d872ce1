//go:build unix

package rollback

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *testCluster) waitForGatewayCount(expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		directory, err := wire.UpdateDirectory.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		if err == nil && len(directory.GatewayAddresses) != expected {
			return fmt.Errorf("the root group has the gateways %v; expected %d", directory.GatewayAddresses, expected)
		}
		return err
	})
}

func (c *testCluster) removeStoppedGateway() {
	c.WaitUntil(func() error {
		var list struct {
			Gateways []struct{ Address, State string }
		}
		c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
		for _, gateway := range list.Gateways {
			if gateway.State == "down" {
				c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", gateway.Address)
				return nil
			}
		}
		return fmt.Errorf("no gateway is down: %+v", list)
	})
}

// No gateway answers the restore, and only the peers' records have the second one.
func TestDeleteAwaitsGatewayThatRestoreMissed(t *testing.T) {
	c := startCluster(t, 1, 2)
	filePath := "/v1/files/" + c.Upload(clustertest.MakeContent(1001)).Hash
	c.waitForGatewayCount(2)
	c.ApplyToNodes(c.KillNode, c.gateways[1])
	c.removeStoppedGateway()
	backupPath := c.takeBackup()
	c.ApplyToNodes(c.StartNode, c.gateways[1])
	c.waitForGatewayCount(2)
	c.revokeCredential(c.createCredential("waits for the peers"))
	c.ApplyToNodes(c.KillNode, slices.Concat(c.coordinators, c.gateways)...)
	c.ApplyToNodes(c.WipeNode, c.gateways[0])
	c.restoreBackup(backupPath)
	c.ApplyToNodes(c.StartNode, c.gateways[0])

	c.waitForGatewayCount(2)
	c.WaitUntil(func() error { return c.checkStatus(http.StatusAccepted, 0, http.MethodDelete, filePath) })
	c.removeStoppedGateway()
	c.ApplyToNodes(c.KillNode, c.gateways[0])
	c.ApplyToNodes(c.StartNode, c.gateways[0])
	c.waitForStatus(http.StatusOK, 0, originalPath) // The peers have shown their records again.
	c.waitForGatewayCount(1)
}

func TestGatewayThatOldDiskLacksIsRegisteredOnce(t *testing.T) {
	c := startCluster(t, 1, 2)
	filePath := "/v1/files/" + c.Upload(clustertest.MakeContent(1001)).Hash
	c.waitForGatewayCount(2)
	c.ApplyToNodes(c.KillNode, c.gateways[1])
	c.removeStoppedGateway()
	restoreDisks := c.copyCoordinatorDisks()
	c.ApplyToNodes(c.StartNode, c.gateways[1])
	c.waitForGatewayCount(2)
	c.revokeCredential(c.createCredential("waits for the gateways"))
	c.ApplyToNodes(c.KillNode, c.gateways[1])
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)

	c.waitForGatewayCount(2)
	c.removeStoppedGateway()
	c.WaitUntil(func() error { return c.checkStatus(http.StatusNoContent, 0, http.MethodDelete, filePath) })
	c.waitForGatewayCount(1)
}
