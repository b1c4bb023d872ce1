package check

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// The catalog fails 35 ms after the acknowledgement, so it can lack the report of p3's copy. p3 then loses its disk, and the
// leader completes the target after its return.
func TestCompletionAfterLostCopyReportIsNoRepairStorm(t *testing.T) {
	s := newScript()
	s.Settings.Target = 4
	s.addFault(faultKill, 10.135, 14, "c0", "c1", "c2")
	s.addFault(faultEmptyDisk, 13.5, 19.5, "p3")
	s.setCopies(10, 999, "p3")
	s.gaps["p3"] = [2]float64{13.6, 22.5}
	s.takeSamples()
	report, err := Verify(&s.History, VerifyOptions{RecoveryTime: DefaultRecoveryTime})
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	for rule := range report.Violations {
		if rule != RuleRepairStorm {
			t.Fatalf("the violations are %+v; expected at most one of %s", report.Examples, RuleRepairStorm)
		}
		symptom = fmt.Errorf("the violations are %+v; expected none", report.Examples)
	}
	testutil.ExpectFailure(t, "the checker reports the completion of an upload as a repair storm", symptom)
}
