package policy

import "testing"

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
