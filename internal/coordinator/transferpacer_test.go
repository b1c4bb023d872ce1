package coordinator

import (
	"slices"
	"testing"
	"time"
)

func TestLeadershipsReturnOneAtATimeInLargeCluster(t *testing.T) {
	var pacer transferPacer
	for index, step := range []struct {
		elapsedMs, peerCount int64
		waiting, expected    []uint32
	}{
		{0, 20_000, []uint32{1, 4, 7}, []uint32{1}},
		{100, 20_000, []uint32{1, 4, 7}, []uint32{1}},
		{900, 20_000, []uint32{4, 7}, nil},
		{1000, 20_000, []uint32{4, 7}, []uint32{4}},
		{2000, 20_000, []uint32{4, 7}, []uint32{7}},
		{3000, 20_000, []uint32{4}, []uint32{4}},
		{4000, 200, []uint32{2, 5}, []uint32{2, 5}},
	} {
		if selected := pacer.selectGroups(step.waiting, time.UnixMilli(step.elapsedMs), func() int64 { return step.peerCount }); !slices.Equal(selected, step.expected) {
			t.Errorf("step %d: the groups %v may be transferred; expected %v", index, selected, step.expected)
		}
	}
}
