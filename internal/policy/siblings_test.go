package policy

import (
	"slices"
	"testing"
	"time"
)

func shareComputer(population *Population, computerID uint64, peers ...PeerIndex) {
	for _, index := range peers {
		spec := newSpec(0, "shared")
		spec.ComputerID = computerID
		population.UpdatePeer(index, spec)
	}
}

func TestNewVolumeAvoidsSiblingsWhileOtherComputersHaveRoom(t *testing.T) {
	for _, otherCount := range []PeerIndex{7, 4} {
		population := newOnlinePopulation(highFloorSettings, int(100+otherCount))
		shareComputer(population, 1, listRange(otherCount, otherCount+100)...)
		planner := NewPlanner(population, 1, 1)
		for range 20 {
			holders, err := planner.SelectHolders(1000)
			if actual := population.countReachableComputers(holders); err != nil || len(holders) != 8 || actual != int(otherCount)+1 {
				t.Fatalf("holders %v are on %d computers, with error %v; expected 8 holders on %d", holders, actual, err, otherCount+1)
			}
		}
	}
}

func TestUrgencyCountsComputers(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 20)
	shareComputer(population, 1, 0, 1, 2, 10, 11, 12, 13, 14, 15, 16, 17, 18)
	observeRange(population, 4, 8, Offline)
	for expected, holders := range map[Urgency][]PeerIndex{UrgencyAtRisk: listRange(0, 8), UrgencyLastCopy: {0, 1, 2, 4, 5, 6, 7}} {
		transfers := NewPlanner(population, 1, 1).PlanRepairs([]Volume{{Bytes: 1, Holders: holders}})
		if len(transfers) != 1 || transfers[0].Urgency != expected || population.GetComputerID(transfers[0].Destination) != 0 {
			t.Errorf("holders %v: the plan is %+v; expected one transfer of urgency %d to another computer", holders, transfers, expected)
		}
	}
}

func TestSiblingReplacesLostDriveOnlyWithoutAnotherComputer(t *testing.T) {
	population := newOnlinePopulation(highFloorSettings, 12)
	for computer := range PeerIndex(3) {
		shareComputer(population, uint64(computer+1), computer, computer+3, computer+6, computer+9)
	}
	population.Advance(time.Hour)
	for holderCount, expected := range map[PeerIndex]int{8: 0, 6: 0, 5: 1} {
		if ids := listRepairedIDs(population, Volume{Bytes: 1, Holders: listRange(0, holderCount)}); len(ids) != expected {
			t.Errorf("%d copies on three computers get %d transfers; expected %d", holderCount, len(ids), expected)
		}
	}
}

func TestSurplusHolderIsSibling(t *testing.T) {
	population, holders := newOnlinePopulation(highFloorSettings, 8), listRange(0, 8)
	shareComputer(population, 1, 2, 3)
	population.UpdatePeer(7, PeerSpec{MeasuredUplinkBytesPerSecond: 1000})
	if index := population.SelectSurplusHolder(holders, holders, noPeer); !slices.Contains([]PeerIndex{2, 3}, index) {
		t.Errorf("the surplus holder is %d; expected one of the siblings 2 and 3", index)
	}
}
