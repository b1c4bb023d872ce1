package policy

import (
	"cmp"
)

// Uplinks are in bytes per second.
const (
	megabit = 125_000
	// assumedUplink is that of a peer without a measurement. maxUplink bounds a measurement, which the peer reports itself.
	assumedUplink, maxUplink = 15 * megabit, 1000 * megabit
	uplinkUnit               = 10_000
	// A holder with halfCopyUplink halves its set's cost while it is online. A read needs twice that to meet its deadline.
	halfCopyUplink = 2 * megabit
	// A peer with maxShareUplink has the fair load of the largest quota.
	maxShareUplink = 200 * megabit
)

const (
	// minCopyDiscount is the copy discount of a holder with ample uplink.
	minCopyDiscount = 0.03
	// A peer's price rises by up to coveragePrice until its coverage reaches targetCoverage. That exceeds 1 because
	// peers that need more reads share some of their volumes.
	coveragePrice  = 2
	targetCoverage = 2.5
	// servingShare is the share of the time in which a typical holder is online to serve reads.
	servingShare = 0.7
)

// estimateUplink returns the measured uplink, within the volunteer's limit.
func (s PeerSpec) estimateUplink() float64 {
	return float64(min(cmp.Or(max(s.MeasuredUplinkBytesPerSecond, 0), assumedUplink), cmp.Or(max(s.UplinkBytesPerSecond, 0), maxUplink), maxUplink))
}

// computeCopyDiscount returns the factor by which an online holder with this uplink multiplies its set's cost.
func computeCopyDiscount(uplink float64) float32 {
	return float32(minCopyDiscount + (1-minCopyDiscount)/(1+uplink*uplink/(halfCopyUplink*halfCopyUplink)))
}

// computeCoverage returns the peer's share of the volumes divided by its share of the online uplinks. Below 1, reads
// cannot fill its uplink even if it serves every read of its volumes.
func (p *pricing) computeCoverage(profile *placementProfile, load int64) float32 {
	return (float32(load) + p.slack/2) / (float32(profile.uplinkUnits)*p.loadPerUplinkUnit + 1)
}

// computeUnservedShare estimates the share of p.set's reads that is left after each holder has taken the part that
// fills its uplink.
func (p *Planner) computeUnservedShare(prices *pricing) float32 {
	share := float32(1)
	for _, holder := range p.set.excluded {
		if p.population.Classify(holder) != StateExpired {
			share *= 1 - servingShare/max(prices.computeCoverage(&p.population.profiles[holder], p.loads[holder]), 1)
		}
	}
	return share
}

// computeCoveragePrice is lowest for a peer whose uplink lacks volumes, in a set whose reads lack uplink.
func (s *search) computeCoveragePrice(profile *placementProfile, load int64) float64 {
	ratio := min(s.computeCoverage(profile, load)/targetCoverage, 1)
	return float64(coveragePrice * s.unservedShare * ratio * ratio)
}

// GetUplink returns the uplink that the policy assumes for the peer.
func (p *Population) GetUplink(index PeerIndex) float64 { return p.peers[index].uplink }
