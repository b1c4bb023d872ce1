package policy

import (
	"math"
	"time"
)

const (
	slotCount    = 24
	slotDuration = day / slotCount

	// History decays exponentially in observed time, in steps of at least decayInterval.
	historyLifetime = 42 * day
	decayInterval   = 6 * time.Hour
	// An absence beyond maxRoutineAbsence is a holiday or a fault, and says little about the peer's routine.
	maxRoutineAbsence = 18 * time.Hour
	// newcomerHours is the observed time below which a forecast is not a reason to postpone a repair.
	newcomerHours = 24
	// fullTenureHours is the observed time above which tenure no longer affects a forecast.
	fullTenureHours = 96

	// A newcomer is treated as if priorHours had been observed at priorAvailability. That weight halves by the time
	// that it has been observed for newcomerHours.
	priorHours        = 12
	priorAvailability = 0.25
	// Every history starts with one session and one absence of priorSessionHours.
	priorSessionHours = 4
	// A slot's rate shrinks toward the peer's mean rate with the weight of slotPriorEvents transitions.
	slotPriorEvents = 1
	// neighborSlotWeight is the weight of adjacent slots in a slot's rate.
	neighborSlotWeight = 0.15
	// noiseMultiple is the multiple of a daily pattern's estimated noise that is removed from it. It exceeds 1 because
	// placement selects the peers whose noise looks most useful.
	noiseMultiple = 1.75
	// maxOnlineProbability reserves probability for failures that no history shows.
	maxOnlineProbability = 0.995
)

// slotValues holds one value per hour of the day.
type slotValues [slotCount]float32

func (v *slotValues) sum() (sum float32) {
	for _, value := range v {
		sum += value
	}
	return sum
}

func getSlot(now time.Duration) int { return int(now / slotDuration % slotCount) }

// history is a peer's exponentially decayed record since it was first online, without unknown time.
type history struct {
	onlineHours, observedHours, departures slotValues
	// absentHours and arrivals cover only the first maxRoutineAbsence of each absence.
	absentHours, arrivals slotValues
	week                  weekHistory
	// longestAbsenceHours has the two longest absences that have ended, longest first.
	longestAbsenceHours [2]float32

	recordedUntil time.Duration
	undecayedTime time.Duration
}

// transitionRates are a peer's transitions per hour in each slot, before the factor for the age of its state.
type transitionRates struct {
	corrected    slotValues
	mean         float32
	class        uint8
	ratioBuckets [slotCount]uint8
	uncorrected  slotValues
}

type forecast struct {
	rates               [transitionCount]transitionRates
	onlineProbabilities slotValues
	// availability is the forecast share of time online, and uptime the observed one.
	availability, uptime float32
	observedHours        float32

	uncorrectedOfflineShare     float32
	tenureBucket, offlineBucket uint8
}

// decay ages the history by length of observed time.
func (h *history) decay(length time.Duration) {
	if h.undecayedTime += length; h.undecayedTime < decayInterval {
		return
	}
	factor := float32(math.Exp(-float64(h.undecayedTime) / float64(historyLifetime)))
	// Values that have decayed to nothing become 0, because arithmetic on subnormal numbers is slow.
	for _, values := range [...][]float32{
		h.onlineHours[:], h.observedHours[:], h.departures[:], h.absentHours[:], h.arrivals[:], h.week.onlineHours[:], h.week.observedHours[:],
		h.longestAbsenceHours[:],
	} {
		for slot := range values {
			if values[slot] *= factor; values[slot] < 1e-9 {
				values[slot] = 0
			}
		}
	}
	h.undecayedTime = 0
}

// addHours adds the length of [start, end) to the slots that it covers.
func (v *slotValues) addHours(start, end time.Duration) {
	for start < end {
		length := min(end-start, slotDuration-start%slotDuration)
		v[getSlot(start)] += float32(length) / float32(time.Hour)
		start += length
	}
}

// getAge returns the observed length of the peer's current session or absence.
func (p *Population) getAge(index PeerIndex) time.Duration {
	if status := &p.statuses[index]; status.presence == Online || status.presence == Unknown && status.absence == 0 {
		return p.now - status.sessionStart
	}
	return p.getAbsence(index)
}

// recordHistory brings a peer's history up to the current time. At most historyLifetime is added, which is the total
// weight that an unbounded interval has after decay.
func (p *Population) recordHistory(index PeerIndex) {
	peer, presence := &p.peers[index], p.statuses[index].presence
	h := &peer.history
	if peer.hasBeenOnline && presence != Unknown {
		start := max(h.recordedUntil, p.now-historyLifetime)
		startAge := max(p.getAge(index)-(p.now-start), 0)
		h.decay(p.now - h.recordedUntil)
		h.observedHours.addHours(start, p.now)
		kind := departure
		if presence == Online {
			h.onlineHours.addHours(start, p.now)
			h.week.addInterval(start, p.now, true)
		} else {
			kind = arrival
			p.getSurvivalModel(index).addAbsence(startAge, startAge+p.now-start)
			h.absentHours.addHours(start, min(p.now, start+maxRoutineAbsence-startAge))
			h.week.addInterval(start, min(p.now, start+maxWeekendAbsence-startAge), false)
		}
		p.calibration.addExposure(&peer.forecast, kind, start, p.now, startAge)
		if p.Classify(index) != StateExpired {
			p.calibration.addPresence(&peer.forecast, p.now-start, presence == Online)
		}
	}
	h.recordedUntil = p.now
}

// recordTransition adds a departure or an arrival at the current time to the history. The peer's status must still be
// the previous one.
func (p *Population) recordTransition(index PeerIndex, kind transition) {
	peer, age := &p.peers[index], p.getAge(index)
	p.calibration.addTransition(&peer.forecast, kind, p.now, age)
	if kind == departure {
		peer.history.departures[getSlot(p.now)]++
		return
	}
	longest, hours := &peer.history.longestAbsenceHours, float32(age.Hours())
	longest[0], longest[1] = max(longest[0], hours), max(longest[1], min(longest[0], hours))
	if p.getSurvivalModel(index).addReturn(age); age < maxRoutineAbsence {
		peer.history.arrivals[getSlot(p.now)]++
	}
}

// updateForecast recomputes a peer's forecast and placement weights from its history.
func (p *Population) updateForecast(index PeerIndex) {
	h, result, profile := &p.peers[index].history, &p.peers[index].forecast, &p.profiles[index]
	result.observedHours = h.observedHours.sum()
	onlineHours, absentHours := h.onlineHours.sum(), h.absentHours.sum()
	result.uptime = (onlineHours + priorHours*priorAvailability) / (result.observedHours + priorHours)
	onlineShare := onlineHours / max(onlineHours+absentHours, 1e-9)
	deviations, periodicity := h.estimateDailyPattern(onlineShare)
	periodicityClass := min(int(periodicity/periodicityClassWidth), periodicityCount-1)
	p.updateAvailability(result, onlineHours, absentHours, periodicityClass)

	for slot, deviation := range deviations {
		// The pattern is scaled so that its mean is the availability and its probabilities stay within 0 and 1.
		probability := result.availability * (1 + deviation/max(onlineShare, 1e-9))
		if result.availability > onlineShare {
			probability = 1 - (1-result.availability)*(1-deviation/(1-onlineShare))
		}
		result.onlineProbabilities[slot] = min(probability, maxOnlineProbability)
	}
	profile.weekendPresence = p.weekend.estimatePresence(&h.week)

	p.updateRates(&result.rates[departure], departure, periodicityClass, &h.departures, &h.onlineHours)
	p.updateRates(&result.rates[arrival], arrival, periodicityClass, &h.arrivals, &h.absentHours)
	p.updateWeights(index)
}

// updateWeights recomputes a peer's placement weights from its forecast and its uplink.
func (p *Population) updateWeights(index PeerIndex) {
	peer, profile := &p.peers[index], &p.profiles[index]
	discount := computeCopyDiscount(p.normalizeUplink(index), float64(peer.forecast.rates[departure].mean))
	for slot, probability := range &peer.forecast.onlineProbabilities {
		profile.weights[slot] = 1 - (1-discount)*probability
	}
	profile.outageGain = slotCount / profile.weights.sum()
}

// updateAvailability corrects the peer's own offline share by how similar peers turned out.
func (p *Population) updateAvailability(result *forecast, onlineHours, absentHours float32, periodicityClass int) {
	weight := priorHours * newcomerHours / (newcomerHours + onlineHours + absentHours)
	offlineShare := (absentHours + weight*(1-priorAvailability)) / (onlineHours + absentHours + weight)
	result.uncorrectedOfflineShare = offlineShare
	// The buckets are narrow near 0, where a small difference matters most.
	result.offlineBucket = uint8(min(math.Sqrt(float64(offlineShare))*offlineBucketCount, offlineBucketCount-1))
	switch {
	case result.observedHours < newcomerHours:
		result.tenureBucket = 0
	case result.observedHours < fullTenureHours:
		result.tenureBucket = 1
	default:
		result.tenureBucket = uint8(2 + periodicityClass)
	}
	result.availability = max(1-offlineShare*p.calibration.offlineFactors[result.tenureBucket][result.offlineBucket], 0.01)
}

// estimateDailyPattern returns each slot's deviation from the mean online share, and the share of the variance of
// presence that the time of day explains. Both are shrunk by the variance that so few days would show by chance.
func (h *history) estimateDailyPattern(mean float32) (deviations slotValues, periodicity float32) {
	var variance, noise float32
	for slot, onlineHours := range h.onlineHours {
		hours := onlineHours + h.absentHours[slot]
		deviations[slot] = (onlineHours - mean*hours) / max(hours, 1)
		variance += deviations[slot] * deviations[slot] / slotCount
		noise += 1 / max(hours, 1) / slotCount
	}
	totalVariance := mean * (1 - mean)
	if variance < 1e-6 || totalVariance < 1e-6 {
		return slotValues{}, 0
	}
	// Only the variance that the pattern leaves unexplained produces noise.
	noise *= max(totalVariance-variance, 0.1*totalVariance) / max(1-noise, 0.1)
	shrinkage := max(1-noiseMultiple*noise/variance, 0)
	for slot := range deviations {
		deviations[slot] *= shrinkage
	}
	return deviations, shrinkage * variance / totalVariance
}

// updateRates estimates each slot's rate from its events and hours, shrunk toward the peer's mean rate.
func (p *Population) updateRates(rates *transitionRates, kind transition, periodicityClass int, events, hours *slotValues) {
	rates.mean = (events.sum() + 1) / (hours.sum() + priorSessionHours)
	// The rate classes are two octaves wide. The first ends at one transition per 32 hours.
	rateClass := min(max(getOctave(rates.mean)+7, 0)/2, rateClassCount-1)
	rates.class = uint8(periodicityClass*rateClassCount + rateClass)
	factors := &p.calibration.slotFactors[kind][periodicityClass]
	for slot, before := 0, slotCount-1; slot < slotCount; slot, before = slot+1, slot {
		after := (slot + 1) % slotCount
		slotEvents := events[slot] + neighborSlotWeight*(events[before]+events[after])
		slotHours := hours[slot] + neighborSlotWeight*(hours[before]+hours[after])
		ratio := (slotEvents + slotPriorEvents) / (slotHours*rates.mean + slotPriorEvents)
		bucket := min(max(getOctave(ratio)+4, 0), ratioBucketCount-1)
		rates.ratioBuckets[slot], rates.uncorrected[slot] = uint8(bucket), ratio*rates.mean
		rates.corrected[slot] = rates.uncorrected[slot] * factors[bucket]
	}
}

// approximateDecay returns exp(-x) for x >= 0, with an absolute error below 0.01.
func approximateDecay(x float32) float32 {
	return 1 / (1 + x*(1+x*(1.0/2+x*(1.0/6+x*(1.0/24+x*(1.0/120))))))
}
