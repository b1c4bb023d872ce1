//go:build unix

package revocations

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreBesideReplacementGatewayKeepsRemoval(t *testing.T) {
	c := startCluster(t, 2)
	backupPath := filepath.Join(t.TempDir(), "catalog.backup")
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	// waitForRunningGateway returns the number of registered gateways once the running one has a directory with as many.
	waitForRunningGateway := func() int {
		var list struct {
			Gateways []struct{ Address string }
		}
		c.WaitUntil(func() error {
			c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
			for _, gateway := range list.Gateways {
				directory, err := wire.GetStoredDirectory.Call(t.Context(), c.GetPool().Get(gateway.Address), &wire.Empty{})
				if _, isRegistered := directory.GetRegistrationID(gateway.Address); err == nil && isRegistered && len(directory.GatewayAddresses) == len(list.Gateways) {
					return nil
				}
			}
			return fmt.Errorf("no gateway of %+v has the current directory", list.Gateways)
		})
		return len(list.Gateways)
	}
	c.ApplyToNodes(c.KillNode, gateways[0])
	removeSilentGateway(c)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.ApplyToNodes(c.KillNode, gateways[1])
	c.ApplyToNodes(c.StartNode, gateways[0])
	waitForRunningGateway()
	removeSilentGateway(c)
	if count := waitForRunningGateway(); count != 1 {
		t.Fatalf("%d gateways are registered before the restore; expected 1", count)
	}
	c.ApplyToNodes(c.WipeNode, coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	var symptom error
	if waitForRunningGateway() == len(gateways) {
		symptom = errors.New("both gateways are registered")
	}
	testutil.ExpectFailure(t, "a restore registers a removed gateway again although its replacement runs", symptom)
}
