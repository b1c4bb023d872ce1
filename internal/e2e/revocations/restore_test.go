//go:build unix

package revocations

import (
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// The loss undoes a delete whose tombstone the gateways have, a new credential, and the restart of a stopped gateway.
func TestRunningGatewaysFollowAcceptedLoss(t *testing.T) {
	c := startCluster(t, 3, nil)
	restarted, coordinators := getGateway(c, 2), c.ListNodes(localcluster.RoleCoordinator)
	undone, holders := uploadToAllPeers(c)
	deleted, _ := uploadToAllPeers(c)
	c.ApplyToNodes(c.StopNode, restarted.name)
	backupPath := c.TakeBackup()
	c.ApplyToNodes(c.StartNode, restarted.name)
	restarted.waitForFile(deleted)
	lost := createCredential(c)
	restartPeers := stopPeers(c, holders...)
	restarted.deleteFile(undone)

	c.DestroyNodes(coordinators...)
	restartPeers()
	c.AcceptLoss(backupPath, "--only-from", "backup")
	for index := range c.Options.GatewayCount {
		getGateway(c, index).waitForFile(undone)
		getGateway(c, index).withCredential(lost).waitForStatus("/v1/limits", http.StatusUnauthorized)
	}
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, restarted.name)
	c.RequireStatus(http.StatusAccepted, http.MethodDelete, getPath(deleted), nil)
	c.ApplyToNodes(c.ResumeNode, restarted.name)
	restarted.deleteFile(deleted)

	c.ApplyToNodes(c.KillNode, coordinators...)
	c.ApplyToNodes(c.StartNode, holders[0])
	waitForCopy(c, holders[0], deleted)
	for index := range c.Options.GatewayCount {
		g := getGateway(c, index)
		g.waitForLeasesToEnd()
		g.waitForFile(undone)
		g.waitForStatus(getPath(deleted), http.StatusServiceUnavailable)
	}
}

func TestRestoreKeepsRemovalOfGateway(t *testing.T) {
	c := startCluster(t, 3, nil)
	removed, backupPath := getGateway(c, 2), c.TakeBackup()
	c.ApplyToNodes(c.KillNode, removed.name)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", removed.address, "--confirm-stopped")
	for range 2 {
		c.DestroyNodes(c.ListNodes(localcluster.RoleCoordinator)...)
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
		var list struct{ Gateways []struct{ Address string } }
		if c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list"); len(list.Gateways) != 2 {
			t.Fatalf("the gateways are %+v; expected all but %s", list.Gateways, removed.address)
		}
	}
}
