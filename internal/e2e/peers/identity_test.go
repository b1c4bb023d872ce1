//go:build unix

package peers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// startPeer starts a peer outside the launcher. It is killed by kill, or at the end of the test.
func startPeer(c *clustertest.Cluster, directory string, flags ...string) (kill func()) {
	return c.StartCommand(c.NewCommand(append([]string{"peer", "--data-directory", directory}, flags...)...))
}

// expelPeer revokes the invitation of a peer of the launcher.
func expelPeer(c *clustertest.Cluster, name string) {
	command := c.GetNode(name).Command
	index := slices.IndexFunc(command, func(argument string) bool { return strings.HasPrefix(argument, "--invitation-file=") })
	invitation, err := os.ReadFile(filepath.Clean(strings.TrimPrefix(command[index], "--invitation-file=")))
	c.Require(err)
	c.RequireOperatorCommand(cliutil.ExitSuccess, &struct{}{}, "revoke", "invitation", string(invitation), "--expel-peers", "--confirm")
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
	expelPeer(c, name)

	startPeer(c, c.GetNode(name).DataDirectory, "--invitation", c.CreateInvitation())
	c.WaitUntil(func() error {
		if departed, err := c.ListHolders(file, "departed"); err != nil || len(departed) > 0 {
			return fmt.Errorf("departed holders are %v; expected none: %w", departed, err)
		}
		return nil
	})
	c.WaitForHolders(file, "online", 3)
	c.WaitForDiskCopies(file, 3)
}

func TestCopiedDirectoryWithNewIDKeepsRecordOfOriginal(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(3)
		options.Settings.Target, options.Settings.Spare = 3, 1
	})
	file := c.Upload(clustertest.MakeContent(100))
	name := c.WaitForHolders(file, "online", 3)[0]
	c.ApplyToNodes(c.KillNode, name)
	c.WaitForHolders(file, "departed", 1)
	original, copied := c.GetNode(name).DataDirectory, t.TempDir()
	c.Require(os.CopyFS(filepath.Join(copied, "packs"), os.DirFS(filepath.Join(original, "packs"))))
	expelPeer(c, name)
	killOriginal := startPeer(c, original, "--invitation", c.CreateInvitation("--name", name))
	c.WaitForHolders(file, "online", 3)
	killOriginal()
	c.WaitForHolders(file, "departed", 1)

	startPeer(c, copied, "--invitation", c.CreateInvitation())
	c.WaitForHolders(file, "online", 3)
	if departed, err := c.ListHolders(file, "departed"); err != nil || !slices.Equal(departed, []string{name}) {
		t.Fatalf("departed holders are %v with the error %v; expected %s", departed, err, name)
	}
}
