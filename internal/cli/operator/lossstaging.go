package operator

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The transfer of the chosen histories to the coordinators.

const (
	// maxReplayedGroups bounds the groups that are read from the servers at once, and so the temporary files.
	maxReplayedGroups = 8
	// queuedChunkCount chunks of each group wait between the reader of a backup and the coordinators.
	queuedChunkCount = 4
)

// stageGroups reads each group's history and, unless the run is dry, sends its records to the coordinators.
func (a *lossAcceptance) stageGroups(ctx context.Context) error {
	var comparedIDs []uint32
	usesBackup := false
	for _, found := range a.histories {
		// Without a choice, the shards are all from the backup or all later than it, and then only a client has removed a name.
		if len(a.OnlySources) > 0 && found.GroupID != wire.RootGroup && a.differsFromBackup(found) {
			comparedIDs = append(comparedIDs, found.GroupID)
		}
		usesBackup = usesBackup || found.Source == SourceBackup
	}
	a.lastVersionIDs = make(catalog.LastVersionIDs, a.report.Directory.Settings.ShardCount)
	saved, err := spoolObjects(a.BackupFile, comparedIDs, a.collectBackupVersionID)
	if err != nil {
		return err
	}
	defer saved.Close()
	err = visitConcurrently(ctx, uint32(len(a.histories)), min(runtime.GOMAXPROCS(0), maxReplayedGroups), func(ctx context.Context, groupID uint32) error {
		return a.stageServerHistory(ctx, a.histories[groupID], saved)
	})
	if err != nil {
		return err
	}
	for _, name := range a.movedNames {
		if !a.lastVersionIDs.IsLost(name.destination) {
			a.reportAbsentName(name)
		}
	}
	for _, move := range a.supersededMoves {
		if a.lastVersionIDs.IsLost(move.destination) {
			a.logger.Warn("a move is lost and its former name has changed since, so its object is a retained version of that name", "name", move.Name,
				"sha256", move.SHA256, "destination", move.destination.Bucket+"/"+move.destination.Key)
		}
	}
	if a.IsDryRun || !usesBackup {
		return nil
	}
	return a.stageBackup(ctx)
}

// collectBackupVersionID takes any chunk of the backup.
func (a *lossAcceptance) collectBackupVersionID(chunk *wire.StateChunk) error {
	if chunk.GroupId == wire.RootGroup || int(chunk.GroupId) >= len(a.histories) || a.histories[chunk.GroupId].Source != SourceBackup {
		return nil
	}
	return consensus.DecodeRecords(chunk.Records, func(key, value []byte) error {
		return a.lastVersionIDs.AddRecord(wire.GetGroupShard(chunk.GroupId), key, value)
	})
}

// stageServerHistory omits the backup, which is read once for all its groups.
func (a *lossAcceptance) stageServerHistory(ctx context.Context, found history, saved *objectSpool) error {
	if servers := a.stateQuery.listHistories(found.GroupID); len(a.OnlySources) > 0 && len(servers) > 0 && servers[0].Address != found.Address {
		a.logger.Warn("--only-from discards a history", "group", found.GroupID, "address", servers[0].Address, "last_known_time", servers[0].LastKnownTime)
	}
	if found.Address == "" {
		return nil
	}
	replayed, err := a.replayHistory(ctx, found)
	if err != nil {
		return err
	}
	if found.GroupID != wire.RootGroup {
		err = errors.Join(a.lastVersionIDs.AddShard(wire.GetGroupShard(found.GroupID), replayed.db), saved.findAbsentNames(found.GroupID, replayed.db, a.addAbsentName),
			catalog.ScanSupersededMoves(replayed.db, len(a.lastVersionIDs), a.addSupersededMove))
	}
	if err == nil && !a.IsDryRun {
		err = replayed.exportChunks(found.GroupID, func(chunk *wire.StateChunk) error { return a.stageChunk(ctx, chunk) })
	}
	return errors.Join(err, replayed.Close())
}

// replayHistory returns the state of a server's history. The caller must call Close.
func (a *lossAcceptance) replayHistory(ctx context.Context, found history) (replayed *replayedLog, err error) {
	if server := a.getServer(found.Address); found.Source == SourceLogStore {
		replayed, err = replayLog(ctx, server, found.GroupID, a.stateQuery.stores[found.Address][found.GroupID])
	} else {
		replayed, err = replayReplica(ctx, server, found.GroupID, found.ancestry)
	}
	if err != nil {
		return nil, fmt.Errorf("read group %d from %s %s: %w", found.GroupID, found.Source, found.Address, err)
	}
	return replayed, nil
}

func (a *lossAcceptance) addAbsentName(name AbsentName) {
	a.reportMutex.Lock()
	defer a.reportMutex.Unlock()
	if name.destination == nil {
		a.reportAbsentName(name)
	} else {
		a.movedNames = append(a.movedNames, name)
	}
}

func (a *lossAcceptance) addSupersededMove(source *wire.FileName, moved *wire.ObjectRecord, destination *wire.VersionName) {
	a.reportMutex.Lock()
	defer a.reportMutex.Unlock()
	a.supersededMoves = append(a.supersededMoves, AbsentName{source.Bucket + "/" + source.Key, hex.EncodeToString(moved.Sha256), destination})
}

// reportAbsentName logs every name, because the report has only the first.
func (a *lossAcceptance) reportAbsentName(name AbsentName) {
	a.logger.Warn("the backup has a name that the chosen history lacks", "name", name.Name, "sha256", name.SHA256)
	if a.report.AbsentNameCount++; a.report.AbsentNameCount <= maxListedNames {
		a.report.FirstAbsentNames = append(a.report.FirstAbsentNames, name)
	}
}

// stageBackup reads the backup once, and sends the groups that it is the source of in parallel.
func (a *lossAcceptance) stageBackup(ctx context.Context) error {
	senders, ctx := errgroup.WithContext(ctx)
	queues := map[uint32]chan *wire.StateChunk{}
	for _, group := range a.report.Groups {
		if group.Source != SourceBackup {
			continue
		}
		queue := make(chan *wire.StateChunk, queuedChunkCount)
		queues[group.GroupID] = queue
		senders.Go(func() error {
			for chunk := range queue {
				if err := errors.Join(a.collectBackupVersionID(chunk), a.stageChunk(ctx, chunk)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	readErr := a.BackupFile.ReadChunks(func(chunk *wire.StateChunk) error {
		if queues[chunk.GroupId] == nil {
			return nil
		}
		select {
		case queues[chunk.GroupId] <- chunk:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	for _, queue := range queues {
		close(queue)
	}
	return cmp.Or(senders.Wait(), readErr)
}

// stageChunk closes the public buckets in a chunk, and sends it to its group's members.
func (a *lossAcceptance) stageChunk(ctx context.Context, chunk *wire.StateChunk) error {
	if err := a.buckets.editChunk(chunk); err != nil {
		return err
	}
	directory := a.report.Directory
	request := &wire.StageRestoreRequest{Epoch: directory.Epoch, Chunk: &wire.StateChunk{GroupId: chunk.GroupId, Sequence: chunk.Sequence, Last: chunk.Last}}
	var calls errgroup.Group
	for _, address := range directory.Groups[chunk.GroupId].ListAddresses() {
		calls.Go(func() error {
			if _, _, err := wire.StageRestore.CallWithPayload(ctx, a.getServer(address), request, chunk.Records); err != nil {
				return fmt.Errorf("send group %d to %s: %w", chunk.GroupId, address, err)
			}
			return nil
		})
	}
	err := calls.Wait()
	if err == nil && chunk.Last {
		a.logger.Info("group sent", "group", chunk.GroupId, "groups", len(directory.Groups))
	}
	return err
}
