package presence

// A coordinator that is cut off from a gateway and from many peers cannot tell a partition from the loss of a site. It
// assumes a partition for maxPartitionDuration. Removing the gateway from the directory ends that at once.

import (
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// A partition has at least minPartitionPeerCount peers, and one in partitionShareDivisor of those that were online.
	minPartitionPeerCount = 8
	partitionShareDivisor = 4
	// partitionWindowIntervals is how many heartbeat intervals may separate the loss of a gateway from that of a peer
	// behind it. Different timeouts detect the two.
	partitionWindowIntervals = 2 * wire.SilenceIntervals
	// maxPartitionDuration equals the longest time for which the policy postpones a repair.
	maxPartitionDuration = 12 * time.Hour
)

// partition is the peers that lost their last link together with a gateway, and have not returned.
// View.updateMutex guards every change.
type partition struct {
	peerIDs                 sync.Map
	peerCount, minPeerCount int
	// isWindowOpen is true while peers are added. They are Unknown meanwhile, whatever their number.
	isWindowOpen bool
	timer        *time.Timer
}

func (p *partition) addPeer(peerID uint64) {
	if _, isPresent := p.peerIDs.LoadOrStore(peerID, struct{}{}); !isPresent {
		p.peerCount++
	}
}

// isBehindPartition reports whether a peer without links may be connected to a lost gateway.
func (v *View) isBehindPartition(peerID uint64) bool {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil {
			if _, isPresent := p.peerIDs.Load(peerID); isPresent {
				return true
			}
		}
	}
	return false
}

// beginPartition precedes the removal of a lost gateway's links. A gateway's view decides no repair, and has no
// partitions. It requires updateMutex.
func (v *View) beginPartition(g *gateway) {
	if v.localAddress != "" || g.partition.Load() != nil || !slices.Contains(*v.gateways.Load(), g) {
		return
	}
	p, window := &partition{isWindowOpen: true}, partitionWindowIntervals*time.Duration(v.heartbeatInterval.Load())
	for peerID, report := range v.departures.Range {
		if time.Since(report.(departure).time) < window {
			p.addPeer(peerID.(uint64))
		}
	}
	onlineCount := p.peerCount + len(v.ListOnlinePeers())
	if onlineCount < minPartitionPeerCount {
		return
	}
	p.minPeerCount = max(minPartitionPeerCount, onlineCount/partitionShareDivisor)
	g.partition.Store(p)
	v.schedulePartitionStep(g, window, func() {
		p.isWindowOpen = false
		v.schedulePartitionStep(g, maxPartitionDuration, func() { v.endPartition(g) })
		v.endDisprovedPartitions()
	})
}

// schedulePartitionStep calls step with updateMutex after delay, unless g's partition has ended. It requires updateMutex.
func (v *View) schedulePartitionStep(g *gateway, delay time.Duration, step func()) {
	p := g.partition.Load()
	p.timer = time.AfterFunc(delay, func() {
		v.updateMutex.Lock()
		defer v.updateMutex.Unlock()
		if g.partition.Load() == p {
			step()
		}
	})
}

// addToPartitions precedes the removal of a peer's last link. It requires updateMutex.
func (v *View) addToPartitions(peerID uint64) {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil && p.isWindowOpen {
			p.addPeer(peerID)
		}
	}
}

// removeFromPartitions follows the addition of a peer's link. It requires updateMutex.
func (v *View) removeFromPartitions(peerID uint64) {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil {
			if _, isPresent := p.peerIDs.LoadAndDelete(peerID); isPresent {
				p.peerCount--
			}
		}
	}
}

// endDisprovedPartitions ends those with too few peers, or whose gateway is settled again. It requires updateMutex.
func (v *View) endDisprovedPartitions() {
	for _, g := range *v.gateways.Load() {
		if p := g.partition.Load(); p != nil && (g.getObservation() == observationSettled || !p.isWindowOpen && p.peerCount < p.minPeerCount) {
			v.endPartition(g)
		}
	}
}

func (v *View) endPartition(g *gateway) {
	g.partition.Swap(nil).timer.Stop()
	v.observationVersion.Add(1)
}
