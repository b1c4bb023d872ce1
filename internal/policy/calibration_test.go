package policy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestApproximateDecayMatchesExponential(t *testing.T) {
	for x := 0.0; x < 50; x += 0.01 {
		if actual := float64(approximateDecay(float32(x))); math.Abs(actual-math.Exp(-x)) > 0.01 {
			t.Fatalf("approximateDecay(%v) is %v; expected %v", x, actual, math.Exp(-x))
		}
	}
}

// Each peer's absences last 2 minutes or 10 hours, so only the age of an absence tells which kind it is.
func TestCalibrationLearnsThatOldAbsencesLastLonger(t *testing.T) {
	const peerCount = 50
	population, random := newOnlinePopulation(defaultSettings, peerCount), rand.New(rand.NewPCG(1, 2))
	returnTimes := make([]time.Duration, peerCount)
	replaySchedule(population, 10*day, time.Minute, func(index int, now time.Duration) bool {
		if now > returnTimes[index] && random.IntN(60) == 0 {
			if returnTimes[index] = now + 2*time.Minute; random.IntN(5) == 0 {
				returnTimes[index] = now + 10*time.Hour
			}
		}
		return now >= returnTimes[index]
	})
	planner := NewPlanner(population, 1, 1)
	planner.syncPopulation()
	forecastQuarterHour := func(age time.Duration) (probability float32) {
		for index := range PeerIndex(peerCount) {
			rates := planner.forecastRates(index, arrival, age)
			probability += (1 - forecastWait(&rates).remaining[2]) / peerCount
		}
		return probability
	}
	if young, old := forecastQuarterHour(0), forecastQuarterHour(time.Hour); young < 0.5 || old > 0.02 {
		t.Errorf("probabilities of a return within 15 minutes are %.3f at once and %.3f after an hour; expected about 0.8 and 0", young, old)
	}
}

func TestDailyPatternIsNotLearnedFromNoise(t *testing.T) {
	const peerCount = 100
	population, random := newOnlinePopulation(defaultSettings, peerCount), rand.New(rand.NewPCG(1, 2))
	replaySchedule(population, 7*day, time.Hour, func(int, time.Duration) bool { return random.IntN(2) == 0 })
	var variance float32
	for index := range peerCount {
		weights := &population.profiles[index].weights
		for _, weight := range weights {
			deviation := weight - weights.sum()/slotCount
			variance += deviation * deviation / (peerCount * slotCount)
		}
	}
	// Seven samples per slot have a variance of 0.036.
	if variance > 0.003 {
		t.Errorf("the slot weights of peers without a daily pattern have variance %.4f; expected nearly 0", variance)
	}
}

func TestStablePeersWithLargeDisksStayWithinAllowance(t *testing.T) {
	const peerCount = 400
	population := newDiurnalPopulation(peerCount)
	for index := range peerCount {
		spec := newSpec(index%3, "")
		if spec.CapacityBytes = 100e9; index%20 == 0 {
			spec.CapacityBytes = 100e12
		}
		population.UpdatePeer(PeerIndex(index), spec)
	}
	planner := NewPlanner(population, 1, 1)
	var stableCount, totalCount float64
	for range 3000 {
		for _, holder := range placeVolume(t, planner) {
			if totalCount++; holder%20 == 0 {
				stableCount++
			}
		}
	}
	if share := stableCount / totalCount; share < 0.10 || share > 0.15 {
		t.Errorf("the stable 5%% hold %.3f of the copies; expected 0.10 to 0.15", share)
	}
}
