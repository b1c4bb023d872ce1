package check

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	requiredGroupCount = 3
	// repairLatency is how long after a file was below the floor its new copy may still appear.
	repairLatency = 5 * time.Second
	// An upload that took slowUploadTime may have replaced a silent holder.
	slowUploadTime = 500 * time.Millisecond
)

// spread counts the distinct labels of a set of peers.
type spread struct{ groups, timeZones, networks int }

func (v *verifier) countSpread(peers []string) spread {
	groups, timeZones, networks := map[Peer]bool{}, map[string]bool{}, map[string]bool{}
	for _, name := range peers {
		labels := v.peers[name]
		groups[labels], timeZones[labels.TimeZone], networks[labels.Network] = true, true, true
	}
	return spread{len(groups), len(timeZones), len(networks)}
}

func (v *verifier) wasDestroyed(s *span, effects effect) bool {
	return s.notAfter != maxTime && v.hasFault(s.peer, effects, s.until, s.notAfter)
}

func (v *verifier) wasRestored(s *span) bool {
	return v.hasFault(s.peer, altersDisk, s.notBefore, s.from)
}

func (v *verifier) mayBeExpired(peer string, start, end Time) bool {
	return slices.ContainsFunc(v.expiries[peer], func(i interval) bool { return i.overlaps(start, end) })
}

// checkAcknowledgement requires three churn groups among the peers that can have had a synced copy at the answer.
func (v *verifier) checkAcknowledgement(f *fileHistory, o *Operation) {
	// A put that is concurrent with another may share that one's confirmations.
	confirmationStart := o.Start
	for _, put := range f.puts {
		if put.overlaps(o.Start, o.End) {
			confirmationStart = min(confirmationStart, put.start)
		}
	}
	var holders []string
	peers := listSortedKeys(v.peers)
	for _, peer := range peers {
		sampled := v.findNextSample(peer, o.End)
		if f.mayBeDeleted(o.Start, sampled) {
			return
		}
		hasCopy := slices.ContainsFunc(f.spans, func(s *span) bool {
			wasUnsynced := v.wasDestroyed(s, dropsUnsynced) && !v.wasDestroyed(s, altersDisk) && f.mustExist(s.notAfter, s.notAfter) &&
				!f.mayBeDeleted(o.Start, s.notAfter) && !v.mayBeDropped(f, s, o.Start)
			return s.peer == peer && s.isPossible(confirmationStart, o.End) && !wasUnsynced
		})
		isUnobserved := sampled == maxTime || v.hasFault(peer, altersDisk, confirmationStart, sampled)
		if (hasCopy || isUnobserved) && !v.wasDown(peer, confirmationStart, o.End) {
			holders = append(holders, peer)
		}
	}
	actual, available := v.countSpread(holders), v.countSpread(peers)
	isSatisfied := actual.groups >= requiredGroupCount
	if v.isFaultFree(minTime, o.End) {
		isSatisfied = isSatisfied && actual.timeZones >= min(2, available.timeZones) && actual.networks >= min(2, available.networks)
	}
	v.require(RuleAcknowledgement, isSatisfied, f.key, o.End, func() string {
		return fmt.Sprintf("only %v, with spread %+v, can have had a synced copy after %s", holders, actual, v.describeOperation(o))
	})
}

// mayBeDropped reports whether a rejoin, instead of a power loss, can have removed the copy: its peer may have expired
// since start, and three groups had copies that no power loss removed, or disk faults that the catalog need not know of.
func (v *verifier) mayBeDropped(f *fileHistory, s *span, start Time) bool {
	var remaining []string
	for peer := range v.peers {
		hasCopy := slices.ContainsFunc(f.spans, func(other *span) bool {
			// A delete during a later power loss removes its copies as the peers restart.
			isDeletedLater := other.until > s.notAfter &&
				slices.ContainsFunc(f.confirmedDeletes, func(i interval) bool { return i.overlaps(s.notAfter, other.notAfter) })
			return other.peer == peer && other.isPossible(s.until, s.notAfter) && (isDeletedLater || !v.wasDestroyed(other, dropsUnsynced))
		})
		if hasCopy || v.hasFault(peer, altersDisk, start, s.notAfter) {
			remaining = append(remaining, peer)
		}
	}
	return v.mayBeExpired(s.peer, start, s.notAfter) && v.countSpread(remaining).groups >= requiredGroupCount
}

// checkRemovals requires a reason for each copy that disappears while its file must exist.
func (v *verifier) checkRemovals(f *fileHistory) {
	for _, s := range f.spans {
		if s.notAfter == maxTime {
			v.report.Checks[RuleNoDeletion]++
			continue
		}
		if v.wasDestroyed(s, altersDisk|dropsUnsynced) {
			v.report.Paths["copies destroyed by faults"]++
			continue
		}
		put, ok := findCertainWrite(f.storedPuts, f.deletes, s.until, s.notAfter)
		if !ok {
			continue
		}
		// The catalog cannot know of every destroyed copy, so those count as remaining.
		var remaining []string
		for peer := range v.peers {
			hasCopy := slices.ContainsFunc(f.spans, func(other *span) bool {
				return other != s && other.peer == peer && other.isPossible(s.until, s.notAfter)
			})
			if hasCopy || v.hasFault(peer, altersDisk, put.start, s.notAfter) {
				remaining = append(remaining, peer)
			}
		}
		mayBeDead := f.mayBeDeleted(minTime, s.notAfter) || v.mayBeDeadGeneration(f, s, put.end) || v.hasFault(s.peer, altersDisk, s.notBefore, s.notAfter)
		mayBeRejoining := v.mayBeExpired(s.peer, s.notBefore, s.notAfter)
		if mayBeRejoining && !mayBeDead {
			v.report.Paths["copies dropped from returning expired peers"]++
		}
		isSatisfied := (mayBeDead || mayBeRejoining) && v.countSpread(remaining).groups >= requiredGroupCount
		v.require(RuleNoDeletion, isSatisfied, f.key, s.until, func() string {
			return fmt.Sprintf("%s removed its copy (may be rejoining: %t), leaving at most %v", s.peer, mayBeRejoining, remaining)
		})
	}
}

// checkCopyLimit counts at each time when the count can rise: a copy appears, or its peer stops being exempt.
func (v *verifier) checkCopyLimit(f *fileHistory) {
	limit := v.settings.Target + v.settings.Spare
	var times []Time
	for _, s := range f.spans {
		times = append(times, s.from)
		if len(f.spans) > limit {
			if v.wasRestored(s) {
				times = append(times, v.findRecoveryEnd(s.from, isAnyNode)+1)
			}
			for _, expiry := range v.expiries[s.peer] {
				times = append(times, expiry.end+1)
			}
		}
	}
	maxCounted, maxPresent, isReported := 0, 0, map[string]bool{}
	for _, at := range times {
		// Between two samples, a deleted copy may be removed and written again unnoticed.
		end := at
		if f.mayBeDeleted(minTime, at) {
			end += 2 * sampleInterval
		}
		var counted []string
		presentCount := 0
		for _, s := range f.spans {
			if s.isCertain(at, end) && (!v.wasRestored(s) || at > v.findRecoveryEnd(s.from, isAnyNode)) {
				if presentCount++; !v.mayBeExpired(s.peer, at, end) {
					counted = append(counted, s.peer)
				}
			}
		}
		maxCounted, maxPresent = max(maxCounted, len(counted)), max(maxPresent, presentCount)
		rule := v.selectLimitRule(f, counted, at)
		if !isReported[rule] {
			if isReported[rule] = len(counted) > limit; rule == "" {
				v.report.Paths["files over the limit whose returning copies may not be dropped"]++
				continue
			}
			v.require(rule, len(counted) <= limit, f.key, at, func() string {
				return fmt.Sprintf("%v have copies and are not expired; the limit is %d", counted, limit)
			})
		}
	}
	if maxCounted == limit {
		v.report.Paths["files at the copy limit"]++
	}
	if maxPresent > limit {
		v.report.Paths["files whose expired holder's slot was reused"]++
	}
}

// selectLimitRule returns the rule that limits the holders, or "" if the design requires their excess. A returning copy
// may be dropped only if the others span three groups. Every spare slot must be kept for the copies that complete them.
func (v *verifier) selectLimitRule(f *fileHistory, holders []string, at Time) string {
	excessCount := len(holders) - v.settings.Target - v.settings.Spare
	if excessCount <= 0 {
		return RuleCopyLimit
	}
	switch undroppableCount := v.countUndroppableCopies(f, holders, at); {
	case excessCount > undroppableCount:
		return RuleCopyLimit
	case excessCount > undroppableCount-v.settings.Spare && v.countSpread(holders).groups >= requiredGroupCount:
		return RuleRejoinLimit
	}
	return ""
}

// countUndroppableCopies counts the holders that may have expired with the file, and without which the other holders
// span too few churn groups.
func (v *verifier) countUndroppableCopies(f *fileHistory, holders []string, at Time) (count int) {
	for index, peer := range holders {
		hasReturned := slices.ContainsFunc(f.spans, func(s *span) bool {
			return s.peer == peer && s.isCertain(at, at) && v.mayBeExpired(peer, s.notBefore, at)
		})
		if hasReturned && v.countSpread(slices.Concat(holders[:index], holders[index+1:])).groups < requiredGroupCount {
			count++
		}
	}
	return count
}

// checkNewCopies requires that no copy is written while the file is at the limit. A rejoining peer may need time to lose
// its copy, but that copy counts against new ones as soon as the servers can have seen the peer return.
func (v *verifier) checkNewCopies(f *fileHistory) {
	limit := v.settings.Target + v.settings.Spare
	if len(f.spans) <= limit {
		return
	}
	for _, s := range f.spans {
		if v.wasRestored(s) || v.mayBeReindexed(f, s) {
			continue
		}
		// A fault of the destination or of a server can delay a write that was decided before it.
		decisionTime := s.notBefore - repairLatency
		for _, fault := range slices.Backward(v.faults) {
			if fault.Start <= s.from && decisionTime <= fault.End && (fault.affects(s.peer) || fault.affectsAny(v.isServer)) {
				decisionTime = min(decisionTime, fault.Start-repairLatency)
			}
		}
		var counted []string
		for _, other := range f.spans {
			mayBeAbsent := slices.ContainsFunc(v.absences[other.peer], func(i interval) bool { return i.overlaps(decisionTime, s.from) })
			if other != s && other.isCertain(s.notBefore, s.from+2*sampleInterval) && !v.wasRestored(other) && !mayBeAbsent {
				counted = append(counted, other.peer)
			}
		}
		v.require(RuleWriteLimit, len(counted) < limit, f.key, s.from, func() string {
			return fmt.Sprintf("%s received a copy while %v had copies and were not expired; the limit is %d", s.peer, counted, limit)
		})
	}
}

// checkFloor requires that each copy beyond the first Target follows a time with fewer than Floor reachable copies.
// Faults of servers make no copy unreachable, so copies made because of them are violations. A second upload may add
// copies, so the rule applies until then.
func (v *verifier) checkFloor(f *fileHistory) {
	if len(f.storedPuts) == 0 {
		return
	}
	put := f.storedPuts[0]
	copyCount := 0
	for _, s := range f.spans {
		if f.countPuts(max(s.from, put.end)) > 1 || f.mayBeDeleted(put.start, s.from) {
			return
		}
		if v.wasRestored(s) || v.wasDestroyed(s, dropsUnsynced) {
			continue
		}
		if v.mayBeReindexed(f, s) {
			v.report.Paths["copies that reappeared on rotten disks"]++
			continue
		}
		if copyCount++; copyCount <= v.settings.Target {
			v.report.Checks[RuleFloor]++
			continue
		}
		// An upload adds holders when too few answer, and its writes to the silent ones may still arrive.
		if wasDelayed := !v.isFaultFree(put.start, put.end) || put.end-put.start > slowUploadTime; wasDelayed && v.mayBeInitial(s, put) {
			v.report.Paths["copies beyond the target from uploads that met a fault or a delay"]++
			continue
		}
		start := s.notBefore - repairLatency
		if start < put.end+2*sampleInterval && v.isFaultFree(put.start, put.end) {
			// The initial copies are in the samples only shortly after the upload.
			start = put.end + 2*sampleInterval
		}
		var reachable []string
		for _, other := range f.spans {
			// The write can be as late as s.from, so it may have followed a drop before then.
			if other != s && other.isCertain(start, s.from) && v.wasServing(other, start, s.from) {
				reachable = append(reachable, other.peer)
			}
		}
		rule := RuleFloor
		if v.wasImpaired(v.isServer, start, s.from) {
			rule = RuleRepairStorm
		}
		v.report.Paths["repair copies"]++
		if v.hasMatchingFault(anyOutage, s.notBefore-time.Second, s.from+time.Second, func(f *Fault) bool { return slices.ContainsFunc(f.Nodes, v.isCoordinator) }) {
			v.report.Paths["repair copies within 1 s of a coordinator fault"]++
		}
		v.require(rule, len(reachable) < v.settings.Floor, f.key, s.from, func() string {
			return fmt.Sprintf("%s received copy %d while %v were reachable; target is %d and floor %d", s.peer, copyCount, reachable, v.settings.Target, v.settings.Floor)
		})
	}
}

// mayBeReindexed reports whether a copy can be one that bit rot hid, until its peer rewrote the index from memory.
// A disk that was emptied meanwhile has nothing to index.
func (v *verifier) mayBeReindexed(f *fileHistory, s *span) bool {
	for _, previous := range slices.Backward(f.spans) {
		if previous.peer == s.peer && previous.notAfter <= s.from {
			isEmptied := func(fault *Fault) bool { return fault.Kind == faultEmptyDisk && fault.affects(s.peer) }
			return v.hadBitRot(s.peer, previous.until, previous.notAfter) && !v.hasMatchingFault(altersDisk, previous.notAfter, s.notBefore, isEmptied)
		}
	}
	return false
}

func (v *verifier) hadBitRot(peer string, start, end Time) bool {
	return v.hasMatchingFault(altersDisk, start, end, func(f *Fault) bool { return f.Kind == faultBitRot && f.affects(peer) })
}

// wasServing reports whether no fault can have made a shard's leader discount the copy.
func (v *verifier) wasServing(s *span, start, end Time) bool {
	return !v.hasMatchingFault(anyOutage, start-v.recoveryTime, end, func(f *Fault) bool { return v.mayLookOffline(s.peer, f) }) &&
		!v.hasFault(s.peer, altersDisk, s.notBefore, end) && !v.mayBeExpired(s.peer, start, end)
}

// mayBeInitial reports whether a copy can stem from the upload: it appeared then, or once its peer and the servers had
// recovered from the faults that the upload met.
func (v *verifier) mayBeInitial(s *span, put interval) bool {
	end := put.end
	if !v.isFaultFree(put.start, put.end) {
		end += v.recoveryTime
	}
	for _, fault := range v.faults {
		if fault.Start <= end && (v.mayLookOffline(s.peer, &fault) || slices.ContainsFunc(fault.Nodes, v.isServer)) {
			end = max(end, fault.End+v.recoveryTime)
		}
	}
	return s.notBefore <= end+repairLatency
}

// checkFinalState compares the last audit of a file with the disks.
func (v *verifier) checkFinalState(f *fileHistory) {
	last := f.operations[len(f.operations)-1]
	if !last.IsAudit {
		return
	}
	var holders []string
	for _, s := range f.spans {
		if s.notAfter == maxTime && s.until > last.Start {
			holders = append(holders, s.peer)
		}
	}
	mustExist := f.mustExist(last.Start, last.End)
	if mustExist && len(holders) == 0 {
		v.report.Paths["files whose every copy was destroyed by faults"]++
	} else if mustExist && len(holders) < v.settings.Floor {
		v.report.Paths["files below the floor at the end"]++
	}
	isChecked := map[string]bool{}
	for _, o := range slices.Backward(f.operations) {
		if o.IsAudit && o.Method == MethodGet && !isChecked[o.Gateway] {
			isChecked[o.Gateway] = true
			isLost := len(holders) == 0 && len(f.puts) > 0 && !f.mustBeAbsent(o.Start, o.End) && o.Status == http.StatusServiceUnavailable
			isAnswered := isSuccess(o.Status) || o.Status == http.StatusNotFound
			v.require(RuleConvergence, isAnswered || isLost || v.hasOnlyDeadCopies(f, o), f.key, o.Start, func() string {
				return fmt.Sprintf("%v have copies, and %s", holders, v.describeOperation(o))
			})
		}
	}
	if f.mustBeAbsent(last.Start, maxTime) {
		v.require(RuleConvergence, len(holders) == 0, f.key, last.Start, func() string { return fmt.Sprint(holders, " still have copies of the deleted file") })
	}
	for _, o := range slices.Backward(f.operations) {
		if o.IsAudit && o.Method == MethodPut && len(f.puts) > 1 {
			missingGroupCount := requiredGroupCount - v.countSpread(holders).groups
			if o.Status == http.StatusServiceUnavailable && missingGroupCount > 0 && len(holders)+missingGroupCount > v.settings.Target+v.settings.Spare {
				v.report.Paths["repeated uploads refused because three groups would exceed the limit"]++
				break
			}
			v.require(RuleConvergence, isSuccess(o.Status), f.key, o.Start, func() string {
				return fmt.Sprintf("%v have copies, and the repeated %s", holders, v.describeOperation(o))
			})
			break
		}
	}
	if f.listing == nil || f.listing.Start < last.Start {
		v.require(RuleConvergence, !mustExist, f.key, last.Start, func() string { return "the catalog did not list the stored file's holders" })
		return
	}
	for _, peer := range f.listing.Peers {
		sampled := v.findNextSample(peer, f.listing.End)
		hasCopy := slices.ContainsFunc(f.spans, func(s *span) bool { return s.peer == peer && s.isPossible(f.listing.Start, sampled) })
		if !hasCopy && v.hadBitRot(peer, f.operations[0].Start, maxTime) {
			// The next scrub may be minutes away.
			v.report.Paths["listed copies missing from rotten disks"]++
		} else if sampled != maxTime {
			v.require(RulePhantomCopy, hasCopy, f.key, f.listing.Start, func() string { return "the catalog lists " + peer + ", whose disk has no intact copy" })
		}
	}
}

// hasOnlyDeadCopies reports whether the file's remaining copies may all belong to dead generations.
func (v *verifier) hasOnlyDeadCopies(f *fileHistory, o *Operation) bool {
	return len(f.spans) > 0 && !f.mustBeAbsent(o.Start, o.End) && !slices.ContainsFunc(f.spans, func(s *span) bool {
		return s.notAfter == maxTime && (len(f.puts) <= 1 || !v.wasRestored(s))
	})
}
