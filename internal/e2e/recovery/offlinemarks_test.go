//go:build unix

package recovery

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// The first run of recover replaces the acknowledged generation with a deleted one, because its only online copy has no mark.
func TestMarkedPeersThatReturnUndoReplacementByLaterGeneration(t *testing.T) {
	for name, isDeletedFirst := range map[string]bool{"with the MACs": false, "after the MACs": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) {
				options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(9), 7, 4
			})
			emptyBackupPath, peers := c.takeBackup(), c.ListNodes(localcluster.RolePeer)
			withMarks, withoutMark, withMACs, withSecond := peers[:3], peers[3:4], peers[4:7], peers[7:]
			// These peers must not get the MAC of the first delete.
			c.ApplyToNodes(c.KillNode, withSecond...)
			c.waitForRunningPeers()
			file, _ := c.uploadToAll(clustertest.MakeContent(1000))
			backupPath, withFirst := c.takeBackup(), slices.Concat(withMarks, withoutMark)
			c.ApplyToNodes(c.KillNode, withFirst...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, len(withFirst))
			c.ApplyToNodes(c.StartNode, withSecond...)
			c.waitForRunningPeers()
			c.Upload(file.Content)
			c.WaitForDiskCopies(file, len(peers))
			c.WaitForHolders(file, "online", len(peers)-len(withFirst))
			c.ApplyToNodes(c.KillNode, withSecond...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, len(peers)-len(withMACs))
			c.ApplyToNodes(c.KillNode, withMACs...)
			c.restoreBackup(backupPath, withMarks...)
			c.Upload(file.Content)

			c.killHolders(withMarks)
			c.restoreBackup(emptyBackupPath, slices.Concat(withoutMark, withSecond)...)
			c.recoverAfterReopening(file)
			if c.ApplyToNodes(c.StartNode, withMACs...); isDeletedFirst {
				c.waitForRunningPeers()
				c.runRecoverWithAnyExitCode()
			}
			c.ApplyToNodes(c.StartNode, withMarks...)
			c.waitForRunningPeers()
			c.recoverAfterReopening(file)
		})
	}
}
