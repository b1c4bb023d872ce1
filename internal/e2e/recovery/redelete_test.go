//go:build unix

package recovery

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// Most holders have a copy, but none of the generation that the backup has.
func TestCopiesOfLaterGenerationDoNotDisputeDelete(t *testing.T) {
	c := startCluster(t, nil)
	// Another file keeps the volume in use.
	c.uploadToAll(clustertest.MakeContent(999))
	content := clustertest.MakeContent(1000)
	file, _ := c.uploadToAll(content)
	backupPath := c.takeBackup()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	_, holders := c.uploadToAll(content)
	offlineHolders := holders[2:]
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

// Tombstones are not authenticated, so this evidence equals that of two forging holders.
func TestRecoverRepeatsDeleteThatMostHoldersMissed(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath, offlineHolders := c.takeBackup(), holders[2:]
	c.ApplyToNodes(c.KillNode, offlineHolders...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(offlineHolders))
	c.restoreBackup(backupPath, offlineHolders...)
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.KeptFiles > 0 {
		symptom = errors.New("recover keeps the deleted file")
	}
	testutil.ExpectFailure(t, "a delete after the backup that most holders missed", symptom)
}
