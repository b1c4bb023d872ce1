//go:build !race

// The workers are built without the race detector, so a race build would only repeat these tests.

package namesim

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil/deterministic"
)

const (
	maxWorkerCount    = 8
	maxSeedsPerWorker = 250
	// printedTraceLines precede a violation.
	printedTraceLines = 40
)

// buildDirectory is removed after the tests.
var buildDirectory string

func TestMain(m *testing.M) {
	m.Run()
	if buildDirectory != "" {
		_ = os.RemoveAll(buildDirectory) // It is a temporary directory.
	}
}

var buildExecutable = sync.OnceValues(func() (executable string, err error) {
	if buildDirectory, err = os.MkdirTemp("", "namesim"); err != nil {
		return "", err
	}
	return deterministic.BuildTest(buildDirectory)
})

func getExecutable(t *testing.T) string {
	t.Helper()
	executable, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

type seedRange struct{ first, count uint64 }

func runWorker(t *testing.T, executable, scenario string, seeds seedRange) (results []runResult, err error) {
	command := exec.CommandContext(t.Context(), executable, "-test.run=^TestWorker$", "-scenario="+scenario,
		fmt.Sprint("-first-seed=", seeds.first), fmt.Sprint("-seeds=", seeds.count), fmt.Sprint("-trace=", *traceLevel))
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	decoder := json.NewDecoder(bytes.NewReader(output))
	for index := range seeds.count {
		var result runResult
		if decoder.Decode(&result) != nil {
			rest, _ := io.ReadAll(decoder.Buffered()) // It reads from memory.
			return nil, fmt.Errorf("seed %d of scenario %s has ended its worker (%v):\n%s%.4000s", seeds.first+index, scenario, err, rest, errorOutput.String())
		}
		results = append(results, result)
	}
	return results, err
}

// runSeeds yields the results in the order of their seeds. Its rounds grow, so that a search which ends early wastes few runs.
func runSeeds(t *testing.T, executable, scenario string, seeds seedRange) iter.Seq[runResult] {
	return func(yield func(runResult) bool) {
		workerCount := min(runtime.GOMAXPROCS(0), maxWorkerCount)
		for end, chunkSize := seeds.first+seeds.count, uint64(5); seeds.first < end; chunkSize = min(2*chunkSize, maxSeedsPerWorker) {
			chunks, failures := make([][]runResult, workerCount), make([]error, workerCount)
			var workers sync.WaitGroup
			for index := 0; index < workerCount && seeds.first < end; index++ {
				chunk := seedRange{seeds.first, min(chunkSize, end-seeds.first)}
				seeds.first += chunk.count
				workers.Go(func() { chunks[index], failures[index] = runWorker(t, executable, scenario, chunk) })
			}
			workers.Wait()
			if err := errors.Join(failures...); err != nil {
				t.Fatal(err)
			}
			for _, result := range slices.Concat(chunks...) {
				if !yield(result) {
					return
				}
			}
		}
	}
}

// findViolation returns the first run with a violation that isSelected accepts, or nil.
func findViolation(t *testing.T, executable, scenario string, seeds seedRange, isSelected func(violation) bool) (*runResult, violation) {
	for result := range runSeeds(t, executable, scenario, seeds) {
		if index := slices.IndexFunc(result.Violations, isSelected); index >= 0 {
			return &result, result.Violations[index]
		}
	}
	return nil, violation{}
}

func TestScenarios(t *testing.T) {
	if *scenarioName != "" && findScenario(*scenarioName) == nil {
		t.Fatalf("-scenario is %q; expected a name from scenarios_test.go", *scenarioName)
	}
	executable, totals := getExecutable(t), map[string]int{}
	for _, s := range scenarios {
		if *scenarioName != "" && *scenarioName != s.name {
			continue
		}
		t.Run(s.name, func(t *testing.T) {
			var failed []runResult
			defer func() { logKnownIssues(t, failed) }()
			for result := range runSeeds(t, executable, s.name, seedRange{*firstSeed, *seedCount}) {
				for name, count := range result.Counts {
					totals[name] += count
				}
				if len(result.Violations) > 0 {
					failed = append(failed, runResult{Seed: result.Seed, Violations: result.Violations})
				}
				if *traceLevel > 0 {
					t.Logf("seed %d:\n%s", result.Seed, strings.Join(result.Trace, "\n"))
				}
				if index := slices.IndexFunc(result.Violations, func(v violation) bool { return !s.hasKnownIssues || !isKnownViolation(v) }); index >= 0 {
					end := result.Violations[index].TraceLength
					t.Errorf("repeat with -run TestScenarios -scenario %s -first-seed %d -seeds 1 -trace 1\n%s",
						s.name, result.Seed, strings.Join(result.Trace[max(end-printedTraceLines, 0):end], "\n"))
				}
			}
		})
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%8d %s", totals[name], name)
	}
	if *scenarioName == "" && *seedCount >= defaultSeedCount {
		checkCoverage(t, totals)
	}
}

// checkCoverage fails if the runs lack a fault, or the success of an operation.
func checkCoverage(t *testing.T, totals map[string]int) {
	for _, op := range append(slices.Clone(allOperations), opPut) {
		if totals[fmt.Sprint(op, ": ", outcomeOK)] == 0 {
			t.Errorf("operation %q has never succeeded", op)
		}
	}
	for _, kind := range append(slices.Clone(allFaults), faultRestore, faultTrustedDisk) {
		if totals[string(kind)] == 0 {
			t.Errorf("fault %q has never occurred", kind)
		}
	}
}

// A run's digest covers the time and the bytes of each call, so it differs after any other schedule or random number.
func TestSeedDeterminesRun(t *testing.T) {
	const scenario = "everything-and-loss"
	executable, seeds, isSeen := getExecutable(t), seedRange{*firstSeed, 3 * *seedCount}, map[string]bool{}
	first, err := runWorker(t, executable, scenario, seeds)
	if err != nil {
		t.Fatal(err)
	}
	// These runs are in other processes, after other seeds.
	for second := range runSeeds(t, executable, scenario, seeds) {
		if expected := first[second.Seed-seeds.first].Digest; second.Digest != expected {
			t.Errorf("seed %d has the digests %s and %s", second.Seed, expected, second.Digest)
		}
		isSeen[second.Digest] = true
	}
	if len(isSeen) != len(first) {
		t.Errorf("%d seeds have only %d digests", len(first), len(isSeen))
	}
}
