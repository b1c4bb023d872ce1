package policy

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Departures within departureWindow of the first coincide.
	departureWindow = 2 * time.Minute
	// The log retains at most maxBurstCount bursts, each for at most burstLifetime.
	maxBurstCount = 256
	burstLifetime = 42 * day
	// minSharedBursts is the number of bursts that two groups must share to merge.
	minSharedBursts = 3
)

// departureLog detects bursts: windows with far more departures than the peers' daily patterns explain.
type departureLog struct {
	windowStart time.Duration
	// windowGroups holds the label group of each departure in the open window.
	windowGroups  []int32
	expectedCount float64
	bursts        []burst
}

// burst lists the label groups that lost at least half of their online peers in one window.
type burst struct {
	time   time.Duration
	groups []int32
}

func (p *Population) recordDeparture(index PeerIndex) {
	log := &p.departures
	if len(log.windowGroups) == 0 {
		log.windowStart = p.now
		log.expectedCount = max(p.onlineHazard[getSlot(p.now)], 0) * departureWindow.Hours()
	}
	log.windowGroups = append(log.windowGroups, p.peers[index].labels.group)
}

// closeDepartureWindow ends the open window if it is due, and logs it if it is a burst. A departure of most online
// peers is not logged, because it distinguishes no groups.
func (p *Population) closeDepartureWindow() {
	log := &p.departures
	if len(log.windowGroups) == 0 || p.now-log.windowStart < departureWindow {
		return
	}
	departed := log.windowGroups
	log.windowGroups = log.windowGroups[:0]
	threshold := 1 + 2*log.expectedCount + 3*math.Sqrt(log.expectedCount)
	if float64(len(departed)) <= threshold || len(departed) > p.onlineCount {
		return
	}
	slices.Sort(departed)
	var groups []int32
	for start, end := 0, 0; start < len(departed); start = end {
		for end < len(departed) && departed[end] == departed[start] {
			end++
		}
		if int32(end-start) >= p.onlineLabelGroups.getCount(departed[start]) {
			groups = append(groups, departed[start])
		}
	}
	if len(groups) < 2 {
		return
	}
	if len(log.bursts) == maxBurstCount {
		log.bursts = slices.Delete(log.bursts, 0, 1)
	}
	log.bursts = append(log.bursts, burst{time: log.windowStart, groups: groups})
}

// groupEvidence is the state of one label group during mergeGroups.
type groupEvidence struct {
	burstIndexes    []int32
	memberCount     int
	sharedCount     int
	hasDeclaredZone bool
	isAssigned      bool
}

// mergeGroups recomputes every label group's representative from the retained bursts, so a merge ends when its
// evidence does. A group joins only a representative with which it shares bursts directly, and a merged group never
// represents another, so no transitive chain forms. No merged group has more than half of the members.
func (p *Population) mergeGroups() {
	log, groups := &p.departures, p.labels.groups
	log.bursts = slices.DeleteFunc(log.bursts, func(b burst) bool { return p.now-b.time > burstLifetime })
	for group := range groups {
		groups[group].representative = int32(group)
	}
	evidence, memberCount := p.collectEvidence()
	var order []int32
	groupCount := 0
	for group := range evidence {
		if evidence[group].memberCount > 0 {
			groupCount++
		}
		if evidence[group].memberCount > 0 && len(evidence[group].burstIndexes) >= minSharedBursts {
			order = append(order, int32(group))
		} else {
			evidence[group].isAssigned = true
		}
	}
	slices.SortStableFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(evidence[b].memberCount, evidence[a].memberCount),
			cmp.Compare(len(evidence[b].burstIndexes), len(evidence[a].burstIndexes)))
	})
	for _, representative := range order {
		own := &evidence[representative]
		if own.isAssigned {
			continue
		}
		own.isAssigned = true
		for _, group := range log.listCorrelatedGroups(evidence, representative) {
			other := &evidence[group]
			// A merged group takes the representative's zone, which must not override a declared one.
			isCompatible := groups[group].zone == groups[representative].zone || !other.hasDeclaredZone
			if isCompatible && groupCount > minLearnedGroupCount && 2*(own.memberCount+other.memberCount) <= memberCount {
				groups[group].representative, other.isAssigned = representative, true
				own.memberCount += other.memberCount
				groupCount--
			}
		}
	}
}

func (p *Population) collectEvidence() (evidence []groupEvidence, memberCount int) {
	evidence = make([]groupEvidence, len(p.labels.groups))
	for index := range p.peers {
		labels := &p.peers[index].labels
		group := &evidence[labels.group]
		group.hasDeclaredZone = group.hasDeclaredZone || labels.hasDeclaredZone
		if p.statuses[index].isMember {
			group.memberCount++
			memberCount++
		}
	}
	for burstIndex, b := range p.departures.bursts {
		for _, group := range b.groups {
			evidence[group].burstIndexes = append(evidence[group].burstIndexes, int32(burstIndex))
		}
	}
	return evidence, memberCount
}

// listCorrelatedGroups returns the unassigned groups that share at least minSharedBursts with representative, and
// at least half of the mean of the two groups' burst counts.
func (log *departureLog) listCorrelatedGroups(evidence []groupEvidence, representative int32) []int32 {
	ownBursts := evidence[representative].burstIndexes
	var neighbors []int32
	for _, burstIndex := range ownBursts {
		for _, group := range log.bursts[burstIndex].groups {
			if other := &evidence[group]; !other.isAssigned {
				if other.sharedCount++; other.sharedCount == 1 {
					neighbors = append(neighbors, group)
				}
			}
		}
	}
	correlated := neighbors[:0]
	for _, group := range neighbors {
		other := &evidence[group]
		if other.sharedCount >= minSharedBursts && 4*other.sharedCount >= len(ownBursts)+len(other.burstIndexes) {
			correlated = append(correlated, group)
		}
		other.sharedCount = 0
	}
	return correlated
}
