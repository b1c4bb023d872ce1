package fetch

import (
	"math"
	"sync"
	"time"
)

const (
	// Each false stall multiplies the grace time by graceFactor, and responsesPerFalseStall other responses undo that.
	graceFactor            = 1.25
	responsesPerFalseStall = 128
	// The grace time is what a level exceeds graceBase by. The level also halves in graceHalfLife.
	graceBase     = 100 * time.Millisecond
	maxGraceTime  = 3 * time.Second
	graceHalfLife = 10 * time.Second
)

// stallBudget bounds the requests that are repeated for holders that had not failed. A queue in the gateway's network or
// CPU makes every holder look stalled, and each repetition lengthens it. A stall is false if the holder answers first
// after all. One that has failed never does, so any number of them are replaced at once.
type stallBudget struct {
	mutex sync.Mutex
	// exponent is the natural logarithm of the level over graceBase, at updatedAt.
	exponent  float64
	updatedAt time.Time
}

// getExponent requires the mutex.
func (b *stallBudget) getExponent(now time.Time) float64 {
	if b.exponent == 0 {
		return 0
	}
	return max(b.exponent-math.Ln2*float64(max(now.Sub(b.updatedAt), 0))/float64(graceHalfLife), 0)
}

func computeGraceTime(exponent float64) time.Duration {
	return min(time.Duration(float64(graceBase)*math.Expm1(exponent)), maxGraceTime)
}

// getGraceTime returns the age below which no request counts as stalled. It is 0 while false stalls are rare.
func (b *stallBudget) getGraceTime(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return computeGraceTime(b.getExponent(now))
}

// recordResponse takes a response after elapsed. The grace time does not rise past that, however many were false stalls.
func (b *stallBudget) recordResponse(now time.Time, elapsed time.Duration, isFalseStall bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.exponent, b.updatedAt = b.getExponent(now), now
	if !isFalseStall {
		b.exponent = max(b.exponent-math.Log(graceFactor)/responsesPerFalseStall, 0)
	} else if computeGraceTime(b.exponent) < min(elapsed, maxGraceTime) {
		b.exponent += math.Log(graceFactor)
	}
}
