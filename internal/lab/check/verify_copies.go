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
	return s.notAfter != maxTime && v.hasMatchingFault(effects, s.until, s.notAfter, func(f *Fault) bool {
		return f.affects(s.peer) && (!f.IsSampled || s.until <= f.Injected && f.Healing <= s.notAfter)
	})
}

func (v *verifier) wasRestored(s *span) bool {
	return v.hasFault(s.peer, altersDisk, s.notBefore, s.from)
}

func (v *verifier) mayBeExpired(peer string, start, end Time) bool {
	return slices.ContainsFunc(v.expiries[peer], func(i interval) bool { return i.overlaps(start, end) })
}

func (v *verifier) mayBeAbsent(peer string, start, end Time) bool {
	return slices.ContainsFunc(v.absences[peer], func(i interval) bool { return i.overlaps(start, end) })
}

// checkAcknowledgement requires three churn groups among the peers that can have had a synced copy at the answer.
func (v *verifier) checkAcknowledgement(f *fileHistory, o *Operation) {
	// A put that is concurrent with another may share that one's confirmations.
	confirmationStart := o.Start
	for _, put := range f.putRequests {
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

// mayBeDropped reports whether a drop, instead of a power loss, can have removed the copy: its peer may have expired since start or
// been replaced, and three groups had copies that no power loss removed, or disk faults that the catalog need not know of.
// The samples of a local run leave no such doubt.
func (v *verifier) mayBeDropped(f *fileHistory, s *span, start Time) bool {
	if v.hasMatchingFault(dropsUnsynced, s.until, s.notAfter, func(fault *Fault) bool { return fault.IsSampled && fault.affects(s.peer) }) {
		return false
	}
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
	return (v.mayBeExpired(s.peer, start, s.notAfter) || v.findReplacementReason(f, s) != "") && v.countSpread(remaining).groups >= requiredGroupCount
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
		decisionTime, isVerifiable := v.findDecisionTime(s.peer, s.until, s.notAfter), false
		for peer := range v.peers {
			hasCopy := slices.ContainsFunc(f.spans, func(other *span) bool {
				return other != s && other.peer == peer && other.isPossible(s.until, s.notAfter)
			})
			if hasCopy || v.hasFault(peer, altersDisk, put.start, s.notAfter) {
				remaining, isVerifiable = append(remaining, peer), isVerifiable || !v.wasDown(peer, decisionTime, s.notAfter)
			}
		}
		mayBeDead := f.mayBeDeleted(v.findDecisionTime(s.peer, s.notBefore, s.from), s.notAfter) ||
			v.mayBeDeadGeneration(f, s, put.end) || v.hasFault(s.peer, altersDisk, s.notBefore, s.notAfter)
		keepsSpread := v.countSpread(remaining).groups >= requiredGroupCount
		isSatisfied := mayBeDead && keepsSpread
		// An upload drops copies before it writes one for each missing group.
		freeCount, missingGroupCount := v.getCopyLimit()-len(remaining), requiredGroupCount-v.countSpread(remaining).groups
		needsSlot := freeCount <= 0 || freeCount <= missingGroupCount && f.mayBeUploadedAgain(decisionTime, s.notAfter)
		reason := v.findReplacementReason(f, s)
		if v.mayBeExpired(s.peer, s.notBefore, s.notAfter) {
			reason = "copies dropped from returning expired peers"
		}
		if !isSatisfied && reason != "" && (keepsSpread || needsSlot) && isVerifiable && v.hasSurvivingCopy(f, s, put.start) {
			isSatisfied = true
			if v.report.Paths[reason]++; len(remaining) < v.settings.Floor {
				v.report.Paths["drops that left fewer copies than the floor"]++
			}
		}
		v.require(RuleNoDeletion, isSatisfied, f.key, s.until, func() string {
			return fmt.Sprintf("%s removed its copy (possible reason: %q), leaving at most %v", s.peer, reason, remaining)
		})
	}
}

// hasSurvivingCopy reports whether another copy outlasted the removed one, or was lost to a fault or a delete since start.
// Without it, copies that are removed together would each count as remaining for the others.
func (v *verifier) hasSurvivingCopy(f *fileHistory, removed *span, start Time) bool {
	return slices.ContainsFunc(f.spans, func(s *span) bool {
		return s != removed && s.notBefore <= removed.notAfter && s.notAfter >= start &&
			(s.until > removed.notAfter || v.wasDestroyed(s, altersDisk) || f.mayBeDeleted(start, s.notAfter) || s.notAfter == maxTime)
	})
}

// findReplacementReason returns why the design lets any reachable holder lose this copy, or "".
func (v *verifier) findReplacementReason(f *fileHistory, s *span) string {
	start, end := v.findDecisionTime(s.peer, s.until, s.notAfter), s.notAfter
	switch {
	case slices.ContainsFunc(f.spans, func(other *span) bool {
		return other != s && other.isPossible(start, end) && v.mayBeExpired(other.peer, start, end) && !v.wasDown(other.peer, start, end)
	}):
		return "copies dropped for another holder's return"
	case v.mayBeEvictedAsUnreadable(f, s, start):
		return "copies evicted from peers that failed to read"
	case f.mayBeUploadedAgain(start, end):
		return "copies replaced by an upload of known content"
	}
	return ""
}

// mayBeEvictedAsUnreadable reports whether the copy's peer had read errors since start, and a repair can have needed its
// slot: the file was below the urgent floor, and had no free slot but the one that the policy keeps in reserve.
func (v *verifier) mayBeEvictedAsUnreadable(f *fileHistory, s *span, start Time) bool {
	if !v.hadReadErrors(s.peer, start, s.notAfter) {
		return false
	}
	others, reachable := map[string]bool{}, map[string]bool{}
	for _, other := range f.spans {
		if other.peer == s.peer {
			continue
		}
		if other.isPossible(start, s.notAfter) || v.wasDestroyed(other, altersDisk) {
			others[other.peer] = true
		}
		// A copy stays marked for a while after its peer's read errors have ended.
		if other.isCertain(start, s.notAfter) && v.wasServing(other, start, s.notAfter) &&
			!v.hadReadErrors(other.peer, other.notBefore, s.notAfter) {
			reachable[other.peer] = true
		}
	}
	// A peer that failed a write may keep an empty slot, which no sample shows.
	slotCount := 0
	for peer := range v.peers {
		if peer == s.peer || others[peer] || v.hasFault(peer, anyOutage|refusesWrites, start, s.notAfter) {
			slotCount++
		}
	}
	return len(reachable) < v.getUrgentFloor() && slotCount >= v.getCopyLimit()-1 && len(others) >= min(v.settings.Target, v.getCopyLimit()-1)
}

func (v *verifier) hadReadErrors(peer string, start, end Time) bool {
	return v.hasMatchingFault(stopsService, start, end, func(f *Fault) bool { return f.Kind == faultReadErrors && f.affects(peer) })
}

// checkFloor requires that each copy beyond the first Target follows a time with fewer than Floor reachable copies.
// Faults of servers make no copy unreachable, so copies made because of them are violations. A further upload may add
// copies. Those of two generations cannot be told apart, so the rule applies only while there can be no second one.
func (v *verifier) checkFloor(f *fileHistory) {
	if len(f.storedPuts) == 0 {
		return
	}
	put := f.storedPuts[0]
	copyCount := 0
	for _, s := range f.spans {
		laterPuts := f.putRequests[1:max(1, f.countPuts(max(s.from, put.end)))]
		if f.mayBeDeleted(put.start, s.from) || len(laterPuts) > 0 && laterPuts[0].start <= put.end {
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
		if v.mayHaveReplacedHolder(f, put) && v.mayBeInitial(s, put) {
			v.report.Paths["copies beyond the target from uploads that met a fault or a delay"]++
			continue
		}
		if slices.ContainsFunc(laterPuts, func(later interval) bool { return v.mayBeInitial(s, later) }) {
			v.report.Paths["copies beyond the target from repeated uploads"]++
			continue
		}
		start := s.notBefore - repairLatency
		if start < put.end+2*sampleInterval && !v.mayHaveReplacedHolder(f, put) {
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

// mayHaveReplacedHolder reports whether the upload was slow, or a peer that received a copy may have been unable to confirm it.
func (v *verifier) mayHaveReplacedHolder(f *fileHistory, put interval) bool {
	isInvolved := func(node string) bool {
		return slices.Contains(v.gateways, node) || slices.ContainsFunc(f.spans, func(s *span) bool { return s.peer == node && v.mayBeInitial(s, put) })
	}
	return put.end-put.start > slowUploadTime || v.wasImpaired(isInvolved, put.start, put.end)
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

// mayHaveRotted reports whether bit rot can have destroyed the peer's last copy, also one that no sample has.
func (v *verifier) mayHaveRotted(f *fileHistory, peer string) bool {
	for _, s := range slices.Backward(f.spans) {
		if s.peer == peer {
			return v.hadBitRot(peer, s.until, s.notAfter)
		}
	}
	return v.hadBitRot(peer, f.operations[0].Start, maxTime)
}

// wasServing reports whether no fault can have made a shard's leader discount the copy.
func (v *verifier) wasServing(s *span, start, end Time) bool {
	return v.wasOnline(s.peer, start, end) && !v.hasFault(s.peer, altersDisk, s.notBefore, end) && !v.mayBeExpired(s.peer, start, end)
}

func (v *verifier) wasOnline(peer string, start, end Time) bool {
	return !v.hasMatchingFault(anyOutage, start-v.recoveryTime, end, func(f *Fault) bool { return v.mayLookOffline(peer, f) })
}

// mayBeInitial reports whether a copy can stem from the upload: it appeared then, or once its peer and the servers had
// recovered from the faults that the upload met.
func (v *verifier) mayBeInitial(s *span, put interval) bool {
	end := put.end
	if !v.isFaultFree(put.start, put.end) {
		end += v.recoveryTime
	}
	for _, fault := range v.faults {
		isFull := faultEffects[fault.Kind]&refusesWrites != 0 && fault.affects(s.peer) && fault.Start <= put.end
		if fault.Start <= end && (isFull || v.mayLookOffline(s.peer, &fault) || slices.ContainsFunc(fault.Nodes, v.isServer)) {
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
	holders, mustExist := f.listFinalHolders(last.Start), f.mustExist(last.Start, last.End)
	if mustExist && len(holders) == 0 {
		v.report.Paths["files whose every copy was destroyed by faults"]++
	}
	isChecked := map[string]bool{}
	for _, o := range slices.Backward(f.operations) {
		if o.IsAudit && o.Method == MethodGet && !isChecked[o.Gateway] {
			isChecked[o.Gateway] = true
			isLost := len(holders) == 0 && len(f.puts) > 0 && !f.mustBeAbsent(o.Start, o.End) && o.Status == http.StatusServiceUnavailable
			isAnswered := isSuccess(o.Status) || o.Status == http.StatusNotFound
			v.require(RuleConvergence, isAnswered || isLost, f.key, o.Start, func() string {
				return fmt.Sprintf("%v have copies, and %s", holders, v.describeOperation(o))
			})
		}
	}
	if f.isPurged() && last.Method == MethodGet {
		v.require(RuleConvergence, last.Status == http.StatusNotFound, f.key, last.Start, func() string { return "the file was purged, but " + v.describeOperation(last) })
	}
	if f.mustBeAbsent(last.Start, maxTime) || f.isPurged() {
		v.require(RuleConvergence, len(holders) == 0, f.key, last.Start, func() string { return fmt.Sprint(holders, " still have copies of the deleted file") })
	}
	for _, o := range slices.Backward(f.operations) {
		if o.IsAudit && o.Method == MethodPut && len(f.puts) > 1 {
			v.require(RuleConvergence, isSuccess(o.Status), f.key, o.Start, func() string {
				return fmt.Sprintf("%v have copies, and the repeated %s", holders, v.describeOperation(o))
			})
			break
		}
	}
	if f.listing == nil || f.listing.Start < last.Start {
		v.require(RuleConvergence, !mustExist, f.key, last.Start, func() string { return "the catalog did not list the stored file's holders" })
	}
}

// isPurged reports whether the file's last write is an acknowledged purge.
func (f *fileHistory) isPurged() bool {
	return slices.ContainsFunc(f.operations, func(o *Operation) bool { return o.IsPurged && f.countPuts(o.Start) == len(f.puts) })
}

// listFinalHolders returns the peers whose last sample follows start and has the file.
func (f *fileHistory) listFinalHolders(start Time) (holders []string) {
	for _, s := range f.spans {
		if s.notAfter == maxTime && s.until > start {
			holders = append(holders, s.peer)
		}
	}
	return holders
}

// checkListing compares the catalog's list of holders with the disks, if no request for the file followed it.
func (v *verifier) checkListing(f *fileHistory) {
	if f.listing == nil || f.listing.Start < f.operations[len(f.operations)-1].Start {
		return
	}
	v.checkFinalProgress(f)
	for _, peer := range f.listing.Peers {
		sampled := v.findNextSample(peer, f.listing.End)
		hasCopy := slices.ContainsFunc(f.spans, func(s *span) bool { return s.peer == peer && s.isPossible(f.listing.Start, sampled) })
		if !hasCopy && v.mayHaveRotted(f, peer) {
			// The next scrub may be minutes away.
			v.report.Paths["listed copies missing from rotten disks"]++
		} else if sampled != maxTime {
			v.require(RulePhantomCopy, hasCopy, f.key, f.listing.Start, func() string { return "the catalog lists " + peer + ", whose disk has no intact copy" })
		}
	}
}
