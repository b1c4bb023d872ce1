package policy

import (
	"testing"
	"time"
)

// newSteadyPopulation returns 32 peers that have been online for six weeks, apart from a restart of 12 minutes each week.
func newSteadyPopulation(settings Settings) *Population {
	population := newOnlinePopulation(settings, 32)
	for week := range 6 {
		for index := range PeerIndex(32) {
			restartTime := time.Duration(7*week)*day + time.Duration(index+1)*5*time.Hour
			population.Observe(index, Offline, restartTime)
			population.Observe(index, Online, restartTime+12*time.Minute)
		}
	}
	population.Advance(42 * day)
	return population
}

func TestDeparturesOfSteadyHoldersStartRepair(t *testing.T) {
	for interval, expectedReachableCount := range map[time.Duration]PeerIndex{time.Minute: 1, 30 * time.Minute: 2, 2 * time.Hour: 2} {
		population, reachableCount := newSteadyPopulation(highFloorSettings), PeerIndex(8)
		for reachableCount > 0 && len(listRepairedIDs(population, Volume{Holders: listRange(0, 8)})) == 0 {
			reachableCount--
			population.Observe(reachableCount, Offline, population.now+interval)
		}
		if reachableCount != expectedReachableCount {
			t.Errorf("departures %v apart start a repair at %d reachable copies; expected %d", interval, reachableCount, expectedReachableCount)
		}
	}
}

func TestTwoCopiesWaitOnlyWhileAbsencesAreOrdinary(t *testing.T) {
	population := newSteadyPopulation(highFloorSettings)
	// One earlier holiday does not make a long absence ordinary.
	observeRange(population, 2, 8, Offline)
	population.Advance(population.now + 2*day)
	observeRange(population, 2, 8, Online)
	population.Advance(population.now + day)
	observeRange(population, 2, 8, Offline)
	start := population.now
	for population.now-start < time.Hour {
		volumes := []Volume{{Holders: listRange(0, 8)}}
		if len(NewPlanner(population, 1, 1).PlanRepairs(volumes)) > 0 {
			break
		}
		population.Advance(volumes[0].WaitUntil)
	}
	if wait := population.now - start; wait < 12*time.Minute || wait > 18*time.Minute {
		t.Errorf("the volume waited for %v; expected 1 to 1.5 times the length of a restart, 12m", wait)
	}
}

func TestWaitingCostIncludesLoss(t *testing.T) {
	// Peers 0 and 1 are always online, in one zone. Peer 2 is offline from 22:00 to 08:00, and peers 3 to 7 either with it or for the first time.
	for isHabitual, expectedCount := range map[bool]int{true: 0, false: 1} {
		population := newOnlinePopulation(defaultSettings, 12)
		population.UpdatePeer(1, newSpec(0, ""))
		replaySchedule(population, 21*day+7*time.Hour+30*time.Minute, 10*time.Minute, func(index int, now time.Duration) bool {
			return index < 2 || index >= 8 || isInDailyPeriod(now, 8, 14) || index > 2 && !isHabitual && now < 20*day+12*time.Hour
		})
		volume := Volume{Holders: listRange(0, 8)}
		if ids := listRepairedIDs(population, volume); len(ids) != expectedCount || !population.IsAbsenceRoutine(&volume) {
			t.Errorf("isHabitual %t: got %d transfers; expected %d, decided by the waiting cost", isHabitual, len(ids), expectedCount)
		}
	}
}
