package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxVolumeFiles bounds the size of a volume's generation sets.
	maxVolumeFiles = 16384
	// minVolumeLimit is the size at which the volumes of a nearly empty cluster are closed.
	minVolumeLimit = 1 << 20
	// volumesPerPeer is the number of volumes per peer that the stored bytes would fill at the current size limit.
	// Volumes grow with the cluster, so that a small archive is spread over all peers too.
	volumesPerPeer = 2
	// busyVolumeBytes and busyVolumeFiles are the uploads in progress above which another volume is opened.
	busyVolumeBytes = 4 << 20
	busyVolumeFiles = 64
	maxOpenVolumes  = 256
)

// openVolume is a volume that takes new files. A new leader opens new volumes, so closing one needs no command.
type openVolume struct {
	id        uint64
	peerIDs   []uint64
	bytes     int64
	fileCount int
	// unknownPeerIDs are further holders, if peerIDs has fewer than target.
	unknownPeerIDs []uint64
	// onlineCount is the number of peers that were online when the holders were chosen.
	onlineCount int
	// requiredSpread is the one for which the holders were chosen. They lack it if no peer could supply it.
	requiredSpread spread
	// lateCount is the number of holders that were late when they were chosen. One more closes the volume.
	lateCount int
	// pendingBytes maps the IDs of the files being uploaded to their sizes.
	pendingBytes      map[string]int64
	totalPendingBytes int64
}

func (v *openVolume) isBusy() bool {
	return v.totalPendingBytes >= busyVolumeBytes || len(v.pendingBytes) >= busyVolumeFiles
}

// isUsable reports whether a new volume would be no better than this one for a file.
func (p *placer) isUsable(table *peertable.Table, volume *openVolume, sealedSize int64) bool {
	factors := make([]policy.Factors, 0, len(volume.peerIDs))
	indexes := make([]policy.PeerIndex, 0, len(volume.peerIDs))
	for _, peerID := range volume.peerIDs {
		peer := table.Find(peerID)
		if !peer.IsOnline() || !peer.Accepting || !table.Population.HasUploadRoom(peer.Index, sealedSize) {
			return false
		}
		indexes, factors = append(indexes, peer.Index), append(factors, table.Population.GetFactors(peer.Index))
	}
	if len(volume.peerIDs) < int(p.Settings.Target) &&
		(table.Population.CountOnline() > volume.onlineCount || p.planner.HasFurtherUploadHolder(indexes, sealedSize)) {
		return false
	}
	actual, required := countSpread(factors), getRequiredSpread(table)
	return actual.covers(required) || actual.covers(groupSpread) && volume.requiredSpread.covers(required)
}

// reserveVolume returns the volume for a new file.
func (p *placer) reserveVolume(table *peertable.Table, request *wire.BeginUploadRequest) (*openVolume, error) {
	fileID, sealedSize := request.FileId, request.SealedSize
	storedBytes := p.sealedBytes.Load() * int64(p.Settings.ShardCount)
	limit := min(p.Settings.MaxVolumeBytes, max(minVolumeLimit, storedBytes/int64(volumesPerPeer*len(table.Peers)+1)))
	var volume *openVolume
	for volume == nil && len(p.openVolumes) > 0 && sealedSize < limit {
		volume = slices.MinFunc(p.openVolumes, func(left, right *openVolume) int {
			return int(left.totalPendingBytes - right.totalPendingBytes)
		})
		if !p.isUsable(table, volume, sealedSize) || countCommon(volume.peerIDs, request.LatePeerIds) > volume.lateCount {
			p.closeVolume(volume.id)
			volume = nil
		}
	}
	if volume == nil || volume.isBusy() && len(p.openVolumes) < maxOpenVolumes {
		var err error
		if volume, err = p.createVolume(table, max(limit, sealedSize), sealedSize, request.LatePeerIds); err != nil {
			return nil, err
		}
		p.beginProvisionalLoad(table, volume, sealedSize)
	}
	volume.bytes += sealedSize
	volume.fileCount++
	volume.totalPendingBytes += sealedSize - volume.pendingBytes[string(fileID)]
	volume.pendingBytes[string(fileID)] = sealedSize
	if volume.bytes >= limit || volume.fileCount >= maxVolumeFiles {
		p.closeVolume(volume.id)
	}
	return volume, nil
}

func (p *placer) createVolume(table *peertable.Table, expectedBytes, fileBytes int64, latePeerIDs []uint64) (*openVolume, error) {
	meta := p.Shard.GetMeta()
	p.nextVolumeCounter = max(p.nextVolumeCounter, meta.NextVolumeCounter)
	if p.nextVolumeCounter > wire.MaxVolumeCounter {
		return nil, link.Errorf(link.CodeUnavailable, "shard %d has used all of its %d volume IDs", meta.Shard, wire.MaxVolumeCounter)
	}
	volume := &openVolume{
		id:          wire.MakeVolumeID(meta.Shard, wire.GetTermTag(p.term.termID), p.nextVolumeCounter),
		onlineCount: table.Population.CountOnline(), requiredSpread: getRequiredSpread(table), pendingBytes: map[string]int64{},
	}
	indexes, err := p.selectHolders(expectedBytes, fileBytes)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	if slices.ContainsFunc(indexes, func(index policy.PeerIndex) bool { return slices.Contains(latePeerIDs, table.Peers[index].ID) }) {
		var lateIndexes []policy.PeerIndex
		for _, peerID := range latePeerIDs {
			lateIndexes = append(lateIndexes, table.Find(peerID).Index)
		}
		if timely, err := p.selectHolders(expectedBytes, fileBytes, lateIndexes...); err == nil && len(timely) >= len(indexes) {
			indexes = timely
		}
	}
	for _, index := range indexes {
		volume.peerIDs = append(volume.peerIDs, table.Peers[index].ID)
	}
	volume.lateCount = countCommon(volume.peerIDs, latePeerIDs)
	volume.unknownPeerIDs = p.selectUnknownHolders(table, int(p.Settings.Target)-len(volume.peerIDs))
	p.nextVolumeCounter++
	p.openVolumes = append(p.openVolumes, volume)
	return volume, nil
}

// provisionalLoad stands for a volume's first file until that is committed or aborted. Without it, large files that
// are uploaded together would all get the same, least loaded holders.
type provisionalLoad struct {
	holders []policy.PeerIndex
	bytes   int64
}

func (p *placer) beginProvisionalLoad(table *peertable.Table, volume *openVolume, bytes int64) {
	load := provisionalLoad{bytes: bytes}
	for _, peerID := range volume.peerIDs {
		index := table.Find(peerID).Index
		p.planner.AddLoad(index, bytes)
		load.holders = append(load.holders, index)
	}
	if p.provisionalLoads == nil {
		p.provisionalLoads = map[uint64]provisionalLoad{}
	}
	p.provisionalLoads[volume.id] = load
}

func (p *placer) endProvisionalLoad(volumeID uint64) {
	load := p.provisionalLoads[volumeID]
	for _, index := range load.holders {
		p.planner.AddLoad(index, -load.bytes)
	}
	delete(p.provisionalLoads, volumeID)
}

func countCommon(peerIDs, otherPeerIDs []uint64) (count int) {
	for _, peerID := range peerIDs {
		if slices.Contains(otherPeerIDs, peerID) {
			count++
		}
	}
	return count
}

func (p *placer) findOpenVolume(volumeID uint64) *openVolume {
	if index := slices.IndexFunc(p.openVolumes, func(volume *openVolume) bool { return volume.id == volumeID }); index >= 0 {
		return p.openVolumes[index]
	}
	return nil
}

func (p *placer) closeVolume(volumeID uint64) {
	p.openVolumes = slices.DeleteFunc(p.openVolumes, func(volume *openVolume) bool { return volume.id == volumeID })
}

// releaseVolume records that a file is no longer being written to a volume.
func (p *placer) releaseVolume(volumeID uint64, fileID []byte) {
	if p.Shard.GetVolume(volumeID) == nil {
		p.endProvisionalLoad(volumeID)
	}
	if volume := p.findOpenVolume(volumeID); volume != nil {
		volume.totalPendingBytes -= volume.pendingBytes[string(fileID)]
		delete(volume.pendingBytes, string(fileID))
	}
}
