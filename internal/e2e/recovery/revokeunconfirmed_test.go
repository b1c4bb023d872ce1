//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestRevokingOnlyHolderOfUnconfirmedFileNeedsConfirmation(t *testing.T) {
	c, backupPath, _, holder := forgetFileOfOneHolder(t)
	c.restoreBackup(backupPath, holder)
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode(); report.PeersListed != 6 || report.AwaitedPeers != 0 || report.UnconfirmedFiles != 1 {
			return fmt.Errorf("recover reported %+v; expected 6 listed peers, none awaited, and one unconfirmed file", report)
		}
		return nil
	})
	var symptom error
	switch result := c.RunCommand("revoke", "peer", holder, "--cluster-file", c.Manifest().ClusterFile); result.ExitCode {
	case cliutil.ExitSuccess:
		symptom = errors.New("revoke peer succeeded without --confirm")
	case cliutil.ExitConflict:
	default:
		t.Fatalf("revoke peer has exit code %d; expected %d: %s", result.ExitCode, cliutil.ExitConflict, result.Log)
	}
	testutil.ExpectFailure(t, "revoke peer ignores unrecorded copies once every peer is inventoried", symptom)
}
