package policy

import "time"

const (
	// A zone or network has failed if at least this share of its observed peers took part in an outage. A zone needs
	// more, because its largest network alone can be half of it.
	failedNetworkShare = 0.5
	failedZoneShare    = 0.75
	// maxNetworkShare and maxZoneShare are the largest shares of the observed peers that an outage may assign to one
	// network and to one zone. A larger outage is probably the archive's own.
	maxNetworkShare = 0.5
	maxZoneShare    = 0.85
	// A failed network gives an outage its name if it holds minNamingShare of the outage's peers. Below
	// dominantShare, the outage may be that of a zone instead.
	minNamingShare = 0.3
	dominantShare  = 0.75
	// One coinciding end is evidence if such peers outnumber those expected by chance by minEvidenceRatio. Chance is
	// estimated over the preceding chanceDuration.
	minEvidenceRatio = 4
	chanceDuration   = 45 * time.Minute
)

// evidence is what one peer did during an outage.
type evidence uint8

const (
	// noEvidence is a peer that was offline throughout or had not joined, or whose coincidence chance explains.
	noEvidence evidence = iota
	// stayedOnline is a peer that was online during the outage.
	stayedOnline
	// onlyDeparted is a peer that departed at the start and stayed away beyond the end.
	onlyDeparted
	// onlyReturned is a peer that was offline before the start and returned at the end.
	onlyReturned
	departedAndReturned
)

// outageCounts holds the numbers of peers with one label that took part in an outage, and that stayed online.
type outageCounts struct{ affectedCount, stayedCount int32 }

func (c *outageCounts) add(e evidence) {
	if e == stayedOnline {
		c.stayedCount++
	} else if e != noEvidence {
		c.affectedCount++
	}
}

func (c outageCounts) hasFailed(share float64) bool {
	return c.affectedCount > 0 && float64(c.affectedCount) >= share*float64(c.affectedCount+c.stayedCount)
}

func (c outageCounts) getShareOf(total outageCounts) float64 {
	return float64(c.affectedCount) / float64(total.affectedCount)
}

// findLargestFailure returns the failed label with the most affected peers and its counts, or noLabel and zero counts.
func findLargestFailure(counts []outageCounts, share float64) (label int32, largest outageCounts) {
	label = noLabel
	for index, c := range counts {
		if c.hasFailed(share) && c.affectedCount > largest.affectedCount {
			label, largest = int32(index), c
		}
	}
	return label, largest
}

// countByLabel returns the counts for each of labelCount labels.
func (p *Population) countByLabel(evidences []evidence, labelCount int, getLabel func(*peerLabels) int32) []outageCounts {
	counts := make([]outageCounts, labelCount)
	for index, e := range evidences {
		if label := getLabel(&p.peers[index].labels); label != noLabel {
			counts[label].add(e)
		}
	}
	return counts
}

// learnFromOutage assigns the outage's peers to one zone or one network. Only a peer's own behavior, or the failure of
// its own network, moves it, and it leaves its previous network when it does. So no transitive chain forms.
func (p *Population) learnFromOutage(o outage) {
	evidences := p.collectEvidence(o)
	var total outageCounts
	for _, e := range evidences {
		total.add(e)
	}
	if total.affectedCount < minCohortSize || total.hasFailed(maxZoneShare) {
		return
	}
	networkCount := len(p.labels.networkNames)
	networks := p.countByLabel(evidences, networkCount, (*peerLabels).getNetwork)
	// The declared network comes first, so that a network which an earlier outage merged into another can separate.
	network, networkFailure := findLargestFailure(p.countByLabel(evidences, networkCount, func(l *peerLabels) int32 { return l.declaredNetwork }), failedNetworkShare)
	if networkFailure.getShareOf(total) < minNamingShare {
		network, networkFailure = findLargestFailure(networks, failedNetworkShare)
	}
	zones := p.countByLabel(evidences, len(p.labels.zoneNames), (*peerLabels).getKnownZone)
	zone, zoneFailure := findLargestFailure(zones, failedZoneShare)
	isZone := zoneFailure.getShareOf(total) >= minNamingShare && networkFailure.getShareOf(total) < dominantShare
	isTooLarge := total.hasFailed(maxNetworkShare) && networkFailure.getShareOf(total) < dominantShare
	switch {
	case isZone:
		p.assignZone(evidences, zone, zones)
	case isTooLarge:
		p.assignZone(evidences, p.labels.internZone(o.formatName()), zones)
	case networkFailure.getShareOf(total) >= minNamingShare:
		p.assignNetwork(evidences, network, networks, true)
	default:
		suspects := p.countByLabel(evidences, networkCount, func(l *peerLabels) int32 { return l.suspectedNetwork.label })
		network, networkFailure = findLargestFailure(suspects, dominantShare)
		isConfirmed := networkFailure.getShareOf(total) >= minNamingShare
		if !isConfirmed {
			network = p.labels.internNetwork(learnedNetworkPrefix + o.formatName())
		}
		p.assignNetwork(evidences, network, networks, isConfirmed)
	}
}

// assignZone moves the affected peers into zone, and the peers that stayed online out of it unless they declare it.
// A declaration yields only to a zone that others declare, and only for a peer that both departed and returned.
func (p *Population) assignZone(evidences []evidence, zone int32, zones []outageCounts) {
	isDeclared := p.labels.isDeclaredZone(zone)
	for index, e := range evidences {
		switch labels := &p.peers[index].labels; {
		case e == stayedOnline:
			labels.excludedZone = learnedLabel{zone, p.now}
			if labels.learnedZone.label == zone {
				labels.learnedZone.remove(p.now)
			}
		case e == noEvidence:
		case labels.declaredZone == noLabel || isDeclared && e == departedAndReturned && !zones[labels.declaredZone].hasFailed(failedZoneShare):
			labels.learnedZone = learnedLabel{zone, p.now}
			labels.excludedZone.remove(p.now)
		}
	}
}

// assignNetwork moves the affected peers into network, and with them the offline peers of every network that failed.
// Unless isConfirmed, a peer whose declared network stayed online is only suspected, because a failure of the archive's
// own connections looks the same.
func (p *Population) assignNetwork(evidences []evidence, network int32, networks []outageCounts, isConfirmed bool) {
	learned := learnedLabel{network, p.now}
	for index, e := range evidences {
		labels := &p.peers[index].labels
		own := networks[labels.getNetwork()]
		hasOwnFailed := own.hasFailed(failedNetworkShare)
		switch {
		case e == stayedOnline:
			if labels.learnedNetwork.label == network {
				labels.learnedNetwork.remove(p.now)
			}
		case e == noEvidence:
			if hasOwnFailed && (own.affectedCount > 1 || labels.getNetwork() == network) {
				labels.learnedNetwork = learned
			}
		case isConfirmed || hasOwnFailed || !p.labels.isDeclaredNetwork(labels.getNetwork()):
			labels.learnedNetwork = learned
		default:
			labels.suspectedNetwork = learned
		}
	}
}

// collectEvidence classifies every peer. It runs within absenceRetention of the outage's end, so an absence that
// covered the outage is either in the log or still lasts.
func (p *Population) collectEvidence(o outage) []evidence {
	log := &p.departures
	evidences := make([]evidence, len(log.peers))
	for index := range log.peers {
		switch peer := &log.peers[index]; {
		case peer.isAbsent && o.start.contains(peer.times[0]):
			evidences[index] = onlyDeparted
		case !p.peers[index].hasBeenOnline || peer.firstOnline >= o.end.first:
		case peer.isAbsent && peer.times[0] > o.start.last || p.statuses[index].presence == Online:
			evidences[index] = stayedOnline
		}
	}
	for _, a := range log.absences {
		if a.start > o.start.last || a.end < o.end.first {
			continue
		}
		switch hasDeparted, hasReturned := o.start.contains(a.start), o.end.contains(a.end); {
		case hasDeparted && hasReturned:
			evidences[a.peer] = departedAndReturned
		case hasDeparted:
			evidences[a.peer] = onlyDeparted
		case hasReturned:
			evidences[a.peer] = onlyReturned
		default:
			evidences[a.peer] = noEvidence
		}
	}
	p.discardChanceEvidence(o, evidences)
	return evidences
}

// discardChanceEvidence removes evidence of one end where chance explains too much of it. It judges the peers of
// networks that are known to have stayed online separately, because few of those can belong to the outage.
func (p *Population) discardChanceEvidence(o outage, evidences []evidence) {
	log := &p.departures
	networks := p.countByLabel(evidences, len(p.labels.networkNames), (*peerLabels).getNetwork)
	getClass := func(index PeerIndex) int {
		if own := networks[p.peers[index].labels.getNetwork()]; own.stayedCount > 1 && !own.hasFailed(failedNetworkShare) {
			return 1
		}
		return 0
	}
	// Chance counts the transitions at other times that would have been evidence at the outage's start or end.
	departures := [2]coincidenceCounter{newCoincidenceCounter(o.start), newCoincidenceCounter(o.start)}
	returns := [2]coincidenceCounter{newCoincidenceCounter(o.end), newCoincidenceCounter(o.end)}
	for index := range log.peers {
		if peer := &log.peers[index]; peer.isAbsent {
			departures[getClass(PeerIndex(index))].add(peer.times[0])
		}
	}
	for _, a := range log.absences {
		if a.end > o.end.last {
			departures[getClass(a.peer)].add(a.start)
		}
		if a.start < o.start.first {
			returns[getClass(a.peer)].add(a.end)
		}
	}
	var isEvidence [2][departedAndReturned + 1]bool
	for class := range isEvidence {
		isEvidence[class] = [...]bool{
			stayedOnline: true, onlyDeparted: departures[class].exceedsChance(), onlyReturned: returns[class].exceedsChance(), departedAndReturned: true,
		}
	}
	for index, e := range evidences {
		if !isEvidence[getClass(PeerIndex(index))][e] {
			evidences[index] = noEvidence
		}
	}
}

// coincidenceCounter counts events in a range of time, and in the ranges of equal length during the chanceDuration before it.
type coincidenceCounter struct {
	target timeRange
	// counts[0] is that of target.
	counts []float64
}

func newCoincidenceCounter(target timeRange) coincidenceCounter {
	return coincidenceCounter{target: target, counts: make([]float64, 2+chanceDuration/(target.last-target.first))}
}

func (c *coincidenceCounter) add(t time.Duration) {
	if t <= c.target.last {
		if index := int((c.target.last - t) / (c.target.last - c.target.first + 1)); index < len(c.counts) {
			c.counts[index]++
		}
	}
}

// exceedsChance compares the target's count with the number of other events that an earlier event shares its range
// with. For independent events that is their mean count, and for probe rounds it is the size of a round.
func (c *coincidenceCounter) exceedsChance() bool {
	var eventCount, pairCount float64
	for _, count := range c.counts[1:] {
		eventCount += count
		pairCount += count * (count - 1)
	}
	expectedCount := max(pairCount/max(eventCount, 1), eventCount/float64(len(c.counts)-1))
	return c.counts[0] > 1+minEvidenceRatio*expectedCount
}
