package policy

import (
	"slices"
	"testing"
	"time"
)

func TestExtraDestinationsStayWithinFloorAndLeaveTwoSlots(t *testing.T) {
	for _, test := range []struct {
		onlineCount, holderCount PeerIndex
		expected                 int
	}{{5, 5, 0}, {4, 4, 1}, {3, 3, 2}, {1, 1, 2}, {2, 7, 2}, {2, 8, 1}, {2, 9, 0}, {1, 11, 0}} {
		population := newOnlinePopulation(highFloorSettings, 40)
		observeRange(population, test.onlineCount, test.holderCount, Offline)
		planner := NewPlanner(population, 1, 1)
		transfers := planner.PlanRepairs([]Volume{{Bytes: 1, Holders: listRange(0, test.holderCount), MaxExtraDestinations: MaxExtraDestinations}})
		if len(transfers) != 1 || len(transfers[0].ExtraDestinations) != test.expected {
			t.Fatalf("%+v: the plan is %+v; expected one transfer with that many extra destinations", test, transfers)
		}
		destinations := slices.Sorted(slices.Values(append(slices.Clone(transfers[0].ExtraDestinations), transfers[0].Destination)))
		if destinations[0] < test.holderCount || len(slices.Compact(destinations)) != test.expected+1 {
			t.Errorf("%+v: the destinations of %+v are not distinct new holders", test, transfers[0])
		}
		planner.FinishTransfer(transfers[0])
		if slices.ContainsFunc(planner.budgets, func(budget transferBudget) bool { return budget.incomingCounts[UrgencyRoutine] > 0 }) {
			t.Errorf("%+v: a destination's budget is still held", test)
		}
	}
}

func TestExtraDestinationIsNoSiblingAndTakesNoReserve(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 12)
	shareComputer(population, 1, 1, 2, 3)
	for _, index := range listRange(4, 12) {
		population.SetSpace(index, 940, 60)
	}
	for seed := range uint64(20) {
		transfers := NewPlanner(population, seed, 1).PlanRepairs([]Volume{{Bytes: 10, Holders: []PeerIndex{0}, MaxExtraDestinations: 2}})
		if extras := transfers[0].ExtraDestinations; len(extras) > 1 || len(extras) == 1 && (extras[0] > 3 || transfers[0].Destination <= 3) {
			t.Fatalf("the transfer is %+v; expected at most one copy on peers 1 to 3, and no extra one elsewhere", transfers[0])
		}
	}
}

func TestRepairWaitsForExtraOnlyWhereHoldersDepartDaily(t *testing.T) {
	for _, test := range []struct {
		name                     string
		sleeps                   bool
		onlineCount, holderCount PeerIndex
		expectedCount            int
	}{
		{"one lost copy", true, 5, 7, 0}, {"a further absence", true, 4, 7, 1}, {"two lost copies", true, 5, 6, 1}, {"steady holders", false, 5, 7, 1},
	} {
		population := newOnlinePopulation(highFloorSettings, 20)
		replaySchedule(population, 7*day+12*time.Hour, time.Hour, func(_ int, now time.Duration) bool { return !test.sleeps || isInDailyPeriod(now, 8, 14) })
		observeRange(population, test.onlineCount, test.holderCount, Offline)
		if ids := listRepairedIDs(population, Volume{Bytes: 1, Holders: listRange(0, test.holderCount), MaxExtraDestinations: 1}); len(ids) != test.expectedCount {
			t.Errorf("%s: %d transfers start; expected %d", test.name, len(ids), test.expectedCount)
		}
	}
}
