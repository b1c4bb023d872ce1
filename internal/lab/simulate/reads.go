package simulate

import (
	"math"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/readcost"
)

const (
	// Each hour's read load is routed in readSamplesPerMember equal parts per member, each for a random volume.
	readSamplesPerMember = 8
	// These mirror the gateway's choice of a holder for one stripe.
	stripeBytes        = 64 << 10
	readLatencySeconds = 0.03
	readCostJitter     = 0.25

	endOfHolders policy.PeerIndex = -1
)

// sampleReads routes the current read load over the online holders, and sets each peer's read rate until the next call.
func (s *simulation) sampleReads() {
	for index := range s.peers {
		s.peers[index].readRate = 0
	}
	shardSampleCount := 1 + readSamplesPerMember*s.memberCount/len(s.shards)
	totalRate := float64(s.options.ReadBytesPerSecond) * float64(s.memberCount) * float64(s.countDueVolumes()) / float64(s.finalVolumeCount)
	if !(totalRate > 0) {
		return
	}
	s.markReportedStablePeers()
	seed := s.random.Uint64()
	s.runShards(func(h *shard) { h.drawReadSample(shardSampleCount, seed) })
	sampleRate := totalRate / float64(shardSampleCount*len(s.shards))
	for _, current := range s.shards {
		start := 0
		for end, index := range current.readSample {
			if index == endOfHolders {
				s.routeRead(current.readSample[start:end], sampleRate)
				start = end + 1
			}
		}
	}
	for index := range s.peers {
		p := &s.peers[index]
		s.recorder.readRate += p.readRate
		s.recorder.excessReadRate += max(p.readRate-p.uplink, 0)
		if p.isStable {
			s.recorder.stableReadRate += p.readRate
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

// drawReadSample lists the online holders of random volumes. Each volume's list ends with endOfHolders.
func (h *shard) drawReadSample(count int, seed uint64) {
	h.readSample = h.readSample[:0]
	random := rand.New(rand.NewPCG(seed, uint64(h.index)))
	for ; count > 0 && len(h.volumes) > 0; count-- {
		for _, index := range h.volumes[random.IntN(len(h.volumes))].holders {
			if h.simulation.peers[index].isOnline {
				h.readSample = append(h.readSample, index)
			}
		}
		h.readSample = append(h.readSample, endOfHolders)
	}
}

// routeRead adds rate to the holder with the lowest cost, as a gateway computes it.
func (s *simulation) routeRead(holders []policy.PeerIndex, rate float64) {
	var best *peer
	bestCost := math.Inf(1)
	for _, index := range holders {
		p := &s.peers[index]
		// Beyond saturation the idle rate stays positive and keeps falling, so the least overloaded holder wins.
		idleRate := max(p.uplink-p.readRate-rate, minRepairShare*p.uplink*p.uplink/max(p.readRate+rate, p.uplink))
		cost := readLatencySeconds + stripeBytes/idleRate
		if p.isReportedStable {
			queueSeconds := stripeBytes/idleRate - stripeBytes/p.uplink
			cost = readcost.ComputeStableCost(cost, queueSeconds)
		}
		cost *= 1 + readCostJitter*s.random.Float64()
		if cost < bestCost {
			best, bestCost = p, cost
		}
	}
	if best != nil {
		best.readRate += rate
	}
}
