package policy

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func listRange(start, end PeerIndex) (indexes []PeerIndex) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func observeRange(population *Population, start, end PeerIndex, presence Presence) {
	for index := start; index < end; index++ {
		population.Observe(index, presence, population.now)
	}
}

func TestPlanRepairsKeepsInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCluster(t)
		countStates := func(peers []PeerIndex, states ...State) (count int) {
			for _, index := range peers {
				if slices.Contains(states, c.population.Classify(index)) {
					count++
				}
			}
			return count
		}
		var volumes []Volume
		for id := range uint64(20) {
			peers := rapid.SliceOfNDistinct(rapid.Int32Range(0, int32(len(c.freeBytes)-1)), 1, 12, rapid.ID).Draw(t, "holders")
			volume, holderCount := Volume{ID: id, Bytes: 800}, rapid.IntRange(0, len(peers)).Draw(t, "holderCount")
			for position, index := range peers {
				if position < holderCount {
					volume.Holders = append(volume.Holders, PeerIndex(index))
				} else {
					volume.PartialHolders = append(volume.PartialHolders, PeerIndex(index))
				}
			}
			volumes = append(volumes, volume)
		}
		isPlanned := map[uint64]bool{}
		for _, transfer := range c.planner.PlanRepairs(volumes) {
			volume := volumes[transfer.VolumeID]
			reachableCount := countStates(volume.Holders, StateOnline, StateUnknown)
			countedCopies := countStates(slices.Concat(volume.Holders, volume.PartialHolders), StateOnline, StateUnknown, StateDeparted)
			isNewHolder, copyLimit := !slices.Contains(volume.PartialHolders, transfer.Destination), c.settings.Target+c.settings.Spare
			switch {
			case isPlanned[volume.ID] || reachableCount < 1 || reachableCount >= c.settings.Floor:
				t.Fatalf("%+v is a second transfer, or is for %d reachable copies", transfer, reachableCount)
			case !slices.Contains(volume.Holders, transfer.Source) || c.population.Classify(transfer.Source) != StateOnline:
				t.Fatalf("the source of %+v is not an online holder", transfer)
			case slices.Contains(volume.Holders, transfer.Destination) || !slices.Contains(c.listCandidates(-1e18), transfer.Destination):
				t.Fatalf("the destination of %+v is a holder, or is not online and accepting", transfer)
			case isNewHolder && (countedCopies >= copyLimit || c.freeBytes[transfer.Destination] < volume.Bytes):
				t.Fatalf("%+v exceeds the copy limit or the destination's capacity", transfer)
			case isNewHolder && c.settings.Spare > 0 && countedCopies == copyLimit-1 && reachableCount > 1 && countStates(volume.Holders, StateDeparted) > 0:
				t.Fatalf("%+v takes the last slot with %d reachable copies", transfer, reachableCount)
			}
			isPlanned[volume.ID] = true
		}
	})
}

func TestPlanRepairsForNewcomers(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		floor                                  int
		onlineCount, unknownCount, holderCount PeerIndex
		expectedCount                          int
	}{
		{name: "below floor", floor: 3, onlineCount: 2, holderCount: 8, expectedCount: 1},
		{name: "absences below a high floor", floor: 6, onlineCount: 3, holderCount: 8},
		{name: "lost copy below a high floor", floor: 6, onlineCount: 5, holderCount: 7, expectedCount: 1},
		{name: "lost copy at a high floor", floor: 6, onlineCount: 6, holderCount: 6},
		{name: "at risk below a high floor", floor: 6, onlineCount: 2, holderCount: 8, expectedCount: 1},
		{name: "at floor", floor: 3, onlineCount: 3, holderCount: 8},
		{name: "unknown holder is reachable", floor: 3, onlineCount: 2, unknownCount: 1, holderCount: 8},
		{name: "unknown holder is no source", floor: 3, unknownCount: 1, holderCount: 8},
		{name: "last slot is reserved", floor: 3, onlineCount: 2, holderCount: 11},
		{name: "last slot for the last copy", floor: 3, onlineCount: 1, holderCount: 11, expectedCount: 1},
		{name: "at the copy limit", floor: 3, onlineCount: 1, holderCount: 12},
	} {
		settings := defaultSettings
		settings.Floor = test.floor
		population := newOnlinePopulation(settings, 13)
		observeRange(population, test.onlineCount, test.holderCount, Offline)
		observeRange(population, test.onlineCount, test.onlineCount+test.unknownCount, Unknown)
		transfers := NewPlanner(population, 1, 1).PlanRepairs([]Volume{{Bytes: 1, Holders: listRange(0, test.holderCount)}})
		if len(transfers) != test.expectedCount {
			t.Errorf("%s: got %v; expected %d transfers", test.name, transfers, test.expectedCount)
		}
	}
}

func TestPlanRepairsReusesSlotsOfExpiredHolders(t *testing.T) {
	population := newOnlinePopulation(Settings{Target: 3, Floor: 3, DepartureTimeout: 2 * time.Second}, 4)
	planner, volumes := NewPlanner(population, 1, 1), []Volume{{ID: 9, Bytes: 5, Holders: listRange(0, 3)}}
	population.Observe(2, Offline, 0)
	if transfers := planner.PlanRepairs(volumes); len(transfers) != 0 {
		t.Fatalf("got %v before the holder expired", transfers)
	}
	population.Advance(2 * time.Second)
	if transfers := planner.PlanRepairs(volumes); !reflect.DeepEqual(transfers, []Transfer{{VolumeID: 9, Destination: 3, Bytes: 5, Urgency: UrgencyAtRisk}}) {
		t.Fatalf("got %v; expected one transfer from peer 0 to peer 3", transfers)
	}
}

func listRepairedIDs(population *Population, volumes ...Volume) (ids []uint64) {
	for _, transfer := range NewPlanner(population, 1, 1).PlanRepairs(volumes) {
		ids = append(ids, transfer.VolumeID)
	}
	return ids
}

func TestPlanRepairsWaitsOnlyWhileSafe(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 12)
	replaySchedule(population, 20*day+23*time.Hour, time.Hour, func(index int, now time.Duration) bool {
		return index < 2 || index >= 8 || isInDailyPeriod(now, 8, 14)
	})
	actualIDs := listRepairedIDs(population, Volume{ID: 1, Holders: listRange(0, 8)}, Volume{ID: 2, Holders: listRange(0, 7)}, Volume{ID: 3, Holders: listRange(1, 3)})
	if expectedIDs := []uint64{3, 2}; !slices.Equal(actualIDs, expectedIDs) {
		t.Errorf("volumes %v are repaired; expected %v", actualIDs, expectedIDs)
	}
}

func TestPlanRepairsWaitsAtRiskForBoundedTime(t *testing.T) {
	// Peers 2 to 7 are offline from 22:00 to 11:00, one hour longer than maxRepairDelay.
	population := newOnlinePopulation(defaultSettings, 12)
	for expectedCount, now := range []time.Duration{21*day + 9*time.Hour, 21*day + 10*time.Hour} {
		replaySchedule(population, now, time.Hour, func(index int, now time.Duration) bool {
			return index < 2 || index >= 8 || isInDailyPeriod(now, 11, 11)
		})
		if ids := listRepairedIDs(population, Volume{Holders: listRange(0, 8)}); len(ids) != expectedCount {
			t.Errorf("got %d transfers after an absence of %v; expected %d", len(ids), population.GetAbsence(2), expectedCount)
		}
	}
}

func TestPlanRepairsPrefersSpreadThenPartialHolders(t *testing.T) {
	population := NewPopulation(defaultSettings)
	for _, network := range []string{"a", "b", "a", "c", "d"} {
		addOnlinePeer(population, newSpec(0, network))
	}
	checkDestination := func(partialHolders []PeerIndex, expected PeerIndex) {
		t.Helper()
		transfers := NewPlanner(population, 1, 1).PlanRepairs([]Volume{{Holders: listRange(0, 2), PartialHolders: partialHolders}})
		if len(transfers) != 1 || transfers[0].Destination != expected {
			t.Errorf("partial holders %v: got %v; expected destination %d", partialHolders, transfers, expected)
		}
	}
	checkDestination([]PeerIndex{2, 3}, 3)
	checkDestination([]PeerIndex{4}, 4)
	population.Observe(3, Offline, 0)
	checkDestination([]PeerIndex{2, 3}, 4)
	population.Observe(4, Offline, 0)
	checkDestination([]PeerIndex{2, 3}, 2)
}

func TestPlanRepairsObeysBudgets(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 40)
	population.UpdatePeer(0, PeerSpec{UplinkBytesPerSecond: 1e6})
	population.UpdatePeer(1, PeerSpec{MeasuredUplinkBytesPerSecond: maxUplink})
	planner := NewPlanner(population, 1, 1)
	volumes := slices.Repeat([]Volume{{Bytes: 256 << 20, Holders: listRange(0, 2)}}, 20)
	transfers := planner.PlanRepairs(volumes)
	if len(transfers) != maxPeerTransfers+1 || transfers[0].Source != 1 || transfers[maxPeerTransfers].Source != 0 {
		t.Fatalf("got %v; expected %d transfers from the fast peer 1, then one from peer 0", transfers, maxPeerTransfers)
	}
	if planner.FinishTransfer(transfers[0]); len(planner.PlanRepairs(volumes)) != 1 {
		t.Error("finishing one transfer did not admit exactly one more")
	}
	volumes = slices.Repeat(volumes, 3)
	for index := range volumes {
		volumes[index].Holders = []PeerIndex{PeerIndex(2 + index%38), PeerIndex(2 + (index+1)%38)}
	}
	if count := len(transfers) + len(planner.PlanRepairs(volumes)); count != 40/onlinePeersPerTransfer {
		t.Errorf("%d transfers run; expected %d", count, 40/onlinePeersPerTransfer)
	}
}

func TestPlanRepairsWaitsForBusySourceInsteadOfVerySlowOne(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 40)
	population.UpdatePeer(0, PeerSpec{UplinkBytesPerSecond: 12_500})
	planner := NewPlanner(population, 1, 1)
	transfers := planner.PlanRepairs(slices.Repeat([]Volume{{Bytes: 2e6, Holders: listRange(0, 2)}}, 12))
	if len(transfers) != maxPeerTransfers || slices.ContainsFunc(transfers, func(transfer Transfer) bool { return transfer.Source != 1 }) {
		t.Fatalf("got %v; expected %d transfers, all from peer 1", transfers, maxPeerTransfers)
	}
	if transfers = planner.PlanRepairs([]Volume{{Bytes: 2e6, Holders: listRange(0, 1)}}); len(transfers) != 1 {
		t.Errorf("got %v for a volume that only the slow peer has; expected one transfer", transfers)
	}
}

func BenchmarkPlanRepairs(b *testing.B) {
	planner := NewPlanner(newDiurnalPopulation(30_000), 1, 1)
	population := planner.population
	var volumes []Volume
	for id := range uint64(20_000) {
		volume := Volume{ID: id, Bytes: 256 << 20}
		for len(volume.Holders) < defaultSettings.Target {
			index := PeerIndex(planner.random.IntN(population.countPeers()))
			if isOnline := population.Classify(index) == StateOnline; isOnline == (len(volume.Holders) < 2) {
				volume.Holders = append(volume.Holders, index)
			}
		}
		volumes = append(volumes, volume)
	}
	b.ReportAllocs()
	transferCount := 0
	for b.Loop() {
		transfers := planner.PlanRepairs(volumes)
		for _, transfer := range transfers {
			planner.FinishTransfer(transfer)
		}
		transferCount = len(transfers)
	}
	b.ReportMetric(float64(transferCount), "transfers/op")
}

func TestPlanRepairsWeighsLengthOfGap(t *testing.T) {
	// Peers 0 and 1 share a network, and depart at random times. Peers 2 to 7 are offline from 22:00 to 08:00.
	population := newOnlinePopulation(defaultSettings, 12)
	population.UpdatePeer(0, newSpec(0, "shared"))
	population.UpdatePeer(1, newSpec(0, "shared"))
	isOnline := func(index int, now time.Duration) bool {
		return index < 2 && int(now/time.Hour)%50 != 25+5*index || index >= 8 || index >= 2 && isInDailyPeriod(now, 8, 14)
	}
	planRepairs := func(now time.Duration) ([]Transfer, Volume) {
		replaySchedule(population, now, 10*time.Minute, isOnline)
		volumes := []Volume{{Holders: listRange(0, 8)}}
		return NewPlanner(population, 1, 1).PlanRepairs(volumes), volumes[0]
	}
	if transfers, _ := planRepairs(20*day + 23*time.Hour); len(transfers) != 1 {
		t.Errorf("got %v nine hours before the holders return; expected one transfer", transfers)
	}
	transfers, volume := planRepairs(21*day + 7*time.Hour + 50*time.Minute)
	if len(transfers) != 0 || volume.WaitUntil <= population.now || volume.WaitUntil > population.now+10*time.Minute {
		t.Errorf("got %v and a wait of %v ten minutes before the holders return; expected only a wait of up to %v",
			transfers, volume.WaitUntil-population.now, 10*time.Minute)
	}
}
