//go:build unix

package peers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

func createSharedInvitation(c *clustertest.Cluster) string {
	return strings.TrimSpace(string(c.RequireCommand(cliutil.ExitSuccess, "invite", "--cluster-file", c.Manifest().ClusterFile)))
}

func TestPeerWithNewIDReplacesItsFormerOne(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(3)
		options.Settings.Target, options.Settings.Spare = 3, 0
	})
	file := c.Upload(clustertest.MakeContent(100))
	name := c.WaitForHolders(file, "online", 3)[0]
	c.ApplyToNodes(c.KillNode, name)
	c.WaitForHolders(file, "departed", 1)
	command := c.GetNode(name).Command
	index := slices.IndexFunc(command, func(argument string) bool { return strings.HasPrefix(argument, "--invitation-file=") })
	invitation, err := os.ReadFile(filepath.Clean(strings.TrimPrefix(command[index], "--invitation-file=")))
	c.Require(err)
	c.RequireOperatorCommand(cliutil.ExitSuccess, &struct{}{}, "revoke", "invitation", string(invitation), "--expel-peers", "--confirm")

	peer := c.NewCommand("peer", "--data-directory", c.GetNode(name).DataDirectory, "--invitation", createSharedInvitation(c))
	c.Require(peer.Start())
	t.Cleanup(func() { _ = peer.Wait() }) // The end of the test's context kills the process.
	c.WaitUntil(func() error {
		if departed, err := c.ListHolders(file, "departed"); err != nil || len(departed) > 0 {
			return fmt.Errorf("departed holders are %v; expected none: %w", departed, err)
		}
		return nil
	})
	c.WaitForHolders(file, "online", 3)
	c.WaitForDiskCopies(file, 3)
}
