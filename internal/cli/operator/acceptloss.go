package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// LossOptions configure AcceptLoss.
type LossOptions struct {
	RestoreOptions
	// OnlySources are the operator's choices, in order of preference: SourceBackup, AnyServer, or one of LogStores, which may be a
	// coordinator. Each discards the histories that do not continue its own.
	OnlySources []string
	// Settings are those of the lost cluster, or nil. They are required if nothing remains of a group.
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
	latestLoss earlierLoss
	// hasCommitted reports whether this run has continued the commit of an interrupted one.
	hasCommitted bool
	// histories has the chosen history of each group, by group ID.
	histories []history
	buckets   bucketCollector
	// lastVersionIDs is complete once the groups are staged.
	lastVersionIDs catalog.LastVersionIDs

	// reportMutex guards report, movedNames and supersededMoves while the groups are staged.
	reportMutex sync.Mutex
	report      RestoreReport
	// movedNames are the absent names that return if their move is lost.
	movedNames []AbsentName
	// supersededMoves are the results of catalog.ScanSupersededMoves.
	supersededMoves []AbsentName
}

// earlierLoss describes the accepted loss with which the root group's latest history begins. The zero value stands for none.
type earlierLoss struct {
	ballot uint64
	// includesBackup is true if it was given this run's backup.
	includesBackup bool
	// isRepeated is true if it may be an interrupted run with this run's choices, whose credential was never printed.
	isRepeated bool
}

// AcceptLoss starts a new epoch from the most complete history of each group that it can reach. It replaces the coordinators'
// replicas only once all their successors are durable, so a repetition after an interruption continues from the same histories.
func (s *Session) AcceptLoss(ctx context.Context, options LossOptions) (*RestoreReport, error) {
	if err := catalog.CheckRestoreTime(time.Now()); err != nil {
		return nil, err
	}
	a := &lossAcceptance{Session: s, LossOptions: options, buckets: bucketCollector{byName: map[string]*bucketCopies{}}}
	for index := 0; index < len(a.Coordinators) && !a.IsDryRun; index++ {
		if _, err := s.waitForCoordinator(ctx, a.Coordinators[index], a.WaitTimeout); err != nil {
			return nil, err
		}
	}
	if err := a.planEpoch(ctx); err != nil && a.hasCommitted {
		return nil, fmt.Errorf("%w; only the commit of the interrupted run was continued", err)
	} else if err != nil {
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

// findServers sets the state query.
func (a *lossAcceptance) findServers(ctx context.Context) error {
	// A coordinator that has just started has not heard from the stores yet. Without any, the loss is only greater.
	_ = a.waitUntil(ctx, min(a.timeout, electionTimeout), func() error {
		if a.stateQuery = a.queryServers(ctx, a.RestoreOptions); len(a.stateQuery.stores) == 0 {
			return fmt.Errorf("no gateway or log store answers at %v", a.stateQuery.addresses)
		}
		return a.checkNamedServers()
	})
	if commitCount, err := a.commitInterruptedEpoch(ctx); err != nil {
		return err
	} else if commitCount > 0 {
		a.stateQuery = a.queryServers(ctx, a.RestoreOptions)
	}
	if err := a.checkNamedServers(); err != nil {
		return err
	}
	for _, address := range slices.Concat(a.stateQuery.addresses, a.stateQuery.coordinatorAddresses) {
		if !a.stateQuery.hasAnswer(address) {
			a.logger.Warn("a server does not answer, so any later history on it is discarded", "address", address)
		}
	}
	return a.stateQuery.checkAncestries()
}

// checkNamedServers requires an answer from each of LogStores, and from each coordinator whose replicas the run replaces.
func (a *lossAcceptance) checkNamedServers() error {
	required := a.LogStores
	if !a.IsDryRun {
		required = slices.Concat(required, a.Coordinators)
	}
	for _, address := range required {
		if !a.stateQuery.hasAnswer(address) {
			return link.Errorf(link.CodeUnavailable, "no server with this cluster's key answers at %s", address)
		}
	}
	return nil
}

// commitInterruptedEpoch completes the commit of an epoch that has begun on only some of its coordinators. Those may have
// discarded histories whose successors only the others have. A run with other choices abandons that epoch instead, because the
// commit would discard the histories that it chooses.
func (a *lossAcceptance) commitInterruptedEpoch(ctx context.Context) (commitCount int, err error) {
	epochs := a.stateQuery.listEpochs()
	for address, status := range a.stateQuery.coordinators {
		if status.PreparedEpoch == 0 || !slices.Contains(epochs, status.PreparedEpoch) {
			continue
		}
		if commitCount == 0 && len(a.OnlySources) > 0 && (a.describeLatestLoss(ctx) != nil || !a.latestLoss.isRepeated) {
			return 0, a.checkAbandonedEpoch(status.PreparedEpoch)
		}
		if a.IsDryRun {
			if err := a.stateQuery.checkEpochIsReadable(status.PreparedEpoch); err != nil {
				return 0, err
			}
			a.logger.Warn("without --dry-run, the replicas of the interrupted run first replace this coordinator's histories", "address", address)
			continue
		}
		a.hasCommitted = true
		// CodeAborted reports that the interrupted run's own request has ended meanwhile.
		if err := a.commitEpoch(ctx, address, status.PreparedEpoch); err != nil && link.GetCode(err) != link.CodeAborted {
			return 0, err
		}
		commitCount++
	}
	return commitCount, nil
}

func (a *lossAcceptance) commitEpoch(ctx context.Context, address string, epoch uint32) error {
	if _, err := wire.CommitRestore.Call(ctx, timeoutCaller{a.pool.Get(address), a.WaitTimeout}, &wire.CommitRestoreRequest{Epoch: epoch}); err != nil {
		return fmt.Errorf("start the replicas on %s: %w", address, err)
	}
	a.logger.Info("replicas started", "address", address)
	return nil
}

// planEpoch sets the state query, the histories and the report's directory.
func (a *lossAcceptance) planEpoch(ctx context.Context) error {
	if err := a.findServers(ctx); err != nil {
		return err
	}
	// The operator may have chosen another source because this one is damaged.
	if err := a.describeLatestLoss(ctx); err != nil && len(a.OnlySources) == 0 {
		return err
	}
	unlisted := maps.Clone(a.stateQuery.coordinators)
	maps.DeleteFunc(unlisted, func(address string, _ *wire.CoordinatorStatus) bool { return slices.Contains(a.Coordinators, address) })
	if unlisted.isServing() {
		return link.Errorf(link.CodeConflict, "the catalog still serves on the coordinators %v, so there is no loss to accept; use their cluster file, or stop them",
			slices.Sorted(maps.Keys(unlisted)))
	}
	if a.stateQuery.coordinators.isServing() && !a.latestLoss.isRepeated {
		return link.Errorf(link.CodeConflict, "every group has a leader, so there is no loss to accept")
	}
	root, err := a.chooseHistory(ctx, wire.RootGroup)
	if err != nil {
		return err
	}
	stored, err := a.readDirectory(ctx, root)
	if err != nil {
		return err
	}
	a.sites = a.stateQuery.coordinators.listSites()
	if a.report.Directory, err = a.makeEpochDirectory(stored); err != nil {
		return err
	}
	a.histories, err = a.chooseHistories(ctx, root, len(a.report.Directory.Groups))
	a.report.Groups, a.report.LogStores = nil, slices.Sorted(maps.Keys(a.stateQuery.stores))
	for _, found := range a.histories {
		a.report.Groups = append(a.report.Groups, found.GroupSource)
	}
	return err
}

// describeLatestLoss sets latestLoss.
func (a *lossAcceptance) describeLatestLoss(ctx context.Context) error {
	roots := a.stateQuery.listHistories(wire.RootGroup)
	if a.latestLoss = (earlierLoss{}); len(roots) == 0 || roots[0].ancestry.LossBallot == 0 {
		return nil
	}
	directory, err := a.readDirectory(ctx, roots[0])
	if err != nil {
		return err
	}
	isSameBackup := directory.RestoredBackupMs == a.getBackupTimeMs()
	isUnused := len(directory.Credentials) == 1 && directory.Credentials[0].Name == a.Credential.Name
	a.latestLoss = earlierLoss{
		ballot: roots[0].ancestry.LossBallot, includesBackup: isSameBackup,
		isRepeated: isUnused && (len(a.OnlySources) == 0 || isSameBackup && slices.Equal(directory.RestoredSources, a.OnlySources)),
	}
	return nil
}

// readDirectory returns the directory in a history of the root group.
func (a *lossAcceptance) readDirectory(ctx context.Context, root history) (*wire.Directory, error) {
	switch root.Source {
	case SourceNothing:
		return a.makeEmptyDirectory(ctx)
	case SourceBackup:
		return a.BackupFile.Directory, nil
	}
	replayed, err := a.replayHistory(ctx, root)
	if err != nil {
		return nil, err
	}
	return replayed.getDirectory(), replayed.Close()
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
	// A repetition finds these buckets closed, so they are logged before the commit.
	for _, bucket := range a.buckets.closedNames {
		a.logger.Warn("a public bucket is closed", "bucket", bucket)
	}
	a.report.ClosedBuckets = a.buckets.closedNames
	directory := a.report.Directory
	request := &wire.PrepareRestoreRequest{Directory: directory, TimeMs: time.Now().UnixMilli(), Buckets: a.buckets.listCorrections()}
	request.LastVersionIds = a.lastVersionIDs
	request.LostTerm, request.LostIndex = a.stateQuery.findHighestPosition()
	request.KeepsCharges = !slices.ContainsFunc(a.histories, func(found history) bool { return found.GroupID != wire.RootGroup && found.Source != SourceBackup })
	for _, found := range a.histories {
		if found.Source != SourceNothing {
			request.StagedGroupIds = append(request.StagedGroupIds, found.GroupID)
		}
	}
	err := callEachAddress(directory.CoordinatorAddresses, func(address string) error {
		if _, err := wire.PrepareRestore.Call(ctx, timeoutCaller{a.pool.Get(address), a.WaitTimeout}, request); err != nil {
			return fmt.Errorf("create the replicas on %s: %w", address, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	a.logger.Info("replicas created")
	if err := callEachAddress(directory.CoordinatorAddresses, func(address string) error { return a.commitEpoch(ctx, address, directory.Epoch) }); err != nil {
		return err
	}
	_, err = a.waitForPlacement(ctx, directory, a.WaitTimeout)
	if err == nil {
		waitForLaterBallot(ctx, time.UnixMilli(request.TimeMs))
	}
	return err
}

// waitForLaterBallot returns once a restore that finds no server would take a higher ballot from the clock than the groups of
// restoreTime have. Those have used the ballots of two seconds: one for the loss, and one for their first start.
func waitForLaterBallot(ctx context.Context, restoreTime time.Time) {
	const usedTime = 2 * time.Second
	syncutil.Sleep(ctx, min(time.Until(restoreTime.Truncate(time.Second).Add(usedTime)), usedTime))
}

// callEachAddress calls concurrently, and returns the first error once all calls have ended.
func callEachAddress(addresses []string, call func(address string) error) error {
	var calls errgroup.Group
	for _, address := range addresses {
		calls.Go(func() error { return call(address) })
	}
	return calls.Wait()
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
			term, index = max(term, replica.Term), max(index, consensus.DecodeAncestry(replica.Ancestry).GetLast().GetIndex())
		}
	}
	return term, index
}
