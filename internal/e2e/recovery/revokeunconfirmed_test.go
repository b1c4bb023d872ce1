//go:build unix

package recovery

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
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
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "revoke", "peer", holder)
}
