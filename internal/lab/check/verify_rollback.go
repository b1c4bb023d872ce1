package check

import "slices"

// mayForget reports whether the rollback can have undone a change that took effect within the period.
func (r Rollback) mayForget(period interval) bool { return period.overlaps(r.Snapshot, r.End) }

// findRollbackEnd returns the time from which the catalog must know every copy again.
func (v *verifier) findRollbackEnd(r Rollback) Time {
	return v.findRecoveryEnd(r.RecoverEnd+v.recoveryTime, isAnyNode)
}

// mayBeForgotten reports whether the catalog may have lacked its record of the copy at some time from start to end.
func (v *verifier) mayBeForgotten(f *fileHistory, s *span, start, end Time) bool {
	return slices.ContainsFunc(v.rollbacks, func(r Rollback) bool {
		if end < r.Start || start > v.findRollbackEnd(r) || s.notBefore > r.End+repairLatency {
			return false
		}
		// The record of a copy follows its write, and an upload may have written a new generation between two samples.
		recorded := v.findRecoveryEnd(s.from+repairLatency, func(node string) bool { return node == s.peer || v.isServer(node) })
		return recorded >= r.Snapshot || slices.ContainsFunc(f.putRequests, r.mayForget)
	})
}

// mayHaveMissedDelete reports whether anything can still have had a deleted file when a rollback forgot the delete: the
// restored catalog for a HEAD request, and otherwise a peer or a gateway that missed the delete, or whose disk predates it.
func (v *verifier) mayHaveMissedDelete(f *fileHistory, o *Operation) bool {
	last, _ := findCertainWrite(f.confirmedDeletes, f.puts, o.Start, o.End)
	_, isFinal := findCertainWrite(f.finalDeletes, f.puts, o.Start, o.End)
	hasOldDisk := func(gateway string) bool { return v.hasFault(gateway, altersDisk, last.start, o.End) }
	return o.Method == MethodHead || !isFinal || slices.ContainsFunc(v.gateways, hasOldDisk) || slices.ContainsFunc(v.rollbacks, func(r Rollback) bool {
		return r.mayForget(last) && slices.ContainsFunc(f.spans, func(s *span) bool { return s.isPossible(r.Start, o.End) })
	})
}

// listRevertingWrites returns concurrent writes of each value that a key may have had from the snapshot to the rollback.
// Any of them can be the last, so the key may revert to any such value, and to no other.
func listRevertingWrites(accesses []access, r Rollback) (reverting []access) {
	writes := slices.DeleteFunc(slices.Clone(accesses), func(a access) bool { return a.isRead || a.start > r.End })
	writes = append(writes, access{interval{minTime, minTime}, false, initialValue})
	lastSavedStart := minTime
	for _, write := range writes {
		if write.end < r.Snapshot {
			lastSavedStart = max(lastSavedStart, write.start)
		}
	}
	for _, write := range writes {
		if write.end >= lastSavedStart {
			reverting = append(reverting, access{interval{r.Start, max(r.End, write.end)}, false, write.value})
		}
	}
	return reverting
}

// listNameWrites returns the periods in which the changes that satisfy isSelected may have taken effect.
func listNameWrites(history []NameOperation, isSelected func(NameOperation) bool) (writes []interval) {
	for _, o := range history {
		if !o.isRead() && isSelected(o) {
			if writes = append(writes, interval{o.Start, o.End}); !o.isAnswered() {
				writes[len(writes)-1].end = maxTime
			}
		}
	}
	return writes
}

// checkForgottenName requires that a name that no client deleted is neither answered with 404 nor omitted from a listing before recover starts.
func (v *verifier) checkForgottenName(history []NameOperation, r Rollback) {
	puts := listNameWrites(history, func(o NameOperation) bool { return o.Method == MethodPut && isSuccess(o.Status) })
	deletes := listNameWrites(history, func(o NameOperation) bool { return o.Method == MethodDelete })
	for _, earlier := range v.rollbacks {
		if earlier.End < r.Start {
			deletes = append(deletes, interval{earlier.Start, earlier.End})
		}
	}
	for _, o := range history {
		if !o.isRead() || o.End < r.Start || o.End >= r.RecoverStart {
			continue
		}
		if _, mustExist := findCertainWrite(puts, deletes, o.Start, o.End); mustExist {
			v.require(RuleNotFound, !o.isAnswered() || o.Value != "", 0, o.Start, func() string {
				return "key " + o.Key + " before recover:" + v.describeNameOperations([]NameOperation{o})
			})
		}
	}
}

// mayBeDangling reports whether a rollback may have restored a name whose file a forgotten change had released.
func (v *verifier) mayBeDangling(history []NameOperation) bool {
	writes, answered := listNameWrites(history, func(NameOperation) bool { return true }), listNameWrites(history, NameOperation.isAnswered)
	return slices.ContainsFunc(v.rollbacks, func(r Rollback) bool {
		return len(writes) > 1 && slices.ContainsFunc(writes, r.mayForget) && !slices.ContainsFunc(answered, func(i interval) bool { return i.start > r.End })
	})
}
