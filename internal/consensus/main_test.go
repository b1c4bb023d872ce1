package consensus

import (
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/link"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, err error, expected link.Code) {
	t.Helper()
	if link.GetCode(err) != expected {
		t.Fatalf("error is %v; expected code %v", err, expected)
	}
}

// runConcurrently overlaps scenarios regardless of -parallel, because they mostly wait for timeouts.
func runConcurrently(t *testing.T, scenarios map[string]func(*testing.T)) {
	t.Parallel()
	var subtests sync.WaitGroup
	for name, scenario := range scenarios {
		subtests.Go(func() { t.Run(name, scenario) })
	}
	subtests.Wait()
}
