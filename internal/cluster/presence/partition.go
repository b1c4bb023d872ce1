package presence

// A coordinator that hears nothing from a gateway and from many peers cannot tell a partition from the loss of a site.
// It assumes a partition for at most maxPartitionDuration, and only while nothing contradicts that.

import (
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A partition has at least minPartitionPeerCount peers, and one in partitionShareDivisor of those that were online.
	minPartitionPeerCount = 8
	partitionShareDivisor = 4
	// partitionWindowIntervals is how many heartbeat intervals may separate the loss of a gateway from that of a peer
	// behind it. Different timeouts detect the two.
	partitionWindowIntervals = 2 * wire.SilenceIntervals
	// maxPartitionDuration bounds the time for which a lost or unsettled gateway explains a peer's absence. It is short, because a
	// file may have one copy left meanwhile.
	maxPartitionDuration = 10 * time.Minute
	// failoverTime, after a window, is what a running peer may need to link to another gateway when its homes have stopped.
	failoverTime = 30 * time.Second
)

// partition is the peers that lost their last link together with a gateway. One that returns stays a member, because
// the network may pass packets only for a moment. View.updateMutex guards every change.
type partition struct {
	peerIDs                 sync.Map
	peerCount, minPeerCount int
	// Until windowEnd, which is zero afterwards, peers are added, and are Unknown whatever their number.
	windowEnd, end time.Time
	// candidates is the argument of ResumePartition, until the view knows which of those peers are absent.
	candidates map[uint64]time.Time
}

func (p *partition) addPeer(peerID uint64) {
	if _, isMember := p.peerIDs.LoadOrStore(peerID, struct{}{}); !isMember {
		p.peerCount++
	}
}

// IsBehindPartition reports whether a peer without links may be connected to a lost gateway.
func (v *View) IsBehindPartition(peerID uint64) bool {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil {
			if _, isMember := p.peerIDs.Load(peerID); isMember {
				return true
			}
		}
	}
	return false
}

func (v *View) getPartitionWindow() time.Duration {
	return partitionWindowIntervals * time.Duration(v.heartbeatInterval.Load())
}

// openPartitionWindow precedes the removal of a lost gateway's links. A gateway's view decides no repair, and has no
// partitions. It requires updateMutex.
func (v *View) openPartitionWindow(g *gateway) {
	if v.localAddress != "" {
		return
	}
	window, onlineCount := v.getPartitionWindow(), len(v.ListOnlinePeers())
	p := g.partition.Load()
	if p == nil {
		p = &partition{end: time.Now().Add(maxPartitionDuration)}
	}
	v.addRecentDepartures(p)
	if peerCount := onlineCount + p.peerCount; peerCount >= minPartitionPeerCount {
		p.minPeerCount, p.windowEnd = max(minPartitionPeerCount, peerCount/partitionShareDivisor), time.Now().Add(window)
		g.partition.Store(p)
	}
}

// addRecentDepartures adds the peers that left within the last window. It requires updateMutex.
func (v *View) addRecentDepartures(p *partition) {
	for peerID, report := range v.departures.Range {
		if time.Since(report.(departure).time) < v.getPartitionWindow() {
			p.addPeer(peerID.(uint64))
		}
	}
}

// addToPartitions precedes the removal of a peer's last link. It requires updateMutex.
func (v *View) addToPartitions(peerID uint64) {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil && time.Now().Before(p.windowEnd) {
			p.addPeer(peerID)
		}
	}
}

// reviewLostGateways applies the time limits and the evidence against each partition. It follows every update, of which
// each observed gateway sends one in each heartbeat interval. It requires updateMutex.
func (v *View) reviewLostGateways() {
	now := time.Now()
	v.setOverdueLinks(v.findOverdueLinks())
	for _, g := range *v.gateways.Load() {
		if v.settledLinkCount == 0 {
			g.lossTime = now // This view may be the one that is cut off.
		}
		isLongLost := g.isOverdue() || g.isRefusing && g.getObservation() == observationLost && now.Sub(g.lossTime) >= v.getPartitionWindow()+failoverTime
		if g.isLongLost.Swap(isLongLost) != isLongLost {
			v.observationVersion.Add(1)
		}
		p := g.partition.Load()
		if p == nil {
			continue
		}
		if p.candidates != nil {
			v.reviewResumedPartition(g, p)
			continue
		}
		// A view without online peers cannot tell which of them vanished with this gateway, and which left later.
		hasEnded := g.getObservation() == observationSettled || v.linkCount == 0 || !now.Before(p.end)
		if !p.windowEnd.IsZero() && !now.Before(p.windowEnd) {
			p.windowEnd, hasEnded = time.Time{}, hasEnded || p.peerCount < p.minPeerCount
		}
		if hasEnded {
			v.endPartition(g)
		}
	}
}

// noteFailure follows each failed watch. A refused connection shows that the network to g works, and that g has no peer.
func (v *View) noteFailure(g *gateway, isRefused bool) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	if g.isRefusing = isRefused; isRefused {
		v.endPartition(g)
	}
}

func (v *View) endPartition(g *gateway) {
	if g.partition.Swap(nil) != nil {
		v.observationVersion.Add(1)
	}
}

// hasOutlastedHomes reports whether a peer with these home gateways has had the time to link to another instead.
func (v *View) hasOutlastedHomes(homes [2]*gateway) bool {
	return homes[0] != nil && homes[0].isLongLost.Load() && (homes[1] == nil || homes[1].isLongLost.Load())
}
