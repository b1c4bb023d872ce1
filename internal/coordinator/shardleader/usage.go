package shardleader

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// usageBatchSize is the number of volumes that GetUsage copies in one turn of the maintenance goroutine.
const usageBatchSize = 2048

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

// GetUsage returns the shard's status, each peer's stored bytes and the volumes at risk. It takes immutable volumes from
// the maintenance goroutine in batches, and adds them up on the caller's goroutine.
func (l *Leader) GetUsage(ctx context.Context, request *wire.ShardUsageRequest) (*wire.ShardUsage, error) {
	status, err := l.GetStatus(ctx, &wire.ShardRequest{Shard: request.Shard})
	if err != nil {
		return nil, err
	}
	usage := &wire.ShardUsage{Status: status, StoredBytes: map[uint64]int64{}, FilesAtRisk: map[uint64]int64{}, UnreachableFiles: map[uint64]int64{}}
	l.PeerTable.Read(func(table *peertable.Table) { usage.PolicyMs = table.Now.Milliseconds() })
	err = l.maintenance.runner.inspectState(ctx, func() {
		if l.maintenance.index.departures.incarnation == 0 {
			l.maintenance.index.departures.incarnation = l.random.Uint64() | 1
		}
		usage.Incarnation, usage.DepartedBytes = l.maintenance.index.departures.incarnation, l.maintenance.index.departures.bytes
	})
	type assessment struct {
		volume    *catalog.Volume
		reachable coverage
	}
	var batch []assessment
	for start, hasMore := 0, !request.TotalsOnly; hasMore && err == nil; start += usageBatchSize {
		batch = batch[:0]
		err = l.maintenance.runner.inspectState(ctx, func() {
			states := l.maintenance.index.volumeList[min(start, len(l.maintenance.index.volumeList)):]
			hasMore = len(states) > usageBatchSize
			for _, state := range states[:min(len(states), usageBatchSize)] {
				if state.assessed != nil {
					batch = append(batch, assessment{state.assessed, state.reachable})
				}
			}
		})
		for _, entry := range batch {
			addVolumeUsage(usage, entry.volume, entry.reachable, l.Settings.GetUrgentFloor())
		}
		usage.VolumesAtRisk = wire.SelectVolumesAtRisk(usage.VolumesAtRisk)
	}
	for _, risk := range usage.VolumesAtRisk {
		if err == nil {
			err = l.addFilesAtRisk(risk)
		}
	}
	return usage, err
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

func addVolumeUsage(usage *wire.ShardUsage, volume *catalog.Volume, reachable coverage, floor int) {
	var risk *wire.VolumeAtRisk
	belowFloor := reachable.listBelow(floor)
	if !belowFloor.IsEmpty() {
		risk = &wire.VolumeAtRisk{VolumeId: volume.ID, FileCount: belowFloor.Count()}
		for reachable.listBelow(int(risk.ReachableCopies) + 1).IsEmpty() {
			risk.ReachableCopies++
		}
		usage.VolumesAtRisk = append(usage.VolumesAtRisk, risk)
	}
	lost := reachable.listBelow(1)
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		if files := volume.ListCopies(holder); !files.IsEmpty() {
			lost = lost.Subtract(files)
			usage.StoredBytes[holder.PeerID] += estimateBytes(volume, files)
			if risk != nil && !files.Intersect(belowFloor).IsEmpty() {
				risk.PeerIds = append(risk.PeerIds, holder.PeerID)
				usage.FilesAtRisk[holder.PeerID] += files.Intersect(belowFloor).Count()
				if risk.ReachableCopies == 0 {
					usage.UnreachableFiles[holder.PeerID] += files.Intersect(reachable.listBelow(1)).Count()
				}
			}
		}
	}
	usage.LostFiles += lost.Count()
}
