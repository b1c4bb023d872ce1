//go:build unix

package servers

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreKeepsGatewayThatRegisteredAfterBackup(t *testing.T) {
	c := cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 2, localcluster.GeneratePeers(4)
	})}
	file, late := c.Upload(clustertest.MakeContent(1000)), c.getFlag("gateway-1", "--link-address")
	c.Require(c.KillNode("gateway-1"))
	c.updateDirectory(&wire.UpdateDirectoryRequest{RemoveGateway: late})
	backupPath := filepath.Join(t.TempDir(), "catalog.backup")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.updateDirectory(&wire.UpdateDirectoryRequest{AddGateway: late})
	// A gateway that accepts a later credential has a directory with the registration.
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "later")
	c.WaitUntil(func() error {
		if code := c.WaitForAnswer(0, http.MethodGet, "/v1/files/"+file.Hash, nil, "Authorization", "Bearer "+credential.Token).StatusCode; code != http.StatusOK {
			return fmt.Errorf("a read with the later credential has status %d", code)
		}
		return nil
	})
	c.ApplyToNodes(c.WipeNode, "coordinator-0")
	c.ApplyToNodes(c.StartNode, "coordinator-0")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	if addresses := c.updateDirectory(&wire.UpdateDirectoryRequest{}).GatewayAddresses; !slices.Contains(addresses, late) {
		t.Fatalf("the restored gateways are %v; expected them to include %s", addresses, late)
	}
}
