package operator

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestSilentStoreIsNotReportedAsEmpty(t *testing.T) {
	query := &stateQuery{addresses: []string{"empty", "silent"}, stores: map[string]map[uint32]*logstorepb.State{"empty": nil}}
	expectError := func(expected string) {
		t.Helper()
		if err := query.checkReadQuorum(0); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("checkReadQuorum returned %v; expected an error with %q", err, expected)
		}
	}
	expectError("[silent] of the servers [empty silent] did not report their logs")
	query.stores["silent"] = nil
	expectError("none of the servers [empty silent] has a log")
}
