package policy

import "slices"

// spaceTable counts the weighted copies that fit on a set of peers.
type spaceTable struct {
	// peerBytes is ascending. prefixSums[i] covers the first i peers, and total all of them.
	peerBytes  []float64
	prefixSums []spaceSum
	total      spaceSum
}

// spaceSum has the sums of the peers' weighted bytes and of their weights.
type spaceSum struct{ bytes, weight float64 }

// addPeer adds a peer whose spaceBytes are at least those of every earlier one.
func (t *spaceTable) addPeer(spaceBytes, copyWeight float64) {
	t.peerBytes, t.prefixSums = append(t.peerBytes, spaceBytes), append(t.prefixSums, t.total)
	t.total = spaceSum{t.total.bytes + spaceBytes*copyWeight, t.total.weight + copyWeight}
}

// countFittingCopies returns the mean number of copies of storedBytes that fit. Each peer holds at most one.
func (t *spaceTable) countFittingCopies(storedBytes float64) float64 {
	small := t.total
	if smallCount, _ := slices.BinarySearch(t.peerBytes, storedBytes); smallCount < len(t.peerBytes) {
		small = t.prefixSums[smallCount]
	}
	return small.bytes/storedBytes + (t.total.weight - small.weight)
}

// findLargestSize returns the largest size of which copyCount copies fit after a mass departure, or 0.
func (t *spaceTable) findLargestSize(copyCount float64) int64 {
	low, high := int64(0), int64(unlimitedSpace)
	for low < high {
		middle := high - (high-low)/2
		if t.countFittingCopies(float64(middle)) >= copyCount/(1-massDepartureShare) {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low
}
