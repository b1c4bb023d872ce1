package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizationTimeout = time.Minute

// checkNames requires that each key is linearizable, and readable in the last audit.
func (v *verifier) checkNames(operations []NameOperation, clockError time.Duration) {
	slices.SortFunc(operations, func(a, b NameOperation) int { return cmp.Compare(a.Start, b.Start) })
	operationsByKey := map[string][]NameOperation{}
	for _, operation := range operations {
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
		v.report.Answers["named "+operation.describeMethod()+" "+describeStatus(operation.Status)]++
		v.checkAvailability(operation)
		if !operation.isAnswered() {
			v.require(RuleExactRead, operation.Status == statusNoAnswer || operation.Status == http.StatusServiceUnavailable, 0, operation.Start, func() string {
				return "key " + operation.Key + ":" + v.describeNameOperations([]NameOperation{operation})
			})
		}
	}
	for _, key := range listSortedKeys(operationsByKey) {
		history := operationsByKey[key]
		last := history[len(history)-1]
		describe := func() string { return "key " + key + ":" + v.describeNameOperations(history) }
		switch isRefused := last.Status == http.StatusServiceUnavailable; {
		case !last.IsAudit:
		case isRefused && v.mayNameDestroyedFile(history):
			v.report.Paths["unreadable names whose file faults may have destroyed"]++
		default:
			v.require(RuleConvergence, last.isAnswered(), 0, last.Start, describe)
		}
		result := checkLinearizability(convertNameOperations(history, clockError), linearizationTimeout)
		v.require(RuleNameDecided, result != porcupine.Unknown, 0, history[0].Start, describe)
		// The bucket exists throughout, so a change is never answered with 404.
		isDenied := slices.ContainsFunc(history, func(o NameOperation) bool { return !o.isRead() && o.Status == http.StatusNotFound })
		v.require(RuleNameOrder, result != porcupine.Illegal && !isDenied, 0, history[0].Start, describe)
	}
}

// convertNameOperations numbers the values, and omits failed reads, and failed writes whose value no read returned before their fence.
func convertNameOperations(history []NameOperation, clockError time.Duration) (accesses []access) {
	numbers := map[string]int{"": initialValue}
	for _, operation := range history {
		period := interval{operation.Start - clockError, operation.End + clockError}
		if !operation.isAnswered() {
			if period.end = maxTime; operation.isRead() {
				continue
			}
			if end, isFenced := findFenceTime(history, operation, clockError); isFenced && !slices.ContainsFunc(history, func(o NameOperation) bool {
				return o.isRead() && o.isAnswered() && o.Value == operation.Value && o.Start-clockError <= end && o.End+clockError >= period.start
			}) {
				continue
			}
		}
		if _, ok := numbers[operation.Value]; !ok {
			numbers[operation.Value] = len(numbers)
		}
		accesses = append(accesses, access{period, operation.isRead(), numbers[operation.Value]})
	}
	return accesses
}

// findFenceTime returns the end of the first acknowledged write that started after the failed write's 503. The failed
// write takes effect before that one or never.
func findFenceTime(history []NameOperation, failed NameOperation, clockError time.Duration) (end Time, isFenced bool) {
	index := slices.IndexFunc(history, func(o NameOperation) bool {
		return !o.isRead() && isSuccess(o.Status) && o.Start-clockError > failed.End+clockError
	})
	if failed.Status != http.StatusServiceUnavailable || index < 0 {
		return 0, false
	}
	return history[index].End + clockError, true
}

func (v *verifier) describeNameOperations(history []NameOperation) (text string) {
	for _, o := range history {
		text += fmt.Sprintf(" %v %q from %.3f to %.3f s, status %d;", o.describeMethod(), o.Value, v.getSeconds(o.Start), v.getSeconds(o.End), o.Status)
	}
	return text
}

// mayNameDestroyedFile reports whether a put that can be the key's last write stored a file that no disk has any more, after
// disk faults destroyed as many copies as an acknowledgement needs.
func (v *verifier) mayNameDestroyedFile(history []NameOperation) bool {
	lastWriteStart := minTime
	for _, o := range history {
		if !o.isRead() && o.isAnswered() {
			lastWriteStart = o.Start
		}
	}
	return slices.ContainsFunc(history, func(put NameOperation) bool {
		if put.Method != MethodPut || put.isAnswered() && lastWriteStart > put.End {
			return false
		}
		destroyedCount := 0
		for _, s := range v.spans[put.File] {
			if s.notAfter == maxTime {
				return false
			} else if v.wasDestroyed(s, altersDisk) {
				destroyedCount++
			}
		}
		return destroyedCount >= requiredGroupCount
	})
}

func (v *verifier) checkProbes(probes []Probe) {
	for _, probe := range probes {
		isCorrect := probe.Mismatch == "" || probe.ForbiddingGateway != "" && v.hadClockSkew(probe.ForbiddingGateway, probe.Start, probe.End)
		v.require(probe.Rule, isCorrect, 0, probe.Start, func() string { return probe.Mismatch })
	}
}
