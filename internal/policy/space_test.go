package policy

import (
	"testing"
	"time"
)

func TestFreeSpaceGoesToUploadsThenRoutineRepairsThenFilesAtRisk(t *testing.T) {
	const capacityBytes, volumeBytes = 1000, 10
	for _, test := range []struct {
		freeBytes                                    int64
		expectsUpload, expectsRoutine, expectsAtRisk bool
	}{{101, true, true, true}, {100, false, true, true}, {85, false, true, true}, {84, false, false, true}, {60, false, false, true}, {59, false, false, false}, {9, false, false, false}} {
		population := newOnlinePopulation(highFloorSettings, 20)
		for index := range PeerIndex(20) {
			population.SetSpace(index, capacityBytes-test.freeBytes, test.freeBytes)
		}
		_, err := NewPlanner(population, 1, 84).SelectHolders(volumeBytes)
		isRepaired := func(holderCount PeerIndex) bool {
			return len(listRepairedIDs(population, Volume{Bytes: volumeBytes, Holders: listRange(0, holderCount)})) == 1
		}
		if (err == nil) != test.expectsUpload || isRepaired(4) != test.expectsRoutine || isRepaired(2) != test.expectsAtRisk {
			t.Errorf("%+v: the upload returned %v; the routine repair started: %t; the one at risk: %t", test, err, isRepaired(4), isRepaired(2))
		}
		if !isRepaired(1) {
			t.Errorf("no peer takes some of a volume's last copies with %d bytes free", test.freeBytes)
		}
		if isAccepting := population.CountAcceptingGroups() > 0; isAccepting != (test.freeBytes > capacityBytes/RepairReserveDivisor) {
			t.Errorf("%d groups accept uploads with %d of %d bytes free", population.CountAcceptingGroups(), test.freeBytes, capacityBytes)
		}
	}
}

func TestFilesAtRiskUseReserveThatNoLastCopyNeeds(t *testing.T) {
	const capacityBytes, volumeBytes, peerCount = 1000, 10, 20
	population := newOnlinePopulation(highFloorSettings, peerCount)
	planner := NewPlanner(population, 1, 1)
	setFreeBytes := func(freeBytes int64) {
		for index := range PeerIndex(peerCount) {
			population.SetSpace(index, capacityBytes-freeBytes, freeBytes)
		}
	}
	expectRepairAfter := func(delay time.Duration, isExpected bool, situation string) {
		t.Helper()
		population.Observe(0, Online, population.now+delay)
		transfers := planner.PlanRepairs([]Volume{{ID: 1, Bytes: volumeBytes, Holders: listRange(0, 3)}})
		if (len(transfers) == 1) != isExpected {
			t.Fatalf("%s: the transfers of a volume with two copies are %+v; expected one: %t", situation, transfers, isExpected)
		}
		for _, transfer := range transfers {
			planner.FinishTransfer(transfer)
		}
	}
	planLastCopy := func() Transfer {
		t.Helper()
		transfers := planner.PlanRepairs([]Volume{{ID: 2, Bytes: volumeBytes, Holders: listRange(2, 4)}})
		if len(transfers) != 1 {
			t.Fatalf("the transfers of a last copy are %+v; expected one", transfers)
		}
		return transfers[0]
	}
	setFreeBytes(45)
	population.Observe(2, Offline, time.Hour)
	expectRepairAfter(29*time.Second, false, "29 s after a departure")
	expectRepairAfter(time.Second, true, "30 s after a departure")
	lastCopy := planLastCopy()
	expectRepairAfter(time.Hour, false, "during the transfer of a last copy")
	planner.FinishTransfer(lastCopy)
	expectRepairAfter(29*time.Second, false, "29 s after the transfer of a last copy")
	expectRepairAfter(time.Second, true, "30 s after the transfer of a last copy")
	setFreeBytes(19)
	expectRepairAfter(time.Hour, false, "with less than 1% left by the copy")
	planLastCopy()
}
