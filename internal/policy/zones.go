package policy

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
)

const (
	// A daily cycle needs minInferenceHours of history. Its amplitude, as a probability, must exceed noiseAmplitude
	// over the square root of the observed peer-days, which irregular sessions rarely reach by chance.
	minInferenceHours = 72
	noiseAmplitude    = 1.2
	// A network of minNetworkPeers averages out its peers' habits, so its peak locates it to within networkPeakHours.
	minNetworkPeers  = 30
	networkPeakHours = 3
	// minZoneVoteCount is the number of a network's peers that must agree on a zone to overrule a declaration.
	minZoneVoteCount = 10
	// Office and evening users of one zone peak up to 8 hours from its mean. One peer therefore leaves the default zone
	// only at a distance of leavePeakHours, and returns below rejoinPeakHours.
	leavePeakHours  = 10
	rejoinPeakHours = 8
	// Placement favors a second zone if one exists. Inference therefore creates none unless minOtherZoneShare of the
	// members are outside the largest zone.
	minOtherZoneShare = 0.15
)

// dailyCycle sums the 24-hour Fourier components of peers' presence, each weighted by its observed days.
type dailyCycle struct {
	// sum has the time of the daily peak as its phase.
	sum       complex128
	days      float64
	peerCount int
}

func (c *dailyCycle) add(other dailyCycle) {
	c.sum, c.days, c.peerCount = c.sum+other.sum, c.days+other.days, c.peerCount+other.peerCount
}

func (c dailyCycle) hasPeak() bool { return cmplx.Abs(c.sum) > noiseAmplitude*math.Sqrt(c.days) }

// getPeakDistance returns the hours between two cycles' peaks.
func (c dailyCycle) getPeakDistance(other dailyCycle) float64 {
	return math.Abs(cmplx.Phase(c.sum*cmplx.Conj(other.sum))) * 12 / math.Pi
}

var slotPhasors = func() (phasors [slotCount]complex128) {
	for slot := range phasors {
		phasors[slot] = cmplx.Rect(1, 2*math.Pi*(float64(slot)+0.5)/slotCount)
	}
	return phasors
}()

func (r *peerRecord) computeDailyCycle() dailyCycle {
	if r.forecast.observedHours < minInferenceHours || slices.Contains(r.history.observedHours[:], 0) {
		return dailyCycle{peerCount: 1}
	}
	cycle := dailyCycle{days: float64(r.forecast.observedHours) / 24, peerCount: 1}
	for slot, observedHours := range r.history.observedHours {
		cycle.sum += slotPhasors[slot] * complex(float64(r.history.onlineHours[slot]/observedHours)*cycle.days*2/slotCount, 0)
	}
	return cycle
}

// zoneInference is the state of one run of inferZones.
type zoneInference struct {
	*Population
	// zones and cycles are indexed by PeerIndex. The cycle of a peer that is no member is empty.
	zones  []int32
	cycles []dailyCycle
	// zoneCycles sums the cycles of the peers that have been assigned to each zone.
	zoneCycles []dailyCycle
}

// inferZones returns each peer's zone: in order of preference, the one that an outage has shown, the declared one, that
// of its network, and the default zone. A peer's own daily pattern mostly shows its habits, so it rarely decides.
func (p *Population) inferZones() []int32 {
	z := zoneInference{Population: p, zones: make([]int32, len(p.peers)), cycles: make([]dailyCycle, len(p.peers))}
	for index := range p.peers {
		if p.statuses[index].isMember {
			z.cycles[index] = p.peers[index].computeDailyCycle()
		}
		z.zones[index] = p.peers[index].labels.getKnownZone()
	}
	networks := z.countVotes()
	for index, zone := range z.zones {
		// A peer that declared the wrong network has probably declared the wrong zone too.
		labels := &p.peers[index].labels
		if network := &networks[labels.getNetwork()]; labels.getNetwork() != labels.declaredNetwork && labels.learnedZone.label == noLabel &&
			p.labels.isDeclaredNetwork(labels.declaredNetwork) && network.isInOneZone() {
			zone = network.zone
		}
		z.assign(index, zone)
	}
	z.assignByNetwork(networks)
	z.assignRemainingPeers()
	z.removeRareZones()
	return z.zones
}

func (z *zoneInference) assign(index int, zone int32) {
	if z.zones[index] = zone; zone != noLabel {
		z.zoneCycles = extendSlice(z.zoneCycles, int(zone)+1)
		z.zoneCycles[zone].add(z.cycles[index])
	}
}

// networkState holds a network's most common zone, with its votes and those for all zones.
type networkState struct {
	cycle                           dailyCycle
	zone, voteCount, totalVoteCount int32
}

func (n *networkState) isInOneZone() bool {
	return n.voteCount >= minZoneVoteCount && float64(n.voteCount) >= dominantShare*float64(n.totalVoteCount)
}

func (z *zoneInference) countVotes() []networkState {
	networks, voteCounts := make([]networkState, len(z.labels.networkNames)), map[[2]int32]int32{}
	for index, zone := range z.zones {
		id := z.peers[index].labels.getNetwork()
		network := &networks[id]
		if network.cycle.add(z.cycles[index]); zone != noLabel {
			key := [2]int32{id, zone}
			network.totalVoteCount++
			if voteCounts[key]++; voteCounts[key] > network.voteCount {
				network.zone, network.voteCount = zone, voteCounts[key]
			}
		}
	}
	return networks
}

// assignByNetwork gives each peer without a zone the most common zone of its network. A large network in which no peer
// has a zone joins the zone that peaks when it does.
func (z *zoneInference) assignByNetwork(networks []networkState) {
	var unassigned []*networkState
	for id := range networks {
		if network := &networks[id]; network.voteCount == 0 {
			if network.zone = noLabel; network.cycle.peerCount >= minNetworkPeers && network.cycle.hasPeak() {
				unassigned = append(unassigned, network)
			}
		}
	}
	slices.SortStableFunc(unassigned, func(a, b *networkState) int { return cmp.Compare(b.cycle.peerCount, a.cycle.peerCount) })
	references := slices.Clone(z.zoneCycles)
	for _, network := range unassigned {
		network.zone = z.findZoneByPeak(network.cycle, references, networkPeakHours)
		references = extendSlice(references, int(network.zone)+1)
		references[network.zone].add(network.cycle)
	}
	for index, zone := range z.zones {
		labels := &z.peers[index].labels
		if networkZone := networks[labels.getNetwork()].zone; zone == noLabel && networkZone != labels.excludedZone.label {
			z.assign(index, networkZone)
		}
	}
}

// findZoneByPeak returns the largest zone that peaks within maxHours of cycle, or else a zone named by its peak.
func (z *zoneInference) findZoneByPeak(cycle dailyCycle, references []dailyCycle, maxHours float64) int32 {
	best := noLabel
	for zone, reference := range references {
		if reference.hasPeak() && cycle.getPeakDistance(reference) <= maxHours && (best == noLabel || reference.peerCount > references[best].peerCount) {
			best = int32(zone)
		}
	}
	if best == noLabel {
		return z.internPeakZone(cycle)
	}
	return best
}

func (z *zoneInference) internPeakZone(cycle dailyCycle) int32 {
	return z.labels.internZone(fmt.Sprintf("peak-%02dh", int(math.Round(24+cmplx.Phase(cycle.sum)*12/math.Pi))%24))
}

func (z *zoneInference) findLargestZone() (largest int32, assignedCount int) {
	z.zoneCycles = extendSlice(z.zoneCycles, 1)
	for zone, cycle := range z.zoneCycles {
		if assignedCount += cycle.peerCount; cycle.peerCount > z.zoneCycles[largest].peerCount {
			largest = int32(zone)
		}
	}
	return largest, assignedCount
}

// assignRemainingPeers puts the peers without a zone into the largest one, where they most probably are. Were they a
// zone of their own, placement would prefer them as if no outage could affect them. That applies unless they are the
// large majority, or their own pattern is clearly that of a distant zone.
func (z *zoneInference) assignRemainingPeers() {
	var remaining dailyCycle
	for index, zone := range z.zones {
		if zone == noLabel {
			remaining.add(z.cycles[index])
		}
	}
	defaultZone, assignedCount := z.findLargestZone()
	reference := z.zoneCycles[defaultZone]
	if float64(assignedCount) < minOtherZoneShare*float64(assignedCount+remaining.peerCount) {
		defaultZone, reference = unknownZone, remaining
	}
	z.labels.defaultZone = defaultZone
	references, oppositeZone := slices.Clone(z.zoneCycles), noLabel
	for index, zone := range z.zones {
		if zone != noLabel {
			continue
		}
		minHours, cycle := float64(leavePeakHours), z.cycles[index]
		if current := z.profiles[index].factors.Zone; current != defaultZone && current != unknownZone {
			minHours = rejoinPeakHours
		}
		switch {
		case cycle.hasPeak() && reference.hasPeak() && cycle.getPeakDistance(reference) >= minHours:
			if oppositeZone == noLabel {
				oppositeZone = z.findZoneByPeak(dailyCycle{sum: -reference.sum}, references, networkPeakHours)
			}
			z.assign(index, oppositeZone)
		case z.peers[index].labels.excludedZone.label == defaultZone:
			z.assign(index, unknownZone)
		default:
			z.assign(index, defaultZone)
		}
	}
}

// removeRareZones moves the peers of undeclared zones into the largest zone if few members are outside it.
func (z *zoneInference) removeRareZones() {
	largest, memberCount := z.findLargestZone()
	if float64(memberCount-z.zoneCycles[largest].peerCount) >= minOtherZoneShare*float64(memberCount) {
		return
	}
	z.labels.defaultZone = largest
	for index := range z.zones {
		if z.peers[index].labels.declaredZone == noLabel {
			z.zones[index] = largest
		}
	}
}
