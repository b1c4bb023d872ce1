package testutil

import "testing"

// ExpectFailure ends a test of one of the bugs in docs/known-issues.md. symptom describes the wrong behavior that the test
// observed, and is nil if the product behaved correctly. It must be set only for that issue's own symptom: the test
// reports a failed set-up, or any other outcome, with t.Fatal before this call.
//
// The test is skipped if the symptom shows. Otherwise it fails, so that a fix also removes the mark.
func ExpectFailure(t testing.TB, issue string, symptom error) {
	t.Helper()
	ExpectIntermittentFailure(t, issue, symptom)
	t.Fatalf("the known issue %q no longer shows; remove it from docs/known-issues.md and make this an ordinary test", issue)
}

// ExpectIntermittentFailure is ExpectFailure for a symptom that depends on timing. The test passes without it.
func ExpectIntermittentFailure(t testing.TB, issue string, symptom error) {
	t.Helper()
	if symptom != nil {
		t.Skipf("expected failure: %s: %v", issue, symptom)
	}
}
