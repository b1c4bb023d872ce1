package presence

// A gateway that is lost or unsettled explains a peer's absence for maxPartitionDuration in total, however often it
// changes between the two or settles for a moment. It is then overdue, and what it lists is taken as complete.

import (
	"slices"
	"time"
)

// advanceUnsettledTimes precedes each update. A gateway's unsettledTime falls while it is settled, and while no peer is
// online, because this view may then be the one that is cut off. It requires updateMutex.
func (v *View) advanceUnsettledTimes() {
	now := time.Now()
	elapsed := now.Sub(v.updateTime)
	v.updateTime = now
	for _, g := range *v.gateways.Load() {
		if g.getObservation() == observationSettled || v.linkCount == 0 {
			g.unsettledTime = max(g.unsettledTime-elapsed, 0)
		} else {
			// An observed gateway answers in each heartbeat interval, so a longer gap is a pause of this process.
			g.unsettledTime = min(g.unsettledTime+min(elapsed, max(v.getPartitionWindow(), failoverTime)), maxPartitionDuration)
		}
	}
}

// isOverdue requires updateMutex.
func (g *gateway) isOverdue() bool { return g.unsettledTime >= maxPartitionDuration }

// findOverdueLinks reports whether an overdue gateway lists a peer. It requires updateMutex.
func (v *View) findOverdueLinks() bool {
	return slices.ContainsFunc(*v.gateways.Load(), func(g *gateway) bool { return g.isOverdue() && len(g.peerIDs) > 0 })
}

func (v *View) setOverdueLinks(hasOverdueLinks bool) {
	if v.hasOverdueLinks.Swap(hasOverdueLinks) != hasOverdueLinks {
		v.observationVersion.Add(1)
	}
}
