package trace

import (
	"reflect"
	"slices"
	"testing"
)

func TestSlowUplinksMatchTheirDistributionAndKeepSessions(t *testing.T) {
	options := GenerateOptions{PeerCount: 4000, Days: 2, Seed: 1}
	tiered := Generate(options)
	options.Uplinks = UplinksSlow
	var mbits []float64
	for index, peer := range Generate(options).Peers {
		if !reflect.DeepEqual(peer.Sessions, tiered.Peers[index].Sessions) {
			t.Fatalf("peer %d has other sessions with slow uplinks", index)
		}
		mbits = append(mbits, float64(peer.UplinkBytesPerSecond)/bytesPerMegabit)
	}
	slices.Sort(mbits)
	// One sigma above the median is 15*exp(1.1) = 45 Mbit/s.
	lowest, median, upper, highest := mbits[0], mbits[len(mbits)/2], mbits[len(mbits)*84/100], mbits[len(mbits)-1]
	if lowest != 1 || median < 14 || median > 16 || upper < 41 || upper > 49 || highest > 500 {
		t.Errorf("minimum, median, 84th percentile and maximum are %v, %v, %v and %v Mbit/s; expected 1, 15, 45 and at most 500", lowest, median, upper, highest)
	}
}
