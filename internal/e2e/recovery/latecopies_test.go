//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestFilesOfLateHoldersAreServedAfterRecoveryEnds(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	kept, _ := c.uploadNewFile()
	deletedUnseen, _ := c.uploadNewFile()
	deletedLater, _ := c.uploadNewFile()
	c.killHolders(c.peers...)
	c.ApplyToNodes(c.WipeNode, c.peers[1:]...)
	c.loseServers(backupPath, c.peers[1:]...)
	c.requireRecovery(0, "--finish")
	c.deleteByHash(deletedUnseen)
	c.startPeers(c.peers[0])
	for _, file := range []clustertest.File{kept, deletedLater} {
		c.WaitUntil(func() error {
			if code := c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode; code != http.StatusOK {
				return fmt.Errorf("a file whose holder is online has status %d; expected 200", code)
			}
			return nil
		})
	}
	c.requireFiles(kept)
	c.deleteByHash(deletedLater)
	for _, file := range []clustertest.File{deletedUnseen, deletedLater, absentFile} {
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
	}
	c.requireRecovery(1)
	c.requireFiles(kept)
}
