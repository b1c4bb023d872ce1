//go:build unix

package recovery

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestOverwriteAfterBackupOutlastsRestore(t *testing.T) {
	const path = "/v1/buckets/photos/objects/portrait"
	c, earlier, later := startCluster(t, nil), clustertest.MakeContent(1000), clustertest.MakeContent(2000)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/photos", nil)
	c.Upload(earlier) // The overwrite does not delete a file that was also uploaded by hash.
	c.RequireStatus(http.StatusOK, http.MethodPut, path, earlier)
	backupPath := c.takeBackup()
	c.RequireStatus(http.StatusOK, http.MethodPut, path, later)
	c.restoreBackup(backupPath)
	c.runRecover(cliutil.ExitSuccess)

	var symptom error
	if response := c.WaitForAnswer(0, http.MethodGet, path, nil); bytes.Equal(response.Body, earlier) {
		symptom = errors.New("the name has the content of the backup")
	} else if !bytes.Equal(response.Body, later) {
		t.Fatalf("the name has status %d and %d bytes; expected one of its contents", response.StatusCode, len(response.Body))
	}
	testutil.ExpectFailure(t, "a rollback reverts the changes of names", symptom)
}
