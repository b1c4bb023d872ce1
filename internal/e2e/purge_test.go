//go:build unix

package e2e

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// The IDs of purged volumes are stored in the same database as the tables of names.
func TestNameChecksSucceedAfterVolumesArePurged(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.MaxVolumeBytes = 1 << 20 })
	c.Require(c.API.Delete(t.Context(), c.UploadOnce(clustertest.MakeContent(2<<20)).Hash))
	c.WaitUntil(func() error {
		if status := c.GetStatus(); status.VolumeCount > 0 || status.WrittenBytesTotal == 0 {
			return fmt.Errorf("the status is %+v; expected written bytes and no volume", status)
		}
		return nil
	})
	c.RequireOperatorCommand(cliutil.ExitSuccess, &map[string]any{}, "fsck", "--names")
	c.RequireOperatorCommand(cliutil.ExitSuccess, &map[string]any{}, "recover")
}
