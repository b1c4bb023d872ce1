package memorybudget

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestLimitFollowsLiveDataUpToMachine(t *testing.T) {
	for _, test := range []struct{ budgetBytes, machineBytes, liveBytes, expectedLimit int64 }{
		{1000, 1000, 100, 800},
		{1000, 1000, 700, 875},
		{1000, 1000, 900, 950},
		{1000, 10000, 2000, 2500},
		{2000, 1000, 100, 1600},
	} {
		if limit := chooseLimit(test.budgetBytes, test.machineBytes, test.liveBytes); limit != test.expectedLimit {
			t.Errorf("%+v has limit %d", test, limit)
		}
	}
}

func TestLargerCacheLowersOtherShares(t *testing.T) {
	for cacheBytes, expected := range map[int64]Budget{0: 16000, 1000: 16000, 5000: 11000, 12000: 4000, math.MaxInt64: 4000} {
		if actual := Budget(16000).DeductCache(cacheBytes, 16); actual != expected {
			t.Errorf("a cache of %d leaves %d of 16000; expected %d", cacheBytes, actual, expected)
		}
	}
}

func TestEnforceSetsAndRestoresLimit(t *testing.T) {
	if getInheritedLimit() != math.MaxInt64 {
		t.Skip("GOMEMLIMIT is set")
	}
	runtime.GC()
	stop := Budget(1e9).Enforce()
	limit := debug.SetMemoryLimit(-1)
	stop()
	if restored := debug.SetMemoryLimit(-1); limit != 8e8 || restored != math.MaxInt64 {
		t.Errorf("the limit is %d, and %d after stop; expected 800000000, and none", limit, restored)
	}
}

func TestInheritedLimitLowersBudgetAndStays(t *testing.T) {
	original := getInheritedLimit
	t.Cleanup(func() { getInheritedLimit = original })
	getInheritedLimit = func() int64 { return 2e8 }
	before := debug.SetMemoryLimit(-1)
	defer Detect().Enforce()()
	if budget, limit := Detect(), debug.SetMemoryLimit(-1); budget != 25e7 || limit != before {
		t.Errorf("the budget is %d and the limit %d; expected 250000000 and %d", budget, limit, before)
	}
}

func TestRequiredBytesCountLiveHeapOnly(t *testing.T) {
	const dataBytes = 70 << 20
	data := make([]byte, dataBytes)
	runtime.GC()
	withData := ComputeRequiredBytes()
	runtime.KeepAlive(data)
	runtime.GC()
	if withoutData := ComputeRequiredBytes(); withData < 100<<20 || withoutData > dataBytes {
		t.Errorf("the required bytes are %d with 70 MiB of live data, and %d without; expected at least 100 MiB, and below 70", withData, withoutData)
	}
}
