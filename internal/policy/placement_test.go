package policy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// randomCluster is a small population with arbitrary labels, presence, capacity and load.
type randomCluster struct {
	settings    Settings
	population  *Population
	planner     *Planner
	isAccepting []bool
	freeBytes   []int64
	loads       []int64
	shardCount  int
}

func drawCluster(t *rapid.T) randomCluster {
	settings := Settings{
		Target:           rapid.IntRange(3, 8).Draw(t, "target"),
		Spare:            rapid.IntRange(0, 4).Draw(t, "spare"),
		DepartureTimeout: rapid.SampledFrom([]time.Duration{5 * time.Second, 72 * time.Hour}).Draw(t, "departureTimeout"),
	}
	settings.Floor = rapid.IntRange(1, settings.Target).Draw(t, "floor")
	c := randomCluster{settings: settings, population: NewPopulation(settings)}
	seed := rapid.Uint64().Draw(t, "seed")
	c.shardCount = rapid.IntRange(1, 4).Draw(t, "shardCount")
	c.planner = NewPlanner(c.population, seed, c.shardCount)
	peerCount := rapid.IntRange(3, 70).Draw(t, "peerCount")
	for range peerCount {
		spec := PeerSpec{
			TimeZoneMinutes: 60 * rapid.IntRange(0, 2).Draw(t, "zone"),
			HasTimeZone:     rapid.Bool().Draw(t, "hasZone"),
			Network:         rapid.SampledFrom([]string{"a", "A", "b", ""}).Draw(t, "network"),
			CapacityBytes:   rapid.SampledFrom([]int64{1e9, 1e9, 1000}).Draw(t, "capacity"),
		}
		index, load := addOnlinePeer(c.population, spec), rapid.SampledFrom([]int64{0, 500, 9e8}).Draw(t, "load")
		c.isAccepting = append(c.isAccepting, rapid.IntRange(0, 5).Draw(t, "accepting") < 5)
		c.freeBytes, c.loads = append(c.freeBytes, spec.CapacityBytes-load), append(c.loads, load)
		c.population.SetAccepting(index, c.isAccepting[index])
		c.planner.AddLoad(index, load)
	}
	for range rapid.IntRange(0, 3*peerCount).Draw(t, "eventCount") {
		c.population.Observe(PeerIndex(rapid.IntRange(0, peerCount-1).Draw(t, "peer")),
			rapid.SampledFrom([]Presence{Offline, Online, Unknown}).Draw(t, "presence"),
			c.population.now+rapid.SampledFrom([]time.Duration{0, time.Second, 7 * time.Hour}).Draw(t, "delay"))
	}
	return c
}

func (c randomCluster) listCandidates(volumeBytes int64) (candidates []PeerIndex) {
	for index := range PeerIndex(len(c.isAccepting)) {
		if c.isAccepting[index] && c.population.Classify(index) == StateOnline && c.freeBytes[index] >= volumeBytes {
			candidates = append(candidates, index)
		}
	}
	return candidates
}

// isAtLoadLimit reports whether a peer's load fills its shard's share of its capacity, or is 5 times the members' mean
// plus one volume. It uses the drawn loads and none of the planner's pricing. All drawn peers have the same fair load.
func (c randomCluster) isAtLoadLimit(index PeerIndex, volumeBytes int64) bool {
	var totalLoad, memberCount float64
	for member, load := range c.loads {
		if c.population.statuses[member].isMember {
			totalLoad, memberCount = totalLoad+float64(load), memberCount+1
		}
	}
	load, meanLoad := c.loads[index], totalLoad/memberCount
	return load*int64(c.shardCount) >= load+c.freeBytes[index] || float64(load) >= 5*(meanLoad+min(float64(volumeBytes), meanLoad)+1)
}

func countPeerSpread(population *Population, peers []PeerIndex) (groups, zones, networks int) {
	var factors []Factors
	for _, index := range peers {
		factors = append(factors, population.GetFactors(index))
	}
	return CountSpread(factors)
}

func TestSelectHoldersMeetsSpreadWheneverPossible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCluster(t)
		const volumeBytes = 800
		fitting := c.listCandidates(volumeBytes)
		holders, err := c.planner.SelectHolders(volumeBytes)
		fittingGroups, _, _ := countPeerSpread(c.population, fitting)
		if err != nil {
			if fittingGroups >= 3 {
				t.Fatalf("refused although peers with capacity span %d groups: %v", fittingGroups, err)
			}
			return
		}
		groups, zones, networks := countPeerSpread(c.population, holders)
		underLimit := slices.DeleteFunc(slices.Clone(fitting), func(index PeerIndex) bool { return c.isAtLoadLimit(index, volumeBytes) })
		_, onlineZones, onlineNetworks := countPeerSpread(c.population, underLimit)
		if groups < 3 || zones < min(onlineZones, 2) || networks < min(onlineNetworks, 2) {
			t.Fatalf("holders %v span %d groups, %d of %d zones and %d of %d networks", holders, groups, zones, onlineZones, networks, onlineNetworks)
		}
		if len(holders) > c.settings.Target || len(holders) < min(c.settings.Target, len(fitting)) {
			t.Fatalf("%d holders were selected from %d", len(holders), len(fitting))
		}
		for position, holder := range holders {
			if !slices.Contains(fitting, holder) || slices.Contains(holders[:position], holder) {
				t.Fatalf("holder %d of %v is not eligible or is a duplicate", holder, holders)
			}
		}
	})
}

func TestSelectAdditionalHolderFindsAnyEligiblePeer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCluster(t)
		holders, divisor := []PeerIndex{0, 1, 2}, PeerIndex(rapid.IntRange(1, 30).Draw(t, "divisor"))
		isEligible := func(index PeerIndex) bool { return index%divisor == 0 }
		expected := slices.DeleteFunc(c.listCandidates(800), func(index PeerIndex) bool { return index < 3 || !isEligible(index) })
		actual, isFound := c.planner.SelectAdditionalHolder(holders, 800, isEligible)
		if isFound != (len(expected) > 0) || isFound && !slices.Contains(expected, actual) {
			t.Fatalf("got %d, %t; expected one of %v", actual, isFound, expected)
		}
	})
}

func TestSelectHoldersNamesMissingGroups(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 2)
	planner := NewPlanner(population, 1, 1)
	if _, err := planner.SelectHolders(1); err == nil || !strings.Contains(err.Error(), "2 churn groups") {
		t.Errorf("got error %v; expected one that names 2 churn groups", err)
	}
	addOnlinePeer(population, PeerSpec{CapacityBytes: 10})
	if holders, err := planner.SelectHolders(10); err != nil || len(holders) != 3 {
		t.Errorf("got %v, %v; expected 3 holders", holders, err)
	}
	if _, err := planner.SelectHolders(11); err == nil || !strings.Contains(err.Error(), "capacity for 11 bytes") {
		t.Errorf("got error %v; expected one that names the capacity", err)
	}
}

func TestSelectHoldersFindsRarePeersAboveLoadLimit(t *testing.T) {
	population := NewPopulation(defaultSettings)
	for range 5000 {
		addOnlinePeer(population, newSpec(0, "a"))
	}
	rareZone, rareNetwork := addOnlinePeer(population, newSpec(1, "a")), addOnlinePeer(population, newSpec(0, "b"))
	planner := NewPlanner(population, 1, 1)
	for range 20 {
		holders := placeVolume(t, planner)
		if !slices.Contains(holders, rareZone) || !slices.Contains(holders, rareNetwork) {
			t.Fatalf("holders %v lack peer %d or %d", holders, rareZone, rareNetwork)
		}
	}
}

func TestLonePeerOfSecondZoneStaysUnderLoadLimit(t *testing.T) {
	const peerCount, volumeCount = 400, 500
	population := NewPopulation(defaultSettings)
	for range peerCount - 1 {
		addOnlinePeer(population, newSpec(0, ""))
	}
	lonePeer, planner, copyCount := addOnlinePeer(population, newSpec(1, "")), NewPlanner(population, 1, 1), 0
	for range volumeCount {
		if slices.Contains(placeVolume(t, planner), lonePeer) {
			copyCount++
		}
	}
	if meanCount := volumeCount * defaultSettings.Target / peerCount; copyCount < 2*meanCount || copyCount > loadLimit*(meanCount+1)+1 {
		t.Errorf("the only peer of its zone has %d of %d volumes; expected 2 to %d times the mean of %d", copyCount, volumeCount, loadLimit, meanCount)
	}
	if holders, err := NewPlanner(population, 1, 1).SelectHolders(1, lonePeer); err != nil || slices.Contains(holders, lonePeer) {
		t.Errorf("got %v, %v; expected holders without the excluded peer %d", holders, err, lonePeer)
	}
}

func placeVolume(t testing.TB, planner *Planner) []PeerIndex {
	const volumeBytes = 256 << 20
	holders, err := planner.SelectHolders(volumeBytes)
	if err != nil {
		t.Fatal(err)
	}
	for _, holder := range holders {
		planner.AddLoad(holder, volumeBytes)
	}
	return holders
}

func TestSelectHoldersSharesStablePeersUnderLoadLimit(t *testing.T) {
	const peerCount, volumeCount = 400, 2000
	planner := NewPlanner(newDiurnalPopulation(peerCount), 1, 1)
	var stableCounts [2]float64
	copyCounts := make([]int, peerCount)
	for volumeIndex := range volumeCount {
		for _, holder := range placeVolume(t, planner) {
			if copyCounts[holder]++; holder%20 == 0 {
				stableCounts[2*volumeIndex/volumeCount]++
			}
		}
	}
	meanCount := volumeCount * defaultSettings.Target / peerCount
	if maxCount := slices.Max(copyCounts); maxCount > loadLimit*(meanCount+1)+1 {
		t.Errorf("a peer has %d copies; the mean is %d", maxCount, meanCount)
	}
	if ratio := stableCounts[1] / stableCounts[0]; ratio < 0.8 || ratio > 1.25 {
		t.Errorf("early and late volumes have %v copies on stable peers; expected similar counts", stableCounts)
	}
}

func TestSelectHoldersCoversEveryHour(t *testing.T) {
	population := NewPopulation(Settings{Target: 4, Floor: 3, DepartureTimeout: 72 * time.Hour})
	for index := range 200 {
		population.AddPeer(newSpec(index/4%2, ""))
	}
	// All peers are online at 12:00. One in four stays through the night, and the others come in the morning.
	isOnline := func(index int, now time.Duration) bool {
		return index%4 == 0 && isInDailyPeriod(now, 12, 14) || index%4 != 0 && isInDailyPeriod(now, 1, 14)
	}
	replaySchedule(population, 14*day+12*time.Hour, time.Hour, isOnline)
	planner := NewPlanner(population, 1, 1)
	for range 50 {
		holders, err := planner.SelectHolders(1)
		nightCount := len(slices.DeleteFunc(slices.Clone(holders), func(index PeerIndex) bool { return index%4 != 0 }))
		if err != nil || nightCount != 2 {
			t.Fatalf("got %v, %v; expected two holders of each pattern", holders, err)
		}
	}
}

func TestSelectHoldersIsDeterministic(t *testing.T) {
	first, second := NewPlanner(newDiurnalPopulation(300), 7, 1), NewPlanner(newDiurnalPopulation(300), 7, 1)
	for range 200 {
		if a, b := placeVolume(t, first), placeVolume(t, second); !slices.Equal(a, b) {
			t.Fatalf("equal inputs selected %v and %v", a, b)
		}
	}
}

func BenchmarkSelectHolders(b *testing.B) {
	planner := NewPlanner(newDiurnalPopulation(30_000), 1, 1)
	b.ReportAllocs()
	for b.Loop() {
		placeVolume(b, planner)
	}
}
