package simulate

import (
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/readcost"
)

const (
	// Each hour's read load is routed in readSamplesPerMember equal parts per member, each for a random volume.
	readSamplesPerMember = 4
	// routingPassCount iterations approach the routing's fixed point, starting from that of the previous hour.
	routingPassCount = 4
)

// getReadRate returns the bytes per second that pass the caches, which grow with the archive.
func (s *simulation) getReadRate() float64 {
	return float64(s.options.ReadBytesPerSecond) * float64(s.memberCount) * float64(s.countArchiveVolumes()) / float64(s.finalVolumeCount)
}

// readRouter divides each volume's reads among its online holders in proportion to their idle uplinks, as a gateway does.
type readRouter struct {
	// holders lists the holders of all sampled volumes, and ends the index at which each volume's list ends.
	holders []policy.PeerIndex
	ends    []int
	// A peer's read rate is its weight times its demand.
	weights, demands []float64
}

// sampleReads routes the current read load over the online holders, and sets each peer's read rate until the next call.
func (s *simulation) sampleReads() {
	router, sampleCount := &s.router, readSamplesPerMember*s.memberCount
	sampleRate := s.getReadRate() / float64(sampleCount)
	router.holders, router.ends = router.holders[:0], router.ends[:0]
	for index := 0; index < sampleCount && sampleRate > 0; index++ {
		if volumes := s.shards[index%len(s.shards)].volumes; len(volumes) > 0 {
			router.holders = append(router.holders, volumes[s.random.IntN(len(volumes))].holders...)
			router.ends = append(router.ends, len(router.holders))
		}
	}
	for range routingPassCount {
		for index := range s.peers {
			router.weights[index] = s.peers[index].computeReadWeight()
		}
		router.sumDemands(sampleRate)
		for index := range s.peers {
			p := &s.peers[index]
			if p.readRate = router.weights[index] * router.demands[index]; p.isOnline {
				// At the fixed point, idleRate plus readRate is the uplink.
				p.idleRate = max(p.uplink/(1+p.readRate/p.idleRate), minRepairShare*p.uplink)
			}
		}
	}
}

// markReportedStablePeers marks the peers that a coordinator would report as stable, from their history so far.
func (s *simulation) markReportedStablePeers() {
	var availabilities []float64
	for index := range policy.PeerIndex(len(s.peers)) {
		if s.peers[index].nextSession > 0 && s.population.Classify(index) != policy.StateExpired {
			availabilities = append(availabilities, s.population.GetAvailability(index))
		}
	}
	threshold := policy.FindStableThreshold(availabilities)
	for index := range policy.PeerIndex(len(s.peers)) {
		s.peers[index].isReportedStable = s.population.GetAvailability(index) > threshold
	}
}

func (r *readRouter) sumDemands(sampleRate float64) {
	clear(r.demands)
	start := 0
	for _, end := range r.ends {
		weightSum := 0.0
		for _, index := range r.holders[start:end] {
			weightSum += r.weights[index]
		}
		demand := stats.DivideOrZero(sampleRate, weightSum)
		for _, index := range r.holders[start:end] {
			r.demands[index] += demand
		}
		start = end
	}
}

// computeReadWeight returns the peer's idle uplink, reduced for a stable peer.
func (p *peer) computeReadWeight() float64 {
	switch {
	case !p.isOnline:
		return 0
	case p.isReportedStable:
		return 1 / readcost.ComputeStableCost(1/p.idleRate, 1/p.idleRate-1/p.uplink)
	}
	return p.idleRate
}
