// Package testutil holds the assertions and fixtures that the tests of several packages share.
package testutil

import (
	"testing"
	"time"
)

const (
	// waitTimeout is far longer than any expected wait, even on a loaded machine.
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil ends the test unless condition becomes true within a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
