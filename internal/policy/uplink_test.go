package policy

import (
	"math"
	"slices"
	"testing"
	"time"
)

// placeOnUplinks stores volumes on equally available peers with the largest counted quota, and returns their holders.
func placeOnUplinks(t *testing.T, peerCount, volumeCount int, getUplink func(index int) int64) (*Planner, [][]PeerIndex) {
	population := NewPopulation(defaultSettings)
	for index := range peerCount {
		spec := newSpec(index%3, "")
		spec.CapacityBytes, spec.MeasuredUplinkBytesPerSecond = maxShareCapacity, getUplink(index)
		addOnlinePeer(population, spec)
	}
	population.Advance(7 * day)
	planner, volumes := NewPlanner(population, 1, 1), make([][]PeerIndex, volumeCount)
	for index := range volumes {
		volumes[index] = placeVolume(t, planner)
	}
	return planner, volumes
}

func TestUplinkIsTheMeasurementWithinTheLimit(t *testing.T) {
	for _, test := range []struct{ measured, limit, expected int64 }{
		{0, 0, assumedUplink}, {-1, -1, assumedUplink}, {0, 900 * megabit, assumedUplink}, {0, megabit, megabit},
		{40 * megabit, 0, 40 * megabit}, {40 * megabit, 5 * megabit, 5 * megabit}, {math.MaxInt64, math.MaxInt64, maxUplink},
	} {
		spec := PeerSpec{MeasuredUplinkBytesPerSecond: test.measured, UplinkBytesPerSecond: test.limit}
		if actual := spec.estimateUplink(); actual != float64(test.expected) {
			t.Errorf("the uplink of %+v is %v; expected %d", spec, actual, test.expected)
		}
	}
}

func TestFastPeersAreSpreadOverAllVolumes(t *testing.T) {
	// One peer in ten has 79% of all uplink. Random placement would leave 43% of the volumes without one.
	_, volumes := placeOnUplinks(t, 200, 1000, func(index int) int64 {
		if index%10 == 0 {
			return 1000 * megabit
		}
		return 30 * megabit
	})
	slowCount := 0
	for _, holders := range volumes {
		if !slices.ContainsFunc(holders, func(holder PeerIndex) bool { return holder%10 == 0 }) {
			slowCount++
		}
	}
	if slowCount > len(volumes)/10 {
		t.Errorf("%d of %d volumes have no fast holder; expected at most 10%%", slowCount, len(volumes))
	}
}

func TestFalseMeasurementAttractsBoundedLoad(t *testing.T) {
	const peerCount = 200
	planner, _ := placeOnUplinks(t, peerCount, 1000, func(index int) int64 {
		if index == 0 {
			return math.MaxInt64
		}
		return 2 * megabit
	})
	if ratio := float64(planner.loads[0]) * peerCount / float64(planner.memberLoad); ratio < 1 || ratio > 1.05*loadLimit {
		t.Errorf("the peer stores %.1f times the mean; expected 1 to %d", ratio, loadLimit)
	}
}

func TestRepairDoesNotWaitOnUnusuallySlowHolders(t *testing.T) {
	for _, test := range []struct {
		uplink                   int64
		peerCount, expectedCount int
	}{{100 * megabit, 2, 0}, {3 * megabit, 2, 1}, {3 * megabit, 12, 0}} {
		// Peers 0 and 1 depart every 50 hours. Peers 2 to 7 are offline from 22:00 to 08:00.
		population := newOnlinePopulation(defaultSettings, 12)
		for index := range test.peerCount {
			spec := newSpec(index%2, "")
			spec.MeasuredUplinkBytesPerSecond = test.uplink
			population.UpdatePeer(PeerIndex(index), spec)
		}
		replaySchedule(population, 20*day+23*time.Hour, 10*time.Minute, func(index int, now time.Duration) bool {
			return index < 2 && int(now/time.Hour)%50 != 25+15*index || index >= 8 || index >= 2 && isInDailyPeriod(now, 8, 14)
		})
		volumes := []Volume{{Bytes: 256 << 20, Holders: listRange(0, 8)}}
		if transfers := NewPlanner(population, 1, 1).PlanRepairs(volumes); len(transfers) != test.expectedCount {
			t.Errorf("%d uplinks of %d bytes per second: got %v; expected %d transfers", test.peerCount, test.uplink, transfers, test.expectedCount)
		}
	}
}
