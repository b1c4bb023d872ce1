//go:build unix

package rollback

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRollbackKeepsRaisedSettings(t *testing.T) {
	c := startCluster(t, 1, 1)
	restoreDisks := c.copyCoordinatorDisks()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--target", "4", "--spare", "9")
	c.createCredential("later") // The gateway then has the settings too.
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.WaitUntil(func() error {
		directory, err := clusterclient.UpdateDirectory(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		if settings := directory.GetSettings(); err == nil && (settings.Target != 4 || settings.Spare != 9) {
			err = fmt.Errorf("the settings are %v; expected target 4 and spare 9", settings)
		}
		return err
	})
}
