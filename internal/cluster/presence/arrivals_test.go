package presence

import (
	"slices"
	"testing"
)

func TestLatestArrivalsAreBoundedAndOnline(t *testing.T) {
	runPartitionTest(t, "two gateways", func(t *partitionTest) {
		const lastID = 2 * MaxArrivalCount
		t.reportPeers(t.near, true, 1, lastID)
		t.reportPeers(t.far, true, 1, lastID/2) // A second link is no arrival.
		for range MaxArrivalCount {
			t.reportPeers(t.near, true, lastID, lastID)
			t.reportPeers(t.near, false, lastID, lastID)
		}
		var expected []uint64
		for peerID := uint64(lastID - MaxArrivalCount + 1); peerID < lastID; peerID++ {
			expected = append(expected, peerID)
		}
		if actual := t.view.ListLatestArrivals(); !slices.Equal(actual, expected) {
			t.Errorf("the arrivals are %v; expected %v", actual, expected)
		}
	})
}
