//go:build unix

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

func TestQuietHoursAndReserveKeepCopies(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(4) })
	file := cluster.UploadOnce(clustertest.MakeContent(1 << 20))
	directory := cluster.GetNode(cluster.WaitForHolders(file, "online", 4)[0]).DataDirectory
	period := time.Now().Add(-2*time.Hour).Format("15:04-") + time.Now().Add(2*time.Hour).Format("15:04")
	cluster.runPeerCommand(directory, "set", "--quiet-hours", period)
	cluster.WaitForPeersOnline(3)
	cluster.requireRedundant(file)
	cluster.runPeerCommand(directory, "set", "--quiet-hours", "none")
	cluster.WaitForHolders(file, "online", 4)

	_, diskBytes, err := fsutil.GetDiskSpace(directory)
	cluster.Require(err)
	cluster.runPeerCommand(directory, "set", "--free-space-reserve", fmt.Sprint(diskBytes-1))
	cluster.waitForPeerStatus(directory, func(s peer.Status) bool { return s.Serving && !s.Accepting && s.FileCount == 1 })
	cluster.runPeerCommand(directory, "set", "--free-space-reserve", "0")
	cluster.waitForPeerStatus(directory, func(s peer.Status) bool { return s.Accepting })
}
