package check

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The targets of scenarios that are sequences of faults. Each reaches a state that independent faults rarely do, and
// leaves the recovery time between its steps, so that the rules apply in that state.
const (
	targetPeerLink        = "peer-link"
	targetGatewayLink     = "gateway-link"
	targetAfterPartition  = "after-partition"
	targetRejoin          = "rejoin"
	targetLateRejoin      = "late-rejoin"
	targetSoleRejoin      = "sole-rejoin"
	targetMinority        = "minority"
	targetBeforeDeparture = "before-departure"
)

// minLinkStall outlasts the time for which a gateway waits for a silent holder.
const minLinkStall = 4 * time.Second

// planSequence returns nil if the scenario is a single fault.
func (t *testbed) planSequence(random *rand.Rand, selected scenario) []injection {
	switch selected.target {
	case targetPeerLink, targetGatewayLink, targetAfterPartition:
		return t.planLinkFault(random, selected)
	case targetRejoin:
		return t.planRejoin(random, selected.kind)
	case targetLateRejoin:
		return t.planLateRejoin(random, selected.kind)
	case targetSoleRejoin:
		return t.planSoleRejoin(random)
	case targetMinority:
		return t.planMinorityFault(random, selected.kind)
	case targetBeforeDeparture:
		return t.planDepartureBesideFullPeers(random)
	}
	return nil
}

func newInjection(random *rand.Rand, fault Fault, delay, duration time.Duration) injection {
	return injection{Fault: fault, delay: delay, duration: duration, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
}

// planLinkFault blocks one gateway's links to some peers or to one other gateway. Two thirds of the peers are down
// meanwhile, so many files have one holder, and that has one route.
func (t *testbed) planLinkFault(random *rand.Rand, selected scenario) (sequence []injection) {
	peers, gateways := drawNodes(random, t.peers, len(t.peers)), []string{t.gateways[uncachedGatewayIndex], t.gateways[0]}
	if random.IntN(3) == 0 {
		// The gateway without a cache sends the most reads to peers. Here the fault hits its relay instead.
		slices.Reverse(gateways)
	}
	running, stopped := peers[:len(peers)/3], peers[len(peers)/3:]
	fault := Fault{Kind: selected.kind, Nodes: gateways[:1], Others: running[random.IntN(3):]}
	if selected.target == targetGatewayLink || selected.target == targetAfterPartition && random.IntN(3) == 0 {
		fault.Others = gateways[1:]
	}
	// The longer faults last until the heartbeats have timed out.
	duration := drawDuration(random, minLinkStall, max(maxFaultDuration, 4*t.heartbeatInterval))
	faultStart, checkStart := t.getRecoveryDelay(), t.getRecoveryDelay()
	if selected.target == targetAfterPartition {
		site := Fault{Kind: faultPartition, Nodes: slices.Concat(gateways[:1], stopped[:len(running)])}
		sequence = append(sequence, newInjection(random, site, 0, drawDuration(random, time.Second, maxFaultDuration)))
		faultStart, checkStart = 0, checkStart+sequence[0].duration
	}
	return append(sequence,
		newInjection(random, fault, faultStart, checkStart-faultStart+duration),
		newInjection(random, Fault{Kind: faultKill, Nodes: stopped}, checkStart, duration))
}

// selectExpiringPeers returns the peers of all but two churn groups, and the other peers.
func (t *testbed) selectExpiringPeers(random *rand.Rand) (expiring, remaining []string) {
	expiring = t.selectNodes(random, targetMostGroups)
	return expiring, excludeNodes(t.peers, expiring)
}

// getExpiryDelay returns a time after which a stopped peer is expired, unless the departure timeout exceeds maxFaultDuration.
func (t *testbed) getExpiryDelay() time.Duration {
	return min(t.DepartureTimeout, maxFaultDuration) + time.Second
}

// planRejoin stops all but two churn groups until repair has given their slots to those two. The returning holders then
// have no slot, but some files need their group. Short outages of the other peers start repairs and completions beside them.
func (t *testbed) planRejoin(random *rand.Rand, kind string) (sequence []injection) {
	expiring, remaining := t.selectExpiringPeers(random)
	elapsed := t.getExpiryDelay()
	stopEachRemainingPeer := func() {
		for _, peer := range drawNodes(random, remaining, min(len(remaining), 4)) {
			duration := drawDuration(random, time.Second, 3*time.Second)
			sequence = append(sequence, newInjection(random, Fault{Kind: faultKill, Nodes: []string{peer}}, elapsed, duration))
			elapsed += duration
		}
	}
	stopEachRemainingPeer()
	sequence = append(sequence, newInjection(random, Fault{Kind: kind, Nodes: expiring}, 0, elapsed))
	elapsed += t.getRecoveryDelay() + repairLatency
	stopEachRemainingPeer()
	return sequence
}

// planLateRejoin stops all but two churn groups, and restarts half of those peers early. Repeated uploads give them the
// other half's slots, for single files, so a volume's other files still need its late holder. A final outage of the two
// groups puts those files below the floor while they are at the limit and a slot lacks them.
func (t *testbed) planLateRejoin(random *rand.Rand, kind string) []injection {
	const stepDuration = 4 * time.Second
	expiring, remaining := t.selectExpiringPeers(random)
	expiring = drawNodes(random, expiring, len(expiring))
	lateReturn := t.getExpiryDelay() + stepDuration
	return []injection{
		newInjection(random, Fault{Kind: kind, Nodes: expiring[:len(expiring)/2]}, 0, t.getExpiryDelay()),
		newInjection(random, Fault{Kind: kind, Nodes: expiring[len(expiring)/2:]}, 0, lateReturn),
		newInjection(random, Fault{Kind: faultKill, Nodes: remaining}, lateReturn+t.getRecoveryDelay()+repairLatency, stepDuration),
	}
}

// planSoleRejoin stops a third of the peers until repair has replaced them, and half of all peers just before they return.
// Until those expire too, some files over the limit have one reachable copy, and others have several.
func (t *testbed) planSoleRejoin(random *rand.Rand) []injection {
	peers, timeout := drawNodes(random, t.peers, len(t.peers)), t.DepartureTimeout
	if timeout > observableDepartureTimeout {
		timeout = time.Second
	}
	return []injection{
		newInjection(random, Fault{Kind: faultKill, Nodes: peers[:len(peers)/3]}, 0, timeout+repairLatency+time.Second),
		newInjection(random, Fault{Kind: faultKill, Nodes: peers[len(peers)/2:]}, timeout+repairLatency, timeout*3/4),
	}
}

// planDepartureBesideFullPeers fills half of the peers, so that uploads leave them empty slots, and then stops one or two
// others for as long as a repair may take.
func (t *testbed) planDepartureBesideFullPeers(random *rand.Rand) []injection {
	peers := drawNodes(random, t.peers, len(t.peers))
	departureDelay, absence := t.getRecoveryDelay(), t.getLongAbsence()
	return []injection{
		newInjection(random, Fault{Kind: faultFullPeer, Nodes: peers[len(peers)/2:]}, 0, departureDelay+absence),
		newInjection(random, Fault{Kind: faultKill, Nodes: peers[:1+random.IntN(2)]}, departureDelay, absence),
	}
}

// planMinorityFault hits one log store and, unless it is the only coordinator, a shard's leader, until the availability rule has applied.
func (t *testbed) planMinorityFault(random *rand.Rand, kind string) []injection {
	nodes := t.selectNodes(random, targetGateway)
	if t.Quorum > 1 {
		nodes = slices.Concat(nodes, t.selectNodes(random, targetLeader))
	}
	return []injection{newInjection(random, Fault{Kind: kind, Nodes: nodes}, t.getSettlingDelay(), 2*t.getRecoveryDelay())}
}

// getSettlingDelay returns a time without faults after which no earlier one can explain a cold start.
func (t *testbed) getSettlingDelay() time.Duration { return 2 * t.getRecoveryDelay() }

// getLongAbsence returns the length of a fault at whose end repair-progress applies, unless the recovery time is raised.
func (t *testbed) getLongAbsence() time.Duration {
	return t.getExpiryDelay() + t.getRecoveryDelay() + getRepairTime(min(t.options.RecoveryTime, DefaultRecoveryTime))
}
