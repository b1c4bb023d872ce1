package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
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
	// maxSelectionAttempts bounds the holder sets that are drawn to find one without a late peer.
	maxSelectionAttempts = 3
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
	// lateCount is the number of holders that were late when they were chosen. One more closes the volume.
	lateCount int
	// pendingBytes maps the IDs of the files being uploaded to their sizes.
	pendingBytes      map[string]int64
	totalPendingBytes int64
}

func (v *openVolume) isBusy() bool {
	return v.totalPendingBytes >= busyVolumeBytes || len(v.pendingBytes) >= busyVolumeFiles
}

// isUsable reports whether a new volume would be no better than this one.
func (l *Leader) isUsable(table *roster.Table, volume *openVolume) bool {
	factors := make([]policy.Factors, 0, len(volume.peerIDs))
	for _, peerID := range volume.peerIDs {
		peer := table.Find(peerID)
		if !peer.IsOnline() || !peer.Accepting {
			return false
		}
		factors = append(factors, table.Population.GetFactors(peer.Index))
	}
	if len(volume.peerIDs) < int(l.Settings.Target) && table.Population.CountOnline() > volume.onlineCount {
		return false
	}
	return countSpread(factors).covers(getRequiredSpread(table))
}

// reserveVolume returns the volume for a new file.
func (l *Leader) reserveVolume(table *roster.Table, request *wire.BeginUploadRequest) (*openVolume, error) {
	fileID, sealedSize := request.FileId, request.SealedSize
	storedBytes := l.status.Load().SealedBytes * int64(l.Settings.ShardCount)
	limit := min(l.Settings.MaxVolumeBytes, max(minVolumeLimit, storedBytes/int64(volumesPerPeer*len(table.Peers)+1)))
	var volume *openVolume
	for volume == nil && len(l.openVolumes) > 0 && sealedSize < limit {
		volume = slices.MinFunc(l.openVolumes, func(left, right *openVolume) int {
			return int(left.totalPendingBytes - right.totalPendingBytes)
		})
		if !l.isUsable(table, volume) || countCommon(volume.peerIDs, request.LatePeerIds) > volume.lateCount {
			l.closeVolume(volume.id)
			volume = nil
		}
	}
	if volume == nil || volume.isBusy() && len(l.openVolumes) < maxOpenVolumes {
		var err error
		volume, err = l.createVolume(table, max(limit, sealedSize), request.LatePeerIds)
		if err != nil && sealedSize < limit {
			// Peers without capacity for a whole volume may have capacity for this file.
			volume, err = l.createVolume(table, sealedSize, request.LatePeerIds)
		}
		if err != nil {
			return nil, err
		}
		l.beginProvisionalLoad(table, volume, sealedSize)
	}
	volume.bytes += sealedSize
	volume.fileCount++
	volume.totalPendingBytes += sealedSize - volume.pendingBytes[string(fileID)]
	volume.pendingBytes[string(fileID)] = sealedSize
	if volume.bytes >= limit || volume.fileCount >= maxVolumeFiles {
		l.closeVolume(volume.id)
	}
	return volume, nil
}

func (l *Leader) createVolume(table *roster.Table, expectedBytes int64, latePeerIDs []uint64) (*openVolume, error) {
	meta := l.Shard.GetMeta()
	l.nextVolumeCounter = max(l.nextVolumeCounter, meta.NextVolumeCounter)
	if l.nextVolumeCounter > wire.MaxVolumeCounter {
		return nil, link.Errorf(link.CodeUnavailable, "shard %d has used all of its %d volume IDs", meta.Shard, wire.MaxVolumeCounter)
	}
	volume := &openVolume{
		id:          wire.MakeVolumeID(meta.Shard, wire.GetTermTag(l.termID), l.nextVolumeCounter),
		onlineCount: table.Population.CountOnline(), pendingBytes: map[string]int64{},
	}
	for attempt := 0; attempt == 0 || attempt < maxSelectionAttempts && volume.lateCount > 0; attempt++ {
		indexes, err := l.planner.SelectHolders(expectedBytes)
		if err != nil {
			return nil, link.Errorf(link.CodeUnavailable, "%v", err)
		}
		var peerIDs []uint64
		for _, index := range indexes {
			peerIDs = append(peerIDs, table.Peers[index].ID)
		}
		if lateCount := countCommon(peerIDs, latePeerIDs); attempt == 0 || lateCount < volume.lateCount {
			volume.peerIDs, volume.lateCount = peerIDs, lateCount
		}
	}
	volume.unknownPeerIDs = l.selectUnknownHolders(table, int(l.Settings.Target)-len(volume.peerIDs))
	l.nextVolumeCounter++
	l.openVolumes = append(l.openVolumes, volume)
	return volume, nil
}

// provisionalLoad stands for a volume's first file until that is committed or aborted. Without it, large files that
// are uploaded together would all get the same, least loaded holders.
type provisionalLoad struct {
	holders []policy.PeerIndex
	bytes   int64
}

func (l *Leader) beginProvisionalLoad(table *roster.Table, volume *openVolume, bytes int64) {
	load := provisionalLoad{bytes: bytes}
	for _, peerID := range volume.peerIDs {
		index := table.Find(peerID).Index
		l.planner.AddLoad(index, bytes)
		load.holders = append(load.holders, index)
	}
	if l.provisionalLoads == nil {
		l.provisionalLoads = map[uint64]provisionalLoad{}
	}
	l.provisionalLoads[volume.id] = load
}

func (l *Leader) endProvisionalLoad(volumeID uint64) {
	load := l.provisionalLoads[volumeID]
	for _, index := range load.holders {
		l.planner.AddLoad(index, -load.bytes)
	}
	delete(l.provisionalLoads, volumeID)
}

func countCommon(peerIDs, otherPeerIDs []uint64) (count int) {
	for _, peerID := range peerIDs {
		if slices.Contains(otherPeerIDs, peerID) {
			count++
		}
	}
	return count
}

func (l *Leader) findOpenVolume(volumeID uint64) *openVolume {
	if index := slices.IndexFunc(l.openVolumes, func(volume *openVolume) bool { return volume.id == volumeID }); index >= 0 {
		return l.openVolumes[index]
	}
	return nil
}

func (l *Leader) closeVolume(volumeID uint64) {
	l.openVolumes = slices.DeleteFunc(l.openVolumes, func(volume *openVolume) bool { return volume.id == volumeID })
}

// releaseVolume records that a file is no longer being written to a volume.
func (l *Leader) releaseVolume(volumeID uint64, fileID []byte) {
	if l.Shard.GetVolume(volumeID) == nil {
		l.endProvisionalLoad(volumeID)
	}
	if volume := l.findOpenVolume(volumeID); volume != nil {
		volume.totalPendingBytes -= volume.pendingBytes[string(fileID)]
		delete(volume.pendingBytes, string(fileID))
	}
}
