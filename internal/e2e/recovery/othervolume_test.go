//go:build unix

package recovery

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// restoreDeleteOfSecondUpload restores a backup that has a file's delete, but not its first upload, whose copies remain.
func (c testCluster) restoreDeleteOfSecondUpload() clustertest.File {
	emptyBackupPath := c.takeBackup()
	c.uploadToAll(clustertest.MakeContent(999)) // This file is never deleted.
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.restoreBackup(emptyBackupPath)
	c.uploadToAll(file.Content)
	c.uploadToAll(clustertest.MakeContent(998)) // This file keeps the second volume, and its MAC, on the peers.
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, len(holders))
	c.restoreBackup(c.takeBackup())
	return file
}

func TestRecoverReportsFileWithDeleteInOtherVolumeAsKept(t *testing.T) {
	c := startCluster(t, nil)
	file := c.restoreDeleteOfSecondUpload()
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 2 || report.KeptFiles != 1 || report.FirstKeptFiles[0].SHA256 != file.Hash {
		t.Fatalf("recover reported %+v; expected two recovered files, and %s as kept", report, file.Hash)
	}
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
}

func TestDeleteInBackupCoversForgottenUploadInOtherVolume(t *testing.T) {
	c := startCluster(t, nil)
	file := c.restoreDeleteOfSecondUpload()
	c.runRecover(cliutil.ExitSuccess)
	var symptom error
	switch code := c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode; code {
	case http.StatusOK:
		symptom = errors.New("the deleted file is served")
	case http.StatusNotFound:
	default:
		t.Fatalf("the read has status %d; expected 404", code)
	}
	testutil.ExpectFailure(t, "a second restore forgets that a delete covered a forgotten upload", symptom)
}
