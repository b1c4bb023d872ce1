//go:build unix

package rollback

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestPutCommandNeedsNoConfirmedAbsence(t *testing.T) {
	for name, preventConfirmation := range map[string]func(*testCluster){
		"two of three gateways down": func(c *testCluster) {
			c.ApplyToNodes(c.KillNode, slices.Concat(c.gateways[1:], c.coordinators)...)
			c.ApplyToNodes(c.StartNode, c.coordinators...)
		},
		"restore without recover": func(c *testCluster) { c.restoreBackup(c.takeBackup()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			original := c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil).Body
			preventConfirmation(c)
			c.waitForStatus(http.StatusOK, 0, originalPath)
			c.Require(c.checkStatus(http.StatusServiceUnavailable, 0, http.MethodGet, copyPath))
			c.WaitForPeersOnline(peerCount)

			path, content := filepath.Join(t.TempDir(), "file"), clustertest.MakeContent(1000)
			c.Require(os.WriteFile(path, content, 0o600))
			// The key "orig" is a prefix of an existing one.
			for _, destination := range []string{"family/orig", "created/file"} {
				c.RequireCommand(cliutil.ExitSuccess, "put", path, destination)
				if stored := c.RequireCommand(cliutil.ExitSuccess, "get", destination, "-"); !bytes.Equal(stored, content) {
					t.Errorf("%s has other content than the uploaded file", destination)
				}
			}
			if result := c.RunCommand("put", path, "family/original"); result.ExitCode == cliutil.ExitSuccess || !strings.Contains(result.Log, "different content") {
				t.Errorf("put to an existing name has exit code %d; expected a conflict:\n%s", result.ExitCode, result.Log)
			}
			if !bytes.Equal(c.RequireStatus(http.StatusOK, http.MethodGet, originalPath, nil).Body, original) {
				t.Error("put replaced different content without --overwrite")
			}
		})
	}
}
