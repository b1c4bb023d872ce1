package policy

import (
	"math"
	"slices"
	"testing"
	"time"
)

var highFloorSettings = Settings{Target: 8, Spare: 4, Floor: 6, DepartureTimeout: 72 * time.Hour}

func TestSurvivalFollowsHowAbsencesEnded(t *testing.T) {
	for _, returningShare := range []float64{0.2, 0.8} {
		// Every peer but the first departs on day 8. Some return after 5 days, and the others never.
		const peerCount = 1000
		population := newOnlinePopulation(highFloorSettings, peerCount)
		replaySchedule(population, 30*day, 6*time.Hour, func(index int, now time.Duration) bool {
			return index == 0 || now < 8*day || now >= 13*day && float64(index) < returningShare*peerCount
		})
		population.Observe(0, Offline, 30*day)
		population.Advance(34 * day)
		if actual := float64(population.estimateSurvival(0)); math.Abs(actual-returningShare) > 0.17 {
			t.Errorf("survival after 4 days is %.2f; expected about %v", actual, returningShare)
		}
		population.Advance(36 * day)
		if actual := population.estimateSurvival(0); actual > 0.05 {
			t.Errorf("survival after 6 days is %.2f; expected under 0.05, because no longer absence has ended", actual)
		}
	}
}

func TestLostCopyIsReplacedOnceItsReturnIsUnlikely(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 12)
	// Peer 0 leaves on day 10. Peers 1 and 2 are offline at night.
	countRepairs := func(now time.Duration) int {
		replaySchedule(population, now, time.Hour, func(index int, now time.Duration) bool {
			return index > 2 || index == 0 && now < 10*day || index > 0 && isInDailyPeriod(now, 8, 14)
		})
		return len(listRepairedIDs(population, Volume{Holders: listRange(0, 8)}))
	}
	actual := []int{countRepairs(9 * day), countRepairs(12 * day), countRepairs(17*day + 12*time.Hour), countRepairs(18 * day)}
	if expected := []int{0, 0, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("got %v transfers in a normal night, after 2 days of absence, at floor and after 8 days; expected %v", actual, expected)
	}
}

func TestShortDepartureTimeoutBoundsTheWaitForALostCopy(t *testing.T) {
	settings := highFloorSettings
	settings.DepartureTimeout = time.Second
	population := newOnlinePopulation(settings, 12)
	observeRange(population, 0, 3, Offline)
	for expectedCount, now := range []time.Duration{maxAbsenceTimeouts*time.Second - 1, maxAbsenceTimeouts * time.Second} {
		population.Advance(now)
		if ids := listRepairedIDs(population, Volume{Holders: listRange(0, 8)}); len(ids) != expectedCount {
			t.Errorf("got %d transfers after %v; expected %d", len(ids), now, expectedCount)
		}
	}
}

func TestUndeliveredCopiesNeedNoRepairAndVolumesAtRiskComeFirst(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 20)
	observeRange(population, 4, 10, Offline)
	actualIDs := listRepairedIDs(population,
		Volume{ID: 1, Holders: listRange(0, 7)},
		Volume{ID: 2, Holders: listRange(0, 5)},
		Volume{ID: 3, Holders: listRange(2, 10)},
		Volume{ID: 4, Holders: listRange(0, 5), PartialHolders: listRange(5, 8), UndeliveredHolders: listRange(5, 8)},
		Volume{ID: 5, Holders: listRange(2, 9), PartialHolders: listRange(1, 2), UndeliveredHolders: listRange(1, 2)},
	)
	if expectedIDs := []uint64{3, 2, 1}; !slices.Equal(actualIDs, expectedIDs) {
		t.Errorf("volumes %v are repaired; expected %v", actualIDs, expectedIDs)
	}
}

func TestVolumeWaitsInClusterWithFewerPeersThanFloor(t *testing.T) {
	volumes := []Volume{{Holders: listRange(0, 4)}}
	if transfers := NewPlanner(newOnlinePopulation(highFloorSettings, 4), 1, 1).PlanRepairs(volumes); len(transfers) > 0 || volumes[0].WaitUntil != minWait {
		t.Errorf("got %v and WaitUntil %v; expected no transfer and %v", transfers, volumes[0].WaitUntil, minWait)
	}
}

// newPopulationWithLeavers returns 60 peers that are offline at night, at midnight of day 21. 180 others were always online
// for tenure, and have left for good.
func newPopulationWithLeavers(tenure time.Duration) *Population {
	population := newOnlinePopulation(highFloorSettings, 240)
	replaySchedule(population, 21*day, time.Hour, func(index int, now time.Duration) bool {
		return index < 60 && (index%2 == 0 || isInDailyPeriod(now, 8, 14)) || now < tenure
	})
	return population
}

func TestVisitorsDoNotLowerSurvivalOfRegularPeers(t *testing.T) {
	population := newPopulationWithLeavers(3 * time.Hour)
	visitor := addOnlinePeer(population, PeerSpec{})
	population.Observe(visitor, Offline, population.now+time.Hour)
	if regular, actual := population.estimateSurvival(1), population.estimateSurvival(visitor); regular < 0.98 || actual > 0.7 {
		t.Errorf("survival is %.2f for a regular peer and %.2f for a visitor; expected over 0.98 and under 0.7", regular, actual)
	}
}

func TestNightReplacesNoCopyWhateverOtherPeersDid(t *testing.T) {
	for _, tenure := range []time.Duration{3 * time.Hour, 3 * day, 8 * day} {
		population := newPopulationWithLeavers(tenure)
		// Three holders of the second volume depart for the first time.
		for _, index := range []PeerIndex{20, 22, 24} {
			population.Observe(index, Offline, population.now)
		}
		if ids := listRepairedIDs(population, Volume{ID: 1, Holders: []PeerIndex{0, 2, 4, 1, 3, 5, 7, 9}}, Volume{ID: 2, Holders: []PeerIndex{0, 2, 4, 20, 22, 24, 1, 3}}); len(ids) > 0 {
			t.Errorf("volumes %v are repaired after peers with a tenure of %v left; expected none", ids, tenure)
		}
	}
}
