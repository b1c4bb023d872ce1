package admission

import (
	"math"
	"time"
)

const (
	// A delay must persist for drainTime to count as foreign.
	drainTime = time.Second
	// From minPlateauDelay on, the limit lowers the reads in flight by over a fifth in drainTime. A plateau lasts while the
	// delay differs from its first value by at most one part in plateauDivisor.
	minPlateauDelay = 150 * time.Millisecond
	plateauDivisor  = 4
	// The link is not saturated at unsaturatedShare of a throughput that it has just had.
	unsaturatedShare = 0.6
	// These are the time constants of the two averages of the throughput.
	currentThroughputTime = 300 * time.Millisecond
	usualThroughputTime   = 2 * time.Second
)

// foreignDelay is the part of the shared delay that is not the reads' queue, such as a longer route. Under a falling limit, a
// saturated link keeps its throughput and loses its delay. A delay that stays while the throughput falls is therefore foreign,
// however many long reads remain in flight. So is one that stays at the least limit.
type foreignDelay struct {
	delay time.Duration
	// drainingSince is zero unless the reads in flight are near minNetworkBytes, and plateauSince unless there is a plateau.
	drainingSince, plateauSince time.Time
	plateauDelay                time.Duration
	// The throughputs are costs per second, as of sampledAt. peakThroughput is the highest usualThroughput since the delay rose.
	currentThroughput, usualThroughput, peakThroughput float64
	sampledAt                                          time.Time
}

func (f *foreignDelay) sampleThroughput(now time.Time, finishedBytes int64) {
	seconds := max(now.Sub(f.sampledAt), time.Millisecond).Seconds()
	updateAverage := func(average *float64, timeConstant time.Duration) {
		*average -= (float64(finishedBytes)/seconds - *average) * math.Expm1(-seconds/timeConstant.Seconds())
	}
	updateAverage(&f.currentThroughput, currentThroughputTime)
	updateAverage(&f.usualThroughput, usualThroughputTime)
	f.sampledAt = now
}

// addSample reports whether it has found a raised sharedDelay to be foreign. isDrained means that the least limit is in effect.
func (f *foreignDelay) addSample(now time.Time, sharedDelay time.Duration, isDrained bool) bool {
	if !isDrained {
		f.drainingSince = time.Time{}
	} else if f.drainingSince.IsZero() {
		f.drainingSince = now
	} else if now.Sub(f.drainingSince) >= drainTime {
		f.delay = sharedDelay
	}
	if f.delay = min(f.delay, sharedDelay); sharedDelay-f.delay < minPlateauDelay {
		f.plateauSince, f.peakThroughput = time.Time{}, f.usualThroughput
		return false
	}
	f.peakThroughput = max(f.peakThroughput, f.usualThroughput)
	if f.plateauSince.IsZero() || (sharedDelay-f.plateauDelay).Abs() > (f.plateauDelay-f.delay)/plateauDivisor {
		f.plateauSince, f.plateauDelay = now, sharedDelay
	}
	if now.Sub(f.plateauSince) < drainTime || f.currentThroughput >= unsaturatedShare*f.peakThroughput {
		return false
	}
	f.delay = sharedDelay
	return true
}
