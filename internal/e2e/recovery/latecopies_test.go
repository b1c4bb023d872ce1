//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// loseAllHoldersButFirst restores backupPath with empty peers, except for the first, which stays offline.
func (c testCluster) loseAllHoldersButFirst(backupPath string) {
	c.T.Helper()
	c.killHolders(c.peers...)
	c.ApplyToNodes(c.WipeNode, c.peers[1:]...)
	c.loseServers(backupPath, c.peers[1:]...)
}

func (c testCluster) waitUntilServed(file clustertest.File) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if code := c.WaitForAnswer(0, http.MethodGet, getFilePath(file), nil).StatusCode; code != http.StatusOK {
			return fmt.Errorf("a file whose holder is online has status %d; expected 200", code)
		}
		return nil
	})
}

func TestFilesOfLateHoldersAreServedAfterRecoveryEnds(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	kept, _ := c.uploadNewFile()
	deletedUnseen, _ := c.uploadNewFile()
	deletedLater, _ := c.uploadNewFile()
	c.loseAllHoldersButFirst(backupPath)
	c.requireRecovery(0, "--finish")
	c.deleteByHash(deletedUnseen)
	c.startPeers(c.peers[0])
	c.waitUntilServed(kept)
	c.waitUntilServed(deletedLater)
	c.requireFiles(kept)
	c.deleteByHash(deletedLater)
	for _, file := range []clustertest.File{deletedUnseen, deletedLater, absentFile} {
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
	}
	c.requireRecovery(1)
	c.requireFiles(kept)
}

func TestUnrecordedFilesCanBeAttached(t *testing.T) {
	c := startCluster(t, nil)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	backupPath := c.TakeBackup()
	first, _ := c.uploadNewFile()
	second, _ := c.uploadNewFile()
	c.loseAllHoldersButFirst(backupPath)
	attachFile := func(key string, file clustertest.File) {
		c.startPeers(c.peers[0])
		c.waitUntilServed(file)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key)+"?attach="+file.Hash, nil)
		c.requireContent(getObjectPath(key), file.Content)
	}
	attachFile("during-recovery", first)
	c.ApplyToNodes(c.KillNode, c.peers[0])
	c.WaitForPeersOnline(len(c.peers) - 1)
	c.requireRecovery(0, "--finish")
	attachFile("after-recovery", second)
}

// purgeContentOfLostUpload loses an upload to the name "photo" and the changes of applyLostChanges. After the recovery has ended,
// it uploads the content to that name again and purges it. The only holder of the lost upload then returns.
func (c testCluster) purgeContentOfLostUpload(applyLostChanges func(clustertest.File)) clustertest.File {
	c.T.Helper()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	backupPath, file := c.TakeBackup(), c.makeFile(0)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("photo"), file.Content)
	c.WaitForHolders(file, "online", len(c.peers))
	applyLostChanges(file)
	c.loseAllHoldersButFirst(backupPath)
	c.requireRecovery(0, "--finish")
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("photo"), file.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("photo")+"?purge=true", nil)
	c.startPeers(c.peers[0])
	return file
}

func TestPurgedContentIsNotServedFromLateCopy(t *testing.T) {
	c := startCluster(t, nil)
	// If the known issue is fixed, make this an ordinary test.
	c.waitUntilServed(c.purgeContentOfLostUpload(func(clustertest.File) {}))
	testutil.ExpectFailure(t, "purged content is served from a late peer's unrecorded copy", errors.New("the purged content has status 200"))
}

func TestLostUploadByHashOutlastsPurgeOfItsName(t *testing.T) {
	c := startCluster(t, nil)
	file := c.purgeContentOfLostUpload(func(file clustertest.File) { c.Upload(file.Content) })
	c.waitUntilServed(file)
	c.requireRecovery(1)
	c.requireFiles(file)
}

// The first peer has a copy that a delete before the second loss covers, and the only copy of another file.
func TestRefusedFinishKeepsPostponedCopies(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	deleted, _ := c.uploadNewFile()
	c.uploadNewFile()
	c.loseAllHoldersButFirst(backupPath)
	c.requireRecovery(0, "--finish")
	c.deleteByHash(deleted)
	c.loseServers(c.TakeBackup(), c.peers[0])
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--finish", "--min-copies=2")
	c.requireDiskCopies(deleted, c.peers[0])
	c.requireRecovery(1, "--finish")
	c.WaitForDiskCopies(deleted, 0)
}
