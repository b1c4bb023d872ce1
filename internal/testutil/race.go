package testutil

import (
	"runtime/debug"
	"slices"
)

// IsRaceBuild returns whether the executable was built with -race.
func IsRaceBuild() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
