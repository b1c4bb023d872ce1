package namesim

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil/deterministic"
)

const defaultSeedCount = 30

var (
	scenarioName = flag.String("scenario", "", "the only scenario to run")
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed of each scenario")
	seedCount    = flag.Uint64("seeds", defaultSeedCount, "the number of seeds of each scenario")
	traceLevel   = flag.Int("trace", 0, "1 prints each run's whole trace, and 2 also its calls")
)

// quietLogger omits Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// TestWorker writes one runResult for each seed to the standard output.
func TestWorker(t *testing.T) {
	if !deterministic.IsEnabled {
		t.Skip("the other tests run this one in processes of their own")
	}
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	scratchDirectory, output := t.TempDir(), json.NewEncoder(os.Stdout)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		var result runResult
		deterministic.Run(t, seed, func(t *testing.T) {
			s := &simulation{t: t, scenario: findScenario(*scenarioName), database: database, scratchDirectory: scratchDirectory, tracesCalls: *traceLevel > 1}
			result = s.run(seed)
		})
		if len(result.Violations) == 0 && *traceLevel == 0 {
			result.Trace = nil
		}
		if err := output.Encode(result); err != nil {
			t.Fatal(err)
		}
	}
}
