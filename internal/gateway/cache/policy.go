package cache

import "math/rand/v2"

const (
	// victimSampleCount is the number of random entries among which the least valuable is evicted.
	victimSampleCount = 32
	// The cache has at most one segment for each minMeanSegmentBytes of its capacity, within the two limits. That bounds
	// the memory of the index if the files are small.
	minMeanSegmentBytes = SegmentBytes / 2
	minCachedCountLimit = 1 << 22
	maxCachedCountLimit = 1 << 30
)

// policy decides which segments are cached. Its fields do not change.
type policy struct {
	capacityBytes, maxCachedCount int64
	frequencies                   *sketch
}

func newPolicy(capacityBytes int64) policy {
	maxCachedCount := min(max(capacityBytes/minMeanSegmentBytes, minCachedCountLimit), maxCachedCountLimit)
	return policy{capacityBytes, maxCachedCount, newSketch(capacityBytes / SegmentBytes)}
}

// computeCandidateValue is the value of a segment that is not cached. One that was read once evicts only those that
// were not read for a long time, so a scan leaves the cache unchanged.
func computeCandidateValue(accessCount uint32, cost uint8) uint32 {
	if accessCount < 2 {
		return min(accessCount*uint32(cost), 1)
	}
	return accessCount * uint32(cost)
}

// selectVictim requires a cached entry.
func (x *index) selectVictim() (victim int32, victimValue uint32) {
	for sampleIndex := range victimSampleCount {
		slot := x.cached[rand.N(len(x.cached))]
		if value := x.frequencies.estimateCount(x.entries[slot].id) * uint32(x.entries[slot].cost); sampleIndex == 0 || value < victimValue {
			victim, victimValue = slot, value
		}
	}
	return victim, victimValue
}

func (x *index) hasRoom(diskBytes int64) bool {
	return x.cachedBytes+diskBytes <= x.capacityBytes && int64(len(x.cached)) < x.maxCachedCount
}

// wouldAdmit predicts evictFor after one more access, and changes nothing.
func (x *index) wouldAdmit(r record) bool {
	if diskBytes := r.getDiskBytes(); diskBytes > x.capacityBytes || x.hasRoom(diskBytes) {
		return diskBytes <= x.capacityBytes
	}
	_, victimValue := x.selectVictim()
	return computeCandidateValue(x.frequencies.estimateCount(r.id)+1, r.cost) > victimValue
}

// evictFor reports whether a segment fits in the cache, after the eviction of entries that are worth less.
func (x *index) evictFor(r record) bool {
	if r.getDiskBytes() > x.capacityBytes {
		return false
	}
	for value := computeCandidateValue(x.frequencies.estimateCount(r.id), r.cost); !x.hasRoom(r.getDiskBytes()); {
		victim, victimValue := x.selectVictim()
		if victimValue >= value {
			return false
		}
		x.evictEntry(victim)
	}
	return true
}
