package policy

import (
	"slices"
	"testing"
)

// newVolumes returns count volumes with consecutive IDs from firstID.
func newVolumes(firstID uint64, count int, bytes int64, holders ...PeerIndex) (volumes []Volume) {
	for index := range uint64(count) {
		volumes = append(volumes, Volume{ID: firstID + index, Bytes: bytes, Holders: holders})
	}
	return volumes
}

func listVolumeIDs(transfers []Transfer) (ids []uint64) {
	for _, transfer := range transfers {
		ids = append(ids, transfer.VolumeID)
	}
	return ids
}

func TestLastCopyOfSlowHolderPrecedesVolumesWithTwoCopies(t *testing.T) {
	population := newOnlinePopulation(defaultSettings, 40)
	population.UpdatePeer(0, PeerSpec{UplinkBytesPerSecond: 4 * megabit})
	volumes := append(newVolumes(1, 20, 1e6, 0, 1), newVolumes(100, 1, 1e6, 0)...)
	if ids := listVolumeIDs(NewPlanner(population, 1, 1).PlanRepairs(volumes)); len(ids) == 0 || ids[0] != 100 {
		t.Errorf("volumes %v are repaired; expected 100 first", ids)
	}
}

func TestLastCopyStartsBesideLessUrgentTransfers(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 40)
	planner := NewPlanner(population, 1, 84)
	var volumes []Volume
	for index := range PeerIndex(36) {
		volumes = append(volumes, newVolumes(uint64(10*index), 8, 1000, index, index+1, index+2)...)
	}
	routine := planner.PlanRepairs(volumes)
	if !planner.IsAtTransferLimit(UrgencyRoutine) {
		t.Fatalf("%d routine transfers do not reach the shard's limit", len(routine))
	}
	source := routine[0].Source
	for _, holders := range [][]PeerIndex{{source, routine[len(routine)-1].Source}, {source}} {
		if transfers := planner.PlanRepairs(newVolumes(1000, 1, 256<<20, holders...)); len(transfers) != 1 {
			t.Errorf("got %v for a volume on the busy peers %v; expected one transfer", transfers, holders)
		}
	}
}

func TestLastCopiesHaveNoShardLimit(t *testing.T) {
	var volumes []Volume
	for index := range PeerIndex(40) {
		volumes = append(volumes, newVolumes(uint64(index), 1, 256<<20, index)...)
	}
	if transfers := NewPlanner(newOnlinePopulation(defaultSettings, 42), 1, 84).PlanRepairs(volumes); len(transfers) != len(volumes) {
		t.Errorf("%d of %d sources send their last copies", len(transfers), len(volumes))
	}
}

func TestWaitingVolumeAtRiskReservesItsSource(t *testing.T) {
	planner := NewPlanner(newOnlinePopulation(highFloorSettings, 40), 1, 1)
	if transfers := planner.PlanRepairs(newVolumes(1, 1, 1000, 0)); len(transfers) != 1 {
		t.Fatalf("got %v; expected one transfer", transfers)
	}
	transfers := planner.PlanRepairs(append(newVolumes(2, 1, 256<<20, 0), newVolumes(10, 20, 1000, 0, 1, 2)...))
	if len(transfers) == 0 || slices.ContainsFunc(transfers, func(transfer Transfer) bool { return transfer.Source == 0 }) {
		t.Errorf("got %v; expected transfers from peers 1 and 2, and none from peer 0, for which volume 2 waits", transfers)
	}
}

func TestSetUrgencyFreesBudgetOfLastCopies(t *testing.T) {
	planner := NewPlanner(newOnlinePopulation(defaultSettings, 40), 1, 1)
	volumes := newVolumes(1, 2, 256<<20, 0)
	running := planner.PlanRepairs(volumes)
	if len(running) != 1 {
		t.Fatalf("got %v; expected one transfer", running)
	}
	planner.SetUrgency(&running[0], UrgencyRoutine)
	if transfers := planner.PlanRepairs(volumes[1:]); len(transfers) != 1 {
		t.Errorf("got %v beside a transfer that has become routine; expected one transfer", transfers)
	}
}

func TestOnlyRoutineRepairWaitsForBusyPeerOfMissingGroup(t *testing.T) {
	for _, holderCount := range []PeerIndex{1, 2, 4} {
		population := NewPopulation(highFloorSettings)
		for index := range 20 {
			addOnlinePeer(population, newSpec(0, []string{"a", "b"}[index%2]))
		}
		addOnlinePeer(population, newSpec(0, "c"))
		var volumes []Volume
		for index := range PeerIndex(8) {
			volumes = append(volumes, newVolumes(uint64(index), 1, 1000, listRange(2*index, 2*index+holderCount)...)...)
		}
		transfers, expectedCount := NewPlanner(population, 1, 1).PlanRepairs(volumes), len(volumes)
		if holderCount >= RequiredGroupCount {
			expectedCount = maxPeerTransfers
		}
		if len(transfers) != expectedCount {
			t.Errorf("with %d holders, got %v; expected %d transfers", holderCount, transfers, expectedCount)
		}
	}
}

func TestCopyThatEndsRepairWaitsForBusyPeerOfMissingZoneOrNetwork(t *testing.T) {
	const peerCount, volumeCount = 60, 8
	for name, getSpec := range map[string]func(index int) PeerSpec{
		"zone":    func(index int) PeerSpec { return newSpec(index/peerCount, "") },
		"network": func(index int) PeerSpec { return newSpec(index%5, []string{"a", "b"}[index/peerCount]) },
	} {
		for holderCount, expectedCount := range map[PeerIndex]int{3: volumeCount, 5: maxPeerTransfers} {
			population := NewPopulation(highFloorSettings)
			for index := range peerCount + 1 {
				addOnlinePeer(population, getSpec(index))
			}
			var volumes []Volume
			for index := range PeerIndex(volumeCount) {
				volumes = append(volumes, newVolumes(uint64(index), 1, 1000, listRange(5*index, 5*index+holderCount)...)...)
			}
			transfers := NewPlanner(population, 1, 1).PlanRepairs(volumes)
			if len(transfers) != expectedCount || slices.ContainsFunc(transfers[:maxPeerTransfers], func(transfer Transfer) bool { return transfer.Destination != peerCount }) {
				t.Errorf("%s, %d holders: got %v; expected %d transfers, the first %d to peer %d", name, holderCount, transfers, expectedCount, maxPeerTransfers, peerCount)
			}
		}
	}
}
