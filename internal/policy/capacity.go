package policy

import (
	"fmt"
	"math"
	"slices"
)

const (
	// unlimitedSpace stands for the space of a peer that has neither reported any nor declared a quota.
	unlimitedSpace = 1 << 56
	// A peer reports its space itself. So beyond maxTrustedSpace, only maxSpaceRatio times the median peer's counts.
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

	// hasFewPeers is set if fewer than CopyCount peers would remain after a mass departure.
	hasFewPeers bool
	// repairBytes has the part of each peer's space that routine repairs may fill, ascending. repairSums[i] is the sum of the first i.
	repairBytes, repairSums []float64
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
// An absent peer counts for as long as repair counts on its copies.
func (p *Population) UpdateCapacity() {
	var members []PeerIndex
	var spaces []int64
	for index := range PeerIndex(len(p.peers)) {
		// A holder that only the catalog names, as after a restore, has an unknown space, and must not cause a refusal.
		isUnknownHolder := p.statuses[index].presence == Offline && p.getTotalSpace(index) == unlimitedSpace
		if peer := &p.peers[index]; (peer.hasBeenOnline || isUnknownHolder) && !peer.isWithdrawn && !p.mayBeLost(index) {
			members, spaces = append(members, index), append(spaces, p.getTotalSpace(index))
		}
	}
	if p.capacity = unlimitedCapacity; len(members) < RequiredGroupCount || p.settings.isBaseline() {
		return
	}
	slices.Sort(spaces)
	maxSpace := max(maxTrustedSpace, maxSpaceRatio*spaces[len(spaces)/2])
	c := &Capacity{CopyCount: p.estimateCopyCount(members, maxSpace), PeerCount: len(members), repairSums: make([]float64, 1, len(spaces)+1)}
	for position, space := range spaces {
		c.SpaceBytes = min(c.SpaceBytes+space, unlimitedSpace)
		c.repairBytes = append(c.repairBytes, float64(min(space, maxSpace))*(1-UrgencyRoutine.GetKeptFreeShare(false)))
		c.repairSums = append(c.repairSums, c.repairSums[position]+c.repairBytes[position])
	}
	requiredCount := c.CopyCount / (1 - massDepartureShare)
	c.hasFewPeers = float64(len(members)) < requiredCount
	// Files also stay safe while Floor peers each have space for all of them, whatever the smaller ones have. With few peers, three suffice.
	largeCount := max(min(p.settings.Floor, len(spaces)), RequiredGroupCount)
	if c.hasFewPeers {
		largeCount = RequiredGroupCount
	}
	largeSpace := spaces[len(spaces)-largeCount]
	if c.LimitBytes = max(c.findLargestSize(requiredCount), computeUploadSpace(largeSpace)); largeSpace == unlimitedSpace {
		c.LimitBytes = math.MaxInt64
	}
	p.capacity = c
}

// computeUploadSpace returns the part of a peer's space that uploads may fill.
func computeUploadSpace(spaceBytes int64) int64 {
	reserveBytes := spaceBytes / RepairReserveDivisor
	return spaceBytes - reserveBytes + reserveBytes/uploadOverlapDivisor
}

// estimateCopyCount weighs each peer by its space, because that decides where the copies are once the disks fill.
func (p *Population) estimateCopyCount(members []PeerIndex, maxSpace int64) float64 {
	var offlineSpace, totalSpace float64
	for _, index := range members {
		if history := &p.peers[index].history; p.peers[index].forecast.observedHours >= establishedHours {
			space := float64(min(p.getTotalSpace(index), maxSpace))
			totalSpace += space
			offlineSpace += space * max(1-float64(history.onlineHours.sum()/history.observedHours.sum()), 0)
		}
	}
	target := float64(p.settings.Target)
	if offlineSpace == 0 {
		return target
	}
	count := math.Log(copyOfflineShare) / math.Log(min(offlineSpace/totalSpace, 0.99))
	return min(max(count, target), target+float64(p.settings.Spare))
}

// countFittingCopies returns the mean number of copies of storedBytes for which the peers have space. Each holds at most one.
func (c *Capacity) countFittingCopies(storedBytes float64) float64 {
	smallCount, _ := slices.BinarySearch(c.repairBytes, storedBytes)
	return c.repairSums[smallCount]/storedBytes + float64(len(c.repairBytes)-smallCount)
}

// findLargestSize returns the largest size of which copyCount copies fit, or 0.
func (c *Capacity) findLargestSize(copyCount float64) int64 {
	low, high := int64(0), int64(unlimitedSpace)
	for low < high {
		if middle := high - (high-low)/2; c.countFittingCopies(float64(middle)) >= copyCount {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low
}

// EstimateRepairableLoss returns the largest share of the peers after whose loss the others have space for CopyCount copies of
// storedBytes. It is 1 where the number of peers limits the copies, and not their space.
func (c *Capacity) EstimateRepairableLoss(storedBytes int64) float64 {
	if storedBytes <= 0 || c.LimitBytes == math.MaxInt64 || c.hasFewPeers && storedBytes <= c.LimitBytes {
		return 1
	}
	return max(1-c.CopyCount/c.countFittingCopies(float64(storedBytes)), 0)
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
