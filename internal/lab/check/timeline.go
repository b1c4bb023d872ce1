package check

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The kinds of faults.
const (
	faultKill         = "kill"
	faultPause        = "pause"
	faultPartition    = "partition"
	faultOneWay       = "one-way-partition"
	faultLinkStall    = "link-stall"
	faultPowerLoss    = "power-loss"
	faultEmptyDisk    = "empty-disk"
	faultOldDisk      = "old-disk"
	faultClonedDisk   = "cloned-disk"
	faultFullDisk     = "full-disk"
	faultFullPeer     = "full-peer"
	faultReadErrors   = "read-errors"
	faultWriteErrors  = "write-errors"
	faultStalledDisk  = "stalled-disk"
	faultBitRot       = "bit-rot"
	faultCacheDamage  = "cache-damage"
	faultClockSkew    = "clock-skew"
	faultMachineStall = "machine-stall"
	faultRestore      = "restore"
	faultMembership   = "membership"
	// faultCrash is an exit that no fault caused.
	faultCrash = "crash"
)

// effect is a set of consequences that a fault may have.
type effect uint8

const (
	stopsService effect = 1 << iota
	cutsLinks
	dropsUnsynced
	// altersDisk may destroy synced copies, or bring removed ones back.
	altersDisk
	restartsProcess
	// refusesWrites leaves a peer online and its copies readable.
	refusesWrites
	endsProcess = stopsService | restartsProcess
	anyOutage   = stopsService | cutsLinks
)

var faultEffects = map[string]effect{
	faultKill: endsProcess, faultCrash: endsProcess, faultMembership: endsProcess | altersDisk, faultPause: stopsService, faultMachineStall: stopsService,
	faultPartition: cutsLinks, faultOneWay: cutsLinks, faultLinkStall: cutsLinks,
	faultFullDisk: endsProcess, faultWriteErrors: endsProcess, faultStalledDisk: stopsService,
	faultFullPeer: refusesWrites, faultReadErrors: endsProcess,
	faultPowerLoss: endsProcess | dropsUnsynced,
	faultEmptyDisk: endsProcess | altersDisk, faultOldDisk: endsProcess | altersDisk, faultRestore: endsProcess | altersDisk, faultClonedDisk: stopsService | altersDisk,
	faultBitRot: altersDisk, faultClockSkew: 0, faultCacheDamage: 0,
}

func listSortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

type interval struct{ start, end Time }

func (i interval) overlaps(start, end Time) bool { return i.start <= end && start <= i.end }

func (f *Fault) affects(node string) bool { return len(f.Nodes) == 0 || slices.Contains(f.Nodes, node) }

func (f *Fault) affectsAny(isSelected func(string) bool) bool {
	return len(f.Nodes) == 0 || slices.ContainsFunc(f.Nodes, isSelected)
}

// failsOnlyWrites reports whether the fault leaves the disk readable. Only a coordinator may exit because of such a fault.
func (f *Fault) failsOnlyWrites() bool { return f.Kind == faultFullDisk || f.Kind == faultWriteErrors }

func isAnyNode(string) bool { return true }

// separates reports whether a partition has the two nodes on different sides.
func (f *Fault) separates(a, b string) bool {
	isOther := func(node string) bool {
		return slices.Contains(f.Others, node) || len(f.Others) == 0 && !slices.Contains(f.Nodes, node)
	}
	return len(f.Nodes) == 0 || f.affects(a) && isOther(b) || f.affects(b) && isOther(a)
}

// timeline answers questions about faults.
type timeline struct {
	faults   []Fault
	gateways []string
	peers    map[string]Peer
	// quorum is the number of coordinators that a commit needs.
	quorum int
	// sites is Settings.Sites.
	sites map[string]string
	// recoveryTime is how long after a fault's end its nodes may still be reconnecting.
	recoveryTime time.Duration
}

// hasMatchingFault reports whether a fault with one of the effects overlaps the interval and satisfies isRelevant.
func (t *timeline) hasMatchingFault(effects effect, start, end Time, isRelevant func(*Fault) bool) bool {
	for index := range t.faults {
		fault := &t.faults[index]
		if fault.Start <= end && start <= fault.End && faultEffects[fault.Kind]&effects != 0 && isRelevant(fault) {
			return true
		}
	}
	return false
}

func (t *timeline) hasFault(node string, effects effect, start, end Time) bool {
	return t.hasMatchingFault(effects, start, end, func(f *Fault) bool { return f.affects(node) })
}

func (t *timeline) isPeer(node string) bool {
	_, ok := t.peers[node]
	return ok
}

func (t *timeline) isServer(node string) bool { return !t.isPeer(node) }

func (t *timeline) isCoordinator(node string) bool {
	return !t.isPeer(node) && !t.isGateway(node)
}

// mayLookOffline reports whether a fault can make the peer offline for a shard's leader that can commit. A partition does
// so to the peers outside its nodes if those include a peer, a gateway and a quorum, unless the leader must recognize it.
// A fault of servers alone cannot.
func (t *timeline) mayLookOffline(peer string, f *Fault) bool {
	effects := faultEffects[f.Kind]
	var peerCount, gatewayCount, coordinatorCount int
	for _, node := range f.Nodes {
		switch {
		case t.isPeer(node):
			peerCount++
		case t.isCoordinator(node):
			coordinatorCount++
		default:
			gatewayCount++
		}
	}
	isSplit := effects&cutsLinks != 0 && peerCount > 0 && gatewayCount > 0 && coordinatorCount >= t.quorum && !f.isRecognized
	return effects&anyOutage != 0 && (f.affects(peer) || isSplit)
}

// markRecognizedPartitions marks those whose other side a leader must take for unknown, as
// internal/policy/README.md describes. Any other fault at that time may change what the leader sees.
func (t *timeline) markRecognizedPartitions() {
	const minPeerCount, maxDuration = 8, 10 * time.Minute
	for index := range t.faults {
		f := &t.faults[index]
		peerCount := len(slices.DeleteFunc(listSortedKeys(t.peers), f.affects))
		f.isRecognized = f.Kind == faultPartition && len(f.Others) == 0 && peerCount >= max(minPeerCount, len(t.peers)/4) &&
			slices.ContainsFunc(t.gateways, func(gateway string) bool { return !f.affects(gateway) }) && f.End-f.Start+t.recoveryTime < maxDuration &&
			!t.hasMatchingFault(anyOutage, f.Start-t.recoveryTime, f.End+t.recoveryTime, func(other *Fault) bool { return other != f })
	}
}

// wasImpaired reports whether a node that satisfies isSelected had a fault, or was recovering from one.
func (t *timeline) wasImpaired(isSelected func(string) bool, start, end Time) bool {
	return t.hasMatchingFault(anyOutage|altersDisk|refusesWrites, start-t.recoveryTime, end, func(f *Fault) bool { return f.affectsAny(isSelected) })
}

func (t *timeline) isFaultFree(start, end Time) bool {
	return !t.wasImpaired(isAnyNode, start, end)
}

// mayStopReads reports whether a fault can have kept a peer or a gateway from serving reads, which need no writable disk.
func (t *timeline) mayStopReads(node string, start, end Time) bool {
	return t.hasMatchingFault(stopsService, start, end, func(f *Fault) bool { return f.affects(node) && !f.failsOnlyWrites() })
}

// isReachable reports whether the gateway certainly had a route to the peer throughout. A peer is linked to two
// gateways, so it has a route while at most one gateway is unusable.
func (t *timeline) isReachable(gateway, peer string, start, end Time) bool {
	start -= t.recoveryTime
	if t.mayStopReads(gateway, start, end) || t.mayStopReads(peer, start, end) {
		return false
	}
	unusableCount := 0
	for _, relay := range t.gateways {
		isCut := func(f *Fault) bool { return f.separates(relay, peer) || f.separates(relay, gateway) }
		if t.mayStopReads(relay, start, end) || t.hasMatchingFault(cutsLinks, start, end, isCut) {
			unusableCount++
		}
	}
	return unusableCount < min(2, len(t.gateways))
}

// wasDown reports whether the node certainly could not answer throughout.
func (t *timeline) wasDown(node string, start, end Time) bool {
	return t.hasMatchingFault(stopsService, start, end, func(f *Fault) bool {
		return (f.Kind == faultKill || f.Kind == faultPause) && f.affects(node) && f.Injected <= start && end <= f.Healing
	})
}

// findRecoveryEnd returns the first time from start on at which no node that satisfies isAwaited is impaired.
func (t *timeline) findRecoveryEnd(start Time, isAwaited func(string) bool) Time {
	end := start
	for _, fault := range t.faults {
		if fault.Start <= end && fault.affectsAny(isAwaited) {
			end = max(end, fault.End+t.recoveryTime)
		}
	}
	return end
}

// listExpiries returns the periods in which the peer may have been expired or rejoining. Such a period lasts until the peer
// and the nodes that satisfy isAwaited have recovered. Outages of servers never start one.
func (t *timeline) listExpiries(peer string, departureTimeout time.Duration, isAwaited func(string) bool) []interval {
	var outages, expiries []interval
	for _, fault := range t.faults {
		if !t.mayLookOffline(peer, &fault) {
			continue
		}
		if last := len(outages) - 1; last >= 0 && fault.Start <= outages[last].end {
			outages[last].end = max(outages[last].end, fault.End+t.recoveryTime)
		} else {
			outages = append(outages, interval{fault.Start, fault.End + t.recoveryTime})
		}
	}
	for _, outage := range outages {
		if outage.end-outage.start < departureTimeout {
			continue
		}
		outage.end = t.findRecoveryEnd(outage.end, isAwaited)
		// The departure dates from the peer's last heartbeat, which precedes the fault.
		expiries = append(expiries, interval{outage.start + departureTimeout - min(departureTimeout/4, time.Minute), outage.end})
	}
	return expiries
}
