//go:build unix

package e2e

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestSettingsAreRaisedOnRunningCluster(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(6), 3, 0
	})
	earlier := c.UploadOnce(clustertest.MakeContent(1000))
	for _, flag := range []string{"--json", "--floor=2", "--floor=4", "--spare=4294967295"} {
		c.RequireOperatorCommand(cliutil.ExitUsage, nil, "settings", "raise", flag)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--target=5", "--floor=4")
	c.WaitForDiskCopies(earlier, 4)
	c.WaitForDiskCopies(c.UploadOnce(clustertest.MakeContent(1000)), 5)
	var settings struct{ Target, Spare, Floor int }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &settings, "settings", "show"); settings.Target != 5 || settings.Spare != 0 || settings.Floor != 4 {
		t.Errorf("the settings are %+v; expected 5, 0 and 4", settings)
	}
}
