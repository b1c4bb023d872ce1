package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// unreadValue replaces every written value that no read can have returned, which makes those writes interchangeable.
// A register starts with initialValue.
const (
	unreadValue  = -1
	initialValue = 0
)

// access is a read or a write of one register, which takes effect at one instant of its closed interval. A write with an
// unknown outcome ends at maxTime, where it follows every read.
type access struct {
	interval
	isRead bool
	value  int
}

// checkLinearizability decides whether a register's history has a linearization, or returns porcupine.Unknown after the
// timeout. The search is exponential in the number of concurrent accesses, so it runs on a smaller, equivalent history.
func checkLinearizability(history []access, timeout time.Duration) porcupine.CheckResult {
	steps, chainCount := assignChains(dropImpliedAccesses(collapseValues(history)))
	type state struct {
		value int
		// doneCounts has the number of linearized accesses of each chain.
		doneCounts []int
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return state{initialValue, make([]int, chainCount)} },
		Step: func(current, input, _ any) (bool, any) {
			before, step := current.(state), input.(chainedAccess)
			if before.doneCounts[step.chainIndex] != step.position || step.isRead && step.value != before.value {
				return false, current
			}
			after := state{step.value, slices.Clone(before.doneCounts)}
			after.doneCounts[step.chainIndex]++
			return true, after
		},
		Equal: func(a, b any) bool {
			return a.(state).value == b.(state).value && slices.Equal(a.(state).doneCounts, b.(state).doneCounts)
		},
	}, steps, timeout)
}

// collapseValues applies collapseValue to the accesses of each value.
func collapseValues(history []access) (collapsed []access) {
	accessesByValue := map[int][]access{}
	for _, a := range history {
		accessesByValue[a.value] = append(accessesByValue[a.value], a)
	}
	for _, value := range listSortedKeys(accessesByValue) {
		collapsed = append(collapsed, collapseValue(value, accessesByValue[value])...)
	}
	return collapsed
}

// collapseValue gives unreadValue to the writes that start after the value's last read, or drops them if their outcome
// is unknown. If one write remains, it and its reads are adjacent in every linearization, so only their earliest end and
// their latest start matter.
func collapseValue(value int, accesses []access) (collapsed []access) {
	var reads, writes []access
	for _, a := range accesses {
		switch {
		case a.isRead:
			reads = append(reads, a)
		case slices.ContainsFunc(accesses, func(other access) bool { return other.isRead && other.end >= a.start }):
			writes = append(writes, a)
		case a.end != maxTime:
			collapsed = append(collapsed, access{a.interval, false, unreadValue})
		}
	}
	if value == initialValue || len(writes) != 1 {
		return slices.Concat(collapsed, writes, reads)
	}
	latestStart, earliestEnd := writes[0].start, writes[0].end
	for _, read := range reads {
		latestStart, earliestEnd = max(latestStart, read.start), min(earliestEnd, read.end)
	}
	switch {
	case earliestEnd < writes[0].start:
		// A read precedes the only write. The reads alone have no linearization either.
		return append(collapsed, reads...)
	case latestStart <= earliestEnd:
		// All of them can take effect at one instant.
		return append(collapsed, access{interval{latestStart, earliestEnd}, false, unreadValue})
	}
	return append(collapsed, access{interval{earliestEnd, earliestEnd}, false, value}, access{interval{latestStart, latestStart}, true, value})
}

// dropImpliedAccesses drops each access that can take effect beside another one within its interval: a read right after
// any access of the same value, and a write of unreadValue right before any write.
func dropImpliedAccesses(history []access) (kept []access) {
	slices.SortFunc(history, func(a, b access) int { return cmp.Compare(a.end-a.start, b.end-b.start) })
	for _, outer := range history {
		if !slices.ContainsFunc(kept, func(inner access) bool {
			return outer.start <= inner.start && inner.end <= outer.end &&
				(outer.isRead && outer.value == inner.value || outer.value == unreadValue && !inner.isRead)
		}) {
			kept = append(kept, outer)
		}
	}
	return kept
}

// chainedAccess is an access that must take effect after those at lower positions of its chain.
type chainedAccess struct {
	access
	chainIndex, position int
}

// assignChains fixes the order of equal accesses of which one neither starts nor ends after the other. Exchanging two
// such accesses keeps a linearization valid, so the search visits a chain's prefixes instead of its subsets.
func assignChains(history []access) (steps []porcupine.Operation, chainCount int) {
	slices.SortFunc(history, func(a, b access) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	var tails []chainedAccess
	for _, a := range history {
		index := slices.IndexFunc(tails, func(tail chainedAccess) bool {
			return tail.isRead == a.isRead && tail.value == a.value && tail.end <= a.end
		})
		if index < 0 {
			index, tails = len(tails), append(tails, chainedAccess{position: -1})
		}
		tails[index] = chainedAccess{a, index, tails[index].position + 1}
		steps = append(steps, porcupine.Operation{Input: tails[index], Call: int64(a.start), Return: int64(a.end)})
	}
	return steps, len(tails)
}
