//go:build unix

package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// Most holders have a copy, but none of the generation that the backup has.
func TestCopiesOfLaterGenerationDoNotDisputeDelete(t *testing.T) {
	for name, onlineCount := range map[string]int{"two tombstones": 2, "one tombstone": 1} {
		t.Run(name, func(t *testing.T) { testCopiesOfLaterGeneration(t, onlineCount) })
	}
}

func testCopiesOfLaterGeneration(t *testing.T, onlineCount int) {
	c := startCluster(t, nil)
	// Another file keeps the volume in use.
	c.uploadToAll(clustertest.MakeContent(999))
	content := clustertest.MakeContent(1000)
	file, _ := c.uploadToAll(content)
	backupPath := c.takeBackup()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	_, holders := c.uploadToAll(content)
	offlineHolders := holders[onlineCount:]
	c.ApplyToNodes(c.KillNode, offlineHolders...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offlineHolders))
	c.restoreBackup(backupPath, offlineHolders...)
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 1 || report.KeptFiles != 0 {
		t.Fatalf("recover reported %+v; expected one deleted file", report)
	}
	c.WaitForDiskCopies(file, 0)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
}

func TestRecoverRepeatsDeleteThatMostHoldersMissed(t *testing.T) {
	for name, isInBackup := range map[string]bool{"file of the backup": true, "forgotten file": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			backupPath := c.takeBackup()
			file, holders := c.uploadToAll(clustertest.MakeContent(1000))
			if isInBackup {
				backupPath = c.takeBackup()
			}
			offlineHolders := holders[1:]
			c.ApplyToNodes(c.KillNode, offlineHolders...)
			c.deleteByHash(file)
			c.WaitForDiskCopies(file, len(offlineHolders))
			c.restoreBackup(backupPath, offlineHolders...)
			if report := c.runRecover(cliutil.ExitSuccess); report.KeptFiles+report.RecoveredFiles != 0 || (report.DeletedFiles == 1) != isInBackup {
				t.Fatalf("recover reported %+v; expected the file to stay deleted", report)
			}
			c.WaitForDiskCopies(file, 0)
			c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
		})
	}
}

// One peer has the only copy of a forgotten generation, and returns after a client has uploaded and deleted the content.
func TestRecoverRemovesOnlyCopyOfFileThatClientDeleted(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.takeBackup()
	deleted, holders := c.uploadToAll(clustertest.MakeContent(1000))
	kept, _ := c.uploadToAll(clustertest.MakeContent(999))
	c.killHolders(holders)
	c.ApplyToNodes(c.WipeNode, holders[1:]...)
	c.restoreBackup(backupPath, holders[1:]...)
	c.Upload(deleted.Content)
	c.deleteByHash(deleted)
	c.WaitForDiskCopies(deleted, 1)
	c.ApplyToNodes(c.StartNode, holders[0])
	c.waitForRunningPeers()
	if report := c.runRecover(cliutil.ExitDegraded); report.UnconfirmedFiles != 1 {
		t.Fatalf("recover reported %+v; expected one unconfirmed file", report)
	}
	c.WaitForDiskCopies(deleted, 0)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(deleted), nil)
	c.waitUntilReadable(kept)

	c.Upload(kept.Content)
	c.runRecover(cliutil.ExitSuccess)
	c.WaitUntil(func() error {
		var check operator.CheckReport
		err := json.Unmarshal(c.RunCommand("fsck", "--json", "--cluster-file", c.Manifest().ClusterFile).Output, &check)
		if err == nil && check.UnrecordedCopies != 0 {
			err = fmt.Errorf("fsck reported %+v; expected no unrecorded copy", check)
		}
		return err
	})
	c.waitUntilReadable(c.Upload(deleted.Content))
}
