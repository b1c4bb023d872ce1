package simulate

import (
	"math"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// massDepartureShare is the share of peers whose simultaneous loss ExpectedLossPPM assumes.
	massDepartureShare = 0.3
	// maxLowCopyCount is the highest number of copies that LowCopyShare includes.
	maxLowCopyCount = 4
)

// copyHistogram holds at index i the number of volumes that have i copies.
type copyHistogram []int

func (h *copyHistogram) addVolumes(copyCount, volumeCount int) {
	for len(*h) <= copyCount {
		*h = append(*h, 0)
	}
	(*h)[copyCount] += volumeCount
}

// isCopyDestroyed reports whether the peer is offline, and the trace never shows it again with its current disk. Where
// the trace ends too soon to tell, a peer has left once it has expired.
func (s *simulation) isCopyDestroyed(index policy.PeerIndex) bool {
	p := &s.peers[index]
	if p.isOnline {
		return false
	}
	if sessions := s.trace.Peers[index].Sessions[p.nextSession:]; len(sessions) > 0 {
		return sessions[0].Wiped
	}
	return p.leftAt > 0 || s.population.Classify(index) == policy.StateExpired
}

// countExistingCopies returns the number of the volume's copies that exist in hindsight, whatever the policy knows.
func (h *shard) countExistingCopies(id int32) (count int16) {
	for _, index := range h.volumes[id].holders {
		if !h.simulation.isCopyDestroyed(index) {
			count++
		}
	}
	return count
}

func (s *simulation) sampleCopyCounts() (histogram copyHistogram) {
	for _, current := range s.shards {
		for id := range int32(len(current.volumes)) {
			histogram.addVolumes(int(current.countExistingCopies(id)), 1)
		}
	}
	return histogram
}

// summarizeDurability sets the fields that follow from the hours' samples of copy counts.
func (r *PeriodReport) summarizeDurability(hours []HourReport) {
	var sum copyHistogram
	totalCount := 0
	for _, hour := range hours {
		for copyCount, volumeCount := range hour.copyHistogram {
			sum.addVolumes(copyCount, volumeCount)
			totalCount += volumeCount
		}
	}
	for copyCount, volumeCount := range sum {
		share := float64(volumeCount) / float64(totalCount)
		r.CopyCountShares = append(r.CopyCountShares, share)
		r.MeanExistingCopies += share * float64(copyCount)
		r.ExpectedLossPPM += 1e6 * share * math.Pow(massDepartureShare, float64(copyCount))
		if copyCount <= maxLowCopyCount {
			r.LowCopyShare += share
		}
	}
}
