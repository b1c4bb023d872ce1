package cliutil

import (
	"cmp"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFloorFollowsTargetOnlyInNewCluster(t *testing.T) {
	// The values are the floors of a new cluster, and of an existing one with floor 3.
	for arguments, expected := range map[string][2]uint32{
		"": {6, 3}, "--target 3": {3, 3}, "--target 5": {3, 3}, "--target 10": {8, 3}, "--floor 4 --target 10": {4, 4},
	} {
		flags, created, existing := pflag.NewFlagSet("", pflag.ContinueOnError), wire.NewDefaultSettings(), wire.NewDefaultSettings()
		settingsFlags := AddSettingsFlags(flags, created)
		existing.Floor = 3
		err := cmp.Or(flags.Parse(strings.Fields(arguments)), settingsFlags.Apply(created), settingsFlags.ApplyToExisting(existing))
		if actual := [2]uint32{created.Floor, existing.Floor}; err != nil || actual != expected {
			t.Errorf("%q gives floors %v and error %v; expected %v", arguments, actual, err, expected)
		}
	}
}
