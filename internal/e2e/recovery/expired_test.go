//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestForgottenFileOfOneExpiredHolderIsNotAbsent(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	c.ApplyToNodes(c.KillNode, holders[0])
	for _, name := range holders[1:] {
		c.ApplyToNodes(c.KillNode, name)
		c.Require(os.RemoveAll(filepath.Join(c.GetNode(name).DataDirectory, "packs")))
	}
	c.wipeCoordinators()
	c.ApplyToNodes(c.StartNode, holders[1:]...)
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", "1")
	waitForStatus := func(expected int, awaitedCount int64, flags ...string) {
		c.WaitUntil(func() error {
			report := c.runRecoverWithAnyExitCode(flags...)
			response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil, "Authorization", "Bearer "+credential.Token)
			if err == nil && (response.StatusCode != expected || report.PeersListed != 5 || report.AwaitedPeers != awaitedCount) {
				err = fmt.Errorf("the file has status %d after %+v; expected %d, and %d awaited peers", response.StatusCode, report, expected, awaitedCount)
			}
			return err
		})
	}
	waitForStatus(http.StatusServiceUnavailable, 1)
	waitForStatus(http.StatusNotFound, 0, "--ignore-expired-peers")
}
