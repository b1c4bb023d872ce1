//go:build unix

package peers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

// The mount point gets the drive's peer ID from a personal invitation, and another from a shared one.
func TestLeaveWaitsForDriveThatWasAbsentAtStart(t *testing.T) {
	for name, inviteFlags := range map[string][]string{"personal invitation": {"--name", "alice"}, "shared invitation": nil} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
			directory := filepath.Join(t.TempDir(), "drive")
			flags := []string{"--invitation", c.CreateInvitation(inviteFlags...), "--quota=1GB", "--isp=other"}
			kill := startPeer(c, directory, flags...)
			c.WaitForPeersOnline(4)
			others := c.ListNodes(localcluster.RolePeer)
			c.ApplyToNodes(c.KillNode, others[0])
			c.WaitForPeersOnline(3)
			c.WaitForHolders(c.Upload(clustertest.MakeContent(100)), "online", 3)
			kill()
			c.ApplyToNodes(c.KillNode, others[1:]...)
			c.WaitForPeersOnline(0)

			c.Require(os.Rename(directory, directory+".unplugged"))
			startPeer(c, directory, flags...)
			c.WaitForPeersOnline(1)
			c.RequireCommand(cliutil.ExitSuccess, "peer", "leave", "--no-wait", "--data-directory", directory)
			hasLeft := func() bool {
				_, err := os.Stat(filepath.Join(directory, peer.IdentityFileName))
				return err != nil
			}
			c.WaitUntil(func() error {
				status, err := peer.Control(t.Context(), directory, peer.Change{})
				if hasLeft() {
					t.Fatal("the peer left while its drive had a copy of an unreachable file")
				}
				if err == nil && (status.Release == nil || !strings.Contains(status.Release.WaitReason, "drive is disconnected")) {
					return fmt.Errorf("the release is %+v; expected it to wait for the drive", status.Release)
				}
				return err
			})

			// A peer whose disk was really erased can leave once the file is reachable.
			c.ApplyToNodes(c.StartNode, others...)
			c.WaitUntil(func() error {
				if !hasLeft() {
					return fmt.Errorf("the peer in %s has not left", directory)
				}
				return nil
			})
		})
	}
}
