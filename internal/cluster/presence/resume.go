package presence

import (
	"maps"
	"slices"
	"time"
)

// ResumePartition lets a view that starts during a partition treat it like one that it saw begin. onlineTimes has the
// peers that no coordinator saw leave, and when each was last seen online. It applies to the gateways that this view has
// never reached, and ends maxPartitionDuration after those times, so a restart does not begin the wait again.
func (v *View) ResumePartition(onlineTimes map[uint64]time.Time) {
	onlineTimes = maps.Clone(onlineTimes)
	maps.DeleteFunc(onlineTimes, func(_ uint64, onlineTime time.Time) bool { return time.Since(onlineTime) >= maxPartitionDuration })
	if len(onlineTimes) < minPartitionPeerCount {
		return
	}
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	for _, g := range *v.gateways.Load() {
		if !g.wasReached && !g.isRefusing && g.partition.Load() == nil {
			p := &partition{candidates: onlineTimes, end: time.Now().Add(maxPartitionDuration)}
			for peerID := range onlineTimes {
				p.peerIDs.Store(peerID, struct{}{})
			}
			g.partition.Store(p)
			v.observationVersion.Add(1)
		}
	}
	v.reviewLostGateways()
}

// reviewResumedPartition reduces g's partition to the candidates that no gateway lists, once each has answered or failed.
// It requires updateMutex.
func (v *View) reviewResumedPartition(g *gateway, p *partition) {
	if g.wasReached || !time.Now().Before(p.end) {
		v.endPartition(g)
		return
	}
	isPending := func(other *gateway) bool { return other.getObservation() == observationPending }
	if v.settledLinkCount == 0 || slices.ContainsFunc(*v.gateways.Load(), isPending) {
		return
	}
	resumed := &partition{minPeerCount: max(minPartitionPeerCount, len(p.candidates)/partitionShareDivisor)}
	var onlineTime, latestOnlineTime time.Time
	for peerID, candidateTime := range p.candidates {
		if candidateTime.After(latestOnlineTime) {
			latestOnlineTime = candidateTime
		}
		if len(v.getLinks(peerID)) > 0 || v.hasDeparted(peerID) {
			continue
		}
		if resumed.addPeer(peerID); candidateTime.After(onlineTime) {
			onlineTime = candidateTime
		}
	}
	// Other gateways list the peers of a new partition until their links time out, so its window is still open.
	windowEnd := onlineTime.Add(v.getPartitionWindow())
	if resumed.peerCount < resumed.minPeerCount {
		onlineTime, windowEnd = latestOnlineTime, time.Now().Add(v.getPartitionWindow())
	}
	if resumed.end = onlineTime.Add(maxPartitionDuration); time.Now().Before(windowEnd) {
		resumed.windowEnd = windowEnd
		v.addRecentDepartures(resumed)
	}
	g.partition.Store(resumed)
	v.observationVersion.Add(1)
}
