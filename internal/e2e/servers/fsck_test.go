//go:build unix

package servers

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestVerificationEndsWithoutQuorum(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Peers = 3, localcluster.GeneratePeers(3)
	})
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := c.NewCommand("fsck", "--verify", "--timeout", "1s", "--cluster-file", c.Manifest().ClusterFile)
	c.Require(command.Start())
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	if err := command.Wait(); command.ProcessState.ExitCode() != int(cliutil.ExitUnavailable) {
		t.Errorf("fsck returned %v; expected exit code %d", err, cliutil.ExitUnavailable)
	}
}
