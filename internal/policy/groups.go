package policy

import (
	"fmt"
	"strings"
	"time"
)

const (
	unknownZone int32 = 0
	noLabel     int32 = -1

	// minLearnedGroupCount is the number of groups below which learning combines none. It is one more than uploads
	// need, so that they continue while one group is offline.
	minLearnedGroupCount = RequiredGroupCount + 1
	// evidenceLifetime is the time after which a learned label lapses, unless another outage confirms it. It covers
	// an outage that recurs once a year.
	evidenceLifetime = 400 * day

	// Prefixes keep the names of declared, undeclared and learned networks distinct.
	declaredNetworkPrefix = "/"
	ownNetworkPrefix      = "#"
	learnedNetworkPrefix  = "~"
	declaredZonePrefix    = "UTC"
)

// learnedLabel is a zone or network that an outage has shown, with the time of that evidence.
type learnedLabel struct {
	label int32
	time  time.Duration
}

var noLearnedLabel = learnedLabel{label: noLabel}

// remove keeps the time of a label's removal, so that a merge of earlier evidence does not restore the label.
func (l *learnedLabel) remove(now time.Duration) {
	if l.label != noLabel {
		*l = learnedLabel{noLabel, now}
	}
}

// peerLabels are a peer's indexes into the labelTable. Those that a peer lacks are noLabel.
type peerLabels struct {
	// group is the peer's own combination of zone and network. That of findRepresentative is in effect.
	group      int32
	isDeclared bool
	computerID uint64

	declaredZone, declaredNetwork int32
	learnedZone, learnedNetwork   learnedLabel
	// excludedZone had an outage during which the peer was online.
	excludedZone learnedLabel
	// suspectedNetwork had an outage in which the peer took part, against its declaration.
	suspectedNetwork learnedLabel
}

func (l *peerLabels) getNetwork() int32 {
	if l.learnedNetwork.label != noLabel {
		return l.learnedNetwork.label
	}
	return l.declaredNetwork
}

// getKnownZone returns the zone that an outage has shown, else the declared one.
func (l *peerLabels) getKnownZone() int32 {
	if l.learnedZone.label != noLabel {
		return l.learnedZone.label
	}
	return l.declaredZone
}

// labelTable assigns IDs to zones, networks and their combinations, in order of first use.
type labelTable struct {
	zoneByName, networkByName map[string]int32
	zoneNames, networkNames   []string
	groupByLabels             map[[2]int32]int32
	groups                    []Factors
	// defaultZone is the zone of a peer about which nothing is known.
	defaultZone int32
	// learnedByDeclared has, by declared network, the learned network that all of its members share, or noLabel.
	learnedByDeclared map[int32]int32
	// peersByComputer lists the peers of each known computer, in the order in which they joined it.
	peersByComputer map[uint64][]PeerIndex
}

func newLabelTable() labelTable {
	table := labelTable{
		zoneByName: map[string]int32{}, networkByName: map[string]int32{}, groupByLabels: map[[2]int32]int32{}, peersByComputer: map[uint64][]PeerIndex{},
	}
	table.internZone("unknown")
	return table
}

// applySpec records a declaration. A changed declaration replaces what was learned about the previous one.
func (t *labelTable) applySpec(labels *peerLabels, index PeerIndex, spec PeerSpec, now time.Duration) {
	declaredZone, networkName := noLabel, declaredNetworkPrefix+strings.ToLower(strings.TrimSpace(spec.Network))
	if spec.HasTimeZone {
		declaredZone = t.internZone(formatZoneName(spec.TimeZoneMinutes))
	}
	if networkName == declaredNetworkPrefix {
		networkName = fmt.Sprint(ownNetworkPrefix, index)
	}
	declaredNetwork, zone, network := t.internNetwork(networkName), unknownZone, noLabel
	if labels.isDeclared {
		zone, network = t.groups[labels.group].Zone, t.groups[labels.group].Network
	} else {
		for _, learned := range labels.listLearned() {
			*learned = noLearnedLabel
		}
	}
	if !labels.isDeclared || declaredZone != labels.declaredZone {
		labels.declaredZone = declaredZone
		labels.learnedZone.remove(now)
		labels.excludedZone.remove(now)
		if zone = declaredZone; zone == noLabel {
			zone = t.defaultZone
		}
	}
	if !labels.isDeclared || declaredNetwork != labels.declaredNetwork {
		labels.declaredNetwork, network = declaredNetwork, declaredNetwork
		labels.learnedNetwork.remove(now)
		labels.suspectedNetwork.remove(now)
		// Otherwise learning would separate peers that declare one network.
		if learned, isFound := t.learnedByDeclared[declaredNetwork]; isFound && learned != noLabel {
			labels.learnedNetwork, network = learnedLabel{learned, now}, learned
		}
	}
	labels.group, labels.isDeclared = t.internGroup(zone, network), true
}

func formatZoneName(minutes int) string {
	sign, magnitude := '+', minutes%(24*60)
	if magnitude < 0 {
		sign, magnitude = '-', -magnitude
	}
	return fmt.Sprintf("%s%c%02d:%02d", declaredZonePrefix, sign, magnitude/60, magnitude%60)
}

func internName(name string, indexByName map[string]int32, names *[]string) int32 {
	index, exists := indexByName[name]
	if !exists {
		index = int32(len(*names))
		indexByName[name], *names = index, append(*names, name)
	}
	return index
}

func (t *labelTable) internZone(name string) int32 {
	return internName(name, t.zoneByName, &t.zoneNames)
}

func (t *labelTable) internNetwork(name string) int32 {
	return internName(name, t.networkByName, &t.networkNames)
}

// formatName returns the outage's start and length, which identify it in every Population.
func (o outage) formatName() string {
	return fmt.Sprintf("outage-%s-%dm", time.Unix(0, 0).UTC().Add(o.start.first).Format("20060102T1504"), (o.end.first-o.start.first)/time.Minute)
}

func (t *labelTable) isDeclaredZone(zone int32) bool {
	return strings.HasPrefix(t.zoneNames[zone], declaredZonePrefix)
}

func (t *labelTable) isDeclaredNetwork(network int32) bool {
	return strings.HasPrefix(t.networkNames[network], declaredNetworkPrefix)
}

func (t *labelTable) internGroup(zone, network int32) int32 {
	group, exists := t.groupByLabels[[2]int32{zone, network}]
	if !exists {
		group = int32(len(t.groups))
		t.groupByLabels[[2]int32{zone, network}] = group
		t.groups = append(t.groups, Factors{Group: group, Zone: zone, Network: network})
	}
	return group
}

func (t *labelTable) getFactors(group int32) Factors { return t.groups[group] }

func (t *labelTable) formatGroupName(factors Factors) string {
	return t.zoneNames[factors.Zone] + t.networkNames[factors.Network]
}

// learnGroups recomputes every peer's factors from its declaration, the outages and its daily pattern. It runs once a
// day and after each outage. If the result has too few groups, the declarations apply instead.
func (p *Population) learnGroups() {
	p.hasStaleFactors = false
	for index := range p.peers {
		for _, learned := range p.peers[index].labels.listLearned() {
			if p.now-learned.time > evidenceLifetime {
				*learned = noLearnedLabel
			}
		}
	}
	zones := p.inferZones()
	getLearned := func(index int) (zone, network int32) { return zones[index], p.peers[index].labels.getNetwork() }
	getDeclared := func(index int) (zone, network int32) {
		labels := &p.peers[index].labels
		return max(labels.declaredZone, unknownZone), labels.declaredNetwork
	}
	getLabels := getLearned
	p.labels.learnedByDeclared = p.findSharedNetworks()
	if p.countMemberGroups(getLearned) < p.countMemberGroups(getDeclared) {
		getLabels, p.labels.defaultZone, p.labels.learnedByDeclared = getDeclared, unknownZone, nil
	}
	for index := range p.peers {
		p.peers[index].labels.group = p.labels.internGroup(getLabels(index))
	}
	for index := range p.peers {
		p.updateFactors(PeerIndex(index), p.findRepresentative(PeerIndex(index)))
	}
}

// findSharedNetworks returns the value of labelTable.learnedByDeclared.
func (p *Population) findSharedNetworks() map[int32]int32 {
	shared := map[int32]int32{}
	for index := range p.peers {
		if labels := &p.peers[index].labels; p.statuses[index].isMember {
			if learned, isFound := shared[labels.declaredNetwork]; isFound && learned != labels.learnedNetwork.label {
				shared[labels.declaredNetwork] = noLabel
			} else {
				shared[labels.declaredNetwork] = labels.learnedNetwork.label
			}
		}
	}
	return shared
}

// countMemberGroups returns the number of groups that have a member, up to minLearnedGroupCount.
func (p *Population) countMemberGroups(getLabels func(index int) (zone, network int32)) int {
	groups := map[[2]int32]bool{}
	for index := 0; index < len(p.peers) && len(groups) < minLearnedGroupCount; index++ {
		if p.statuses[index].isMember {
			zone, network := getLabels(int(p.findRepresentative(PeerIndex(index))))
			groups[[2]int32{zone, network}] = true
		}
	}
	return len(groups)
}
