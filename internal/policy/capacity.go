package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// unlimitedSpace stands for the space of a peer that has neither reported any nor declared a quota.
	unlimitedSpace = 1 << 56
	// A peer reports its space itself. So beyond maxTrustedSpace, only maxSpaceRatio times the third-largest counts.
	maxTrustedSpace = 4 * maxShareCapacity
	maxSpaceRatio   = 10
	// A file needs the number of copies with which as many random peers are all offline for copyOfflineShare of the time.
	// Placement and repair do about 20 times better than random peers.
	copyOfflineShare = 2.2e-4
	// Only the availability of a peer with establishedHours of history counts, so a short one never lowers the capacity.
	establishedHours = 72
)

// Capacity is how much the peers can store safely. All sizes are those of the files, without their copies. It is immutable.
type Capacity struct {
	// LimitBytes is the size beyond which uploads are refused. It is math.MaxInt64 if nothing limits it.
	LimitBytes int64
	// CopyCount is the mean number of copies that files need on these peers, from Target to Target+Spare.
	CopyCount float64
	// SpaceBytes is the used and free space of the PeerCount peers that count.
	SpaceBytes int64
	PeerCount  int

	// repairSpace has the part of each peer's space that routine repairs may fill.
	repairSpace spaceTable
}

var unlimitedCapacity = &Capacity{LimitBytes: math.MaxInt64}

// GetCapacity returns the result of the last UpdateCapacity. Before the first, and for a baseline, nothing is limited.
func (p *Population) GetCapacity() *Capacity { return p.capacity }

// getTotalSpace returns the bytes that a peer stores and can still take.
func (p *Population) getTotalSpace(index PeerIndex) int64 {
	if space := &p.peers[index].space; space.isReported {
		return space.totalBytes
	}
	return min(p.profiles[index].capacityBytes, unlimitedSpace)
}

// SetWithdrawn sets whether a peer's copies are to be replaced, as when it leaves or fails audits. Its space then adds no capacity.
func (p *Population) SetWithdrawn(index PeerIndex, isWithdrawn bool) {
	p.peers[index].isWithdrawn = isWithdrawn
}

// UpdateCapacity derives the capacity from the peers' space and availability. It sorts all peers, and needs exclusive access.
// An absent peer counts for as long as repair counts on its copies. A further peer or a larger quota never lowers
// LimitBytes: each bound is a sum or an order statistic of terms that depend on one peer alone.
func (p *Population) UpdateCapacity() {
	type member struct {
		spaceBytes int64
		copyWeight float64
	}
	var members []member
	referenceShare := math.Pow(copyOfflineShare, 1/(float64(p.settings.Target)+float64(p.settings.Spare)/2))
	for index := range PeerIndex(len(p.peers)) {
		// A holder that only the catalog names, as after a restore, has an unknown space, and must not cause a refusal.
		isUnknownHolder := p.statuses[index].presence == Offline && p.getTotalSpace(index) == unlimitedSpace
		if peer := &p.peers[index]; (peer.hasBeenOnline || isUnknownHolder) && !peer.isWithdrawn && !p.mayBeLost(index) {
			members = append(members, member{p.getTotalSpace(index), p.computeCopyWeight(index, referenceShare)})
		}
	}
	if p.capacity = unlimitedCapacity; len(members) < RequiredGroupCount || p.settings.isBaseline() {
		return
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.spaceBytes, b.spaceBytes) })
	largeSpace := members[len(members)-RequiredGroupCount].spaceBytes
	maxSpace := max(maxTrustedSpace, maxSpaceRatio*largeSpace)
	c := &Capacity{PeerCount: len(members)}
	var weightedSpace spaceTable
	for _, member := range members {
		c.SpaceBytes = min(c.SpaceBytes+member.spaceBytes, unlimitedSpace)
		repairBytes := float64(min(member.spaceBytes, maxSpace)) * (1 - UrgencyRoutine.GetKeptFreeShare(false))
		c.repairSpace.addPeer(repairBytes, 1)
		weightedSpace.addPeer(repairBytes, member.copyWeight)
	}
	target, maxCount := float64(p.settings.Target), float64(p.settings.Target+p.settings.Spare)
	c.CopyCount = target
	if totalBytes := c.repairSpace.total.bytes; totalBytes > 0 {
		c.CopyCount = min(max(target*(totalBytes/weightedSpace.total.bytes), target), maxCount)
	}
	// Files need copies whose weights add up to target, but at least target and at most maxCount of them.
	c.LimitBytes = max(weightedSpace.findLargestSize(target), c.repairSpace.findLargestSize(maxCount))
	c.LimitBytes = min(c.LimitBytes, c.repairSpace.findLargestSize(target))
	// Three peers suffice for a cluster, so what they can each hold is accepted whatever the smaller ones have.
	if c.LimitBytes = max(c.LimitBytes, computeUploadSpace(largeSpace)); largeSpace == unlimitedSpace {
		c.LimitBytes = math.MaxInt64
	}
	p.capacity = c
}

// computeUploadSpace returns the part of a peer's space that uploads may fill.
func computeUploadSpace(spaceBytes int64) int64 {
	reserveBytes := spaceBytes / RepairReserveDivisor
	return spaceBytes - reserveBytes + reserveBytes/uploadOverlapDivisor
}

// computeCopyWeight returns the value of a copy on a peer, where Target copies of weight 1 reach copyOfflineShare.
// It is proportional to the tangent of -log(offline share) at referenceShare, so the mean weight of many peers is that
// of their mean offline share, and the few stable ones do not dominate it.
func (p *Population) computeCopyWeight(index PeerIndex, referenceShare float64) float64 {
	peer := &p.peers[index]
	if peer.forecast.observedHours < establishedHours {
		return 1
	}
	offlineShare := max(1-float64(peer.history.onlineHours.sum()/peer.history.observedHours.sum()), 0)
	tangent := 1 - math.Log(referenceShare) - offlineShare/referenceShare
	return max(tangent, 0) * float64(p.settings.Target) / -math.Log(copyOfflineShare)
}

// EstimateRepairableLoss returns the largest share of the peers after whose loss the others have space for CopyCount copies of
// storedBytes. It is 1 where the number of peers limits the copies, and not their space.
func (c *Capacity) EstimateRepairableLoss(storedBytes int64) float64 {
	hasFewPeers := float64(c.PeerCount)*(1-massDepartureShare) < c.CopyCount
	if storedBytes <= 0 || c.LimitBytes == math.MaxInt64 || hasFewPeers && storedBytes <= c.LimitBytes {
		return 1
	}
	return max(1-c.CopyCount/c.repairSpace.countFittingCopies(float64(storedBytes)), 0)
}

// CheckUpload returns an error that names the cause if the stored files need the space that an upload would take.
func (c *Capacity) CheckUpload(storedBytes, uploadBytes int64) error {
	if uploadBytes <= c.LimitBytes-storedBytes {
		return nil
	}
	return fmt.Errorf("the peers' remaining space is needed to keep the stored files safe: the files have %d bytes and the upload %d, "+
		"but %d peers with %d bytes of space can keep at most %d; add peers, raise quotas or purge files",
		storedBytes, uploadBytes, c.PeerCount, c.SpaceBytes, c.LimitBytes)
}
