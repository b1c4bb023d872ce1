package policy

import (
	"slices"
	"time"
)

// RepairReserveDivisor equals wire.RepairReserveDivisor, which this package cannot import. Uploads leave one part in this
// many of each peer's space to repair.
const RepairReserveDivisor = 10

// uploadReserveShare is the share of a peer's repair reserve that an upload must leave free.
const uploadReserveShare = 1

// The upload that fills a peer may take one part in uploadOverlapDivisor of its reserve. Peers would otherwise stop just
// short of it, and count as accepting although no file fits.
const uploadOverlapDivisor = 8

// repairReserveShares has the same for repairs, by urgency. The shards' less urgent repairs would otherwise fill the peers
// while a last copy waits for its source, or before its other holders have left.
var repairReserveShares = [urgencyCount]float64{UrgencyRoutine: 0.75, UrgencyAtRisk: 0.5, UrgencyLastCopy: 0}

// After lastCopyReserveTimeout without a last copy, a volume at risk leaves only minAtRiskReserveShare. The timeout lets
// the other shards start their last copies.
const (
	lastCopyReserveTimeout = 30 * time.Second
	minAtRiskReserveShare  = 0.1
)

func (u Urgency) getReserveShare(isReserveExpired bool) float64 {
	if u == UrgencyAtRisk && isReserveExpired {
		return minAtRiskReserveShare
	}
	return repairReserveShares[u]
}

// GetKeptFreeShare returns the share of its destination's space that a repair must leave free. isReserveExpired is as in Transfer.
func (u Urgency) GetKeptFreeShare(isReserveExpired bool) float64 {
	return u.getReserveShare(isReserveExpired) / RepairReserveDivisor
}

// isReserveExpired reports whether lastCopyReserveTimeout has passed since this shard's last transfer of a last copy, and
// since the departure of each of the volume's unreachable holders.
func (p *Planner) isReserveExpired(volume *Volume) bool {
	population := p.population
	return p.transferCounts[UrgencyLastCopy] == 0 && population.now-p.lastCopyActiveAt >= lastCopyReserveTimeout &&
		!slices.ContainsFunc(volume.Holders, func(holder PeerIndex) bool {
			return !population.Classify(holder).IsReachable() && population.getAbsence(holder) < lastCopyReserveTimeout
		})
}

// peerSpace is what a peer has reported about its disk. The zero value is a peer without a report, which has room.
type peerSpace struct {
	isReported                          bool
	totalBytes, freeBytes, reserveBytes int64
}

func (s peerSpace) hasRoom(bytes int64, reserveShare float64) bool {
	if reserveShare == uploadReserveShare {
		bytes = max(bytes-s.reserveBytes/uploadOverlapDivisor, 1)
	}
	return !s.isReported || bytes <= s.computeRoom(reserveShare)
}

func (s peerSpace) computeRoom(reserveShare float64) int64 {
	return s.freeBytes - int64(reserveShare*float64(s.reserveBytes))
}

// SetSpace records the bytes that a peer stores for all shards, and those that it can still take.
func (p *Population) SetSpace(index PeerIndex, usedBytes, freeBytes int64) {
	totalBytes := min(min(max(usedBytes, 0), unlimitedSpace)+min(max(freeBytes, 0), unlimitedSpace), unlimitedSpace)
	space := peerSpace{isReported: true, totalBytes: totalBytes, freeBytes: freeBytes, reserveBytes: totalBytes / RepairReserveDivisor}
	if space.hasRoom(1, uploadReserveShare) != p.HasUploadRoom(index, 1) {
		p.removeFromTotals(index)
		defer p.addToTotals(index)
	}
	p.peers[index].space = space
}

// HasUploadRoom reports whether a peer can take bytes of new content beside its repair reserve.
func (p *Population) HasUploadRoom(index PeerIndex, bytes int64) bool {
	return p.peers[index].space.hasRoom(bytes, uploadReserveShare)
}
