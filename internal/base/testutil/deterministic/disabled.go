//go:build !deterministic

package deterministic

import (
	"testing"
	"time"
)

// IsEnabled reports whether the executable is from BuildTest.
const IsEnabled = false

// Run needs IsEnabled.
func Run(t *testing.T, _ uint64, _ func(*testing.T)) {
	t.Error("the executable is not from deterministic.BuildTest")
}

// AdvanceClock is only for the function that Run calls.
func AdvanceClock(time.Duration) {}
