package policy

import (
	"testing"
	"time"
)

func TestPeerIsVolatileAfterRepeatedLossOfItsDisk(t *testing.T) {
	population, other := newOnlinePopulation(defaultSettings, 1), newOnlinePopulation(defaultSettings, 1)
	for _, step := range []struct {
		now              time.Duration
		isLost, expected bool
	}{
		{day, true, false},
		{day + time.Hour, true, false}, // Another shard reports the same loss.
		{2 * day, true, true},
		{31 * day, false, true},
		{33 * day, false, false},
		{34 * day, true, true},
		{100 * day, true, false},
	} {
		if population.Advance(step.now); step.isLost {
			population.NoteLostDisk(0)
		}
		other.Advance(step.now)
		other.MergeLearnedLabels(0, population.ListLearnedLabels(0))
		if population.isVolatile(0) != step.expected || other.isVolatile(0) != step.expected {
			t.Errorf("at %v, isVolatile is %t, and %t after a merge; expected %t", step.now, population.isVolatile(0), other.isVolatile(0), step.expected)
		}
	}
}

func TestVolatilePeerIsLastChoice(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 4)
	for _, now := range []time.Duration{day, 2 * day} {
		population.Advance(now)
		population.NoteLostDisk(2)
	}
	for _, volume := range []Volume{{}, {PartialHolders: []PeerIndex{2}}, {OtherHolders: []PeerIndex{2}}} {
		for _, expected := range []PeerIndex{3, 2} {
			population.SetAccepting(3, expected == 3)
			volume.Holders = listRange(0, 2)
			if transfers := NewPlanner(population, 1, 1).PlanRepairs([]Volume{volume}); len(transfers) != 1 || transfers[0].Destination != expected {
				t.Errorf("got %v for %+v; expected destination %d", transfers, volume, expected)
			}
		}
	}
}
