//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestRecoverRepeatsDeleteAfterRefusedCopy(t *testing.T) {
	c := startCluster(t, nil)
	content := clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, photoPath, content)
	file, _ := c.uploadToAll(content)
	backupPath := c.takeBackup()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, photoPath, nil)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	c.restoreBackup(backupPath)
	c.WaitUntil(func() error {
		list, err := c.API.ListCopies(t.Context(), file.Hash)
		if err == nil && len(list.Copies) > 0 {
			err = fmt.Errorf("the catalog lists the copies %+v; expected none after the inventories", list.Copies)
		}
		return err
	})
	response, err := c.SendRequest(0, http.MethodPut, bucketPath+"/objects/copy?copy_from=archive/photo", nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the copy has status %d: %s; expected 503", response.StatusCode, response.Body)
	}
	if report := c.runRecoverWithAnyExitCode(); report.DeletedFiles != 1 || report.KeptFiles != 0 || report.DanglingNames != 1 {
		t.Fatalf("recover reported %+v; expected one deleted file and its dangling name", report)
	}
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, photoPath, nil)
	c.runRecover(cliutil.ExitSuccess)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
}
