//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// The later backup has the file's removal pending. The restore of the earlier one abandons that history.
func TestAbandonedBackupKeepsLaterUpload(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadNewFile()
	earlierPath := c.TakeBackup()
	c.ApplyToNodes(c.KillNode, holders...)
	c.deleteByHash(file)
	laterPath := c.TakeBackup()
	c.loseServers(earlierPath, holders...)
	c.requireRecovery(0, "--finish")
	c.runPut("photo", file.Content)
	c.waitForPosition(0)

	c.loseServers(laterPath)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--finish")
	var symptom error
	if code := c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode; code == http.StatusNotFound {
		symptom = fmt.Errorf("the acknowledged file has status %d", code)
	} else {
		c.requireFiles(file)
	}
	testutil.ExpectFailure(t, "an abandoned backup removes a later upload", symptom)
}
