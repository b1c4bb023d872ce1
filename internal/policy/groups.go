package policy

import (
	"fmt"
	"math"
	"math/cmplx"
	"strings"
)

const (
	unknownZone int32 = 0

	// minLearnedGroupCount is the number of groups below which learning combines none. It is one more than uploads
	// need, so that they continue while one group is offline.
	minLearnedGroupCount = RequiredGroupCount + 1

	// A zone is inferred from at least minInferenceHours of history whose daily amplitude, as a probability, is at
	// least minDailyAmplitude.
	minInferenceHours = 72
	minDailyAmplitude = 0.15
	// inferredZoneCount zones of equal width, with IDs from 1, hold the peers that match no declared zone.
	inferredZoneCount = 4
	// A peer joins a zone whose daily peak is within joinZoneHours of its own, and stays until they differ by
	// leaveZoneHours.
	joinZoneHours  = 3
	leaveZoneHours = 5
)

// peerLabels are a peer's indexes into the labelTable.
type peerLabels struct {
	// zone is declared if hasDeclaredZone is set, else inferred or unknownZone.
	zone            int32
	hasDeclaredZone bool
	network         int32
	// group is the label group: the combination of zone and network, before merging.
	group int32
}

// labelTable assigns IDs to zones, networks and their combinations, in order of first use.
type labelTable struct {
	zoneByMinutes map[int]int32
	zoneNames     []string
	networkByName map[string]int32
	// networkNames start with "/" for a declared network and "#" for a peer's own, so they cannot collide.
	networkNames  []string
	groupByLabels map[[2]int32]int32
	groups        []labelGroup
}

type labelGroup struct {
	zone, network int32
	// representative is the group whose factors this group's peers have: itself, unless it was merged.
	representative int32
}

func newLabelTable() labelTable {
	table := labelTable{
		zoneByMinutes: map[int]int32{},
		zoneNames:     []string{"unknown"},
		networkByName: map[string]int32{},
		groupByLabels: map[[2]int32]int32{},
	}
	for index := range inferredZoneCount {
		table.zoneNames = append(table.zoneNames, fmt.Sprintf("peak-%02dh", index*slotCount/inferredZoneCount))
	}
	return table
}

func (t *labelTable) applySpec(labels *peerLabels, index PeerIndex, spec PeerSpec) {
	if spec.HasTimeZone {
		labels.zone = t.internZone(spec.TimeZoneMinutes)
	} else if labels.hasDeclaredZone {
		labels.zone = unknownZone
	}
	labels.hasDeclaredZone = spec.HasTimeZone
	name := "/" + strings.ToLower(strings.TrimSpace(spec.Network))
	if name == "/" {
		name = fmt.Sprintf("#%d", index)
	}
	network, exists := t.networkByName[name]
	if !exists {
		network = int32(len(t.networkNames))
		t.networkByName[name], t.networkNames = network, append(t.networkNames, name)
	}
	labels.network, labels.group = network, t.internGroup(labels.zone, network)
}

func (t *labelTable) internZone(minutes int) int32 {
	minutes %= 24 * 60
	zone, exists := t.zoneByMinutes[minutes]
	if !exists {
		sign, magnitude := '+', minutes
		if minutes < 0 {
			sign, magnitude = '-', -minutes
		}
		zone = int32(len(t.zoneNames))
		t.zoneByMinutes[minutes] = zone
		t.zoneNames = append(t.zoneNames, fmt.Sprintf("UTC%c%02d:%02d", sign, magnitude/60, magnitude%60))
	}
	return zone
}

func (t *labelTable) internGroup(zone, network int32) int32 {
	group, exists := t.groupByLabels[[2]int32{zone, network}]
	if !exists {
		group = int32(len(t.groups))
		t.groupByLabels[[2]int32{zone, network}] = group
		t.groups = append(t.groups, labelGroup{zone: zone, network: network, representative: group})
	}
	return group
}

func (t *labelTable) getFactors(group int32) Factors {
	representative := t.groups[group].representative
	return Factors{Group: representative, Zone: t.groups[representative].zone, Network: t.groups[representative].network}
}

func (t *labelTable) formatGroupName(factors Factors) string {
	return t.zoneNames[factors.Zone] + t.networkNames[factors.Network]
}

// learnGroups recomputes every peer's factors from its declaration and the history. It runs once a day.
func (p *Population) learnGroups() {
	zones := p.inferZones()
	var inferredGroups, declaredGroups distinctCounter
	for index := range p.peers {
		if labels := &p.peers[index].labels; p.statuses[index].isMember {
			inferredGroups.add(p.labels.internGroup(zones[index], labels.network), 1)
			declaredGroups.add(p.labels.internGroup(labels.getDeclaredZone(), labels.network), 1)
		}
	}
	isInferenceSafe := inferredGroups.distinctCount >= min(declaredGroups.distinctCount, minLearnedGroupCount)
	for index := range p.peers {
		labels := &p.peers[index].labels
		if !isInferenceSafe {
			zones[index] = labels.getDeclaredZone()
		}
		if zones[index] != labels.zone {
			p.removeFromTotals(PeerIndex(index))
			labels.zone, labels.group = zones[index], p.labels.internGroup(zones[index], labels.network)
			p.addToTotals(PeerIndex(index))
		}
	}
	p.mergeGroups()
	for index := range p.peers {
		if factors := p.labels.getFactors(p.peers[index].labels.group); factors != p.profiles[index].factors {
			p.removeFromTotals(PeerIndex(index))
			p.profiles[index].factors = factors
			p.addToTotals(PeerIndex(index))
		}
	}
}

func (l *peerLabels) getDeclaredZone() int32 {
	if l.hasDeclaredZone {
		return l.zone
	}
	return unknownZone
}

// inferZones returns each peer's zone. A peer without a declared zone joins the declared zone whose members peak
// at the nearest time of day, so that one real zone is not counted twice, or else a coarse zone named by its peak.
func (p *Population) inferZones() []int32 {
	zoneCycles := make([]complex128, len(p.labels.zoneNames))
	for index := range inferredZoneCount {
		zoneCycles[1+index] = cmplx.Rect(1, 2*math.Pi*float64(index)/inferredZoneCount)
	}
	for index := range p.peers {
		if peer := &p.peers[index]; peer.labels.hasDeclaredZone && p.statuses[index].isMember {
			zoneCycles[peer.labels.zone] += peer.computeDailyCycle()
		}
	}
	zones := make([]int32, len(p.peers))
	for index := range p.peers {
		peer := &p.peers[index]
		zones[index] = peer.labels.zone
		if peer.labels.hasDeclaredZone {
			continue
		}
		cycle := peer.computeDailyCycle()
		if cycle == 0 || computePeakDistance(cycle, zoneCycles[peer.labels.zone]) < leaveZoneHours {
			continue
		}
		const firstDeclaredZone = 1 + inferredZoneCount
		if zone, hours := findNearestPeak(cycle, zoneCycles[firstDeclaredZone:]); hours <= joinZoneHours {
			zones[index] = firstDeclaredZone + zone
		} else {
			zone, _ = findNearestPeak(cycle, zoneCycles[1:firstDeclaredZone])
			zones[index] = 1 + zone
		}
	}
	return zones
}

var slotPhasors = func() (phasors [slotCount]complex128) {
	for slot := range phasors {
		phasors[slot] = cmplx.Rect(1, 2*math.Pi*(float64(slot)+0.5)/slotCount)
	}
	return phasors
}()

// computeDailyCycle returns the 24-hour Fourier component of the peer's online fraction, whose phase is the time of
// its daily peak, or 0 if the history is too short or too flat.
func (r *peerRecord) computeDailyCycle() (cycle complex128) {
	if r.forecast.observedHours < minInferenceHours {
		return 0
	}
	for slot, observedHours := range r.history.observedHours {
		if observedHours == 0 {
			return 0
		}
		cycle += slotPhasors[slot] * complex(float64(r.history.onlineHours[slot]/observedHours)*2/slotCount, 0)
	}
	if cmplx.Abs(cycle) < minDailyAmplitude {
		return 0
	}
	return cycle
}

// computePeakDistance returns the hours between two cycles' peaks, or infinity if other has no peak.
func computePeakDistance(cycle, other complex128) float64 {
	if other == 0 {
		return math.Inf(1)
	}
	return math.Abs(cmplx.Phase(cycle*cmplx.Conj(other))) * 12 / math.Pi
}

func findNearestPeak(cycle complex128, others []complex128) (nearest int32, nearestHours float64) {
	nearestHours = math.Inf(1)
	for index, other := range others {
		if hours := computePeakDistance(cycle, other); hours < nearestHours {
			nearest, nearestHours = int32(index), hours
		}
	}
	return nearest, nearestHours
}
