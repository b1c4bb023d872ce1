package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/wire"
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
	// onlineCount is the number of peers that were online when the holders were chosen.
	onlineCount int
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
func (l *Leader) reserveVolume(table *roster.Table, fileID []byte, sealedSize int64) (*openVolume, error) {
	storedBytes := l.status.Load().SealedBytes * int64(l.Settings.ShardCount)
	limit := min(l.Settings.MaxVolumeBytes, max(minVolumeLimit, storedBytes/int64(volumesPerPeer*len(table.Peers)+1)))
	var volume *openVolume
	for volume == nil && len(l.openVolumes) > 0 && sealedSize < limit {
		volume = slices.MinFunc(l.openVolumes, func(left, right *openVolume) int {
			return int(left.totalPendingBytes - right.totalPendingBytes)
		})
		if !l.isUsable(table, volume) {
			l.closeVolume(volume.id)
			volume = nil
		}
	}
	if volume == nil || volume.isBusy() && len(l.openVolumes) < maxOpenVolumes {
		var err error
		if volume, err = l.createVolume(table, max(limit, sealedSize)); err != nil {
			return nil, err
		}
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

func (l *Leader) createVolume(table *roster.Table, expectedBytes int64) (*openVolume, error) {
	meta := l.Shard.GetMeta()
	if l.nextVolumeCounter > wire.MaxVolumeCounter {
		return nil, link.Errorf(link.CodeUnavailable, "shard %d has used all of its %d volume IDs", meta.Shard, wire.MaxVolumeCounter)
	}
	indexes, err := l.planner.SelectHolders(expectedBytes)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	volume := &openVolume{
		id:          wire.MakeVolumeID(meta.Shard, meta.Epoch, l.nextVolumeCounter),
		onlineCount: table.Population.CountOnline(), pendingBytes: map[string]int64{},
	}
	for _, index := range indexes {
		volume.peerIDs = append(volume.peerIDs, table.Peers[index].ID)
	}
	l.nextVolumeCounter++
	l.openVolumes = append(l.openVolumes, volume)
	return volume, nil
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
	if volume := l.findOpenVolume(volumeID); volume != nil {
		volume.totalPendingBytes -= volume.pendingBytes[string(fileID)]
		delete(volume.pendingBytes, string(fileID))
	}
}
