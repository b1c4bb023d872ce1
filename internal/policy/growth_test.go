package policy

import (
	"slices"
	"testing"
	"time"
)

const establishedCount = 16

// newGrownPlanner returns a planner whose first establishedCount peers have all earlier volumes. 160 others joined two hours ago.
func newGrownPlanner(t *testing.T) *Planner {
	population := newOnlinePopulation(defaultSettings, establishedCount)
	isOnline := func(int, time.Duration) bool { return true }
	replaySchedule(population, 7*day, time.Hour, isOnline)
	planner := NewPlanner(population, 1, 1)
	for range 1500 {
		placeVolume(t, planner)
	}
	for index := range 160 {
		addOnlinePeer(population, newSpec(index%2, ""))
	}
	replaySchedule(population, 7*day+2*time.Hour, time.Hour, isOnline)
	return planner
}

func TestEstablishedPeersShareNewVolumesAfterGrowth(t *testing.T) {
	const volumeCount = 300
	planner, establishedCopyCount := newGrownPlanner(t), 0
	for range volumeCount {
		established := slices.DeleteFunc(placeVolume(t, planner), func(index PeerIndex) bool { return index >= establishedCount })
		if establishedCopyCount += len(established); len(established) == 0 {
			t.Fatal("a volume has only holders that are two hours old")
		}
	}
	if copyCount := volumeCount * defaultSettings.Target; 2*establishedCopyCount > copyCount {
		t.Errorf("the established peers got %d of %d copies; expected at most half", establishedCopyCount, copyCount)
	}
}

func TestLastCopyGoesToSteadyPeerBeyondItsLoadLimit(t *testing.T) {
	const steadyCount = 5
	population := newOnlinePopulation(defaultSettings, 100)
	replaySchedule(population, 14*day+21*time.Hour, time.Hour, func(index int, now time.Duration) bool {
		return index < steadyCount || isInDailyPeriod(now, 18, 4)
	})
	planner := NewPlanner(population, 1, 1)
	for index := range PeerIndex(steadyCount) {
		planner.AddLoad(index, 1e10)
	}
	holders := listRange(steadyCount, steadyCount+10)
	observeRange(population, holders[1], steadyCount+10, Offline)
	if transfers := planner.PlanRepairs([]Volume{{Bytes: 256 << 20, Holders: holders}}); len(transfers) != 1 || transfers[0].Destination >= steadyCount {
		t.Errorf("got %v; expected one transfer to a peer that stays overnight", transfers)
	}
}
