package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestGroupNamesFollowLabels(t *testing.T) {
	population := NewPopulation(defaultSettings)
	for expected, spec := range map[string]PeerSpec{
		"UTC-03:30/example": {TimeZoneMinutes: -210, HasTimeZone: true, Network: "Example "},
		"unknown/example":   {Network: "EXAMPLE"},
	} {
		if actual := population.GetGroupName(population.AddPeer(spec)); actual != expected {
			t.Errorf("group name is %q; expected %q", actual, expected)
		}
	}
	first, second := population.GetFactors(population.AddPeer(PeerSpec{})), population.GetFactors(population.AddPeer(PeerSpec{}))
	if first.Zone != second.Zone || first.Network == second.Network || first.Group == second.Group {
		t.Errorf("peers without labels have factors %v and %v; expected only the zone in common", first, second)
	}
}

func TestZoneIsInferredFromDailyPattern(t *testing.T) {
	population := NewPopulation(defaultSettings)
	const declared, similar, opposite, alsoOpposite, flat = 0, 1, 2, 3, 4
	startHours, lengthHours := []int{8, 9, 22, 23, 0}, []int{14, 14, 14, 13, 24}
	population.AddPeer(newSpec(1, ""))
	for range 4 {
		population.AddPeer(PeerSpec{})
	}
	isOnline := func(index int, now time.Duration) bool {
		return isInDailyPeriod(now, startHours[index], lengthHours[index])
	}
	getZone := func(index PeerIndex) int32 { return population.GetFactors(index).Zone }
	if replaySchedule(population, 2*day, time.Hour, isOnline); getZone(similar) != unknownZone {
		t.Error("a zone was inferred from two days")
	}
	replaySchedule(population, 7*day, time.Hour, isOnline)
	if getZone(similar) != getZone(declared) || getZone(flat) != unknownZone ||
		getZone(opposite) != getZone(alsoOpposite) || getZone(opposite) == getZone(declared) || getZone(opposite) == unknownZone {
		t.Errorf("zones are %d %d %d %d %d", getZone(declared), getZone(similar), getZone(opposite), getZone(alsoOpposite), getZone(flat))
	}
	startHours[similar] = 12
	if replaySchedule(population, 90*day, time.Hour, isOnline); getZone(similar) != getZone(declared) {
		t.Error("a shift of three hours changed the inferred zone")
	}
}

func TestZoneInferenceKeepsThreeGroups(t *testing.T) {
	population := NewPopulation(defaultSettings)
	for _, spec := range []PeerSpec{newSpec(0, "a"), {Network: "a"}, newSpec(0, "b")} {
		population.AddPeer(spec)
	}
	replaySchedule(population, 7*day+12*time.Hour, time.Hour, func(_ int, now time.Duration) bool { return isInDailyPeriod(now, 8, 14) })
	if groupCount := population.CountOnlineGroups(); groupCount != 3 {
		t.Errorf("%d groups are online; expected 3", groupCount)
	}
}

// replayOutages takes the peers of each outage offline for an hour, one outage per 31 hours, then runs the daily update.
func replayOutages(population *Population, outages [][]int) {
	const period = 31 * time.Hour
	start := population.now
	replaySchedule(population, start+time.Duration(len(outages)+1)*period, time.Hour, func(index int, now time.Duration) bool {
		outageIndex := int((now-start)/period) - 1
		return (now-start)%period != 0 || outageIndex < 0 || outageIndex >= len(outages) || !slices.Contains(outages[outageIndex], index)
	})
}

func newSingleZonePopulation(peerCount int) *Population {
	population := NewPopulation(defaultSettings)
	for index := range peerCount {
		addOnlinePeer(population, newSpec(0, fmt.Sprint("network-", index)))
	}
	return population
}

func TestCoincidingDeparturesMergeGroupsUntilEvidenceExpires(t *testing.T) {
	population := newSingleZonePopulation(20)
	if replayOutages(population, slices.Repeat([][]int{{0, 1, 2, 3}}, 2)); population.CountOnlineGroups() != 20 {
		t.Error("two outages merged groups")
	}
	replayOutages(population, [][]int{{0, 1, 2, 3}})
	if population.GetFactors(0) != population.GetFactors(3) || population.CountOnlineGroups() != 17 {
		t.Errorf("%d groups are online; expected peers 0 to 3 in one of 17", population.CountOnlineGroups())
	}
	if population.Advance(population.now + burstLifetime); population.CountOnlineGroups() != 20 {
		t.Error("the merge outlived its evidence")
	}
}

func TestMergesFormNoChain(t *testing.T) {
	population := newSingleZonePopulation(30)
	replayOutages(population, slices.Repeat([][]int{{0, 1, 2, 3}, {2, 3, 4, 5}, {4, 5, 6, 7}, {6, 7, 8, 9}}, 4))
	if population.GetFactors(0) != population.GetFactors(1) || population.GetFactors(0) == population.GetFactors(9) {
		t.Error("expected peer 0 in a group with peer 1 and without peer 9")
	}
}

func TestMergesKeepEnoughGroups(t *testing.T) {
	population := newSingleZonePopulation(6)
	replayOutages(population, slices.Repeat([][]int{{0, 1, 2}, {3, 4, 5}}, 8))
	if groupCount := population.CountOnlineGroups(); groupCount != minLearnedGroupCount {
		t.Errorf("%d groups are online; expected %d", groupCount, minLearnedGroupCount)
	}
}
