package check

import "slices"

// unnamedCoordinator stands for the coordinators that no fault names. Only a fault of every node affects it.
const unnamedCoordinator = ""

// restart is a period from a server's stop until its disk has certainly been confirmed.
type restart struct {
	interval
	server    string
	startedAt Time
	// From peerConfirmation on, the peers have confirmed the disk for reads.
	peerConfirmation Time
}

// restarts tells when a server may have had to refuse requests because its disk could have been old.
type restarts []restart

func (r restarts) mayBeUnconfirmed(server string, start, end Time) bool {
	return slices.ContainsFunc(r, func(other restart) bool { return other.server == server && other.start <= end && start < other.end })
}

func (r restarts) mayRefuseReads(gateway string, start, end Time) bool {
	return slices.ContainsFunc(r, func(other restart) bool {
		return other.server == gateway && other.start <= end && start < min(other.end, other.peerConfirmation)
	})
}

// findPeerConfirmation returns the time by which the peers have had three recovery times to confirm the disk of a gateway that the
// fault restarted, or maxTime. They refuse a disk that lacks a tombstone or an epoch. times are the candidates for that period's start.
func (t *timeline) findPeerConfirmation(fault Fault, gateway string, times []Time) Time {
	if faultEffects[fault.Kind]&altersDisk != 0 {
		return maxTime
	}
	for _, at := range times {
		end := at + 3*t.recoveryTime
		isObstacle := func(f *Fault) bool {
			return f.affects(gateway) || f.affectsAny(t.isPeer) || slices.Contains(f.Others, gateway)
		}
		if at >= fault.End && !t.hasMatchingFault(anyOutage, at+1, end, isObstacle) &&
			!t.hasMatchingFault(altersDisk, fault.Start, end, func(f *Fault) bool { return f.Kind == faultRestore }) {
			if t.mayHaveNewPeerProcesses(fault, end) {
				break
			}
			return end
		}
	}
	return maxTime
}

// mayHaveNewPeerProcesses reports whether half of a gateway's peers can have restarted between its last confirmed run before
// the fault and end. Only the processes that its disk lists confirm it.
func (t *timeline) mayHaveNewPeerProcesses(fault Fault, end Time) bool {
	start := fault.Start - t.recoveryTime
	for _, earlier := range slices.Backward(t.faults) {
		if earlier.Start < start && start <= earlier.End+t.recoveryTime && earlier.affectsAny(t.isServer) {
			start = earlier.Start - t.recoveryTime
		}
	}
	restartCount := 0
	for peer := range t.peers {
		if t.hasMatchingFault(restartsProcess, start, end, func(f *Fault) bool { return f.affects(peer) && !f.failsOnlyWrites() }) {
			restartCount++
		}
	}
	// Each peer is linked to two gateways.
	return 2*restartCount*len(t.gateways) >= len(t.peers)*min(2, len(t.gateways))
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
			if faultEffects[fault.Kind]&restartsProcess != 0 && fault.affects(server) && (!fault.failsOnlyWrites() || t.isCoordinator(server)) {
				periods = append(periods, restart{interval{fault.Start, maxTime}, server, fault.End, t.findPeerConfirmation(fault, server, times)})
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
