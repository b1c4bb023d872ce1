// Package stats has the ratios, latency percentiles and random distributions that the lab's tools share.
package stats

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// DivideOrZero returns numerator over denominator, or 0 if denominator is 0.
func DivideOrZero[T int | int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

// SampleZipf returns an index below count with probability proportional to (index+1)^-exponent.
// It uses rejection-inversion, which needs no table, so count may grow, and which, unlike rand.Zipf, allows an exponent of 1 or less.
func SampleZipf(random *rand.Rand, count int, exponent float64) int {
	if exponent == 0 {
		return random.IntN(count)
	}
	integrate, invert := math.Log, math.Exp
	if power := 1 - exponent; math.Abs(power) > 1e-6 {
		integrate = func(x float64) float64 { return math.Pow(x, power) / power }
		invert = func(area float64) float64 { return math.Pow(area*power, 1/power) }
	}
	low, high := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := low + random.Float64()*(high-low)
		rank := min(max(math.Round(invert(area)), 1), float64(count))
		if area >= integrate(rank+0.5)-math.Pow(rank, -exponent) {
			return int(rank) - 1
		}
	}
}

// ListArrivals yields the times of a Poisson process. A caller that runs late catches up and skips none.
func ListArrivals(random *rand.Rand, rate float64, start time.Time, duration time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		if rate == 0 {
			return
		}
		for seconds := random.ExpFloat64() / rate; seconds < duration.Seconds(); seconds += random.ExpFloat64() / rate {
			if !yield(start.Add(time.Duration(seconds * float64(time.Second)))) {
				return
			}
		}
	}
}
