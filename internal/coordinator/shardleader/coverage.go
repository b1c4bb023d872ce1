package shardleader

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// coverage counts the copies of each live file of a volume among some of its holders.
type coverage struct {
	live seqset.Set
	// completeCount is the number of holders that have every file.
	completeCount int
	// partial[i] is the files that at least i+1 of the other holders have.
	partial []seqset.Set
}

// computeCoverage counts, for each holder, the generations that listCopies returns.
func computeCoverage(volume *catalog.Volume, listCopies func(*catalog.Holder) seqset.Set) coverage {
	result := coverage{live: volume.Live}
	for index := range volume.Holders {
		result.add(listCopies(&volume.Holders[index]))
	}
	return result
}

// add counts one more copy of each of the given live files.
func (c *coverage) add(copies seqset.Set) {
	switch copies {
	case "":
	case c.live:
		c.completeCount++
	default:
		for level, covered := range c.partial {
			c.partial[level], copies = covered.Union(copies), covered.Intersect(copies)
		}
		if !copies.IsEmpty() {
			c.partial = append(c.partial, copies)
		}
	}
}

// listAtLeast returns the files that have count copies or more.
func (c coverage) listAtLeast(count int) seqset.Set {
	switch level := count - c.completeCount - 1; {
	case level < 0:
		return c.live
	case level < len(c.partial):
		return c.partial[level]
	}
	return ""
}

// listBelow returns the files that have fewer than count copies.
func (c coverage) listBelow(count int) seqset.Set { return c.live.Subtract(c.listAtLeast(count)) }

// selectFewest returns those of files that have the fewest copies.
func (c coverage) selectFewest(files seqset.Set) (fewest seqset.Set) {
	for count := c.completeCount; fewest.IsEmpty() && count <= c.getMaximum(); count++ {
		fewest = files.Subtract(c.listAtLeast(count + 1))
	}
	return fewest
}

// getMaximum returns the largest number of copies of a file.
func (c coverage) getMaximum() int { return c.completeCount + len(c.partial) }

// addToHistogram adds weight to histogram[i] for each file that has i copies.
func (c coverage) addToHistogram(histogram []int64, weight int64) []int64 {
	if c.live.IsEmpty() {
		return histogram
	}
	for len(histogram) <= c.getMaximum() {
		histogram = append(histogram, 0)
	}
	for count := c.completeCount; count <= c.getMaximum(); count++ {
		histogram[count] += weight * (c.listAtLeast(count).Count() - c.listAtLeast(count+1).Count())
	}
	return histogram
}

// groupCopies maps each churn group to the files of which its holders have a copy.
type groupCopies map[int32]seqset.Set

func (g groupCopies) add(group int32, files seqset.Set) { g[group] = g[group].Union(files) }

// countGroups counts the churn groups of each file of live.
func (g groupCopies) countGroups(live seqset.Set) coverage {
	groups := coverage{live: live}
	for _, files := range g {
		groups.add(files)
	}
	return groups
}

// listSpread returns the files of live that have copies in at least wire.AcknowledgementGroups churn groups.
func (g groupCopies) listSpread(live seqset.Set) seqset.Set {
	return g.countGroups(live).listAtLeast(wire.AcknowledgementGroups)
}
