// Command removal-model checks the protocol of journal/removal-protocol.md in every reachable state of a small system: one file, two
// name shards with one record each, up to two writers and up to two attempts of a removal. It then requires a violation for each weakened rule.
//
// Every step can be delayed without limit, which also stands for a crash, and for the messages of a former leader. A message that
// has been sent can arrive any number of times.
//
//	go run ./tools/removal-model [CONFIGURATION | WEAKENED_RULE]
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
)

// successor is the result of one step. violation is empty unless the step breaks an invariant.
type successor struct {
	state state
	// step is a format for actor.
	step      string
	actor     int
	violation string
}

func (s successor) describeStep() string { return fmt.Sprintf(s.step, s.actor) }

// explore searches breadth first, so that a counterexample is a shortest one from its initial state.
func explore(m *model, initial state) (stateCount int, counterexample []string) {
	queue, parents := []state{initial}, []int32{-1}
	isVisited := map[state]struct{}{initial: {}}
	for index := 0; index < len(queue); index++ {
		for _, next := range m.listSuccessors(queue[index]) {
			if next.violation != "" {
				steps := []string{"VIOLATION: " + next.violation, next.describeStep()}
				for child := int32(index); parents[child] >= 0; child = parents[child] {
					successors := m.listSuccessors(queue[parents[child]])
					steps = append(steps, successors[slices.IndexFunc(successors, func(s successor) bool { return s.state == queue[child] })].describeStep())
				}
				steps = append(steps, initial.describe())
				slices.Reverse(steps)
				return len(queue), steps
			}
			if _, isKnown := isVisited[next.state]; !isKnown {
				isVisited[next.state] = struct{}{}
				queue, parents = append(queue, next.state), append(parents, int32(index))
			}
		}
	}
	return len(queue), nil
}

// check explores the initial states in rounds of workerCount, and stops after the first round with a counterexample.
func check(c configuration, weakened rule) (stateCount int, counterexample []string) {
	const workerCount = 8
	for round := range slices.Chunk(c.listInitialStates(), workerCount) {
		var counts [workerCount]int
		var counterexamples [workerCount][]string
		var workers sync.WaitGroup
		for index, initial := range round {
			workers.Go(func() {
				counts[index], counterexamples[index] = explore(&model{configuration: c, weakened: weakened}, initial)
			})
		}
		workers.Wait()
		for index, steps := range counterexamples {
			if stateCount += counts[index]; steps != nil {
				return stateCount, steps
			}
		}
	}
	return stateCount, nil
}

func main() {
	hasFailed := false
	for _, c := range configurations {
		isSelected := len(os.Args) == 1 || os.Args[1] == c.name
		if isSelected {
			count, steps := check(c, "")
			fmt.Printf("%s: %d states %s\n", c.name, count, strings.Join(steps, "\n    "))
			hasFailed = hasFailed || steps != nil
		}
		for _, weakened := range c.neededRules {
			if !isSelected && os.Args[1] != string(weakened) {
				continue
			}
			_, steps := check(c, weakened)
			if steps == nil {
				steps, hasFailed = []string{"NO VIOLATION"}, true
			} else if isSelected {
				steps = steps[len(steps)-1:]
			}
			fmt.Printf("  without %s: %s\n", weakened, strings.Join(steps, "\n    "))
		}
	}
	if hasFailed {
		os.Exit(1)
	}
}
