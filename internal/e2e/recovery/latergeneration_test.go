//go:build unix

package recovery

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// generationHistory is a file that was deleted, uploaded and deleted, and the peers that have each outcome.
type generationHistory struct {
	file                              clustertest.File
	withFirst, withSecond, withMACs   []string
	emptyBackupPath, secondBackupPath string
}

// acknowledgeEarlierGeneration restores a backup of the first generation, and uploads the file while only its holders run.
func acknowledgeEarlierGeneration(t *testing.T) (c testCluster, history generationHistory) {
	c = startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(8), 8, 3
	})
	history.emptyBackupPath = c.takeBackup()
	file, _ := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, peers := c.takeBackup(), c.ListNodes(localcluster.RolePeer)
	history.file, history.withFirst, history.withMACs, history.withSecond = file, peers[:3], peers[3:6], peers[6:]
	c.ApplyToNodes(c.KillNode, history.withFirst...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(history.withFirst))
	c.Upload(file.Content)
	c.WaitForDiskCopies(file, len(peers))
	c.WaitForHolders(file, "online", len(peers)-len(history.withFirst))
	history.secondBackupPath = c.takeBackup()
	c.ApplyToNodes(c.KillNode, history.withSecond...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(history.withFirst)+len(history.withSecond))
	c.ApplyToNodes(c.KillNode, history.withMACs...)
	c.restoreBackup(backupPath, history.withFirst...)
	c.Upload(file.Content)
	return c, history
}

// The first run of recover sees copies of both generations, but not the MAC of the second one's delete.
func TestAcknowledgementOutlastsDeleteOfLaterGeneration(t *testing.T) {
	for name, test := range map[string]struct {
		markedCount int
		isForgotten bool
	}{"file of the backup": {3, false}, "forgotten file": {3, true}, "forgotten file with two marked holders": {2, true}} {
		t.Run(name, func(t *testing.T) {
			c, history := acknowledgeEarlierGeneration(t)
			file, withFirst, withSecond, withMACs := history.file, history.withFirst, history.withSecond, history.withMACs
			if test.isForgotten {
				c.killHolders(withFirst[test.markedCount:])
				c.restoreBackup(history.emptyBackupPath)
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

func TestAcknowledgementOutlastsCompletionOfLaterGeneration(t *testing.T) {
	c, history := acknowledgeEarlierGeneration(t)
	c.restoreBackup(history.secondBackupPath, history.withSecond...)
	holders := c.WaitForHolders(history.file, "online", len(history.withFirst)+len(history.withSecond))
	c.ApplyToNodes(c.KillNode, holders...)
	c.ApplyToNodes(c.StartNode, history.withMACs...)
	c.waitForRunningPeers()
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 0 || report.KeptFiles != 1 {
		t.Fatalf("recover reported %+v; expected one kept file", report)
	}
	c.ApplyToNodes(c.StartNode, holders...)
	c.waitUntilReadable(history.file)
}

// In the second backup, a repair has evicted the later generation's slots on the holders of the first one.
func TestEvictionOfLaterGenerationKeepsMarkedCopies(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Spare, options.Settings.Floor = localcluster.GeneratePeers(8), 3, 3
	})
	peers := c.ListNodes(localcluster.RolePeer)
	withFirst, withSecond, destinations := peers[:3], peers[3:6], peers[6:]
	c.ApplyToNodes(c.KillNode, destinations...)
	c.waitForRunningPeers()
	file, _ := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.ApplyToNodes(c.StartNode, destinations...)
	c.ApplyToNodes(c.KillNode, withFirst...)
	c.waitForRunningPeers()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(withFirst))
	c.Upload(file.Content)
	c.ApplyToNodes(c.KillNode, withSecond[1:]...)
	c.WaitForDiskCopies(file, len(peers))
	secondBackupPath := c.takeBackup()
	c.ApplyToNodes(c.KillNode, withSecond[0], destinations[0], destinations[1])
	c.restoreBackup(backupPath, withFirst...)
	c.Upload(file.Content)
	c.restoreBackup(secondBackupPath)
	report := c.runRecoverWithAnyExitCode()
	if copies := c.ListDiskCopies(file); len(copies) != len(peers) {
		t.Fatalf("recover reported %+v, and the copies are on %v; expected %v to keep theirs", report, copies, withFirst)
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
