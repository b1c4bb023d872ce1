package shardleader

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestCoverageCountsEachFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const fileCount = 12
		result := coverage{live: seqset.Range(0, fileCount)}
		var copyCounts [fileCount]int
		for _, missing := range rapid.SliceOfN(rapid.SliceOf(rapid.Uint64Range(0, fileCount-1)), 0, 8).Draw(t, "missing") {
			copies := result.live.Subtract(seqset.Of(missing...))
			result.add(copies)
			for generation := range copies.All() {
				copyCounts[generation]++
			}
		}
		expected := make([]int64, slices.Max(copyCounts[:])+1)
		for generation, count := range copyCounts {
			expected[count]++
			if !result.listAtLeast(count).Contains(uint64(generation)) || !result.listBelow(count+1).Contains(uint64(generation)) {
				t.Fatalf("file %d does not have exactly %d copies", generation, count)
			}
		}
		if actual := result.addToHistogram(nil, 1); !slices.Equal(actual, expected) {
			t.Fatalf("histogram is %v, expected %v", actual, expected)
		}
	})
}
