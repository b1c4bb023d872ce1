package policy

import "time"

// A peer's load stems from the time in which it was a member. After a growth, the earlier members have far more than the
// mean although they got no more than their shares, so prices take their loads divided by a growth factor.

// growthTolerance is the ratio of a peer's past share to its present one that ordinary turnover can cause.
const growthTolerance = 1.1

// recordMemberShares adds elapsed to each member's mean share of the membership, which decays like its history.
func (p *Population) recordMemberShares(elapsed time.Duration, decay float64) {
	if p.memberCount == 0 {
		return
	}
	p.memberHours = p.memberHours*decay + elapsed.Hours()
	weight := float32(elapsed.Hours() / p.memberHours)
	p.maxMemberShare = 0
	for index := range p.peers {
		peer := &p.peers[index]
		if peer.meanMemberShare *= 1 - weight; p.statuses[index].isMember {
			peer.meanMemberShare += weight / float32(p.memberCount)
		}
		p.maxMemberShare = max(p.maxMemberShare, peer.meanMemberShare)
	}
}

// hasGrown reports whether any peer's growth factor exceeds 1.
func (p *Population) hasGrown() bool {
	return p.maxMemberShare*float32(p.memberCount) > growthTolerance
}

// getGrowthFactor returns 1 unless the cluster has grown during the peer's membership.
func (p *Population) getGrowthFactor(index PeerIndex) float32 {
	return max(p.peers[index].meanMemberShare*float32(p.memberCount)/growthTolerance, 1)
}

// holderPricing prices the holders of a new volume. Only the first discountedCount, at most half, have the discount of
// a growth. The earlier members would otherwise get every copy until their discounted loads reach the limits.
type holderPricing struct {
	discounted, plain pricing
	discountedCount   int
}

func (p *Planner) newHolderPricing(volumeBytes int64) holderPricing {
	prices := holderPricing{plain: p.newPricing(volumeBytes, false)}
	if p.population.hasGrown() {
		prices.discounted, prices.discountedCount = p.newPricing(volumeBytes, true), min(RequiredGroupCount, p.population.settings.Target/2)
	}
	return prices
}

func (h *holderPricing) getPricing(holderIndex int) pricing {
	if holderIndex < h.discountedCount {
		return h.discounted
	}
	return h.plain
}
