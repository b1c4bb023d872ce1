//go:build unix

package recovery

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// beginOutage stops the coordinators, and starts a holder of deleted. It returns once that peer alone serves kept.
func (c testCluster) beginOutage(holder string, kept clustertest.File) {
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.KillNode, c.listOtherPeers([]string{holder})...)
	c.ApplyToNodes(c.StartNode, holder)
	c.waitUntilReadable(kept)
}

func (c testCluster) requireUnavailable(file clustertest.File) {
	c.T.Helper()
	response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		c.T.Fatalf("the file has status %d; expected 503", response.StatusCode)
	}
}

func TestDeletedFileIsNotServedDuringOutage(t *testing.T) {
	for name, intervene := range map[string]func(c testCluster){
		"after a restore": func(c testCluster) { c.restoreBackup(c.takeBackup()) },
		"by a gateway with an empty disk": func(c testCluster) {
			gateway := c.ListNodes(localcluster.RoleGateway)[0]
			c.ApplyToNodes(c.WipeNode, gateway)
			c.ApplyToNodes(c.StartNode, gateway)
			c.waitForRunningPeers()
			c.WaitUntil(func() error {
				_, err := os.Stat(filepath.Join(c.GetNode(gateway).DataDirectory, "tombstones"))
				return err
			})
			c.RequireStatus(http.StatusOK, http.MethodGet, "/healthz", nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			kept, _ := c.uploadToAll(clustertest.MakeContent(1000))
			deleted, holders := c.uploadToAll(clustertest.MakeContent(1000))
			c.ApplyToNodes(c.KillNode, holders[0])
			c.deleteByHash(deleted)
			intervene(c)
			c.beginOutage(holders[0], kept)
			c.requireUnavailable(deleted)
		})
	}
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
	c.requireUnavailable(refused)
}

// The holders of the lost generation return after the recovery has ended.
func TestDeleteCoversGenerationOfLostHistory(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(12), 3
	})
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.killHolders(holders)
	c.restoreBackup(backupPath)
	c.Upload(file.Content)
	c.deleteByHash(file)
	c.runRecover(cliutil.ExitSuccess)
	// A new term follows, after which the leader cannot tell the returning copies from a second rollback.
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, append(holders, c.coordinators...)...)
	c.waitForRunningPeers()
	if err := c.CheckRead(file); err == nil {
		t.Fatal("the deleted file is readable")
	}
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 0 {
		t.Fatalf("recover reported %+v; expected no file", report)
	}
	c.WaitForDiskCopies(file, 0)
}
