//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestRestoreOfPurgedVolumeKeepsLaterUpload(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.MaxVolumeBytes = 1 << 20 })
	file, holders := c.uploadToAll(clustertest.MakeContent(2 << 20))
	olderBackupPath := c.takeBackup()
	c.deleteByHash(file)
	c.WaitUntil(func() error {
		status, err := c.API.GetStatus(t.Context())
		if err == nil && (status.VolumeCount > 0 || status.WrittenBytesTotal == 0) {
			err = fmt.Errorf("the status is %+v; expected written bytes and no volume", status)
		}
		return err
	})
	purgedBackupPath := c.takeBackup()

	// The offline holder cannot confirm the removal, so the content returns to its volume.
	c.killHolders(holders[:1])
	c.restoreBackup(olderBackupPath)
	c.deleteByHash(file)
	c.Upload(file.Content)

	c.restoreBackup(purgedBackupPath, holders[0])
	c.recoverAfterReopening(file)

	// The mark must not keep recover from repeating a later delete.
	recoveredBackupPath := c.takeBackup()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	c.restoreBackup(recoveredBackupPath)
	c.runRecover(cliutil.ExitSuccess)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
}
