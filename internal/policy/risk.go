package policy

import (
	"math"
	"time"
)

const (
	intervalCount = 16

	// reactionHours covers the detection of a departure and the start of a transfer.
	reactionHours = 2.0 / 60
	// slowHolderWaitingCost is the waiting cost of a volume whose reads are already late.
	slowHolderWaitingCost = 0.1
	// These are the rates per hour at which all reachable holders depart together: for an unknown reason, and further
	// if they share a zone or a network. Like the outage weights of placement, they favor the worst hour.
	baseOutageRate    = 0.00001
	zoneOutageRate    = 0.0001
	networkOutageRate = 0.02
	// lossHours is the number of unreachable hours that the loss of a volume is worth: ten years.
	lossHours = 10 * 365 * 24
)

// intervalEnds divide the next 12 hours into the intervals of a forecast, finest first.
var intervalEnds = [intervalCount]time.Duration{
	2 * time.Minute, 6 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 3 * time.Hour, 4 * time.Hour,
	5 * time.Hour, 6 * time.Hour, 7 * time.Hour, 8 * time.Hour, 9 * time.Hour, 10 * time.Hour, 11 * time.Hour, 12 * time.Hour,
}

var intervalMiddles, intervalHours = func() (middles [intervalCount]time.Duration, hours intervalValues) {
	var start time.Duration
	for index, end := range intervalEnds {
		middles[index], hours[index], start = (start+end)/2, float32((end - start).Hours()), end
	}
	return middles, hours
}()

// intervalValues holds one value per forecast interval.
type intervalValues [intervalCount]float32

// forecastRates returns the rate per hour, in each interval, at which the peer ends a session or an absence that has
// the given age now.
func (p *Planner) forecastRates(index PeerIndex, kind transition, age time.Duration) (result intervalValues) {
	rates := &p.population.peers[index].forecast.rates[kind]
	curve := &p.population.calibration.ageFactors[kind][rates.class]
	previous := curve.integrate(age)
	for interval, end := range &intervalEnds {
		integral := curve.integrate(age + end)
		result[interval] = rates.corrected[p.intervalSlots[interval]] * max(integral-previous, 0) / intervalHours[interval]
		previous = integral
	}
	return result
}

func (v *intervalValues) add(other intervalValues) {
	for interval := range v {
		v[interval] += other[interval]
	}
}

// waitForecast describes the wait for the first event of a process.
type waitForecast struct {
	// remaining is the probability that the wait lasts beyond each interval, and hours is its expected time in each.
	remaining, hours intervalValues
}

func forecastWait(rates *intervalValues) (wait waitForecast) {
	remaining := float32(1)
	for interval, rate := range rates {
		exponent := max(rate*intervalHours[interval], 1e-3)
		decay := approximateDecay(exponent)
		wait.hours[interval] = remaining * intervalHours[interval] * (1 - decay) / exponent
		remaining = max(remaining*decay, 1e-9)
		wait.remaining[interval] = remaining
	}
	return wait
}

// forecastReturnRates returns the rate per hour at which the first of the departed holders returns. It expects no overdue one.
func (p *Planner) forecastReturnRates(holders []PeerIndex) (rates intervalValues) {
	for _, holder := range holders {
		if p.population.Classify(holder) == StateDeparted && !p.population.isOverdue(holder) {
			rates.add(p.forecastRates(holder, arrival, p.population.getAge(holder)))
		}
	}
	return rates
}

// estimateGapRisk returns the expected number of the peer's departures during a gap: the wait for a holder's return.
func (p *Planner) estimateGapRisk(index PeerIndex, gap *waitForecast) (risk float32) {
	for interval, rate := range p.forecastRates(index, departure, p.population.getAge(index)) {
		risk += rate * gap.hours[interval]
	}
	return risk
}

// reachableForecast holds rates per hour for those reachable holders of a volume that can serve a read in time.
type reachableForecast struct {
	holderCount int
	// lossRates is for the departure of all of them, too close together for a transfer to finish in between.
	lossRates intervalValues
	// escalationRates is for the departure of one of several, after which the volume is assessed again.
	escalationRates intervalValues
	// returnRates is for the first return if all of them departed now.
	returnRates intervalValues
}

func (p *Planner) forecastReachable(volume *Volume) (result reachableForecast) {
	population := p.population
	var first Factors
	var windowHours float32
	sharesZone, sharesNetwork := true, true
	for _, holder := range volume.Holders {
		if !population.Classify(holder).IsReachable() || population.normalizeUplink(holder) < minReadUplink {
			continue
		}
		factors, rates := population.profiles[holder].factors, p.forecastRates(holder, departure, population.getAge(holder))
		windowHours += reactionHours + float32(p.estimateTransferSeconds(holder, volume.Bytes)/time.Hour.Seconds())
		result.escalationRates.add(rates)
		result.returnRates.add(p.forecastRates(holder, arrival, 0))
		if result.holderCount++; result.holderCount == 1 {
			result.lossRates, first = rates, factors
			continue
		}
		for interval, rate := range rates {
			result.lossRates[interval] *= min(rate*windowHours, 1)
		}
		sharesZone, sharesNetwork = sharesZone && factors.Zone == first.Zone, sharesNetwork && factors.Network == first.Network
	}
	if result.holderCount == 1 {
		result.escalationRates = intervalValues{}
		return result
	}
	sharedRate := float32(baseOutageRate)
	if sharesZone {
		sharedRate += zoneOutageRate
	}
	if sharesNetwork {
		sharedRate += networkOutageRate
	}
	for interval := range result.lossRates {
		result.lossRates[interval] += sharedRate
	}
	return result
}

// forecastOutageHours returns the expected length of an outage that starts in each interval. It ends when a departed
// holder returns, or one of those whose departure started it.
func forecastOutageHours(returnRates, ownReturnRates intervalValues) (hours intervalValues) {
	gap := forecastWait(&returnRates)
	ownReturnRates.add(returnRates)
	outage := forecastWait(&ownReturnRates)
	// A wait that outlasts the forecast is assumed to take as long again.
	horizonHours := float32(intervalEnds[intervalCount-1].Hours())
	gapHours, outageHours := gap.remaining[intervalCount-1]*horizonHours, outage.remaining[intervalCount-1]*horizonHours
	for interval := intervalCount - 1; interval >= 0; interval-- {
		hours[interval] = (gapHours + gap.hours[interval]/2) / (gap.hours[interval] / intervalHours[interval])
		gapHours, outageHours = gapHours+gap.hours[interval], outageHours+outage.hours[interval]
	}
	for interval := range hours {
		hours[interval] *= outageHours / gapHours
	}
	return hours
}

// estimateLossProbability returns the probability that no holder returns after the reachable ones have departed together.
// That may be the end of a mass departure, so each of them returns only as often as a peer survives one.
func (p *Population) estimateLossProbability(holders []PeerIndex) float32 {
	probability := float32(1)
	for _, holder := range holders {
		if p.Classify(holder).IsReachable() {
			probability *= massDepartureShare
		} else if !p.isOverdue(holder) {
			probability *= 1 - p.estimateSurvival(holder)
		}
	}
	return probability
}

// estimateWaitingCost returns the unreachable hours, with lossHours for a loss, that waiting for a return costs per
// repair that it avoids. Of the plans "wait until the end of an interval, then repair", it takes the one for which that
// ratio is lowest.
func (p *Planner) estimateWaitingCost(volume *Volume) float32 {
	returnRates, reachable := p.forecastReturnRates(volume.Holders), p.forecastReachable(volume)
	if reachable.holderCount == 0 {
		return slowHolderWaitingCost
	}
	outageHours := forecastOutageHours(returnRates, reachable.returnRates)
	expectedLossHours := lossHours * p.population.estimateLossProbability(volume.Holders)
	reachable.escalationRates.add(returnRates)
	var lostHours, avoidedRepairs float32
	best := float32(math.MaxFloat32)
	for interval, hours := range forecastWait(&reachable.escalationRates).hours {
		lostHours += hours * reachable.lossRates[interval] * (outageHours[interval] + expectedLossHours)
		avoidedRepairs += hours * returnRates[interval]
		best = min(best, lostHours/(avoidedRepairs+1e-9))
	}
	return best
}
