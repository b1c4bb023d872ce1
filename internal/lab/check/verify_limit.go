package check

import (
	"fmt"
	"slices"
	"time"
)

// reconciliationTime is how long a file may stay over the limit once its holders and the servers have recovered.
const reconciliationTime = 5 * time.Second

func (v *verifier) getCopyLimit() int { return v.settings.Target + v.settings.Spare }

// isCountable reports whether the copy was certainly on its disk, and the catalog has had the time to learn of it.
func (v *verifier) isCountable(f *fileHistory, s *span, start, end Time) bool {
	return s.isCertain(start, end) && (!v.wasRestored(s) || start > v.findRecoveryEnd(s.from, isAnyNode))
}

// listCountTimes returns each time when the count of a file's copies can rise: a copy appears, or stops being exempt.
func (v *verifier) listCountTimes(f *fileHistory) (times []Time) {
	for _, s := range f.spans {
		times = append(times, s.from)
	}
	if len(f.spans) <= v.getCopyLimit() {
		return times
	}
	for _, fault := range v.faults {
		times = append(times, fault.End+v.recoveryTime+1)
	}
	slices.Sort(times)
	return times
}

// checkCopyLimit limits the copies on peers that can be neither expired nor rejoining.
func (v *verifier) checkCopyLimit(f *fileHistory) {
	limit, maxCounted, maxPresent := v.getCopyLimit(), 0, 0
	for _, at := range v.listCountTimes(f) {
		// Between two samples, a deleted copy may be removed and written again unnoticed.
		end := at
		if f.mayBeDeleted(minTime, at) {
			end += 2 * sampleInterval
		}
		var counted []string
		presentCount := 0
		for _, s := range f.spans {
			if v.isCountable(f, s, at, end) {
				if presentCount++; !v.mayBeExpired(s.peer, at, end) {
					counted = append(counted, s.peer)
				}
			}
		}
		v.require(RuleCopyLimit, len(counted) <= limit, f.key, at, func() string {
			return fmt.Sprintf("%v have copies and are not expired; the limit is %d", counted, limit)
		})
		if maxCounted, maxPresent = max(maxCounted, len(counted)), max(maxPresent, presentCount); maxCounted > limit {
			break
		}
	}
	if maxCounted == limit {
		v.report.Paths["files at the copy limit"]++
	}
	if maxPresent > limit {
		v.report.Paths["files whose expired holder's slot was reused"]++
		v.checkRejoinLimit(f)
	}
}

// checkRejoinLimit limits returning copies too, whatever the faults of other peers. An excess may outlast
// reconciliationTime only while the file has no second reachable copy, and the report lists each such file.
func (v *verifier) checkRejoinLimit(f *fileHistory) {
	isListed := false
	for _, start := range v.listCountTimes(f) {
		end := start + reconciliationTime
		if v.wasImpaired(v.isServer, start, end) {
			continue
		}
		var counted, reachable []string
		for _, s := range f.spans {
			if v.isCountable(f, s, start, end) && !v.mayBeAbsent(s.peer, start, end) {
				if counted = append(counted, s.peer); v.wasOnline(s.peer, start, end) {
					reachable = append(reachable, s.peer)
				}
			}
		}
		describe := func() string {
			return fmt.Sprintf("%v had copies for %v and were not expired, and %v were reachable; the limit is %d", counted, reconciliationTime, reachable, v.getCopyLimit())
		}
		hasExcess := len(counted) > v.getCopyLimit()
		isViolated := hasExcess && len(reachable) > 1
		if v.require(RuleRejoinLimit, !isViolated, f.key, start, describe); isViolated {
			return
		}
		if hasExcess && !isListed {
			isListed = true
			v.report.Paths["files over the limit with a sole reachable copy"]++
			v.report.Excesses = append(v.report.Excesses, Violation{Rule: RuleRejoinLimit, File: f.key.String(), Seconds: v.getSeconds(start), Message: describe()})
		}
	}
}

// checkNewCopies requires that no copy is written while the file is at the limit. A rejoining peer may need time to lose
// its copy, but that copy counts against new ones as soon as the servers can have seen the peer return.
func (v *verifier) checkNewCopies(f *fileHistory) {
	limit := v.getCopyLimit()
	if len(f.spans) <= limit {
		return
	}
	for _, s := range f.spans {
		if v.wasRestored(s) || v.mayBeReindexed(f, s) {
			continue
		}
		decisionTime := v.findDecisionTime(s.peer, s.notBefore, s.from)
		var counted []string
		for _, other := range f.spans {
			if other != s && other.isCertain(s.notBefore, s.from+2*sampleInterval) && !v.wasRestored(other) &&
				!v.mayBeAbsent(other.peer, decisionTime, s.from) {
				counted = append(counted, other.peer)
			}
		}
		v.require(RuleWriteLimit, len(counted) < limit, f.key, s.from, func() string {
			return fmt.Sprintf("%s received a copy while %v had copies and were not expired; the limit is %d", s.peer, counted, limit)
		})
	}
}

// findDecisionTime returns the earliest time at which a leader can have ordered a change that the peer's disk showed
// between start and end. A fault of the peer or of a server can delay an order.
func (v *verifier) findDecisionTime(peer string, start, end Time) Time {
	decisionTime := start - repairLatency
	for _, fault := range slices.Backward(v.faults) {
		if fault.Start <= end && decisionTime <= fault.End && (fault.affects(peer) || fault.affectsAny(v.isServer)) {
			decisionTime = min(decisionTime, fault.Start-repairLatency)
		}
	}
	return decisionTime
}
