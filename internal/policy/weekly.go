package policy

import (
	"math"
	"slices"
	"time"
)

// The weekend is the part of the week in which the population is online less than on other days at the same time. It
// is learned, so neither the clock's origin nor the peers' calendars matter.
const (
	daysPerWeek     = 7
	periodsPerDay   = 4
	weekPeriodCount = daysPerWeek * periodsPerDay
	periodDuration  = day / periodsPerDay

	// Only the first maxWeekendAbsence of an absence is recorded, so peers that have left do not look like a weekend.
	maxWeekendAbsence = 3 * day
	// A period belongs to the weekend by as much as its online share falls short of the median day's, less weekendNoise.
	weekendNoise = 0.04
	// A peer's weekend presence shrinks toward the population's with the weight of this many hours.
	weekendPriorHours = 0.5
)

// weekHistory holds hours by period of the week.
type weekHistory struct{ onlineHours, observedHours [weekPeriodCount]float32 }

func (w *weekHistory) addInterval(start, end time.Duration, isOnline bool) {
	for start < end {
		length := min(end-start, periodDuration-start%periodDuration)
		period, hours := start/periodDuration%weekPeriodCount, float32(length)/float32(time.Hour)
		w.observedHours[period] += hours
		if isOnline {
			w.onlineHours[period] += hours
		}
		start += length
	}
}

// weekend is what the population's history says about the week.
type weekend struct {
	// memberships is 1 for the period with the largest shortfall, and 0 for periods without one.
	memberships [weekPeriodCount]float32
	// maxShortfall is the largest relative shortfall, and weight its mean over the week.
	maxShortfall, weight float32
}

// learnWeekend recomputes the weekend from all peers' histories.
func (p *Population) learnWeekend() {
	var total weekHistory
	for index := range p.peers {
		week := &p.peers[index].history.week
		for period := range weekPeriodCount {
			total.onlineHours[period] += week.onlineHours[period]
			total.observedHours[period] += week.observedHours[period]
		}
	}
	var shares [periodsPerDay][]float32
	for period, hours := range total.observedHours {
		if hours > 0 {
			shares[period%periodsPerDay] = append(shares[period%periodsPerDay], total.onlineHours[period]/hours)
		}
	}
	var result weekend
	for period, hours := range total.observedHours {
		if hours == 0 {
			continue
		}
		others := shares[period%periodsPerDay]
		slices.Sort(others)
		if median := others[len(others)/2]; median > 0 {
			result.memberships[period] = max(1-total.onlineHours[period]/hours/median-weekendNoise, 0)
		}
	}
	result.maxShortfall = slices.Max(result.memberships[:])
	for period, shortfall := range result.memberships {
		if shortfall > 0 {
			result.weight += shortfall / weekPeriodCount
			result.memberships[period] /= result.maxShortfall
		}
	}
	p.weekend = result
}

// estimatePresence returns the peer's online time during the weekend as a fraction of that on other days, in units
// of 1/math.MaxUint8 and at most 1.
func (w *weekend) estimatePresence(week *weekHistory) uint8 {
	actualHours, expectedHours := weekendPriorHours*(1-w.maxShortfall), float32(weekendPriorHours)
	for first := range periodsPerDay {
		var weekendHours, otherHours, otherOnlineHours float32
		for period := first; period < weekPeriodCount; period += periodsPerDay {
			membership := w.memberships[period]
			actualHours += membership * week.onlineHours[period]
			weekendHours += membership * week.observedHours[period]
			otherOnlineHours += (1 - membership) * week.onlineHours[period]
			otherHours += (1 - membership) * week.observedHours[period]
		}
		expectedHours += weekendHours * otherOnlineHours / max(otherHours, 1e-9)
	}
	return uint8(math.Round(float64(min(actualHours/expectedHours, 1)) * math.MaxUint8))
}

func (p *placementProfile) getWeekendPresence() float32 {
	return float32(p.weekendPresence) * (1.0 / math.MaxUint8)
}
