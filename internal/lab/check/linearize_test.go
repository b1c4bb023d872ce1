package check

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func searchUnreducedHistory(history []access) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, a := range history {
		operations = append(operations, porcupine.Operation{Input: a, Call: int64(a.start), Return: int64(a.end)})
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return initialValue },
		Step: func(state, input, _ any) (bool, any) {
			a := input.(access)
			return !a.isRead || a.value == state, a.value
		},
	}, operations, 0)
}

// generateHistory returns a linearizable history, in which access i takes effect at time i, if at all, and extends up to
// maxMargin each way. Writes are deletes, puts of two shared values, or puts of unique values.
func generateHistory(random *rand.Rand, accessCount, maxMargin int) (history []access) {
	current := initialValue
	for index := range accessCount {
		a := access{interval{Time(index - random.IntN(maxMargin+1)), Time(index + random.IntN(maxMargin+1))}, random.IntN(2) == 0, current}
		if !a.isRead {
			if a.value = random.IntN(6); a.value > 2 {
				a.value = 3 + index
			}
			if random.IntN(4) == 0 {
				a.end = maxTime
			}
			if a.end != maxTime || random.IntN(2) == 0 {
				current = a.value
			}
		}
		history = append(history, a)
	}
	return history
}

func TestReducedSearchAgreesWithUnreducedSearch(t *testing.T) {
	const seedCount = 100_000
	counts := map[porcupine.CheckResult]int{}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := generateHistory(random, 2+random.IntN(13), random.IntN(6))
		for range random.IntN(4) {
			history[random.IntN(len(history))].value = history[random.IntN(len(history))].value
		}
		expected := searchUnreducedHistory(history)
		if actual := checkLinearizability(history, 0); actual != expected {
			t.Fatalf("seed %d: the result is %s; expected %s for %+v", seed, actual, expected, history)
		}
		counts[expected]++
	}
	if min(counts[porcupine.Ok], counts[porcupine.Illegal]) < seedCount/10 {
		t.Errorf("the results are %v; expected at least %d of each", counts, seedCount/10)
	}
}

// checkWithBoundedWork limits the search's allocations, which grow with its steps and, unlike its duration, not with the machine's load.
func checkWithBoundedWork(t *testing.T, history []access) porcupine.CheckResult {
	t.Helper()
	const maxAllocationCount = 10_000_000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := checkLinearizability(history, 10*time.Minute)
	runtime.ReadMemStats(&after)
	if count := after.Mallocs - before.Mallocs; count > maxAllocationCount {
		t.Errorf("the search made %d allocations; expected at most %d", count, maxAllocationCount)
	}
	return result
}

// A history without a linearization is the worst case, because the search must visit every state.
func TestStaleReadAfterManyConcurrentAccessesIsDecided(t *testing.T) {
	for seed := range uint64(10) {
		history := generateHistory(rand.New(rand.NewPCG(seed, 0)), 100, 20)
		if result := checkWithBoundedWork(t, history); result != porcupine.Ok {
			t.Errorf("seed %d: the result is %s; expected Ok", seed, result)
		}
		history = append(history, access{interval{200, 201}, false, 1000}, access{interval{202, 203}, false, 1001}, access{interval{204, 205}, true, 1000})
		if result := checkWithBoundedWork(t, history); result != porcupine.Illegal {
			t.Errorf("seed %d: the result with a stale read is %s; expected Illegal", seed, result)
		}
	}
}
