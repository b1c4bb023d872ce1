package reference

import (
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

func TestRooflineEqualsTheMinimumCut(t *testing.T) {
	const linkCount, capacity = 5, 1448
	links := map[int]homelink.Link{}
	for index := range linkCount {
		links[index] = homelink.NewLink(1500, 0, 0)
	}
	rapid.Check(t, func(t *rapid.T) {
		demands := rapid.SliceOf(rapid.Custom(func(t *rapid.T) demand {
			return demand{rapid.Int64Range(300, 1400).Draw(t, "size"), rapid.SliceOfNDistinct(rapid.IntRange(0, linkCount), 1, 3, rapid.ID).Draw(t, "holders")}
		})).Draw(t, "demands")
		expected := int64(math.MaxInt64)
		for cutLinks := range uint(1 << linkCount) {
			cut := int64(capacity * bits.OnesCount(cutLinks))
			for _, d := range demands {
				if slices.ContainsFunc(d.holders, func(holder int) bool { return holder < linkCount && cutLinks>>holder&1 == 0 }) {
					cut += d.size
				}
			}
			expected = min(expected, cut)
		}
		if actual := computeRoofline(demands, links, time.Second).Bytes; actual != expected {
			t.Fatalf("roofline is %d bytes; expected %d", actual, expected)
		}
	})
}

func TestRooflineExcludesReadsThatIdleLinksCannotDeliver(t *testing.T) {
	links := map[int]homelink.Link{0: homelink.NewLink(125_000, 0, 0)}
	actual := computeRoofline([]demand{{1e6, []int{0}}, {1e5, []int{0}}, {1e5, []int{1}}}, links, time.Hour)
	if expected := (Roofline{ReachableCount: 2, FeasibleCount: 1, ReadCount: 1, Bytes: 1e5}); *actual != expected {
		t.Errorf("roofline is %+v; expected %+v", *actual, expected)
	}
}
