package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxReplayedGroups bounds the groups that are read from the servers at once, and so the temporary files.
	maxReplayedGroups = 8
	// queuedChunkCount chunks of each group wait between the reader of a backup and the coordinators.
	queuedChunkCount = 4
)

// LossOptions configure AcceptLoss.
type LossOptions struct {
	RestoreOptions
	// OnlySource, unless it is empty, is SourceBackup or one of LogStores, which may be a coordinator. Other servers' histories are then discarded.
	OnlySource string
	// Settings are those of the lost cluster, or nil. They are required if nothing remains of the root group.
	Settings *wire.Settings
	// AllowsUnconfirmedShards accepts the shard count of Settings if the peers' files neither confirm nor refute it.
	AllowsUnconfirmedShards bool
	// Credential is the only one that is valid afterwards.
	Credential *wire.Credential
}

// lossAcceptance is one run of AcceptLoss.
type lossAcceptance struct {
	*Session
	LossOptions
	stateQuery *stateQuery
	report     RestoreReport
	// restoredEpoch, unless it is zero, began with an earlier run for the same backup, and so includes it.
	restoredEpoch uint32
}

// AcceptLoss starts a new epoch from the most complete history of each group that it can reach, which may be none. It
// replaces the coordinators' replicas, and can be repeated after an interruption.
func (s *Session) AcceptLoss(ctx context.Context, options LossOptions) (*RestoreReport, error) {
	if err := catalog.CheckRestoreTime(time.Now()); err != nil {
		return nil, err
	}
	a := &lossAcceptance{Session: s, LossOptions: options}
	if err := a.planEpoch(ctx); err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
	if a.IsDryRun {
		return &a.report, a.stageGroups(ctx)
	}
	if err := s.checkCoordinators(ctx, a.report.Directory, a.WaitTimeout, true); err != nil {
		return nil, err
	}
	if err := a.startEpoch(ctx); err != nil {
		return nil, fmt.Errorf("%w; run restore again to continue", err)
	}
	return &a.report, nil
}

// planEpoch sets the state query and the report's directory.
func (a *lossAcceptance) planEpoch(ctx context.Context) error {
	// A coordinator that has just started has not heard from the stores yet. Without any, the loss is only greater.
	_ = a.waitUntil(ctx, min(a.timeout, electionTimeout), func() error {
		if a.stateQuery = a.queryServers(ctx, a.RestoreOptions); len(a.stateQuery.stores) == 0 {
			return fmt.Errorf("no gateway or log store answers at %v", a.stateQuery.addresses)
		}
		return nil
	})
	for _, address := range a.stateQuery.addresses {
		switch _, isStore := a.stateQuery.stores[address]; {
		case isStore, a.stateQuery.coordinators[address] != nil:
		case slices.Contains(a.LogStores, address):
			return link.Errorf(link.CodeUnavailable, "no server with this cluster's key answers at %s", address)
		default:
			a.logger.Warn("a gateway or log store does not answer, so any later history on it is discarded", "address", address)
		}
	}
	root, err := a.openHistory(ctx, wire.RootGroup)
	if err != nil {
		return err
	}
	defer root.Close()
	// An interrupted run can leave serving groups whose only credential it never printed. Continuing from those loses nothing.
	credentials := root.directory.GetCredentials()
	isRepetition := a.OnlySource == "" && len(credentials) == 1 && credentials[0].Name == a.Credential.Name
	if a.stateQuery.coordinators.isServing() && !isRepetition {
		return link.Errorf(link.CodeConflict, "every group has a leader, so there is no loss to accept; to finish an interrupted restore, omit --only-from")
	}
	if root.directory == nil {
		if root.directory, err = a.makeEmptyDirectory(ctx); err != nil {
			return err
		}
	}
	a.report.LogStores = slices.Sorted(maps.Keys(a.stateQuery.stores))
	a.report.Directory, err = a.makeEpochDirectory(root.directory)
	return err
}

// isServing reports whether every group of the coordinators' directory has a leader.
func (s Statuses) isServing() bool {
	groupCount := s[s.findLeaderAddress(wire.RootGroup)].GetGroupCount()
	for groupID := range int(groupCount) {
		if s.findLeaderAddress(groupID) == "" {
			return false
		}
	}
	return groupCount > 0
}

func (a *lossAcceptance) startEpoch(ctx context.Context) error {
	if err := a.freezeHistories(ctx); err != nil {
		return err
	}
	if err := a.stageGroups(ctx); err != nil {
		return err
	}
	directory := a.report.Directory
	request := &wire.FinishRestoreRequest{Directory: directory, TimeMs: time.Now().UnixMilli()}
	request.LostTerm, request.LostIndex = a.stateQuery.findHighestPosition()
	for _, source := range a.report.Groups {
		if source.Source != SourceNothing {
			request.StagedGroupIds = append(request.StagedGroupIds, source.GroupID)
		}
	}
	var calls errgroup.Group
	for _, address := range directory.CoordinatorAddresses {
		calls.Go(func() error {
			if _, err := wire.FinishRestore.Call(ctx, timeoutCaller{a.pool.Get(address), a.WaitTimeout}, request); err != nil {
				return fmt.Errorf("create the replicas on %s: %w", address, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	a.logger.Info("replicas created")
	return a.waitUntil(ctx, a.WaitTimeout, func() error { return checkPlacement(directory, a.GetCoordinatorStatuses(ctx, directory)) })
}

// findHighestPosition returns bounds on the terms and indexes of every history that the servers have.
func (v *stateQuery) findHighestPosition() (term, index uint64) {
	for _, states := range v.stores {
		for _, state := range states {
			term, index = max(term, state.Ballot, state.Last.GetTerm()), max(index, state.Last.GetIndex())
		}
	}
	for _, status := range v.coordinators {
		for _, replica := range status.Replicas {
			term, index = max(term, replica.Term), max(index, replica.AppliedIndex)
		}
	}
	return term, index
}

// stageGroups adds each group's source to the report and, unless the run is dry, sends its records to the coordinators.
func (a *lossAcceptance) stageGroups(ctx context.Context) error {
	a.report.Groups = make([]GroupSource, len(a.report.Directory.Groups))
	// The choice of the root group's history precedes that of the others.
	err := a.stageGroup(ctx, wire.RootGroup)
	if err == nil {
		err = visitConcurrently(ctx, a.report.Directory.Settings.ShardCount, min(runtime.GOMAXPROCS(0), maxReplayedGroups), func(ctx context.Context, shard uint32) error {
			return a.stageGroup(ctx, wire.GetShardGroup(shard))
		})
	}
	if err != nil || a.IsDryRun || !slices.ContainsFunc(a.report.Groups, func(group GroupSource) bool { return group.Source == SourceBackup }) {
		return err
	}
	return a.stageBackup(ctx)
}

func (a *lossAcceptance) stageGroup(ctx context.Context, groupID uint32) error {
	found, err := a.openHistory(ctx, groupID)
	if err != nil {
		return err
	}
	a.report.Groups[groupID] = found.GroupSource
	if longest := a.stateQuery.findLongestSource(groupID); longest.Source != SourceNothing && a.OnlySource != "" && longest.Address != found.Address {
		a.logger.Warn("--only-from discards a history", "group", groupID, "address", longest.Address, "last_known_time", longest.LastKnownTime)
	}
	if !a.IsDryRun {
		err = a.exportHistory(ctx, found, func(chunk *wire.StateChunk) error { return a.stageChunk(ctx, chunk) })
	}
	return errors.Join(err, found.Close())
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
				if err := a.stageChunk(ctx, chunk); err != nil {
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

// exportHistory omits the backup, which is read once for all its groups.
func (a *lossAcceptance) exportHistory(ctx context.Context, found *history, write func(*wire.StateChunk) error) error {
	switch server := a.getServer(found.Address); found.Source {
	case SourceLogStore:
		return found.replayed.exportChunks(found.GroupID, write)
	case SourceCoordinator:
		export, err := wire.BeginExport.Call(ctx, server, &wire.BeginExportRequest{GroupId: found.GroupID, IsLocal: true})
		if err != nil {
			return fmt.Errorf("read group %d from %s: %w", found.GroupID, found.Address, err)
		}
		return readExport(ctx, server, found.GroupID, export, write)
	}
	return nil
}

// stageChunk closes the public buckets in a chunk, and sends it to its group's members.
func (a *lossAcceptance) stageChunk(ctx context.Context, chunk *wire.StateChunk) error {
	buckets, err := closePublicBuckets(chunk)
	if err != nil {
		return err
	}
	if len(buckets) > 0 { // Only shard 0 has any, so the calls for other groups do not race.
		a.report.ClosedBuckets = append(a.report.ClosedBuckets, buckets...)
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
	if err = calls.Wait(); err == nil && chunk.Last {
		a.logger.Info("group sent", "group", chunk.GroupId, "groups", len(directory.Groups))
	}
	return err
}
