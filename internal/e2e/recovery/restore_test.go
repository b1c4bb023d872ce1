//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The first run stands for one that was interrupted before it listed what it had recorded.
func TestFileListHasFilesOfEarlierRuns(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.takeBackup()
	file, _ := c.uploadToAll(clustertest.MakeContent(1000))
	deleted, _ := c.uploadToAll(clustertest.MakeContent(1000))
	c.restoreBackup(backupPath)
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 2 {
		t.Fatalf("recover reported %+v; expected two files", report)
	}
	c.deleteByHash(deleted)
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	c.Require(os.WriteFile(listPath, []byte(deleted.Hash[:20]), 0o600))
	for range 2 {
		c.runRecover(cliutil.ExitSuccess, "--file-list", listPath)
		if list, err := os.ReadFile(listPath); err != nil || string(list) != deleted.Hash[:20]+"\n"+fmt.Sprintln(file.Hash, len(file.Content), file.FileID) {
			t.Fatalf("the file list is %q, with error %v; expected one line for %s", list, err, file.Hash)
		}
	}
}

func TestForgottenFileOfExpiredHoldersIsNotAbsent(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Settings.Target, options.Settings.DepartureTimeoutMs = 3, 2000
	})
	// The roster of a backup has the peers that the root group has recorded.
	var backupPath string
	c.WaitUntil(func() error {
		backupPath = c.takeBackup()
		backup, err := os.ReadFile(backupPath)
		for _, name := range c.ListNodes(localcluster.RolePeer) {
			if err == nil && !strings.Contains(string(backup), name) {
				err = fmt.Errorf("the backup lacks %s", name)
			}
		}
		return err
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.killHolders(holders)
	c.restoreBackup(backupPath)
	c.WaitUntil(func() error {
		page, err := wire.ReadRosterPage.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.RosterPageRequest{})
		if err == nil && countExpiredPeers(page) != len(holders) {
			err = fmt.Errorf("the roster is %v; expected %d expired peers", page, len(holders))
		}
		return err
	})
	if report := c.runRecover(cliutil.ExitSuccess); report.AwaitedPeers != int64(len(holders)) {
		t.Fatalf("recover reported %+v; expected %d awaited peers", report, len(holders))
	}
	c.requireUnavailable(file)
	// A restored roster corrects its absences once, which can undo an expiry for a moment. The report then shows that.
	c.WaitUntil(func() error {
		if report := c.runRecover(cliutil.ExitSuccess, "--ignore-expired-peers"); report.AwaitedPeers != 0 {
			return fmt.Errorf("recover reported %+v; expected no awaited peer", report)
		}
		return nil
	})
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(file), nil)
}

func TestForgottenFileOfUnknownHoldersIsNotAbsent(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	gateways := c.ListNodes(localcluster.RoleGateway)
	c.killHolders(holders)
	c.ApplyToNodes(c.WipeNode, gateways...)
	c.wipeCoordinators()
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "restore", "--no-backup", "--shards", "1")
	c.ApplyToNodes(c.StartNode, gateways...)
	var response clustertest.Response
	c.WaitUntil(func() (err error) {
		if report := c.runRecoverWithAnyExitCode(); report.PeersListed != 3 {
			return fmt.Errorf("recover reported %+v; expected three peers", report)
		}
		response, err = c.SendRequest(0, http.MethodGet, getFilePath(file), nil, "Authorization", "Bearer "+credential.Token)
		return err
	})
	var symptom error
	if response.StatusCode == http.StatusNotFound {
		symptom = errors.New("the file has status 404")
	} else if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the file has status %d; expected 503", response.StatusCode)
	}
	testutil.ExpectIntermittentFailure(t, "a forgotten file answers 404 while all its holders are offline and missing from the restored roster", symptom)
}

func TestRestoreKeepsRaisedSettings(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 1 })
	backupPath := c.takeBackup()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--target", "5")
	gateway := c.GetPool().Get(c.Client().GetDirectory().GatewayAddresses[0])
	c.WaitUntil(func() error {
		directory, err := wire.GetConfirmedDirectory.Call(t.Context(), gateway, &wire.Empty{})
		if err == nil && directory.Settings.Target != 5 {
			err = fmt.Errorf("the gateway has the settings %v", directory.Settings)
		}
		return err
	})
	c.wipeCoordinators()
	c.RequireOperatorCommand(cliutil.ExitUsage, nil, "restore", backupPath, "--spare", "0")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath, "--spare", "2")
	var settings struct{ Target, Spare int }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &settings, "settings", "show"); settings.Target != 5 || settings.Spare != 2 {
		t.Fatalf("the settings are %+v; expected the gateway's target of 5 and the flag's spare of 2", settings)
	}
}

func TestUnknownPeerIDCanBeRevoked(t *testing.T) {
	const peerID = 0x0123456789abcdef
	c, text := startCluster(t, nil), fmt.Sprintf("%016x", peerID)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "revoke", "peer", text)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", text, "--confirm")
	directory, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	if c.Require(err); !slices.Contains(directory.RevokedPeerIds, peerID) {
		t.Fatalf("the revoked peers are %x; expected %s", directory.RevokedPeerIds, text)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", text)
}

func countExpiredPeers(page *wire.RosterPage) (count int) {
	for _, row := range page.Rows {
		if row.State == "expired" {
			count++
		}
	}
	return count
}
