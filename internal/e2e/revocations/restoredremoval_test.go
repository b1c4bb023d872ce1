//go:build unix

package revocations

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

func TestRestoreKeepsRemovalOfGateway(t *testing.T) {
	c := startCluster(t, 2)
	file, backupPath := c.Upload(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	path, holders := "/v1/files/"+file.Hash, c.WaitForHolders(file, "online", 3)
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusOK) })
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, gateways[1])
	// This change answers the gateway's pending watch, so that the removal does not wait in its socket.
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "create", "curator")
	removeSilentGateway(c)
	deleteFile(c, file)
	// The record with the tombstone follows the first gateway's directory with the removal.
	waitForTombstoneRecord(c, holders[1], file)
	c.ApplyToNodes(c.WipeNode, coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	var list struct{ Gateways []struct{ Address string } }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list"); len(list.Gateways) != 1 {
		t.Fatalf("the gateways are %+v; expected only the first", list.Gateways)
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(coordinators, gateways[:1])...)
	c.ApplyToNodes(c.ResumeNode, gateways[1])
	c.WaitUntil(func() error { return checkSecondGateway(c, "/healthz", http.StatusServiceUnavailable) })
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error { return checkSecondGateway(c, path, http.StatusOK) }) == nil {
		t.Error("the removed gateway serves the deleted file")
	}
}
