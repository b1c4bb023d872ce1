package check

import "slices"

// unnamedCoordinator stands for the coordinators that no fault names. Only a fault of every node affects it.
const unnamedCoordinator = ""

// restart is a period from a server's stop until its disk has certainly been confirmed.
type restart struct {
	interval
	server    string
	startedAt Time
}

// restarts tells when a server may have had to refuse requests because its disk could have been old.
type restarts []restart

func (r restarts) mayBeUnconfirmed(server string, start, end Time) bool {
	return slices.ContainsFunc(r, func(other restart) bool { return other.server == server && other.start <= end && start < other.end })
}

// listRestarts ends each period once the server has reached a quorum, or a confirmed server, for the recovery time.
func (t *timeline) listRestarts() (periods restarts) {
	servers := append(slices.Clone(t.gateways), unnamedCoordinator)
	var times []Time
	for _, fault := range t.faults {
		servers, times = append(servers, fault.Nodes...), append(times, fault.End, fault.End+t.recoveryTime)
	}
	slices.Sort(servers)
	slices.Sort(times)
	servers = slices.DeleteFunc(slices.Compact(servers), t.isPeer)
	for _, fault := range t.faults {
		for _, server := range servers {
			if faultEffects[fault.Kind]&restartsProcess != 0 && fault.affects(server) {
				periods = append(periods, restart{interval{fault.Start, maxTime}, server, fault.End})
			}
		}
	}
	for _, at := range times {
		for index, period := range periods {
			if period.end == maxTime && period.startedAt <= at && t.canConfirm(periods, servers, period.server, at+1, at+t.recoveryTime) {
				periods[index].end = at + t.recoveryTime
			}
		}
	}
	return periods
}

// canConfirm reports whether the server certainly reached a quorum or a confirmed server from start to end.
func (t *timeline) canConfirm(periods restarts, servers []string, server string, start, end Time) bool {
	if t.hasFault(server, stopsService, start, end) {
		return false
	}
	voterCount, impairedCount, unusableCount := 2*t.quorum-1, 0, 0
	for _, other := range servers {
		isCut := func(f *Fault) bool { return f.separates(server, other) }
		isReachable := !t.hasFault(other, stopsService, start, end) && !t.hasMatchingFault(cutsLinks, start, end, isCut)
		isUsable := isReachable && !periods.mayBeUnconfirmed(other, start, end)
		if !t.isCoordinator(other) {
			if isUsable {
				return true
			}
			continue
		}
		count := 1
		if other == unnamedCoordinator {
			count = voterCount
		}
		if !isReachable || t.hasFault(other, cutsLinks, start, end) {
			impairedCount += count
		}
		if !isUsable {
			unusableCount += count
		}
	}
	return impairedCount < t.quorum || unusableCount < voterCount
}
