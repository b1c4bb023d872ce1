//go:build unix

package recovery

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// beginOutage stops the coordinators, and starts a holder of deleted. It returns once that peer alone serves kept.
func (c testCluster) beginOutage(holder string, kept clustertest.File) {
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.KillNode, c.peers...)
	c.ApplyToNodes(c.StartNode, holder)
	c.requireFiles(kept)
}

func TestRefusedUploadIsNotServedAfterDelete(t *testing.T) {
	c := startCluster(t, nil)
	kept, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.PauseNode, holders[2:]...)
	var refused clustertest.File
	// A peer can still store an upload just after the signal.
	c.WaitUntil(func() error {
		refused.Content = clustertest.MakeContent(1000)
		refused.Hash = fmt.Sprintf("%x", sha256.Sum256(refused.Content))
		response, err := c.SendRequest(0, http.MethodPut, "/v1/files", refused.Content)
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			err = fmt.Errorf("the upload to two peers has status %d; expected 503", response.StatusCode)
		}
		return err
	})
	c.ApplyToNodes(c.KillNode, holders...)
	c.deleteByHash(refused)
	c.beginOutage(holders[0], kept)
	c.requireUnavailable(getFilePath(refused))
}

func TestDeletesAroundLossAreNotUndoneByOutage(t *testing.T) {
	c := startCluster(t, nil)
	kept, _ := c.uploadNewFile()
	deletedBefore, holders := c.uploadNewFile()
	backupPath := c.TakeBackup()
	deletedAfter, _ := c.uploadNewFile()
	c.killHolders(holders[0])
	c.loseServers(backupPath)
	c.deleteByHash(deletedBefore)
	c.loseServers(c.TakeBackup())
	c.deleteByHash(c.Upload(deletedAfter.Content))
	c.beginOutage(holders[0], kept)
	c.requireUnavailable(getFilePath(deletedBefore))
	c.requireUnavailable(getFilePath(deletedAfter))
}
