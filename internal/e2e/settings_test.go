//go:build unix

package e2e

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestSettingsAreRaisedOnRunningCluster(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(6), 3, 0
	})
	earlier := c.upload(makeContent(1000))
	for _, flag := range []string{"--json", "--floor=2", "--floor=4", "--spare=4294967295"} {
		c.runOperatorCommand(cliutil.ExitUsage, nil, "settings", "raise", flag)
	}
	c.runOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--target=5", "--floor=4")
	c.waitForDiskCopies(earlier, 4)
	c.waitForDiskCopies(c.upload(makeContent(1000)), 5)
	var settings struct{ Target, Spare, Floor int }
	if c.runOperatorCommand(cliutil.ExitSuccess, &settings, "settings", "show"); settings.Target != 5 || settings.Spare != 0 || settings.Floor != 4 {
		t.Errorf("the settings are %+v; expected 5, 0 and 4", settings)
	}
}
