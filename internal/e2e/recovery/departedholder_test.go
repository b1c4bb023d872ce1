//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestRecoverRepeatsDeleteOfEarlierReleaseWithExpiredHolder(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.DepartureTimeoutMs = 2000 })
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.forgeTombstones(file, 0, holders)
	c.restoreBackup(backupPath, holders[1:]...)
	var symptom error
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode("--ignore-expired-peers"); report.AwaitedPeers != 0 || report.PeersListed != int64(len(holders)-1) {
			return fmt.Errorf("recover reported %+v; expected no awaited peer", report)
		}
		return nil
	})
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode("--ignore-expired-peers"); report.KeptFiles > 0 {
			symptom = errors.New("recover keeps the deleted file, which has no copy")
		} else if report.PeersFailed != 0 || report.PeersListed != int64(len(holders)-1) {
			return fmt.Errorf("recover reported %+v; expected a listing of each running peer", report)
		}
		return nil
	})
	testutil.ExpectFailure(t, "a delete of an earlier release, one of whose holders is gone", symptom)
}
