//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// deletedFileHistory describes a file whose first generation was deleted, confirmed after a restore, and deleted again.
type deletedFileHistory struct {
	file            clustertest.File
	emptyBackupPath string
	// withMarks[0] missed the last delete. withSecond missed the second generation's, whose MAC only withMACs have.
	withMarks, withMACs, withSecond []string
}

// startClusterWithThreeDeletes returns with every peer stopped.
func startClusterWithThreeDeletes(t *testing.T) (testCluster, deletedFileHistory) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(8), 6, 4
	})
	emptyBackupPath, peers := c.takeBackup(), c.ListNodes(localcluster.RolePeer)
	withMarks, withMACs, withSecond := peers[:3], peers[3:6], peers[6:]
	// These peers must not get the MAC of the first delete.
	c.ApplyToNodes(c.KillNode, withSecond...)
	c.waitForRunningPeers()
	file, _ := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.ApplyToNodes(c.KillNode, withMarks...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(withMarks))
	c.ApplyToNodes(c.StartNode, withSecond...)
	c.waitForRunningPeers()
	c.Upload(file.Content)
	c.WaitForDiskCopies(file, len(peers))
	c.WaitForHolders(file, "online", len(peers)-len(withMarks))
	c.ApplyToNodes(c.KillNode, withSecond...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(peers)-len(withMACs))
	c.ApplyToNodes(c.KillNode, withMACs...)
	c.restoreBackup(backupPath, withMarks...)
	c.Upload(file.Content)
	c.ApplyToNodes(c.KillNode, withMarks[0])
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1+len(withSecond))

	c.killHolders(withMarks[1:])
	return c, deletedFileHistory{file, emptyBackupPath, withMarks, withMACs, withSecond}
}

func (c testCluster) recoverFromAllPeers() {
	c.T.Helper()
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode(); !report.IsComplete() || report.PeersListed != int64(len(c.ListNodes(localcluster.RolePeer))) {
			return fmt.Errorf("recover reported %+v; expected a complete recovery from all peers", report)
		}
		return nil
	})
}

// The first run of recover derives a mark for the second generation from the first, whose last delete it does not see.
func TestDeleteAfterMarkCoversGenerationWithDerivedMark(t *testing.T) {
	for name, isRecovered := range map[string]bool{"unconfirmed": false, "recovered": true} {
		t.Run(name, func(t *testing.T) {
			c, history := startClusterWithThreeDeletes(t)
			file, withMarks, withSecond := history.file, history.withMarks, history.withSecond
			c.restoreBackup(history.emptyBackupPath, withMarks[0], withSecond[0])
			c.WaitUntil(func() error {
				if report := c.runRecoverWithAnyExitCode(); report.UnconfirmedFiles != 2 || report.AwaitedPeers > 6 {
					return fmt.Errorf("recover reported %+v; expected two unconfirmed files of inventoried peers", report)
				}
				return nil
			})
			if c.ApplyToNodes(c.StartNode, slices.Concat(withMarks[1:], withSecond[1:])...); isRecovered {
				c.waitForRunningPeers()
				c.recoverAfterReopening(file)
			}
			c.ApplyToNodes(c.StartNode, history.withMACs...)
			c.recoverFromAllPeers()
			c.waitUntilAbsent(file, "Bearer "+c.Manifest().Token)
			c.WaitForDiskCopies(file, 0)
		})
	}
}

// The first run of recover merges both generations, which gives the second one a mark of this history.
func TestDeleteAfterMarkCoversGenerationThatReplacedMarkedOne(t *testing.T) {
	c, history := startClusterWithThreeDeletes(t)
	c.restoreBackup(history.emptyBackupPath, slices.Concat(history.withMarks[:1], history.withSecond)...)
	c.recoverAfterReopening(history.file)
	c.ApplyToNodes(c.StartNode, slices.Concat(history.withMarks[1:], history.withMACs)...)
	c.recoverFromAllPeers()
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.KeptFiles > 0 {
		symptom = errors.New("recover keeps the deleted file")
	}
	testutil.ExpectFailure(t, "a delete of a marked generation that recover has replaced", symptom)
}

// The merge leaves a MAC of the first generation with this term's number, which the upload's mark has too.
func TestUploadAfterMergeOutlastsMACOfMergedGeneration(t *testing.T) {
	c, history := startClusterWithThreeDeletes(t)
	c.restoreBackup(history.emptyBackupPath, history.withMarks[0])
	c.runRecoverWithAnyExitCode("--min-copies", "1")
	c.ApplyToNodes(c.StartNode, history.withSecond...)
	c.waitForRunningPeers()
	if report := c.runRecoverWithAnyExitCode(); report.MergedFiles != 1 {
		t.Fatalf("recover reported %+v; expected one merged file", report)
	}
	c.ApplyToNodes(c.StartNode, history.withMarks[1:]...)
	c.waitForRunningPeers()
	c.Upload(history.file.Content)
	c.restoreBackup(history.emptyBackupPath, history.withMACs...)
	c.recoverFromAllPeers()
	c.RequireStatus(http.StatusOK, http.MethodGet, getFilePath(history.file), nil)
}
