package gatewayd

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMergedRecordKeepsLaterTombstoneTimes(t *testing.T) {
	makeRecord := func(address string, timesMs ...int64) *wire.RevocationRecord {
		return &wire.RevocationRecord{Directory: extractRevocations(nil), TombstoneTimes: map[string]*wire.TombstoneTimes{address: {TimesMs: timesMs}}}
	}
	merged := mergeRecords(mergeRecords(makeRecord("own", 5, 1), makeRecord("other", 9)), makeRecord("own", 2, 3, 4))
	for address, expected := range map[string][]int64{"own": {5, 3, 4}, "other": {9}} {
		if actual := merged.TombstoneTimes[address].GetTimesMs(); !slices.Equal(actual, expected) {
			t.Errorf("the times of %s are %v; expected %v", address, actual, expected)
		}
	}
	if oversized := mergeRecords(merged, makeRecord("own", make([]int64, wire.MaxSealedRevocationsBytes)...)); len(oversized.TombstoneTimes) > 0 {
		t.Error("the record keeps times that exceed MaxSealedRevocationsBytes")
	}
}
