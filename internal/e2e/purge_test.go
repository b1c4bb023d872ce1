//go:build unix

package e2e

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// The IDs of purged volumes are stored in the same database as the tables of names.
func TestNameChecksSucceedAfterVolumesArePurged(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.MaxVolumeBytes = 1 << 20 })
	c.require(c.client.Delete(t.Context(), c.upload(makeContent(2<<20)).hash))
	c.waitUntil(func() error {
		if status := c.getStatus(); status.VolumeCount > 0 || status.WrittenBytesTotal == 0 {
			return fmt.Errorf("the status is %+v; expected written bytes and no volume", status)
		}
		return nil
	})
	c.runOperatorCommand(cliutil.ExitSuccess, &map[string]any{}, "fsck", "--names")
	c.runOperatorCommand(cliutil.ExitSuccess, &map[string]any{}, "recover")
}
