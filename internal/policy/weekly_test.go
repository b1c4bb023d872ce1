package policy

import (
	"slices"
	"testing"
	"time"
)

func TestSelectHoldersCoversWeekend(t *testing.T) {
	// Three peers in four are online for five whole days a week. The others are online for half of every day.
	isWeekdayPeer := func(index PeerIndex) bool { return index%4 != 0 }
	population := newOnlinePopulation(Settings{Target: 4, Floor: 3, DepartureTimeout: 72 * time.Hour}, 200)
	replaySchedule(population, 8*day+12*time.Hour, time.Hour, func(index int, now time.Duration) bool {
		if isWeekdayPeer(PeerIndex(index)) {
			return now/day%7 < 5
		}
		return isInDailyPeriod(now, 1+index/4%2*11, 13)
	})
	planner := NewPlanner(population, 1, 1)
	for range 50 {
		holders, err := planner.SelectHolders(1)
		if err != nil || len(slices.DeleteFunc(slices.Clone(holders), isWeekdayPeer)) < 2 {
			t.Fatalf("got %v, %v; expected at least two holders that are online during the weekend", holders, err)
		}
	}
}

func TestNoWeekendIsLearnedFromDailyPattern(t *testing.T) {
	if weekend := newDiurnalPopulation(200).weekend; weekend.weight > 0.005 {
		t.Errorf("got %+v; expected a weight of nearly 0", weekend)
	}
}
