package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// newFullPopulation returns peers with freeBytes each, and volumes of over 1,000 bytes whose repairs are due.
func newFullPopulation(peerCount, volumeCount int, freeBytes int64) (*Population, []Volume) {
	population, random := newOnlinePopulation(defaultSettings, peerCount), rand.New(rand.NewPCG(1, 1))
	for _, index := range listRange(0, PeerIndex(peerCount)) {
		population.SetSpace(index, 0, freeBytes)
	}
	volumes := make([]Volume, volumeCount)
	for index := range volumes {
		first := PeerIndex(2 * index)
		volumes[index] = Volume{ID: uint64(index), Target: defaultSettings.Target, Bytes: 1001 + random.Int64N(1e6), Holders: listRange(first, first+2)}
	}
	return population, volumes
}

func TestPlanWithoutRoomSearchesNoCandidates(t *testing.T) {
	population, volumes := newFullPopulation(2000, 1000, 1000)
	planner, expected := NewPlanner(population, 1, 1), NewPlanner(population, 1, 1)
	if transfers := planner.PlanRepairs(volumes); len(transfers) > 0 || !volumes[0].IsDue {
		t.Fatalf("the plan has %d transfers, and IsDue is %t; expected none for due volumes", len(transfers), volumes[0].IsDue)
	}
	// Each search of the candidates draws random numbers.
	if planner.random.Uint64() != expected.random.Uint64() {
		t.Error("the plan searched the candidates, although none has room")
	}
	if planner.HasCandidateWithRoom(1001, nil) || !planner.HasCandidateWithRoom(1000, nil) {
		t.Error("expected capacity for 1,000 bytes, and not for more")
	}
	population.SetSpace(1999, 0, 1e9)
	if transfers := planner.PlanRepairs(volumes); len(transfers) == 0 || transfers[0].Destination != 1999 {
		t.Fatalf("the next plan is %v; expected a transfer to the peer with room", transfers)
	}
}

func BenchmarkPlanWithoutRoom(b *testing.B) {
	population, volumes := newFullPopulation(30000, 1000, 1000)
	for planner := NewPlanner(population, 1, 1); b.Loop(); {
		planner.PlanRepairs(volumes)
	}
}

// newCrowdedPlan returns 17,000 online peers of which roomyCount have room, and 5,000 volumes with holderCount holders.
func newCrowdedPlan(roomyCount, holderCount int) (*Population, []Volume) {
	const peerCount = 17000
	population, volumes := newOnlinePopulation(highFloorSettings, peerCount), make([]Volume, 5000)
	for _, index := range listRange(0, peerCount) {
		if population.SetSpace(index, 999e8, 1e8); int(index) >= peerCount-roomyCount {
			population.SetSpace(index, 0, 100e9)
		}
	}
	for index := range volumes {
		volumes[index] = Volume{ID: uint64(index), Bytes: 256 << 20, Holders: listRange(PeerIndex(3*index), PeerIndex(3*index+holderCount))}
	}
	return population, volumes
}

func TestPlanWithFewDestinationsScoresOnlyThose(t *testing.T) {
	population, volumes := newCrowdedPlan(20, 4)
	planner := NewPlanner(population, 1, 16)
	planner.DisablePlanLimit()
	if transfers := planner.PlanRepairs(volumes); len(transfers) != 20*maxPeerTransfers || planner.scoreCount > 3*20*len(volumes) {
		t.Errorf("the plan has %d transfers and scored %d candidates; expected %d, and at most 60 scores for each volume",
			len(transfers), planner.scoreCount, 20*maxPeerTransfers)
	}
}

func TestTruncatedPlansReachVolumeBehindBlockedOnes(t *testing.T) {
	population, volumes := newCrowdedPlan(100, 2)
	planner := NewPlanner(population, 1, 1)
	planner.maxScoreCount = 20_000
	// Only the volumes at risk find their destinations busy.
	for _, index := range listRange(16900, 17000) {
		planner.budgets = extendSlice(planner.budgets, 17000)
		planner.budgets[index].incomingCounts[UrgencyAtRisk] = maxPeerTransfers
	}
	volumes = append(volumes[:500], Volume{ID: 500, Bytes: 1, Holders: listRange(5000, 5004)})
	for planCount := 1; len(planner.PlanRepairs(volumes)) == 0; planCount++ {
		if planner.scoreCount > planner.maxScoreCount+1000 || planCount == 20 {
			t.Fatalf("plan %d scored %d candidates, and %d volumes remain; expected at most %d, and a transfer",
				planCount, planner.scoreCount, len(volumes), planner.maxScoreCount)
		}
		volumes = slices.DeleteFunc(volumes, func(volume Volume) bool { return volume.WaitUntil > population.now })
	}
}

func BenchmarkPlanWithFewDestinations(b *testing.B) {
	for _, roomyCount := range []int{0, 20, 200, 1000, 9000, 17000} {
		for _, holderCount := range []int{1, 2, 4} {
			b.Run(fmt.Sprintf("roomy=%d/holders=%d", roomyCount, holderCount), func(b *testing.B) {
				population, volumes := newCrowdedPlan(roomyCount, holderCount)
				for b.Loop() {
					NewPlanner(population, 1, 1).PlanRepairs(volumes)
				}
			})
		}
	}
}
