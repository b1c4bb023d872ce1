//go:build unix

package peers

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestLeaveWaitsForDriveThatWasAbsentAtStart(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	c.WaitForDiskCopies(c.Upload(clustertest.MakeContent(100)), 3)
	names := c.ListNodes(localcluster.RolePeer)
	c.ApplyToNodes(c.KillNode, names...)
	c.WaitForPeersOnline(0)
	directory := c.GetNode(names[0]).DataDirectory
	c.Require(os.Rename(directory, directory+".unplugged"))
	c.Require(os.Mkdir(directory, 0o700))
	c.ApplyToNodes(c.StartNode, names[0])
	c.WaitForPeersOnline(1)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "leave", "--no-wait", "--data-directory", directory)
	var symptom error
	if clustertest.Poll(clustertest.WaitTimeout, func() error {
		if _, err := os.Stat(filepath.Join(directory, peer.IdentityFileName)); err == nil {
			return errors.New("the peer has not left")
		}
		return nil
	}) == nil {
		symptom = errors.New("the peer left while its drive had a copy of an unreachable file")
	}
	testutil.ExpectFailure(t, "a peer that enrolled again on an empty mount point leaves without its drive", symptom)
}
