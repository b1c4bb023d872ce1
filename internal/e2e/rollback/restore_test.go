//go:build unix

package rollback

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreKeepsRevocationThatNoGatewayHas(t *testing.T) {
	c := startCluster(t, 1, 1)
	revoked := c.createCredential("revoked")
	backupPath := c.takeBackup()
	c.revokeCredential(revoked)
	c.ApplyToNodes(c.WipeNode, c.gateways...)
	c.restoreBackup(backupPath)
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.waitForStatus(http.StatusOK, 0, originalPath)

	if response := c.WaitForAnswer(0, http.MethodGet, originalPath, nil, "Authorization", "Bearer "+revoked.Token); response.StatusCode != http.StatusUnauthorized {
		t.Fatalf("a read with the revoked token has status %d, expected 401", response.StatusCode)
	}
	c.WaitUntil(func() error {
		directory, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		if err == nil && !slices.Contains(directory.RevokedAccessKeys, revoked.AccessKey) {
			return errors.New("the root group lacks the revocation")
		}
		return err
	})
}

func TestOperatorCommandRefusesDiskFromBeforeRestore(t *testing.T) {
	c := startCluster(t, 1, 1)
	restoreOldDisk := c.copyCoordinatorDisks()
	c.restoreBackup(c.takeBackup())
	c.RequireStatus(http.StatusOK, http.MethodPut, copyPath+"?copy_from=family/original", nil) // The gateway follows the restore.
	restoreOldDisk()
	c.ApplyToNodes(c.StartNode, c.coordinators...)

	result := c.RunCommand("credentials", "list", "--json", "--cluster-file", c.Manifest().ClusterFile)
	if result.ExitCode != cliutil.ExitUnavailable || !strings.Contains(result.Log+string(result.Output), "which a restore replaced") {
		t.Errorf("credentials list exited with %d: %s%s; expected a refusal of the replaced epoch", result.ExitCode, result.Output, result.Log)
	}
}

func TestRestoreTakesSettingsOfRestartedGateway(t *testing.T) {
	c := startCluster(t, 1, 1)
	backupPath := c.takeBackup()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--target", "4")
	c.revokeCredential(c.createCredential("waits for the gateway"))
	c.ApplyToNodes(c.KillNode, slices.Concat(c.coordinators, c.gateways)...)
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.WaitUntil(func() error { _, err := c.SendRequest(0, http.MethodGet, "/healthz", nil); return err })
	c.restoreBackup(backupPath)
	c.WaitUntil(func() error {
		directory, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
		if err == nil && directory.Settings.Target != 4 {
			t.Fatalf("the restored target is %d; expected 4", directory.Settings.Target)
		}
		return err
	})
}

var restoredTermPattern = regexp.MustCompile(`"leadership acquired" group=0 term=(\d{13,})`)

// waitForRestoredTerm returns the term of the sole coordinator's last leadership of a restored root group, once that differs from previous.
func (c *testCluster) waitForRestoredTerm(previous uint64) (term uint64) {
	c.WaitUntil(func() error {
		log, err := os.ReadFile(c.GetNode(c.coordinators[0]).LogFile)
		if matches := restoredTermPattern.FindAllSubmatch(log, -1); len(matches) > 0 {
			term, err = strconv.ParseUint(string(matches[len(matches)-1][1]), 10, 64)
		}
		if err == nil && (term == 0 || term == previous) {
			return errors.New("the log has no new term of a restored root group")
		}
		return err
	})
	return term
}

// A disk with a higher Raft term than the restored group's can win its elections.
func TestRestoreWithEarlierClockRaisesRaftTerm(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.restoreBackup(c.takeBackup())
	replaced := c.Client().GetDirectory()
	server := c.GetPool().Get(replaced.CoordinatorAddresses[0])
	replacedTerm := c.waitForRestoredTerm(0)
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, c.coordinators...)

	// This is the request of a restore command whose clock is an hour behind, and which the gateway has answered.
	directory, err := wire.NewDirectory(replaced.CoordinatorAddresses, replaced.Settings, nil)
	c.Require(err)
	directory.Version, directory.EpochTimeMs = replaced.Version+2, time.Now().UnixMilli()
	c.WaitUntil(func() error {
		_, err := wire.FinishRestore.Call(t.Context(), server, &wire.FinishRestoreRequest{Directory: directory, TimeMs: time.Now().Add(-time.Hour).UnixMilli()})
		return err
	})
	if term := c.waitForRestoredTerm(replacedTerm); term <= replacedTerm {
		t.Errorf("the restored root group has term %d; expected more than the replaced one's %d", term, replacedTerm)
	}
}
