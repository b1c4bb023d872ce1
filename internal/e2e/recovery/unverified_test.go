//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestRecoveryAwaitsHoldersThatLeaveDuringVerification(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(8 << 20))
	for _, holder := range holders {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--uplink=8Mbit/s", "--data-directory", c.GetNode(holder).DataDirectory)
	}
	c.restoreBackup(backupPath)
	copiedBytes := regexp.MustCompile(`(?m)^\w+copied_bytes_total (.*)$`)
	readCopiedBytes := func() (values string) {
		for index := range c.ListNodes(localcluster.RoleGateway) {
			values += fmt.Sprintf("%s ", copiedBytes.Find(c.WaitForAnswer(index, http.MethodGet, "/metrics", nil).Body))
		}
		return values
	}
	before := readCopiedBytes()
	command := c.NewCommand("recover", "--cluster-file", c.Manifest().ClusterFile)
	c.Require(command.Start())
	c.WaitUntil(func() error {
		if readCopiedBytes() == before {
			return errors.New("the verification has not begun")
		}
		return nil
	})
	c.ApplyToNodes(c.KillNode, holders...)
	_ = command.Wait() // The exit code is 8, unless the verification has finished.
	if response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil); err != nil || response.StatusCode == http.StatusNotFound {
		t.Fatalf("the read of the acknowledged file returned status %d and %v; expected 503", response.StatusCode, err)
	}
	// If the first run recorded the file, it is below floor until its last holder is back. No destination is online until then.
	others := c.listOtherPeers(holders)
	c.ApplyToNodes(c.KillNode, others...)
	for _, returning := range [][]string{holders, others} {
		c.waitForRunningPeers()
		c.ApplyToNodes(c.StartNode, returning...)
	}
	c.waitForRunningPeers()
	c.runRecover(cliutil.ExitSuccess)
	c.WaitForHolders(file, "online", len(holders))
	c.WaitForDiskCopies(file, len(holders))
}

func TestRecoveryAwaitsHoldersThatOnlyGatewaysKnow(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.killHolders(holders)
	c.wipeCoordinators()
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", "1")
	waitForStatus := func(expected int, awaitedCount int64, flags ...string) {
		c.WaitUntil(func() error {
			report := c.runRecoverWithAnyExitCode(flags...)
			response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil, "Authorization", "Bearer "+credential.Token)
			if err == nil && (response.StatusCode != expected || report.PeersListed != 3 || report.AwaitedPeers != awaitedCount) {
				err = fmt.Errorf("the file has status %d after %+v; expected %d, and %d awaited peers", response.StatusCode, report, expected, awaitedCount)
			}
			return err
		})
	}
	waitForStatus(http.StatusServiceUnavailable, 3)
	waitForStatus(http.StatusNotFound, 0, "--ignore-expired-peers")
}
