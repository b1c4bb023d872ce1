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
	operationsByKey, mayBeLost := map[string][]NameOperation{}, v.hasDestroyedFile()
	for _, operation := range operations {
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
		v.report.Answers["named "+operation.describeMethod()+" "+describeStatus(operation.Status)]++
	}
	for _, key := range listSortedKeys(operationsByKey) {
		history := operationsByKey[key]
		last := history[len(history)-1]
		describe := func() string { return "key " + key + ":" + v.describeNameOperations(history) }
		switch isRefused := last.Status == http.StatusServiceUnavailable; {
		case !last.IsAudit:
		case isRefused && v.mayBeDangling(history):
			v.report.Paths["unreadable names that a rollback may have left dangling"]++
		case isRefused && mayBeLost:
			v.report.Paths["unreadable names after faults destroyed some file"]++
		default:
			v.require(RuleConvergence, last.isAnswered(), 0, last.Start, describe)
		}
		accesses := convertNameOperations(history, v.rollbacks, clockError)
		for _, rollback := range v.rollbacks {
			v.checkForgottenName(history, rollback)
			accesses = append(accesses, listRevertingWrites(accesses, rollback)...)
		}
		result := checkLinearizability(accesses, linearizationTimeout)
		v.require(RuleNameDecided, result != porcupine.Unknown, 0, history[0].Start, describe)
		// The bucket exists throughout, so a change is never answered with 404.
		isDenied := slices.ContainsFunc(history, func(o NameOperation) bool { return !o.isRead() && o.Status == http.StatusNotFound })
		v.require(RuleNameOrder, result != porcupine.Illegal && !isDenied, 0, history[0].Start, describe)
	}
}

// convertNameOperations numbers the values, and omits failed reads, and failed writes whose value no read returned before their fence.
func convertNameOperations(history []NameOperation, rollbacks []Rollback, clockError time.Duration) (accesses []access) {
	numbers := map[string]int{"": initialValue}
	for _, operation := range history {
		period := interval{operation.Start - clockError, operation.End + clockError}
		if !operation.isAnswered() {
			if period.end = maxTime; operation.isRead() {
				continue
			}
			if end, isFenced := findFenceTime(history, rollbacks, operation, clockError); isFenced && !slices.ContainsFunc(history, func(o NameOperation) bool {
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
// write takes effect before that one or never. A rollback between them may forget the later write.
func findFenceTime(history []NameOperation, rollbacks []Rollback, failed NameOperation, clockError time.Duration) (end Time, isFenced bool) {
	index := slices.IndexFunc(history, func(o NameOperation) bool {
		return !o.isRead() && isSuccess(o.Status) && o.Start-clockError > failed.End+clockError
	})
	if failed.Status != http.StatusServiceUnavailable || index < 0 {
		return 0, false
	}
	end = history[index].End + clockError
	return end, !slices.ContainsFunc(rollbacks, func(r Rollback) bool { return r.mayForget(interval{failed.Start, end}) })
}

func (v *verifier) describeNameOperations(history []NameOperation) (text string) {
	for _, o := range history {
		text += fmt.Sprintf(" %v %q from %.3f to %.3f s, status %d;", o.describeMethod(), o.Value, v.getSeconds(o.Start), v.getSeconds(o.End), o.Status)
	}
	return text
}

// hasDestroyedFile reports whether disk faults destroyed as many copies of some file as an acknowledgement needs, and
// none remains. The history does not tell which file a name refers to.
func (v *verifier) hasDestroyedFile() bool {
	for _, spans := range v.spans {
		destroyedCount, hasCopy := 0, false
		for _, s := range spans {
			if hasCopy = hasCopy || s.notAfter == maxTime; v.wasDestroyed(s, altersDisk) {
				destroyedCount++
			}
		}
		if !hasCopy && destroyedCount >= requiredGroupCount {
			return true
		}
	}
	return false
}

func (v *verifier) checkProbes(probes []Probe) {
	for _, probe := range probes {
		isInterrupted := func(r Rollback) bool { return r.Start <= probe.End && probe.Start <= r.End }
		if probe.Rule == RuleMultipart && probe.Mismatch != "" && slices.ContainsFunc(v.rollbacks, isInterrupted) {
			v.report.Paths["incomplete multipart uploads that a rollback may have undone"]++
			continue
		}
		v.require(probe.Rule, probe.Mismatch == "", 0, probe.Start, func() string { return probe.Mismatch })
	}
}
