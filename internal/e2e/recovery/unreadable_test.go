//go:build unix

package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// forgetFileOfOneHolder returns a file that the backup lacks, and its only holder. That one and the coordinators are stopped.
func forgetFileOfOneHolder(t *testing.T) (c testCluster, backupPath string, file clustertest.File, holder string) {
	c = startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	backupPath = c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	// A slow upload can leave a copy on a further peer, which the catalog does not list yet.
	peers := c.ListNodes(localcluster.RolePeer)
	c.killHolders(peers)
	otherPeers := slices.DeleteFunc(peers, func(name string) bool { return name == holders[0] })
	for _, name := range otherPeers {
		packs, err := filepath.Glob(filepath.Join(c.GetNode(name).DataDirectory, "packs", "*.*"))
		c.Require(err)
		for _, path := range packs {
			c.Require(os.Remove(path))
		}
	}
	c.ApplyToNodes(c.StartNode, otherPeers...)
	return c, backupPath, file, holders[0]
}

func TestForgottenFileInUnreadablePackIsNotAbsent(t *testing.T) {
	c, backupPath, file, holder := forgetFileOfOneHolder(t)
	packs, err := filepath.Glob(filepath.Join(c.GetNode(holder).DataDirectory, "packs", "*.pack"))
	if c.Require(err); len(packs) != 1 {
		t.Fatalf("the holder has the packs %v; expected one", packs)
	}
	// A link to itself cannot be opened, even by root.
	savedPath := filepath.Join(t.TempDir(), "pack")
	c.Require(os.Rename(packs[0], savedPath))
	c.Require(os.Symlink(packs[0], packs[0]))
	c.restoreBackup(backupPath, holder)
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode(); report.PeersListed != 6 || report.AwaitedPeers > 1 {
			return fmt.Errorf("recover reported %+v; expected 6 listed peers, and at most one awaited", report)
		}
		return nil
	})
	if report := c.runRecoverWithAnyExitCode(); report.AwaitedPeers != 1 {
		t.Errorf("recover reported %+v; expected one awaited peer", report)
	}
	response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the file has status %d; expected 503", response.StatusCode)
	}
	c.ApplyToNodes(c.KillNode, holder) // A running peer would try the pack again only after a delay.
	c.Require(os.Rename(savedPath, packs[0]))
	c.ApplyToNodes(c.StartNode, holder)
	c.waitUntilReadable(file)
}

func TestRevokingOnlyHolderOfForgottenFileNeedsConfirmation(t *testing.T) {
	c, backupPath, _, holder := forgetFileOfOneHolder(t)
	c.restoreBackup(backupPath, holder)
	c.WaitUntil(func() error {
		var report struct {
			UnrecordedCopies int64 `json:"unrecorded_copies"`
		}
		result := c.RunCommand("fsck", "--json", "--cluster-file", c.Manifest().ClusterFile)
		if err := json.Unmarshal(result.Output, &report); err != nil || report.UnrecordedCopies == 0 {
			return fmt.Errorf("fsck printed %s; expected an unrecorded copy", result.Output)
		}
		return nil
	})
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "revoke", "peer", holder)
}
