//go:build unix

package recovery

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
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

func TestRecoverKeepsBlockedFileUntilTakedownIsLiftedOrRepeated(t *testing.T) {
	c := startCluster(t, nil)
	lifted, _ := c.uploadNewFile()
	repeated, _ := c.uploadNewFile()
	takeDown := func(file clustertest.File) {
		c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--reason=Disputed")
	}
	lift := func(file clustertest.File) { c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--lift") }
	takeDown(lifted)
	takeDown(repeated)
	backupPath := c.TakeBackup()
	for _, file := range []clustertest.File{lifted, repeated} {
		c.WaitForDiskCopies(file, 0)
		lift(file)
		c.uploadToAll(file.Content)
	}
	c.loseServers(backupPath)

	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "recover"); report.BlockedFiles != 2 || report.RemovedCopies != 0 {
		t.Fatalf("recover reported %+v; expected 2 blocked files and no removal", report)
	}
	lift(lifted)
	takeDown(repeated)
	c.requireRecovery(1, "--finish")
	c.requireFiles(lifted)
	c.WaitForDiskCopies(repeated, 0)
}
