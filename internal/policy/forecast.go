package policy

import (
	"math"
	"time"
)

const (
	slotCount    = 24
	slotDuration = day / slotCount

	// History decays exponentially in observed time, in steps of at least decayInterval.
	historyLifetime = 21 * day
	decayInterval   = 6 * time.Hour
	// absenceSampleCount is the number of completed absences that a history retains.
	absenceSampleCount = 40
	// newcomerHours is the observed time below which a forecast is not a reason to postpone a repair.
	newcomerHours = 24

	// A newcomer is treated as if priorHours had been observed at priorAvailability, with one departure per
	// priorSessionHours online.
	priorHours        = 24
	priorAvailability = 0.25
	priorSessionHours = 4
	// A slot's estimate shrinks toward the peer's mean with the weight of this many observed hours.
	slotPriorHours   = 1.5
	hazardPriorHours = 6
	// neighborSlotWeight is the weight of adjacent slots in a slot's hazard.
	neighborSlotWeight = 0.25
	// maxOnlineProbability reserves probability for failures that no history shows.
	maxOnlineProbability = 0.99

	// priorAbsenceHours is the scale of the heavy-tailed prior on the length of a temporary absence.
	priorAbsenceHours = 12
	// permanentDepartureOdds is the prior odds that a departure is permanent.
	permanentDepartureOdds = 0.003
)

// slotValues holds one value per hour of the day.
type slotValues [slotCount]float32

func getSlot(now time.Duration) int { return int(now / slotDuration % slotCount) }

// history is a peer's exponentially decayed record since it was first online, without unknown time.
type history struct {
	onlineHours, observedHours, departures slotValues

	recordedUntil time.Duration
	undecayedTime time.Duration
	// absenceHours is a ring buffer. Its unused elements are 0.
	absenceHours [absenceSampleCount]float32
	absenceCount int
}

type forecast struct {
	// hazard is the rate of departures per online hour.
	hazard        slotValues
	availability  float32
	observedHours float32
}

func (h *history) addAbsence(length time.Duration) {
	h.absenceHours[h.absenceCount%absenceSampleCount] = float32(length.Hours())
	h.absenceCount++
}

// addInterval records [start, end). Only its last historyLifetime is added, which is the total weight that an
// unbounded interval has after decay.
func (h *history) addInterval(start, end time.Duration, isOnline bool) {
	if h.undecayedTime += end - start; h.undecayedTime >= decayInterval {
		factor := float32(math.Exp(-float64(h.undecayedTime) / float64(historyLifetime)))
		// Values that have decayed to nothing become 0, because arithmetic on subnormal numbers is slow.
		for _, values := range [...]*slotValues{&h.onlineHours, &h.observedHours, &h.departures} {
			for slot := range values {
				if values[slot] *= factor; values[slot] < 1e-9 {
					values[slot] = 0
				}
			}
		}
		h.undecayedTime = 0
	}
	for start = max(start, end-historyLifetime); start < end; {
		length := min(end-start, slotDuration-start%slotDuration)
		slot, hours := getSlot(start), float32(length)/float32(time.Hour)
		h.observedHours[slot] += hours
		if isOnline {
			h.onlineHours[slot] += hours
		}
		start += length
	}
}

// recordHistory brings a peer's history up to the current time.
func (p *Population) recordHistory(index PeerIndex) {
	peer, presence := &p.peers[index], p.statuses[index].presence
	if peer.hasBeenOnline && presence != Unknown {
		peer.history.addInterval(peer.history.recordedUntil, p.now, presence == Online)
	}
	peer.history.recordedUntil = p.now
}

// updateForecast recomputes a peer's forecast and placement weights from its history.
func (p *Population) updateForecast(index PeerIndex) {
	h, result, profile := &p.peers[index].history, &p.peers[index].forecast, &p.profiles[index]
	var onlineHours, observedHours, departures, weightSum float32
	for slot := range slotCount {
		onlineHours += h.onlineHours[slot]
		observedHours += h.observedHours[slot]
		departures += h.departures[slot]
	}
	result.observedHours = observedHours
	result.availability = (onlineHours + priorHours*priorAvailability) / (observedHours + priorHours)
	meanHazard := (departures + 1) / (onlineHours + priorSessionHours)
	for slot, before := 0, slotCount-1; slot < slotCount; slot, before = slot+1, slot {
		after := (slot + 1) % slotCount
		slotDepartures := h.departures[slot] + neighborSlotWeight*(h.departures[before]+h.departures[after])
		slotHours := h.onlineHours[slot] + neighborSlotWeight*(h.onlineHours[before]+h.onlineHours[after])
		result.hazard[slot] = (slotDepartures + hazardPriorHours*meanHazard) / (slotHours + hazardPriorHours)

		onlineProbability := (h.onlineHours[slot] + slotPriorHours*result.availability) / (h.observedHours[slot] + slotPriorHours)
		profile.weights[slot] = 1 - maxOnlineProbability*(1-copyDiscount)*onlineProbability
		weightSum += profile.weights[slot]
	}
	profile.outageGain = slotCount / weightSum
}

// estimateDeparture returns the probability that an online peer departs within horizon.
func (p *Population) estimateDeparture(index PeerIndex, horizon time.Duration) float32 {
	hazard := &p.peers[index].forecast.hazard
	var expectedDepartures float32
	for start, end := p.now, p.now+horizon; start < end; {
		length := min(end-start, slotDuration-start%slotDuration)
		expectedDepartures += hazard[getSlot(start)] * float32(length) / float32(time.Hour)
		start += length
	}
	return float32(-math.Expm1(-float64(expectedDepartures)))
}

// estimateReturn returns the probabilities that an offline peer returns within horizon, and that it ever returns.
// Both come from its completed absences that were longer than the current one.
func (p *Population) estimateReturn(index PeerIndex, horizon time.Duration) (withinHorizon, ever float32) {
	h := &p.peers[index].history
	absentHours := float32(p.getAbsence(index).Hours())
	limitHours := absentHours + float32(horizon.Hours())
	sampleCount := min(h.absenceCount, absenceSampleCount)
	var longerCount, beyondHorizonCount int
	for _, hours := range h.absenceHours[:sampleCount] {
		if hours > absentHours {
			longerCount++
		}
		if hours > limitHours {
			beyondHorizonCount++
		}
	}
	scaled := 1 + absentHours/priorAbsenceHours
	priorTail := 1 / (scaled * float32(math.Sqrt(float64(scaled))))
	likelihood := (float32(longerCount) + priorTail) / float32(sampleCount+1)
	return float32(longerCount-beyondHorizonCount) / float32(longerCount+1), likelihood / (likelihood + permanentDepartureOdds)
}
