package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// A peer probes for cachestat, which @system-service omits. By default, systemd kills a process for a filtered call.
func TestPeerUnitReturnsErrorForFilteredSystemCalls(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/holdfast-peer.service")
	testutil.RequireNoError(t, err)
	if text := string(unit); strings.Contains(text, "\nSystemCallFilter=") && !strings.Contains(text, "\nSystemCallErrorNumber=E") {
		t.Error("the unit sets SystemCallFilter without SystemCallErrorNumber")
	}
}

// The Go runtime ends a process with exit code 2 after a panic or a fatal error, such as a lack of memory.
func TestUnitsRestartAfterEveryFailure(t *testing.T) {
	for _, role := range []string{"coordinator", "gateway", "log-store", "peer"} {
		unit, err := os.ReadFile("../../deploy/holdfast-" + role + ".service")
		testutil.RequireNoError(t, err)
		if text := string(unit); !strings.Contains(text, "\nRestart=on-failure\n") || strings.Contains(text, "\nRestartPreventExitStatus=") {
			t.Errorf("the %s's unit is not restarted after every failure", role)
		}
	}
}
