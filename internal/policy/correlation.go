package policy

import (
	"math"
	"slices"
	"time"
)

const (
	// Absences coincide when they fall into one box of two by two cells, by start and by end. Returns spread more than
	// departures, because modems resynchronize and peers back off.
	startCellDuration = time.Minute
	endCellDuration   = 3 * time.Minute
	// Shorter absences are flapping, and their two ends are not independent evidence.
	minOutageDuration = 8 * time.Minute

	// Each scanInterval, the absences that ended within absenceRetention are searched for an outage. An outage is
	// evaluated once settleDuration has passed since its end.
	scanInterval     = 15 * time.Minute
	settleDuration   = 10 * time.Minute
	absenceRetention = 75 * time.Minute

	// An outage needs minCohortSize absences, plus backgroundFactor times those of an ordinary box. An ordinary box is
	// the larger of the neighborBoxCount boxes on each side with the same end, and of the backgroundQuantile of the
	// last backgroundScanCount scans' fullest boxes.
	minCohortSize       = 3
	backgroundFactor    = 2
	neighborBoxCount    = 40
	backgroundQuantile  = 0.8
	backgroundScanCount = 96
	// A peer's departures count after habitLearningDuration, when its daily ones have recurred. The first outage is
	// recognized after backgroundDuration, when the scans have measured those departures for a day.
	habitLearningDuration = day + time.Hour
	backgroundDuration    = habitLearningDuration + day

	// A departure is habitual if one of the peer's last departureSampleCount was within habitTolerance of the same time
	// of day, at most habitDayCount days earlier.
	departureSampleCount = 8
	habitTolerance       = 2 * time.Minute
	habitDayCount        = 7

	// An outage's start and end each extend over spreadFactor median absolute deviations, plus minHalfWidth.
	spreadFactor = 4
	minHalfWidth = 5 * time.Second
)

// departureLog detects outages: sets of peers that depart together and return together. Requiring both separates an
// outage from an evening's departures and from a monitor's probe rounds, which share only one end.
type departureLog struct {
	// peers is indexed by PeerIndex.
	peers []peerDepartures
	// absences is ordered by end.
	absences []absence

	firstScanTime, scanTime time.Duration
	scanCount               int
	// peakCounts is a ring buffer of each scan's fullest box, without the outages that the scan found.
	peakCounts [backgroundScanCount]int32
	boxCounts  map[box]int32
}

type peerDepartures struct {
	// times holds the latest departures, newest first. Unused elements are 0.
	times [departureSampleCount]time.Duration
	// isAbsent is set from an observed departure until the peer is next online.
	isAbsent bool
	// isExplained is set if a habit or a known outage accounts for the latest departure.
	isExplained bool
	firstOnline time.Duration
}

type absence struct {
	start, end time.Duration
	peer       PeerIndex
	// isCandidate is set while the absence may become part of an outage's cohort.
	isCandidate bool
}

// box identifies two by two cells by the first of them.
type box struct{ start, end int32 }

func (a *absence) listBoxes() [4]box {
	start, end := int32(a.start/startCellDuration), int32(a.end/endCellDuration)
	return [4]box{{start, end}, {start - 1, end}, {start, end - 1}, {start - 1, end - 1}}
}

// timeRange includes both of its limits.
type timeRange struct{ first, last time.Duration }

func (r timeRange) contains(t time.Duration) bool { return r.first <= t && t <= r.last }

// outage holds the times at which its peers departed and returned.
type outage struct{ start, end timeRange }

// recordPresence logs a change of presence. It must run before the peer's status changes. A change to or from Unknown
// has no known time, so it is neither a departure nor a return.
func (p *Population) recordPresence(index PeerIndex, presence Presence) {
	log, previous := &p.departures, p.statuses[index].presence
	log.peers = extendSlice(log.peers, len(p.peers))
	peer := &log.peers[index]
	switch {
	case presence == Offline && previous == Online:
		peer.isAbsent = true
		peer.isExplained = p.now-peer.firstOnline < habitLearningDuration || slices.ContainsFunc(peer.times[:], func(earlier time.Duration) bool {
			age := p.now - earlier
			return earlier > 0 && age > day/2 && age < habitDayCount*day+day/2 && (age-age.Round(day)).Abs() <= habitTolerance
		})
		copy(peer.times[1:], peer.times[:])
		peer.times[0] = p.now
	case presence == Online:
		if start := peer.times[0]; peer.isAbsent && previous == Offline {
			log.absences = append(log.absences, absence{
				start: start, end: p.now, peer: index, isCandidate: !peer.isExplained && p.now-start >= minOutageDuration,
			})
		}
		if !p.peers[index].hasBeenOnline {
			peer.firstOnline = p.now
		}
		peer.isAbsent = false
	}
}

// scanForOutages learns from the outages that have ended since the last scan, if a scan is due.
func (p *Population) scanForOutages() {
	log := &p.departures
	if p.now/scanInterval == log.scanTime/scanInterval || len(log.peers) == 0 {
		return
	}
	if log.scanCount == 0 {
		log.firstScanTime = p.now
	}
	ends := timeRange{log.scanTime - settleDuration, p.now - settleDuration}
	log.countBoxes(ends.first - 2*endCellDuration)
	peak, hasLearned := log.findFullestBox(ends), false
	for p.now-log.firstScanTime >= backgroundDuration && log.isSignificant(peak) {
		p.learnFromOutage(log.extractOutage(peak))
		peak, hasLearned = log.findFullestBox(ends), true
	}
	log.peakCounts[log.scanCount%backgroundScanCount] = log.boxCounts[peak]
	log.scanTime, log.scanCount = p.now, log.scanCount+1
	log.absences = slices.DeleteFunc(log.absences, func(a absence) bool { return p.now-a.end > absenceRetention })
	if hasLearned {
		p.learnGroups()
	}
}

func (log *departureLog) countBoxes(minEnd time.Duration) {
	if log.boxCounts == nil {
		log.boxCounts = map[box]int32{}
	}
	clear(log.boxCounts)
	for index := range log.absences {
		if a := &log.absences[index]; a.isCandidate && a.end >= minEnd {
			for _, key := range a.listBoxes() {
				log.boxCounts[key]++
			}
		}
	}
}

// findFullestBox returns the first of the fullest boxes that hold a candidate whose end is within ends.
func (log *departureLog) findFullestBox(ends timeRange) (fullest box) {
	var fullestCount int32
	for index := range log.absences {
		if a := &log.absences[index]; a.isCandidate && ends.contains(a.end) {
			for _, key := range a.listBoxes() {
				if count := log.boxCounts[key]; count > fullestCount {
					fullest, fullestCount = key, count
				}
			}
		}
	}
	return fullest
}

// isSignificant compares a box with its neighbors, which rise with a morning's returns, and with earlier scans, which
// rise with the population and with synchronized observation.
func (log *departureLog) isSignificant(key box) bool {
	peaks := log.peakCounts
	slices.Sort(peaks[:])
	background := peaks[int(math.Round(backgroundQuantile*backgroundScanCount))]
	// The nearest boxes may hold stragglers of the same outage.
	for offset := int32(4); offset <= neighborBoxCount; offset++ {
		background = max(background, log.boxCounts[box{key.start - offset, key.end}], log.boxCounts[box{key.start + offset, key.end}])
	}
	return log.boxCounts[key] >= minCohortSize+backgroundFactor*background
}

// extractOutage returns the outage whose absences dominate the box. It removes the box and all absences with the same
// start from the candidates, so that peers which return late do not become a second outage.
func (log *departureLog) extractOutage(key box) outage {
	isInBox := func(a *absence) bool {
		boxes := a.listBoxes()
		return slices.Contains(boxes[:], key)
	}
	var starts, ends []time.Duration
	for index := range log.absences {
		if a := &log.absences[index]; a.isCandidate && isInBox(a) {
			starts, ends = append(starts, a.start), append(ends, a.end)
		}
	}
	result := outage{start: estimateRange(starts), end: estimateRange(ends)}
	for index := range log.absences {
		if a := &log.absences[index]; a.isCandidate && (isInBox(a) || result.start.contains(a.start)) {
			a.isCandidate = false
			for _, other := range a.listBoxes() {
				log.boxCounts[other] = max(log.boxCounts[other]-1, 0)
			}
		}
	}
	for index := range log.peers {
		if peer := &log.peers[index]; result.start.contains(peer.times[0]) {
			peer.isExplained = true
		}
	}
	return result
}

// estimateRange returns the range around the median of times, which it overwrites. Outliers do not widen it.
func estimateRange(times []time.Duration) timeRange {
	slices.Sort(times)
	median := times[len(times)/2]
	for index := range times {
		times[index] = (times[index] - median).Abs()
	}
	slices.Sort(times)
	halfWidth := minHalfWidth + spreadFactor*times[len(times)/2]
	return timeRange{median - halfWidth, median + halfWidth}
}
