package simulate

import (
	"math"
	"math/bits"
	"testing"

	"pgregory.net/rapid"
)

// By Hall's theorem, the roofline is set by the group of peers whose uplinks are smallest for the volumes that only they hold.
func TestRooflineEqualsTheTightestGroupOfPeers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const peerCount = 5
		uplinks := rapid.SliceOfN(rapid.SampledFrom([]float64{5, 10, 20, 50, 100}), peerCount, peerCount).Draw(t, "uplinks")
		masks := rapid.SliceOfN(rapid.UintRange(1, 1<<peerCount-1), 1, 20).Draw(t, "holder_masks")
		volumes := make([][]holderShare, len(masks))
		for index, mask := range masks {
			for ; mask != 0; mask &= mask - 1 {
				volumes[index] = append(volumes[index], holderShare{peerIndex: bits.TrailingZeros(mask)})
			}
		}
		expected := math.Inf(1)
		for group := uint(1); group < 1<<peerCount; group++ {
			uplink, volumeCount := 0.0, 0.0
			for index := range peerCount {
				uplink += uplinks[index] * float64(group>>index&1)
			}
			for _, mask := range masks {
				if mask&^group == 0 {
					volumeCount++
				}
			}
			expected = min(expected, uplink/volumeCount*float64(len(masks)))
		}
		if actual := computeRoofline(uplinks, volumes); actual > expected*1.000001 || actual < expected*0.98 {
			t.Fatalf("the roofline is %v; expected %v", actual, expected)
		}
	})
}
