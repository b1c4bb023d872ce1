package check

import (
	"fmt"
	"slices"
	"time"
)

// getRepairTime returns how long a file may stay below the floor in an unchanged cluster.
func getRepairTime(recoveryTime time.Duration) time.Duration { return 5 * recoveryTime }

// getUrgentFloor returns the number of reachable copies below which a repair does not wait for absent holders.
func (v *verifier) getUrgentFloor() int { return min(v.settings.Floor, requiredGroupCount) }

// checkRepairProgress requires that the file reaches the floor during each fault of peers that lasts long enough.
func (v *verifier) checkRepairProgress(f *fileHistory) {
	for _, fault := range v.faults {
		start, end := fault.Healing-getRepairTime(v.recoveryTime), fault.Healing
		if fault.Injected == 0 || start < fault.Injected+v.recoveryTime || v.wasImpaired(v.isServer, start, end) {
			continue
		}
		put, mustExist := findCertainWrite(f.storedPuts, f.deletes, start, end)
		if !mustExist {
			continue
		}
		var counted, departed, suitable []string
		hasSource, expiredCount := false, 0
		for _, peer := range listSortedKeys(v.peers) {
			// The catalog need not know yet of a copy that rotted.
			hasCopy := slices.ContainsFunc(f.spans, func(s *span) bool {
				return s.peer == peer && (s.isPossible(start, end) || v.hadBitRot(peer, s.until, s.notAfter))
			})
			switch {
			case v.wasExpired(peer, start, end):
				expiredCount++
			case v.wasDown(peer, start, end):
				// It may have a slot without a copy, if a write to it failed.
				departed = append(departed, peer)
			case hasCopy || !v.wasOnline(peer, start, end):
				counted = append(counted, peer)
			case !v.hasFault(peer, refusesWrites|altersDisk, start-v.recoveryTime, end):
				suitable = append(suitable, peer)
			}
		}
		for _, s := range f.spans {
			hasSource = hasSource || s.isCertain(start, end) && v.wasOnline(s.peer, start, end) && !v.hasFault(s.peer, altersDisk, s.notBefore, end) &&
				!v.mayBeDeadGeneration(f, s, put.end)
		}
		floor := v.settings.Floor
		if len(counted)+len(departed)+expiredCount >= v.settings.Target {
			// The absent holders may bring the file back to its target.
			floor = v.getUrgentFloor()
		}
		usableSlotCount := v.getCopyLimit()
		if len(counted) > 1 && len(departed) > 0 && v.settings.Spare > 0 {
			// The policy keeps the last slot for a file with one reachable copy.
			usableSlotCount--
		}
		if hasSource && len(suitable) > 0 && (len(counted) >= floor || len(counted)+len(departed) < usableSlotCount) {
			v.require(RuleRepairProgress, len(counted) >= floor, f.key, end, func() string {
				return fmt.Sprintf("at most %v had reachable copies for %v, while %v were departed and %v could take one; the floor is %d",
					counted, end-start, departed, suitable, floor)
			})
		}
	}
}

// wasExpired reports whether the servers had certainly seen the peer down for the departure timeout, from start to end.
func (v *verifier) wasExpired(peer string, start, end Time) bool {
	departure := start - v.settings.DepartureTimeout - v.recoveryTime
	return v.wasDown(peer, departure, end) && !v.wasImpaired(v.isServer, departure, end)
}

// checkFinalProgress requires the floor of a file that the last audit found on a listed holder. Every peer then runs and
// has space, so no slot is beyond freeing.
func (v *verifier) checkFinalProgress(f *fileHistory) {
	holders := f.listFinalHolders(f.listing.Start)
	if !slices.ContainsFunc(holders, func(peer string) bool { return slices.Contains(f.listing.Peers, peer) }) {
		return
	}
	counted := slices.Clone(holders)
	for _, peer := range f.listing.Peers {
		if !slices.Contains(counted, peer) && v.mayHaveRotted(f, peer) {
			counted = append(counted, peer)
		}
	}
	v.require(RuleRepairProgress, len(counted) >= min(v.settings.Floor, len(v.peers)), f.key, f.listing.Start, func() string {
		return fmt.Sprintf("only %v have copies after the last fault, and the catalog lists %v; the floor is %d", holders, f.listing.Peers, v.settings.Floor)
	})
}
