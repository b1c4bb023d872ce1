package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// maxStoreCount is the number of log stores of a group, if the cluster has that many gateways.
const maxStoreCount = 3

func (t *timeline) isGateway(node string) bool { return slices.Contains(t.gateways, node) }

// hasUnsettledFault reports whether a selected node had returned from a fault with one of the effects by end, and the
// servers had not all recovered between then and start.
func (t *timeline) hasUnsettledFault(effects effect, isSelected func(string) bool, start, end Time) bool {
	return t.hasMatchingFault(effects, minTime, end, func(f *Fault) bool {
		return f.End <= end && f.affectsAny(isSelected) && t.findRecoveryEnd(f.End+t.getColdStartTime(), t.isServer) >= start
	})
}

// getColdStartTime returns how long the catalog may take to serve after its coordinators have restarted.
func (t *timeline) getColdStartTime() time.Duration { return 2 * t.recoveryTime }

func (t *timeline) mayNeedColdStart(start, end Time) bool {
	return t.hasUnsettledFault(restartsProcess, t.isCoordinator, start, end)
}

// hasCatalogQuorums reports whether the gateway, and the coordinators and log stores that the catalog needs, were free of
// faults from start to end. A partition counts against its Nodes, unless those or its other side are only peers.
// The servers of one site count as one.
func (t *timeline) hasCatalogQuorums(gateway string, start, end Time) bool {
	coordinators, stores := map[string]bool{}, map[string]bool{}
	for _, f := range t.faults {
		if faultEffects[f.Kind]&(anyOutage|altersDisk) == 0 || f.End < start || end < f.Start ||
			!f.affectsAny(t.isServer) || len(f.Others) > 0 && !slices.ContainsFunc(f.Others, t.isServer) {
			continue
		}
		if f.affects(gateway) {
			return false
		}
		for _, node := range f.Nodes {
			if t.isGateway(node) {
				stores[cmp.Or(t.sites[node], node)] = true
			} else if t.isCoordinator(node) {
				coordinators[cmp.Or(t.sites[node], node)] = true
			}
		}
	}
	storeCount := min(len(t.gateways), maxStoreCount)
	coordinatorTolerance, storeTolerance := t.quorum-1, storeCount/2
	if t.mayNeedColdStart(start, end) {
		storeTolerance = (storeCount - 1) / 2
		// A member without a complete log counts only if every member answers.
		if t.hasUnsettledFault(altersDisk, t.isServer, start, end) {
			coordinatorTolerance, storeTolerance = 0, 0
		}
	}
	return len(coordinators) <= coordinatorTolerance && len(stores) <= storeTolerance
}

// listCatalogPeriods returns the periods in which the catalog must serve the gateway. Each starts a recovery time, or the
// time for a cold start, after a server's fault began or ended, and lasts until the next such event.
func (t *timeline) listCatalogPeriods(gateway string) (periods []interval) {
	times := []Time{minTime, maxTime}
	for _, f := range t.faults {
		if faultEffects[f.Kind] != 0 && f.affectsAny(t.isServer) {
			times = append(times, f.Start, max(f.Start, f.Injected), max(f.Start, f.Healing), f.End)
		}
	}
	slices.Sort(times)
	for index, next := range times[1:] {
		start, end, delay := times[index]+1, next-1, t.recoveryTime
		if t.mayNeedColdStart(start, end) {
			delay = t.getColdStartTime()
		}
		if start+delay <= end && t.hasCatalogQuorums(gateway, start, end) {
			periods = append(periods, interval{start + delay, end})
		}
	}
	return periods
}

// mayBeUnconfirmed reports whether, at some time from start to end, the gateway may have read nothing from the catalog
// since its own start.
func (v *verifier) mayBeUnconfirmed(gateway string, start, end Time) bool {
	return v.hasMatchingFault(restartsProcess, minTime, end, func(f *Fault) bool {
		return f.affects(gateway) && !f.failsOnlyWrites() &&
			!slices.ContainsFunc(v.catalogPeriods[gateway], func(i interval) bool { return f.End < i.start && i.start <= start })
	})
}

// mayAwaitConfirmation reports whether the gateway may have been unconfirmed, and without a confirmed gateway to which it
// could pass a read of the holder's copy.
func (v *verifier) mayAwaitConfirmation(gateway, holder string, start, end Time) bool {
	return v.mayBeUnconfirmed(gateway, start, end) && !slices.ContainsFunc(v.gateways, func(other string) bool {
		isCut := func(f *Fault) bool { return f.separates(gateway, other) }
		return !v.mayBeUnconfirmed(other, start, end) && v.isReachable(other, holder, start, end) &&
			!v.hasMatchingFault(cutsLinks, start-v.recoveryTime, end, isCut)
	})
}

// checkAvailability requires an answer to a request that needs only the catalog, while that must serve its gateway.
func (v *verifier) checkAvailability(o NameOperation) {
	if o.Method != MethodHead && o.Method != MethodDelete {
		return
	}
	end := min(o.End, o.Start+2*v.recoveryTime)
	if slices.ContainsFunc(v.catalogPeriods[o.Gateway], func(i interval) bool { return i.start <= o.Start && end <= i.end }) {
		v.require(RuleAvailability, o.isAnswered() && o.End == end, 0, o.Start, func() string {
			return "key " + o.Key + " at " + o.Gateway + ", which had the catalog's quorums:" + v.describeNameOperations([]NameOperation{o})
		})
		if v.hasMatchingFault(anyOutage, o.Start, end, func(f *Fault) bool { return f.affectsAny(v.isServer) }) {
			v.report.Paths["requests that the catalog had to answer during a server's fault"]++
		}
	} else if o.Status == http.StatusServiceUnavailable {
		v.report.Paths["requests refused while the catalog may have been waiting"]++
	}
}
