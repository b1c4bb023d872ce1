package testutil

import (
	"os"
	"testing"
)

// requiredPrerequisitesVariable is set where every test must run, as in .ci/run.
const requiredPrerequisitesVariable = "HOLDFAST_REQUIRE_PREREQUISITES"

// ReportMissingPrerequisite ends a test that needs a program or a kernel feature which this machine lacks. It skips the
// test, or fails it if HOLDFAST_REQUIRE_PREREQUISITES is not empty.
func ReportMissingPrerequisite(t testing.TB, cause any) {
	t.Helper()
	if os.Getenv(requiredPrerequisitesVariable) != "" {
		t.Fatalf("%s is set, and a prerequisite is missing: %v", requiredPrerequisitesVariable, cause)
	}
	t.Skip(cause)
}
