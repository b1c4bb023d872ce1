//go:build unix

package recovery

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// A file is deleted, uploaded and deleted. After a restore its first generation is acknowledged, and a run of recover
// sees copies of both generations, but no MAC. The next run sees the MACs.
func TestAcknowledgementOutlastsDeleteOfLaterGeneration(t *testing.T) {
	for name, test := range map[string]struct {
		markedCount int
		isForgotten bool
	}{"file of the backup": {3, false}, "forgotten file": {3, true}, "forgotten file with two marked holders": {2, true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, func(options *localcluster.Options) {
				options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(8), 8, 3
			})
			emptyBackupPath := c.takeBackup()
			file, _ := c.uploadToAll(clustertest.MakeContent(1000))
			backupPath, peers := c.takeBackup(), c.ListNodes(localcluster.RolePeer)
			withFirst, withMACs, withSecond := peers[:3], peers[3:6], peers[6:]
			c.ApplyToNodes(c.KillNode, withFirst...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, len(withFirst))
			c.Upload(file.Content)
			c.WaitForDiskCopies(file, len(peers))
			c.ApplyToNodes(c.KillNode, withSecond...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, len(withFirst)+len(withSecond))
			c.ApplyToNodes(c.KillNode, withMACs...)
			c.restoreBackup(backupPath, withFirst...)
			c.Upload(file.Content)
			if test.isForgotten {
				c.killHolders(withFirst[test.markedCount:])
				c.restoreBackup(emptyBackupPath)
			}
			c.ApplyToNodes(c.StartNode, withSecond...)
			c.waitForRunningPeers()
			c.runRecoverWithAnyExitCode()
			c.ApplyToNodes(c.StartNode, withMACs...)
			c.waitForRunningPeers()
			if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 0 || report.KeptFiles != 1 {
				t.Fatalf("recover reported %+v; expected one kept file", report)
			}
			c.waitUntilReadable(file)
		})
	}
}

// This evidence equals that of a delete and a second upload under an earlier release, which three holders missed.
func TestRecoverRecordsSecondUploadThatThreeHoldersMissed(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.forgeLaterGeneration(file, holders[:3])
	c.restoreBackup(backupPath, holders[:3]...)
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.DuplicateFiles > 0 {
		symptom = fmt.Errorf("the copies on %v stay unrecorded", holders[:3])
	}
	testutil.ExpectFailure(t, "three holders keep a generation whose delete has no MAC", symptom)
}
