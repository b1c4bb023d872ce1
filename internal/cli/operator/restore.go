package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// RestoreOptions describe the servers of a restore.
type RestoreOptions struct {
	// Coordinators are the addresses of the new coordinators.
	Coordinators []string
	// LogStores are addresses of gateways or log stores, beside those that the cluster file and the servers know.
	LogStores []string
	// BackupFile may be nil. A restore without a loss takes only its servers' addresses.
	BackupFile *Backup
	// EditSettings applies the operator's flags.
	EditSettings func(*wire.Settings) error
	// WaitTimeout bounds each wait for the coordinators.
	WaitTimeout time.Duration
	// IsDryRun ends the restore before its first change.
	IsDryRun bool

	// sites has those of the coordinators that answer. The root group records the others later.
	sites map[string]string
}

// RestoreReport describes a restored cluster.
type RestoreReport struct {
	Directory *wire.Directory
	Groups    []GroupSource
	// LogStores are the gateways and log stores that answered.
	LogStores []string
	// ClosedBuckets were public before an accepted loss.
	ClosedBuckets []string
	// AbsentNameCount is the number of the backup's objects that the chosen histories lack. FirstAbsentNames has some of them.
	AbsentNameCount  int64
	FirstAbsentNames []AbsentName
}

func (s *Session) queryServers(ctx context.Context, options RestoreOptions) *stateQuery {
	coordinators, stores := slices.Concat(options.Coordinators, s.ClusterFile.CoordinatorAddresses), slices.Concat(options.LogStores, s.ClusterFile.LogStoreAddresses)
	if backup := options.BackupFile; backup != nil {
		coordinators = append(coordinators, backup.Directory.CoordinatorAddresses...)
		stores = slices.Concat(stores, backup.Directory.GatewayAddresses, backup.Directory.LogStoreAddresses)
	}
	return s.takeStateQuery(ctx, coordinators, stores)
}

// Restore starts every group on the given coordinators, from its log stores alone. It loses nothing, changes nothing
// without a read quorum of every group's stores, and continues an interrupted run.
func (s *Session) Restore(ctx context.Context, options RestoreOptions) (*RestoreReport, error) {
	var found *stateQuery
	var stored *wire.Directory
	// A coordinator that has just started has not heard from the stores yet.
	err := s.waitUntil(ctx, min(s.timeout, electionTimeout), func() (err error) {
		found = s.queryServers(ctx, options)
		stored, err = s.readCompleteDirectory(ctx, found)
		return err
	})
	if refusal := checkFormerCoordinators(found.coordinators, options.Coordinators); refusal != nil {
		return nil, fmt.Errorf("%w; nothing was changed", refusal)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was changed; start the gateways and log stores, and name one with --log-stores, "+
			"or continue without the latest changes with --accept-loss", err)
	}
	options.sites = found.coordinators.listSites()
	next, err := planDirectory(stored, options)
	if err != nil {
		return nil, err
	}
	report := &RestoreReport{Directory: next, LogStores: slices.Sorted(maps.Keys(found.stores))}
	for groupID := range uint32(len(next.Groups)) {
		address, state := found.findLongestLog(groupID)
		report.Groups = append(report.Groups, GroupSource{groupID, SourceLogStore, address, convertTime(state.TimeMs)})
	}
	if options.IsDryRun {
		return report, nil
	}
	if err := s.checkCoordinators(ctx, next, options.WaitTimeout, false); err != nil {
		return nil, err
	}
	if report.Directory, err = s.restoreGroups(ctx, found, next, options.WaitTimeout); err != nil {
		return nil, fmt.Errorf("%w; run restore again to continue", err)
	}
	return report, nil
}

// readCompleteDirectory returns the directory in the stores, if they have a read quorum of each of its groups.
func (s *Session) readCompleteDirectory(ctx context.Context, found *stateQuery) (*wire.Directory, error) {
	if err := found.checkReadQuorum(wire.RootGroup); err != nil {
		return nil, err
	}
	address, state := found.findLongestLog(wire.RootGroup)
	replayed, err := replayLog(ctx, s.getServer(address), wire.RootGroup, state)
	if err != nil {
		return nil, fmt.Errorf("read the root group from %s: %w", address, err)
	}
	defer replayed.Close()
	directory := replayed.getDirectory()
	if later := findLaterEpoch(directory, found.gatewayDirectories); later != nil {
		return nil, fmt.Errorf("the log on %s is of epoch %d, which an accepted loss replaced with epoch %d", address, directory.Epoch, later.Epoch)
	}
	for groupID := range uint32(len(directory.Groups)) {
		if err := found.checkReadQuorum(groupID); err != nil {
			return nil, err
		}
	}
	return directory, nil
}

// checkFormerCoordinators refuses a halted group, and one that runs on other coordinators than the given ones.
func checkFormerCoordinators(statuses Statuses, coordinators []string) error {
	for address, status := range statuses {
		for _, replica := range status.Replicas {
			switch {
			case replica.HaltReason != "":
				return link.Errorf(link.CodeConflict, "group %d is halted on %s: %s; only --accept-loss continues it", replica.GroupId, address, replica.HaltReason)
			case replica.IsLeader && !slices.Contains(coordinators, address):
				return link.Errorf(link.CodeConflict, "%s still leads group %d; stop it, or use holdfast coordinators replace", address, replica.GroupId)
			}
		}
	}
	return nil
}

// planDirectory returns stored with the coordinators and settings of options. Only the replica count can change, and the
// numbers of copies rise, because the records depend on the other settings.
func planDirectory(stored *wire.Directory, options RestoreOptions) (*wire.Directory, error) {
	directory, edited := proto.CloneOf(stored), proto.CloneOf(stored.Settings)
	if !stored.HasCatalogVersion(wire.CatalogVersion6) {
		edited.ReplicasFollowCoordinators = stored.ShouldReplicasFollow()
	}
	edited.ReplicaCount = max(edited.ReplicaCount, stored.IntendedReplicaCount)
	intended := proto.CloneOf(edited)
	edited.ReplicaCount = min(edited.ReplicaCount, uint32(len(options.Coordinators)-1)|1)
	if err := options.EditSettings(edited); err != nil {
		return nil, err
	}
	// The counts differ afterwards only if the operator has given none.
	if err := options.EditSettings(intended); err != nil {
		return nil, err
	}
	if directory.IntendedReplicaCount = 0; intended.ReplicaCount > edited.ReplicaCount {
		directory.IntendedReplicaCount = intended.ReplicaCount
	}
	directory.Settings.RaiseCopyCounts(edited)
	directory.Settings.ReplicasFollowCoordinators = edited.ReplicasFollowCoordinators
	directory.SetSites(options.sites)
	// The same coordinators also need an assignment, if their sites have changed or the replicas begin to follow them.
	if err := directory.ReplaceCoordinators(options.Coordinators, edited.ReplicaCount); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	} else if err := directory.AssignGroups(); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	directory.PruneSites()
	if edited.ReplicaCount = directory.Settings.ReplicaCount; !proto.Equal(directory.Settings, edited) {
		return nil, link.Errorf(link.CodeInvalid, "only the replica count can differ from the stored settings {%v}, and target, spare and floor can be higher", stored.Settings)
	}
	return directory, nil
}

// checkCoordinators returns nil if the directory's coordinators run and can take its groups.
func (s *Session) checkCoordinators(ctx context.Context, directory *wire.Directory, waitTimeout time.Duration, replacesReplicas bool) error {
	for _, address := range directory.CoordinatorAddresses {
		if _, err := s.waitForCoordinator(ctx, address, waitTimeout); err != nil {
			return err
		}
		if err := wire.CheckProgramVersion(ctx, s.getServer(address), address, wire.CurrentCatalogVersion); err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		request := &wire.BootstrapRequest{Directory: directory, DryRun: true, DialedAddress: address}
		// CodeConflict reports the replicas of another epoch.
		if _, err := wire.Bootstrap.Call(ctx, s.getServer(address), request); err != nil && (!replacesReplicas || link.GetCode(err) != link.CodeConflict) {
			return fmt.Errorf("%w; nothing was changed", err)
		}
	}
	return nil
}

// restoreGroups restores the root group, commits the coordinators and settings of next, and then restores the shards. Each
// group starts on one coordinator, and then grows to the members in the directory.
func (s *Session) restoreGroups(ctx context.Context, found *stateQuery, next *wire.Directory, waitTimeout time.Duration) (directory *wire.Directory, err error) {
	if err := s.restoreGroup(ctx, found, next, wire.RootGroup, waitTimeout); err != nil {
		return nil, err
	}
	change := &wire.UpdateDirectoryRequest{
		ReplaceCoordinators: &wire.CoordinatorSet{
			Addresses: next.CoordinatorAddresses, ReplicaCount: next.Settings.ReplicaCount, IntendedReplicaCount: next.IntendedReplicaCount,
			ReplicasFollowCoordinators: next.Settings.ReplicasFollowCoordinators,
		},
		SetSites:        found.coordinators.listSites(),
		RaiseRedundancy: &wire.Redundancy{Target: &next.Settings.Target, Spare: &next.Settings.Spare, Floor: &next.Settings.Floor},
	}
	err = s.waitUntil(ctx, s.timeout, func() (err error) {
		leader := s.GetCoordinatorStatuses(ctx, next).findLeaderAddress(wire.RootGroup)
		if leader == "" {
			return errors.New("the root group has no leader")
		}
		directory, err = wire.UpdateDirectory.Call(ctx, s.getServer(leader), change)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = callEachGroup(len(directory.Groups), func(groupID uint32) error {
		if groupID == wire.RootGroup {
			return nil
		}
		return s.restoreGroup(ctx, found, directory, groupID, waitTimeout)
	})
	if err != nil {
		return nil, err
	}
	return s.waitForPlacement(ctx, directory, waitTimeout)
}

// restoreGroup returns once a group has a confirmed leader. A surviving voter ignores the request while it still counts on the
// former leader, so that is repeated.
func (s *Session) restoreGroup(ctx context.Context, found *stateQuery, directory *wire.Directory, groupID uint32, waitTimeout time.Duration) error {
	if found.coordinators.findLeaderAddress(int(groupID)) != "" {
		return nil
	}
	address, request := directory.Groups[groupID].Voters[0], &wire.RestoreGroupRequest{GroupId: groupID, StoreAddresses: found.listStores(groupID)}
	var refusal error
	// The stores confirm a leader over the link that the other groups' logs share, so only refusals are bounded by s.timeout.
	err := s.waitUntil(ctx, waitTimeout, func() error {
		refusal = s.waitUntil(ctx, s.timeout, func() error {
			if _, err := wire.RestoreGroup.Call(ctx, timeoutCaller{s.pool.Get(address), waitTimeout}, request); err != nil {
				return fmt.Errorf("restore group %d on %s: %w", groupID, address, err)
			}
			return nil
		})
		if refusal != nil {
			return nil
		}
		for _, coordinator := range directory.CoordinatorAddresses {
			status, err := wire.GetConfirmedStatus.Call(ctx, timeoutCaller{s.pool.Get(coordinator), statusTimeout}, &wire.Empty{})
			if err == nil && (Statuses{coordinator: status}).findLeader(int(groupID)) != nil {
				return nil
			}
		}
		return fmt.Errorf("group %d has no leader", groupID)
	})
	if err = cmp.Or(refusal, err); err == nil {
		s.logger.Info("group restored", "group", groupID, "groups", len(directory.Groups))
	}
	return err
}

// AnnounceRestore tells the gateways and log stores the restored coordinators, and returns the gateways that do not follow.
func (s *Session) AnnounceRestore(ctx context.Context, report *RestoreReport) (pending []string) {
	request := &wire.AnnounceCoordinatorsRequest{CoordinatorAddresses: report.Directory.CoordinatorAddresses}
	var calls sync.WaitGroup
	for _, address := range selectUnasked(slices.Concat(report.LogStores, report.Directory.GatewayAddresses), map[string]bool{}) {
		calls.Go(func() {
			// The wait reports a gateway that fails, and the leaders replace such a store.
			_, _ = wire.AnnounceCoordinators.Call(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, request)
		})
	}
	calls.Wait()
	return s.WaitForGateways(ctx, report.Directory)
}
