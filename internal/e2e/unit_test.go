package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// A peer probes for cachestat, which @system-service omits. By default, systemd kills a process for a filtered call.
func TestPeerUnitReturnsErrorForFilteredSystemCalls(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/holdfast-peer.service")
	testutil.RequireNoError(t, err)
	if text := string(unit); strings.Contains(text, "\nSystemCallFilter=") && !strings.Contains(text, "\nSystemCallErrorNumber=E") {
		t.Error("the unit sets SystemCallFilter without SystemCallErrorNumber")
	}
}
