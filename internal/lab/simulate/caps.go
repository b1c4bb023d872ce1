package simulate

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

// These model the traffic budget of package peer: a leaky bucket that holds one day's share of the monthly cap.
const (
	budgetDays           = 32
	budgetUpdateInterval = 5 * time.Minute
	// headerFactor adds packet headers to the bytes of reads.
	headerFactor = 1.07
	// A restriction begins when this share of the bucket remains, and ends at twice that.
	pacedThreshold, readOnlyThreshold = 0.25, 0.125
	// pacedRateShare is the share of the sustained rate at which a paced peer sends.
	pacedRateShare = 0.75
)

// trafficBudget is the state of a peer's monthly cap.
type trafficBudget struct {
	// sustainedRate is in bytes per second, and 0 without a cap.
	sustainedRate, spentBytes float64
	isPaced, isReadOnly       bool
}

func computeSustainedRate(monthlyBytes int64) int64 {
	return monthlyBytes / budgetDays / int64(day/time.Second)
}

// chargeReads adds the reads of the elapsed time, drains the bucket, and updates the restrictions.
func (b *trafficBudget) chargeReads(readRate float64, elapsed time.Duration) {
	b.spentBytes = max(b.spentBytes+(headerFactor*readRate-b.sustainedRate)*elapsed.Seconds(), 0)
	remainingShare := 1 - b.spentBytes/(b.sustainedRate*day.Seconds())
	b.isPaced = remainingShare < pacedThreshold || b.isPaced && remainingShare < 2*pacedThreshold
	b.isReadOnly = remainingShare < readOnlyThreshold || b.isReadOnly && remainingShare < 2*readOnlyThreshold
}

// updateBudgets applies the capped peers' restrictions, once per budgetUpdateInterval.
func (s *simulation) updateBudgets() {
	elapsed := s.now - max(s.budgetsUpdatedAt, s.start)
	if elapsed < budgetUpdateInterval {
		return
	}
	s.budgetsUpdatedAt = s.now
	for _, index := range s.cappedPeers {
		p, readRate := &s.peers[index], 0.0
		if p.isOnline {
			readRate = min(p.readRate, p.uplink)
		}
		p.budget.chargeReads(readRate, elapsed)
		s.reportSpace(index)
		uplink := float64(max(s.trace.Peers[index].UplinkBytesPerSecond, 1))
		if p.budget.isPaced {
			uplink = min(uplink, pacedRateShare*p.budget.sustainedRate)
		}
		if uplink != p.uplink {
			s.changeUplink(index, uplink)
		}
	}
}

// changeUplink replaces a peer's uplink. The busy share of it stays the same until reads are routed again.
func (s *simulation) changeUplink(index policy.PeerIndex, uplink float64) {
	p := &s.peers[index]
	adjustOnlineCounts := func(delta int16) {
		for _, current := range s.shards {
			if p.isOnline {
				current.adjustOnlineCounts(index, delta, current.volumesByPeer[index]...)
			}
		}
	}
	adjustOnlineCounts(-1)
	p.idleRate, p.readRate = p.idleRate*uplink/p.uplink, p.readRate*uplink/p.uplink
	p.uplink, p.uplinkUnits = uplink, computeUplinkUnits(uplink)
	adjustOnlineCounts(1)
}
