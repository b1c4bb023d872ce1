package policy

import (
	"fmt"
	"math/rand/v2"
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
	const declared, office, opposite, alsoOpposite, flat = 0, 1, 2, 3, 4
	startHours, lengthHours := []int{12, 9, 23, 0, 0}, []int{12, 8, 12, 13, 24}
	population.AddPeer(newSpec(1, ""))
	for range 4 {
		population.AddPeer(PeerSpec{})
	}
	isOnline := func(index int, now time.Duration) bool {
		return isInDailyPeriod(now, startHours[index], lengthHours[index])
	}
	getZone := func(index PeerIndex) int32 { return population.GetFactors(index).Zone }
	if replaySchedule(population, 2*day, time.Hour, isOnline); getZone(opposite) != getZone(declared) {
		t.Error("a second zone was inferred from two days")
	}
	replaySchedule(population, 8*day, time.Hour, isOnline)
	if getZone(office) != getZone(declared) || getZone(flat) != getZone(declared) ||
		getZone(opposite) != getZone(alsoOpposite) || getZone(opposite) == getZone(declared) {
		t.Errorf("zones are %d %d %d %d %d", getZone(declared), getZone(office), getZone(opposite), getZone(alsoOpposite), getZone(flat))
	}
	if newcomer := population.AddPeer(PeerSpec{}); getZone(newcomer) != getZone(declared) {
		t.Errorf("a newcomer is in zone %d; expected the largest, %d", getZone(newcomer), getZone(declared))
	}
}

func TestHabitsAndNoiseDoNotSplitZone(t *testing.T) {
	population, random := NewPopulation(defaultSettings), rand.New(rand.NewPCG(1, 2))
	states := make([]bool, 200)
	for range states {
		population.AddPeer(PeerSpec{})
	}
	replaySchedule(population, 10*day+20*time.Hour, time.Hour, func(index int, now time.Duration) bool {
		if habit := index % 6; habit < 3 {
			return isInDailyPeriod(now, []int{9, 18, 20}[habit], []int{8, 5, 6}[habit])
		}
		states[index] = states[index] != (random.IntN(5) == 0)
		return states[index]
	})
	for index := range PeerIndex(len(states)) {
		if zone := population.GetFactors(index).Zone; zone != unknownZone {
			t.Fatalf("peer %d is in zone %s; expected one zone for all peers", index, population.labels.zoneNames[zone])
		}
	}
}

func TestNetworksLocateZones(t *testing.T) {
	population := NewPopulation(defaultSettings)
	const peerCount, networkCount = 160, 4
	for index := range peerCount {
		population.AddPeer(PeerSpec{Network: fmt.Sprint("network-", index%networkCount)})
	}
	// Networks 0 and 1 are 5 hours from networks 2 and 3, which is less than the spread of the habits within each.
	replaySchedule(population, 5*day, time.Hour, func(index int, now time.Duration) bool {
		return isInDailyPeriod(now, 8+5*(index%networkCount/2)+index/networkCount%7, 8)
	})
	for index := range PeerIndex(peerCount) {
		if isSame := population.GetFactors(index).Zone == population.GetFactors(0).Zone; isSame != (index%networkCount < 2) {
			t.Fatalf("peer %d is in %s and peer 0 in %s", index, population.GetGroupName(index), population.GetGroupName(0))
		}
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
