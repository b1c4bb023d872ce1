package policy

import (
	"math/rand/v2"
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
	if planner.HasCapacityAfterPlan(1001) || !planner.HasCapacityAfterPlan(1000) {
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
