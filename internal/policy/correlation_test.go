package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// newObservedPopulation returns peers that have been online for three days.
func newObservedPopulation(peerCount int, getSpec func(index int) PeerSpec) *Population {
	population := NewPopulation(defaultSettings)
	for index := range peerCount {
		addOnlinePeer(population, getSpec(index))
	}
	advanceInSteps(population, 3*day)
	return population
}

func getUnlabelledSpec(int) PeerSpec { return PeerSpec{} }

func advanceInSteps(population *Population, length time.Duration) {
	for end := population.now + length; population.now < end; {
		population.Advance(min(population.now+5*time.Minute, end))
	}
}

// replayOutage takes the peers from first up to end offline for two hours. They depart within 15 s and return within 3 min.
func replayOutage(population *Population, first, end PeerIndex) {
	advanceInSteps(population, 7*time.Hour)
	for _, phase := range []struct {
		presence       Presence
		spread, length time.Duration
	}{{Offline, 15 * time.Second, 2 * time.Hour}, {Online, 3 * time.Minute, time.Hour}} {
		for index := first; index < end; index++ {
			population.Observe(index, phase.presence, population.now+phase.spread/time.Duration(end-first))
		}
		advanceInSteps(population, phase.length)
	}
}

// listNetworkPeers returns the peers that have the same network as peer.
func listNetworkPeers(population *Population, peer PeerIndex) (peers []PeerIndex) {
	for index := range PeerIndex(population.countPeers()) {
		if population.GetFactors(index).Network == population.GetFactors(peer).Network {
			peers = append(peers, index)
		}
	}
	return peers
}

func checkNetwork(t *testing.T, population *Population, first, end PeerIndex) {
	t.Helper()
	if peers := listNetworkPeers(population, first); len(peers) != int(end-first) || peers[0] != first || peers[len(peers)-1] != end-1 {
		t.Errorf("the network of peer %d has peers %v; expected %d to %d", first, peers, first, end-1)
	}
}

func TestOneOutageRevealsNetworkUntilEvidenceExpires(t *testing.T) {
	population := newObservedPopulation(40, getUnlabelledSpec)
	replayOutage(population, 0, 16)
	checkNetwork(t, population, 0, 16)
	planner, affectedCount := NewPlanner(population, 1, 1), 0
	const volumeCount = 50
	for range volumeCount {
		holders, err := planner.SelectHolders(1)
		if err != nil {
			t.Fatal(err)
		}
		count := len(slices.DeleteFunc(holders, func(index PeerIndex) bool { return index >= 16 }))
		affectedCount = max(affectedCount, count)
	}
	if affectedCount > defaultSettings.Target/2 {
		t.Errorf("a volume has %d holders in the learned network; expected at most half", affectedCount)
	}
	population.Advance(population.now + evidenceLifetime + day)
	checkNetwork(t, population, 0, 1)
}

func TestOutageMergesAddressPrefixes(t *testing.T) {
	population := newObservedPopulation(60, func(index int) PeerSpec { return newSpec(0, fmt.Sprint("prefix-", index/4)) })
	population.Observe(0, Offline, population.now)
	replayOutage(population, 1, 20)
	checkNetwork(t, population, 0, 20)
}

func TestWrongLabelMovesToNetworkThatPeerLeavesWith(t *testing.T) {
	population := newObservedPopulation(60, func(index int) PeerSpec { return newSpec(index/15, fmt.Sprint("network-", index/15)) })
	replayOutage(population, 0, 16)
	checkNetwork(t, population, 0, 16)
	if name := population.GetGroupName(15); name != "UTC+00:00/network-0" {
		t.Errorf("peer 15 is in group %q", name)
	}
	if population.UpdatePeer(15, newSpec(1, "network-1")); population.GetFactors(15) != population.GetFactors(0) {
		t.Error("repeating the declaration discarded the evidence")
	}
	if population.UpdatePeer(15, newSpec(2, "network-2")); population.GetFactors(15) != population.GetFactors(30) {
		t.Error("a new declaration did not replace the evidence")
	}
}

func TestDeclaredNetworksYieldOnlyToRepeatedOutages(t *testing.T) {
	population := newObservedPopulation(60, func(index int) PeerSpec { return newSpec(0, fmt.Sprint("network-", index%5)) })
	if replayOutage(population, 0, 15); population.CountOnlineGroups() != 5 {
		t.Errorf("%d groups are online after one outage across all networks; expected 5", population.CountOnlineGroups())
	}
	replayOutage(population, 0, 15)
	checkNetwork(t, population, 0, 15)
}

func TestZoneOutageKeepsItsNetworksApart(t *testing.T) {
	population := newObservedPopulation(60, func(index int) PeerSpec {
		spec := newSpec(index/20, fmt.Sprint("network-", index/5))
		spec.HasTimeZone = index < 15 || index >= 20
		return spec
	})
	replayOutage(population, 0, 20)
	checkNetwork(t, population, 0, 5)
	if name := population.GetGroupName(19); name != "UTC+00:00/network-3" {
		t.Errorf("peer 19 is in group %q", name)
	}
}

func TestOutageOfMostPeersBecomesZone(t *testing.T) {
	population := newObservedPopulation(40, getUnlabelledSpec)
	replayOutage(population, 0, 26)
	checkNetwork(t, population, 0, 1)
	if first := population.GetFactors(0).Zone; population.GetFactors(25).Zone != first || population.GetFactors(26).Zone == first {
		t.Errorf("peers 0, 25 and 26 are in %s, %s and %s", population.GetGroupName(0), population.GetGroupName(25), population.GetGroupName(26))
	}
}

func TestOutageOfAllPeersTeachesNothing(t *testing.T) {
	population := newObservedPopulation(40, getUnlabelledSpec)
	replayOutage(population, 0, 38)
	if zoneCount, _ := population.GetRequiredSpread(); zoneCount != 1 || population.CountOnlineGroups() != 40 {
		t.Errorf("%d zones are required and %d groups are online; expected 1 and 40", zoneCount, population.CountOnlineGroups())
	}
}

func TestOverlappingOutagesFormNoChain(t *testing.T) {
	population := newObservedPopulation(60, getUnlabelledSpec)
	for first := PeerIndex(0); first < 50; first += 5 {
		replayOutage(population, first, first+10)
	}
	checkNetwork(t, population, 45, 55)
}

func TestLearningKeepsEnoughGroups(t *testing.T) {
	population := newObservedPopulation(15, getUnlabelledSpec)
	for first := PeerIndex(0); first < 15; first += 5 {
		if replayOutage(population, first, first+5); population.CountOnlineGroups() < minLearnedGroupCount {
			t.Fatalf("%d groups are online; expected at least %d", population.CountOnlineGroups(), minLearnedGroupCount)
		}
	}
}

func TestOrdinaryChurnMergesNothing(t *testing.T) {
	const peerCount, probeInterval = 300, 1840 * time.Second
	random, states := rand.New(rand.NewPCG(3, 4)), make([]bool, peerCount)
	for name, schedule := range map[string]struct {
		step     time.Duration
		isOnline func(index int, now time.Duration) bool
	}{
		"timers": {time.Hour, func(index int, now time.Duration) bool { return index%3 != 0 || isInDailyPeriod(now, 8, 14) }},
		"probe rounds": {probeInterval, func(index int, _ time.Duration) bool {
			states[index] = states[index] && random.IntN(20) != 0 || !states[index] && random.IntN(4) == 0
			return states[index]
		}},
	} {
		population := NewPopulation(defaultSettings)
		for range peerCount {
			population.AddPeer(PeerSpec{})
		}
		replaySchedule(population, 10*day, schedule.step, schedule.isOnline)
		if population.CountOnlineGroups() != population.CountOnline() {
			t.Errorf("%s: %d online peers are in %d groups", name, population.CountOnline(), population.CountOnlineGroups())
		}
	}
}

func TestUnobservedTimeIsNoOutage(t *testing.T) {
	population := newObservedPopulation(40, getUnlabelledSpec)
	for _, presence := range []Presence{Unknown, Offline, Online} {
		for index := range PeerIndex(16) {
			population.Observe(index, presence, population.now)
		}
		advanceInSteps(population, time.Hour)
	}
	checkNetwork(t, population, 0, 1)
}

func TestStagedReturnIsOneOutage(t *testing.T) {
	population := newObservedPopulation(60, getUnlabelledSpec)
	for index := range PeerIndex(24) {
		population.Observe(index, Offline, population.now)
	}
	for index := range PeerIndex(24) {
		if index%12 == 0 {
			advanceInSteps(population, time.Hour)
		}
		population.Observe(index, Online, population.now)
	}
	advanceInSteps(population, time.Hour)
	checkNetwork(t, population, 0, 24)
}
