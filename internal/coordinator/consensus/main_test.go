package consensus

import (
	"sync"
	"testing"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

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
