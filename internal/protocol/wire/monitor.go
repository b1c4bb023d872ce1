package wire

import (
	"cmp"
	"slices"
)

// MaxVolumesAtRisk bounds ShardUsage.VolumesAtRisk.
const MaxVolumesAtRisk = 20

// SelectVolumesAtRisk sorts volumes by reachable copies and then by file count, and returns the worst twenty.
func SelectVolumesAtRisk(volumes []*VolumeAtRisk) []*VolumeAtRisk {
	slices.SortFunc(volumes, func(a, b *VolumeAtRisk) int {
		return cmp.Or(cmp.Compare(a.ReachableCopies, b.ReachableCopies), cmp.Compare(b.FileCount, a.FileCount), cmp.Compare(a.VolumeId, b.VolumeId))
	})
	return volumes[:min(len(volumes), MaxVolumesAtRisk)]
}

// SumShardStatuses adds up the shards' files. Each shard counts all peers, so the result has the lowest online counts:
// those then hold for an upload to any shard. Each histogram has at least one element.
func SumShardStatuses(shards []*ShardStatus) *ShardStatus {
	total := &ShardStatus{FilesByReachableCopies: []int64{0}, FilesByCountedCopies: []int64{0}}
	for index, shard := range shards {
		if index == 0 {
			total.PeersOnline, total.ChurnGroupsOnline, total.ChurnGroupsAccepting = shard.PeersOnline, shard.ChurnGroupsOnline, shard.ChurnGroupsAccepting
		}
		total.PeersOnline = min(total.PeersOnline, shard.PeersOnline)
		total.ChurnGroupsOnline = min(total.ChurnGroupsOnline, shard.ChurnGroupsOnline)
		total.ChurnGroupsAccepting = min(total.ChurnGroupsAccepting, shard.ChurnGroupsAccepting)
		if shard.OutdatedPeerCount > total.OutdatedPeerCount {
			total.OutdatedPeerCount, total.OutdatedPeerNames = shard.OutdatedPeerCount, shard.OutdatedPeerNames
		}
		if shard.Capacity != nil && (total.Capacity == nil || shard.Capacity.LimitBytes < total.Capacity.LimitBytes) {
			total.Capacity = shard.Capacity
		}
		total.PeersKnown = max(total.PeersKnown, shard.PeersKnown)
		total.MaxCountedCopies = max(total.MaxCountedCopies, shard.MaxCountedCopies)
		total.FileCount += shard.FileCount
		total.FileBytes += shard.FileBytes
		total.VersionCount += shard.VersionCount
		total.VersionBytes += shard.VersionBytes
		total.SealedBytes += shard.SealedBytes
		total.VolumeCount += shard.VolumeCount
		total.CountedCopies += shard.CountedCopies
		total.RepairBytesTotal += shard.RepairBytesTotal
		total.CompletionBytesTotal += shard.CompletionBytesTotal
		total.WrittenBytesTotal += shard.WrittenBytesTotal
		total.OverLimitFiles += shard.OverLimitFiles
		total.ActiveTransfers += shard.ActiveTransfers
		total.FilesByReachableCopies = addHistogram(total.FilesByReachableCopies, shard.FilesByReachableCopies)
		total.FilesByCountedCopies = addHistogram(total.FilesByCountedCopies, shard.FilesByCountedCopies)
	}
	return total
}

func addHistogram(sum, histogram []int64) []int64 {
	for index, count := range histogram {
		if index == len(sum) {
			sum = append(sum, 0)
		}
		sum[index] += count
	}
	return sum
}

// IsAcceptingUploads reports whether enough churn groups have space for new files that the stored ones do not need.
func (s *ShardStatus) IsAcceptingUploads() bool {
	return s.GetChurnGroupsAccepting() >= AcknowledgementGroups && !s.IsFull()
}

// GetRoomBytes returns what the sum of all shards' statuses leaves of its capacity.
func (s *ShardStatus) GetRoomBytes() int64 {
	return max(s.GetCapacity().GetLimitBytes()-s.GetSealedBytes(), 0)
}

// IsFull reports whether GetRoomBytes is too little for a file of the mean size, and under a tenth of the capacity.
func (s *ShardStatus) IsFull() bool {
	return s.GetCapacity() != nil && s.GetRoomBytes() <= min(s.SealedBytes/max(s.FileCount, 1)-1, s.Capacity.LimitBytes/10)
}
