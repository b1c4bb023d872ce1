//go:build unix

package rollback

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestBackupAfterRollbackKeepsEarlierBackup(t *testing.T) {
	c := startCluster(t, 1, 1)
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		c.Require(err)
		return content
	}
	repeatBackup := func(path string, expectedKept bool) (keptPath string) {
		t.Helper()
		var result struct {
			KeptPath string `json:"kept_path"`
		}
		earlier := readFile(path)
		c.RequireOperatorCommand(cliutil.ExitSuccess, &result, "backup", path)
		if (result.KeptPath != "") != expectedKept || expectedKept && !bytes.Equal(readFile(result.KeptPath), earlier) {
			t.Fatalf("kept_path is %q; expected the earlier backup to be kept: %t", result.KeptPath, expectedKept)
		}
		if bytes.Equal(readFile(path), earlier) {
			t.Fatalf("%s is unchanged; expected a new backup", path)
		}
		return result.KeptPath
	}
	includedPath := c.takeBackup()
	restoreDisks := c.copyCoordinatorDisks()
	c.RequireStatus(http.StatusOK, http.MethodPut, copyPath+"?copy_from=family/original", nil)
	repeatBackup(includedPath, false)
	undetectedPath, path := c.takeBackup(), c.takeBackup()

	// Without its witnesses, the leader cannot detect the rollback.
	witnesses := slices.Concat(c.gateways, c.ListNodes(localcluster.RolePeer))
	c.ApplyToNodes(c.KillNode, witnesses...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	repeatBackup(undetectedPath, true)

	c.ApplyToNodes(c.StartNode, witnesses...)
	c.waitForRecordedRollback()
	earlier := readFile(path)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "backup", path)
	entries, err := os.ReadDir(filepath.Dir(path))
	if c.Require(err); len(entries) != 1 || !bytes.Equal(readFile(path), earlier) {
		t.Fatalf("the directory has %v; expected only the unchanged earlier backup", entries)
	}
	repeatBackup(c.takeBackup(), false)

	c.WaitForPeersOnline(peerCount)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover")
	keptPath := repeatBackup(path, true)
	repeatBackup(path, false)
	c.restoreBackup(keptPath)
	c.waitForStatus(http.StatusOK, 0, copyPath)
	repeatBackup(path, true)
}
