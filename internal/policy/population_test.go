package policy

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestClassifyExcludesUnknownTime(t *testing.T) {
	population := NewPopulation(Settings{Target: 3, Floor: 3, DepartureTimeout: 10 * time.Second})
	index := population.AddPeer(PeerSpec{})
	const origin = 57 * 365 * day
	for _, step := range []struct {
		seconds  int
		presence Presence
		expected State
	}{
		{0, Unknown, StateUnknown},
		{1, Online, StateOnline},
		{2, Offline, StateDeparted},
		{8, Unknown, StateUnknown},
		{1000, Offline, StateDeparted},
		{1003, Offline, StateDeparted},
		{1004, Offline, StateExpired},
		{1005, Unknown, StateExpired},
		{1006, Online, StateOnline},
		{1007, Offline, StateDeparted},
	} {
		population.Observe(index, step.presence, origin+time.Duration(step.seconds)*time.Second)
		if actual := population.Classify(index); actual != step.expected {
			t.Fatalf("second %d: state is %d; expected %d", step.seconds, actual, step.expected)
		}
	}
}

func TestForecastExcludesUnknownTimeAndTimeBeforeJoining(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 1)
	lateJoiner := population.AddPeer(PeerSpec{})
	population.Observe(lateJoiner, Offline, 0)
	population.Observe(0, Unknown, 10*day)
	population.Observe(lateJoiner, Online, 400*day)
	population.Advance(410 * day)
	first, second := population.GetAvailability(0), population.GetAvailability(lateJoiner)
	if first < 0.9 || math.Abs(first-second) > 0.01 {
		t.Errorf("availabilities are %.3f and %.3f; expected equal values above 0.9 after 10 observed days", first, second)
	}
}

func TestForecastSurvivesJumpOfYears(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 2)
	population.Observe(1, Offline, time.Hour)
	population.Advance(100 * 365 * day)
	if online, offline := population.GetAvailability(0), population.GetAvailability(1); !(online > 0.95 && offline < 0.05) {
		t.Errorf("availabilities are %.3f and %.3f; expected nearly 1 and 0", online, offline)
	}
}

func TestForecastLearnsDailyPattern(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 1)
	isOnline := func(_ int, now time.Duration) bool { return isInDailyPeriod(now, 8, 14) }
	replaySchedule(population, 20*day+12*time.Hour, time.Hour, isOnline)
	if weights := population.profiles[0].weights; weights[12] > 0.2 || weights[3] < 0.9 {
		t.Errorf("weights are %.2f at 12:00 and %.2f at 03:00; expected nearly 0 and 1", weights[12], weights[3])
	}
	forecastNextHour := func(kind transition) float32 {
		planner := NewPlanner(population, 1, 1)
		planner.syncPopulation()
		rates := planner.forecastRates(0, kind, population.getAge(0))
		return 1 - forecastWait(&rates).remaining[slices.Index(intervalEnds[:], time.Hour)]
	}
	noonRisk := forecastNextHour(departure)
	replaySchedule(population, 20*day+21*time.Hour+30*time.Minute, 30*time.Minute, isOnline)
	if eveningRisk := forecastNextHour(departure); eveningRisk < 10*noonRisk {
		t.Errorf("departure probability is %.3f at 21:30 and %.3f at 12:00; expected a ratio above 10", eveningRisk, noonRisk)
	}
	replaySchedule(population, 21*day+time.Hour, 30*time.Minute, isOnline)
	nightReturn := forecastNextHour(arrival)
	replaySchedule(population, 21*day+7*time.Hour+30*time.Minute, 30*time.Minute, isOnline)
	if morningReturn := forecastNextHour(arrival); morningReturn < 10*nightReturn {
		t.Errorf("return probability is %.3f at 07:30 and %.3f at 01:00; expected a ratio above 10", morningReturn, nightReturn)
	}
}

func TestRequiredSpreadCountsAcceptingOnlinePeers(t *testing.T) {
	population := NewPopulation(defaultSettings)
	checkSpread := func(expectedZones, expectedNetworks int) {
		t.Helper()
		if zones, networks := population.GetRequiredSpread(); zones != expectedZones || networks != expectedNetworks {
			t.Errorf("required spread is %d, %d; expected %d, %d", zones, networks, expectedZones, expectedNetworks)
		}
	}
	checkSpread(1, 1)
	addOnlinePeer(population, newSpec(0, "a"))
	other := addOnlinePeer(population, newSpec(1, "b"))
	checkSpread(2, 2)
	population.UpdatePeer(other, newSpec(1, " A"))
	checkSpread(2, 1)
	population.SetAccepting(other, false)
	checkSpread(1, 1)
	if population.CountOnline() != 2 || population.CountOnlineGroups() != 2 || population.CountAcceptingGroups() != 1 {
		t.Error("a peer that is not accepting must count as online, and not as accepting")
	}
}

func BenchmarkAdvanceOneDay(b *testing.B) {
	population := newDiurnalPopulation(30_000)
	for b.Loop() {
		for range 24 * 60 {
			population.Advance(population.now + time.Minute)
		}
	}
}
