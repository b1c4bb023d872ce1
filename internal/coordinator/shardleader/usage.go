package shardleader

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listedFilesPerVolume bounds wire.VolumeAtRisk.Files.
const listedFilesPerVolume = 10

// departureMeter estimates what a policy that replaces every departed copy at once would have copied.
type departureMeter struct {
	incarnation uint64
	bytes       int64
}

// estimateBytes returns the encrypted size of some live files of a volume: exact for all of them, else from the mean size.
func estimateBytes(volume *catalog.Volume, files seqset.Set) int64 {
	if files == volume.Live {
		return volume.LiveBytes
	}
	return int64(float64(volume.LiveBytes) * float64(files.Count()) / float64(volume.Live.Count()))
}

// GetUsage returns the shard's status and its worst volumes. Its cost does not grow with the volumes.
func (l *Leader) GetUsage(ctx context.Context, request *wire.ShardUsageRequest) (*wire.ShardUsage, error) {
	status, err := l.GetStatus(ctx, &wire.ShardRequest{Shard: request.Shard})
	if err != nil {
		return nil, err
	}
	usage := &wire.ShardUsage{Status: status}
	l.PeerTable.Read(func(table *peertable.Table) { usage.PolicyMs = table.Now.Milliseconds() })
	err = l.maintenance.runner.inspectState(ctx, func() {
		if l.maintenance.index.departures.incarnation == 0 {
			l.maintenance.index.departures.incarnation = l.random.Uint64() | 1
		}
		usage.Incarnation, usage.DepartedBytes = l.maintenance.index.departures.incarnation, l.maintenance.index.departures.bytes
		if usage.LostFiles = l.maintenance.usage.lostFiles; !request.TotalsOnly {
			usage.VolumesAtRisk = l.maintenance.usage.listWorstVolumes()
		}
	})
	for _, risk := range usage.VolumesAtRisk {
		if err == nil {
			err = l.addFilesAtRisk(risk)
		}
	}
	if err == nil {
		err = l.addFeedAge(usage)
	}
	return usage, err
}

func (l *Leader) addFeedAge(usage *wire.ShardUsage) error {
	return l.Group.View(func(reader pebble.Reader) error {
		oldestMs, isFull, err := l.Shard.DescribeFeed(reader)
		if usage.IsFeedFull = isFull; oldestMs > 0 {
			usage.FeedAgeMs = max(0, time.Now().UnixMilli()-oldestMs)
		}
		return err
	})
}

// addFilesAtRisk lists the first of a volume's files that have the fewest reachable copies.
func (l *Leader) addFilesAtRisk(risk *wire.VolumeAtRisk) error {
	volume := l.getVolume(risk.VolumeId)
	generations := countComputers(volume, l.getCurrentPeer, classReachable).listBelow(int(risk.ReachableCopies) + 1)
	entries, _, err := l.readManifest(volume.ID, generations, listedFilesPerVolume, unlimitedBytes)
	for _, entry := range entries {
		file := &wire.FileAtRisk{FileId: entry.FileId}
		for _, holder := range volume.Holders {
			if holder.HasFile(entry.Generation) {
				file.PeerIds = append(file.PeerIds, holder.PeerID)
			}
		}
		risk.Files = append(risk.Files, file)
	}
	return err
}
