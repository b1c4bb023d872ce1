package policy

import (
	"math"
	"math/bits"
	"time"
)

const (
	// Bucket 0 holds ages below ageUnit, and each further bucket ends at twice the age of the one before.
	ageUnit        = 30 * time.Second
	ageBucketCount = 16

	// A peer's class combines how periodic it is with its mean transition rate.
	periodicityCount      = 3
	periodicityClassWidth = 0.27
	rateClassCount        = 5
	classCount            = periodicityCount * rateClassCount
	// ratioBucketCount octaves cover the ratio of a slot's rate to the peer's mean rate, from 1/16.
	ratioBucketCount = 8

	// Peers with a short history form two tenure buckets, and the others one per periodicity.
	tenureBucketCount  = 2 + periodicityCount
	offlineBucketCount = 16

	calibrationInterval = time.Hour
	// A correction starts at its prior, with the weight of this many events or offline hours.
	priorEventCount   = 1
	priorOfflineHours = 24
	// priorAbsenceHours is the scale of the heavy-tailed prior on the length of an absence.
	priorAbsenceHours = 12
)

// transition is a change of presence.
type transition uint8

const (
	departure transition = iota
	arrival
	transitionCount
)

// correction compares what a group of forecasts predicted with what then happened.
type correction struct{ actual, predicted float64 }

// update decays the sums, and returns the factor that would have made the forecasts right.
func (c *correction) update(decay, prior, priorWeight float64) float32 {
	if c.actual, c.predicted = c.actual*decay, c.predicted*decay; c.actual+c.predicted < 1e-9 {
		*c = correction{}
	}
	return float32((c.actual + prior*priorWeight) / (c.predicted + priorWeight))
}

// calibration pools all peers' forecast errors. One peer's history is too short to show how far its own pattern can
// be trusted, or how its hazard depends on the age of a session or an absence. Similar peers together show both.
type calibration struct {
	slotCorrections    [transitionCount][periodicityCount][ratioBucketCount]correction
	ageCorrections     [transitionCount][classCount][ageBucketCount]correction
	offlineCorrections [tenureBucketCount][offlineBucketCount]correction

	slotFactors    [transitionCount][periodicityCount][ratioBucketCount]float32
	ageFactors     [transitionCount][classCount]ageCurve
	offlineFactors [tenureBucketCount][offlineBucketCount]float32
}

// ageCurve is the factor by which the age of a session or an absence scales the rate at which it ends.
type ageCurve [ageBucketCount]struct {
	factor float32
	// intercept plus factor times an age in the bucket is the integral of the factor up to that age, in hours.
	intercept float32
}

func (c *ageCurve) integrate(age time.Duration) float32 {
	bucket := &c[getAgeBucket(age)]
	return bucket.intercept + bucket.factor*(float32(age)*float32(1/float64(time.Hour)))
}

func getAgeBucket(age time.Duration) int {
	return min(bits.Len64(uint64(age/ageUnit)), ageBucketCount-1)
}

func getAgeBucketEnd(bucket int) time.Duration { return ageUnit << bucket }

// getOctave returns the floor of the base-2 logarithm of a positive value.
func getOctave(value float32) int { return int(math.Float32bits(value)>>23) - 127 }

// updateFactors multiplies the evidence by decay, and recomputes the factors.
func (c *calibration) updateFactors(decay float64) {
	for kind := range transitionCount {
		for periodicity := range periodicityCount {
			for bucket := range ratioBucketCount {
				c.slotFactors[kind][periodicity][bucket] = c.slotCorrections[kind][periodicity][bucket].update(decay, 1, priorEventCount)
			}
		}
	}
	for kind := range transitionCount {
		for class := range classCount {
			var startHours, integral float32
			for bucket := range ageBucketCount {
				prior := 1.0
				if scaledAge := float64(1 + startHours/priorAbsenceHours); kind == arrival {
					prior /= scaledAge * scaledAge
				}
				factor, endHours := c.ageCorrections[kind][class][bucket].update(decay, prior, priorEventCount), float32(getAgeBucketEnd(bucket).Hours())
				entry := &c.ageFactors[kind][class][bucket]
				entry.factor, entry.intercept = factor, integral-factor*startHours
				startHours, integral = endHours, integral+factor*(endHours-startHours)
			}
		}
	}
	for tenure := range tenureBucketCount {
		for bucket := range offlineBucketCount {
			c.offlineFactors[tenure][bucket] = c.offlineCorrections[tenure][bucket].update(decay, 1, priorOfflineHours)
		}
	}
}

// getCorrections returns the two corrections to which a forecast rate contributes.
func (c *calibration) getCorrections(f *forecast, kind transition, slot, ageBucket int) (bySlot, byAge *correction) {
	rates := &f.rates[kind]
	return &c.slotCorrections[kind][rates.class/rateClassCount][rates.ratioBuckets[slot]], &c.ageCorrections[kind][rates.class][ageBucket]
}

// addExposure records the transitions that f predicted for [start, end), which began at the given age.
func (c *calibration) addExposure(f *forecast, kind transition, start, end, age time.Duration) {
	for start < end {
		slot, ageBucket := getSlot(start), getAgeBucket(age)
		length := min(end-start, slotDuration-start%slotDuration)
		if ageBucket < ageBucketCount-1 {
			length = min(length, getAgeBucketEnd(ageBucket)-age)
		}
		hours := float64(length) / float64(time.Hour)
		bySlot, byAge := c.getCorrections(f, kind, slot, ageBucket)
		if kind == departure || age < maxRoutineAbsence {
			bySlot.predicted += hours * float64(f.rates[kind].uncorrected[slot])
		}
		byAge.predicted += hours * float64(f.rates[kind].corrected[slot])
		start, age = start+length, age+length
	}
}

func (c *calibration) addTransition(f *forecast, kind transition, now, age time.Duration) {
	bySlot, byAge := c.getCorrections(f, kind, getSlot(now), getAgeBucket(age))
	if kind == departure || age < maxRoutineAbsence {
		bySlot.actual++
	}
	byAge.actual++
}

// addPresence records how much of length f expected the peer to be offline, and how much it was.
func (c *calibration) addPresence(f *forecast, length time.Duration, isOnline bool) {
	current := &c.offlineCorrections[f.tenureBucket][f.offlineBucket]
	current.predicted += length.Hours() * float64(f.uncorrectedOfflineShare)
	if !isOnline {
		current.actual += length.Hours()
	}
}
