package policy

import "cmp"

// Uplinks are in bytes per second.
const (
	megabit = 125_000
	// assumedUplink is that of a peer without a measurement. maxUplink bounds a measurement, which the peer reports itself.
	assumedUplink, maxUplink = 15 * megabit, 1000 * megabit
	uplinkUnit               = 10_000
	// minReadUplink is the 4 Mbit/s that a read needs to meet its deadline, with a margin for errors of measurement.
	minReadUplink = 4.5 * megabit
	// A holder with halfCopyUplink halves its set's cost while it is online.
	halfCopyUplink = 3.3 * megabit
	// A peer with maxShareUplink has the fair load of the largest quota.
	maxShareUplink = 400 * megabit
)

const (
	// minCopyDiscount is the copy discount of a steady holder with ample uplink.
	minCopyDiscount = 0.008
	// interruptionDiscount is added times the holder's departures per hour, divided by its uplink in Mbit/s.
	interruptionDiscount = 10
	maxCopyDiscount      = 0.95

	// A peer's price rises by up to coveragePrice until its coverage reaches targetCoverage. That exceeds 1 because
	// peers that need more reads share some of their volumes.
	coveragePrice  = 1.4
	targetCoverage = 2.7

	// A transfer takes baseSlowdown times as long as the source's uplink allows, plus loadSlowdown for each multiple of
	// the mean load that the source stores, up to maxRelativeLoad.
	baseSlowdown    = 1.5
	loadSlowdown    = 1.8
	maxRelativeLoad = 10
)

// estimateUplink returns the measured uplink, within the volunteer's limit.
func (s PeerSpec) estimateUplink() float64 {
	measured, limit := max(s.MeasuredUplinkBytesPerSecond, 0), max(s.UplinkBytesPerSecond, 0)
	return float64(min(cmp.Or(measured, assumedUplink), cmp.Or(limit, maxUplink), maxUplink))
}

// GetUplink returns the uplink that the policy assumes for the peer.
func (p *Population) GetUplink(index PeerIndex) float64 { return p.peers[index].uplink }

// normalizeUplink returns the peer's uplink, scaled up if the members' mean is under assumedUplink. If all peers counted
// as slow, uptime would no longer affect placement, and no repair would wait.
func (p *Population) normalizeUplink(index PeerIndex) float64 {
	uplink := p.peers[index].uplink
	return uplink * max(assumedUplink*float64(p.memberCount+1)/(p.memberUplink+uplink), 1)
}

// computeCopyDiscount returns the factor by which an online holder multiplies its set's cost. A slow holder is worth
// less for two reasons: alone it cannot meet a read's deadline, and it may depart before it has sent a repair.
func computeCopyDiscount(uplink, departuresPerHour float64) float32 {
	deadlineRisk := 1 / (1 + uplink*uplink/(halfCopyUplink*halfCopyUplink))
	interruptionRisk := interruptionDiscount * departuresPerHour * megabit / uplink
	return float32(min(minCopyDiscount+deadlineRisk+interruptionRisk, maxCopyDiscount))
}

// computeCoverage returns the peer's share of the volumes divided by its share of the online uplinks. Below 1, reads
// cannot fill its uplink even if it serves every read of its volumes.
func (p *pricing) computeCoverage(profile *placementProfile, load int64) float32 {
	return (float32(load) + p.slack/2) / (float32(profile.uplinkUnits)*p.loadPerUplinkUnit + 1)
}

// computeUnservedShare estimates the share of p.set's reads that is left after each online holder has taken the part
// that fills its uplink.
func (p *Planner) computeUnservedShare(prices *pricing) float32 {
	population, share := p.population, float32(1)
	for _, holder := range p.set.excluded {
		if population.Classify(holder) != StateExpired {
			coverage := prices.computeCoverage(&population.profiles[holder], p.loads[holder])
			share *= 1 - population.peers[holder].forecast.availability/max(coverage, 1)
		}
	}
	return share
}

// computeCoveragePrice favors peers whose uplinks lack volumes, as far as the set's reads lack uplink.
func (s *search) computeCoveragePrice(profile *placementProfile, load int64) float64 {
	ratio := min(s.computeCoverage(profile, load)/targetCoverage, 1)
	return float64(coveragePrice * s.unservedShare * ratio * ratio)
}

// estimateTransferSeconds returns the time that a source needs to send bytes beside its reads. A gateway reads from
// holders in proportion to their idle uplinks, so the busy share grows with a peer's load, whatever its uplink.
func (p *Planner) estimateTransferSeconds(source PeerIndex, bytes int64) float64 {
	relativeLoad := float64(p.loads[source]) * float64(p.population.memberCount) / float64(max(p.memberLoad, 1))
	return float64(bytes) / p.population.peers[source].uplink * (baseSlowdown + loadSlowdown*min(relativeLoad, maxRelativeLoad))
}
