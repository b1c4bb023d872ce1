package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/selection"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A choice costs a hash for each store, so a group that has all of its stores chooses only in one of settledSelectionRatio rounds.
	storeSelectionInterval = 100 * time.Millisecond
	settledSelectionRatio  = 20
	retiredLogInterval     = 10 * time.Second
)

func (c *coordinator) registerLogStoreMethods(mux *link.Mux) {
	logstore.AnnounceMethod.Handle(mux, c.recordAnnouncement)
	logstore.RetireMethod.Handle(mux, c.retireStores)
	logstore.RefillMethod.Handle(mux, c.confirmCurrentDisks)
	logstore.StatusMethod.Handle(mux, c.getLogStatus)
}

func (c *coordinator) recordAnnouncement(ctx context.Context, announcement *logstorepb.Announcement) (*logstorepb.AnnouncementResponse, error) {
	c.logStores.RecordAnnouncement(announcement, time.Now())
	if !syncutil.Sleep(ctx, logstore.AnnouncementInterval) {
		c.logStores.WithdrawAnnouncement(announcement)
		return nil, ctx.Err()
	}
	_, root := c.getRoot()
	return &logstorepb.AnnouncementResponse{CoordinatorAddresses: root.Directory.GetCoordinatorAddresses()}, nil
}

func (c *coordinator) retireStores(_ context.Context, request *logstorepb.RetireRequest) (*logstorepb.RetireResponse, error) {
	for _, address := range request.Addresses {
		c.logStores.RetireStore(address, time.Now())
	}
	if request.AreDestroyed {
		c.upgrader.ConfirmDestroyed(request.Addresses)
		for _, group := range c.host.ListGroups() {
			group.ConfirmDestroyed(request.Addresses)
		}
	}
	return &logstorepb.RetireResponse{}, nil
}

func (c *coordinator) confirmCurrentDisks(context.Context, *logstorepb.RefillRequest) (*logstorepb.RefillResponse, error) {
	for _, group := range c.host.ListGroups() {
		group.ConfirmCurrent()
	}
	return &logstorepb.RefillResponse{}, nil
}

// listPossibleStores implements consensus.Config.ListPossibleStores. Without a directory it names none, so a cold start waits.
// A shard also waits until the directory is current, because an old one may lack the gateways that are its stores.
func (c *coordinator) listPossibleStores(groupID uint32) []string {
	select {
	case <-c.opened:
	default:
		return nil
	}
	group, root := c.getRoot()
	if root.Directory == nil || groupID != wire.RootGroup && !group.IsConfirmed() {
		return nil
	}
	addresses := slices.Concat(root.Directory.GatewayAddresses, group.GetStatus().Stores)
	for _, announcement := range c.logStores.ListAnnouncements(time.Now()) {
		addresses = append(addresses, announcement.Address)
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// listFilledStores implements consensus.Config.ListFilledStores.
func (c *coordinator) listFilledStores(groupID uint32) (addresses []string) {
	for _, announcement := range c.logStores.ListAnnouncements(time.Now()) {
		if slices.Contains(announcement.GroupIds, groupID) {
			addresses = append(addresses, announcement.Address)
		}
	}
	return addresses
}

// selectLogStores keeps each group that this coordinator leads on the best stores, until ctx ends.
func (c *coordinator) selectLogStores(ctx context.Context) error {
	for round := uint32(0); syncutil.Sleep(ctx, syncutil.GetTimeToTick(storeSelectionInterval)); round++ {
		_, root := c.getRoot()
		if root.Directory != nil {
			c.logStores.SetGateways(root.Directory.GatewayAddresses, time.Now())
		}
		for _, group := range c.host.ListGroups() {
			if status := group.GetStatus(); !isSettled(status) || (round+group.ID())%settledSelectionRatio == 0 {
				group.SetStores(c.chooseLogStores(ctx, group, status), isTrialGroup(root.Directory, status))
			}
		}
	}
	return nil
}

// isTrialGroup takes nil for the directory of a coordinator that leads a restored group before it has a root replica.
func isTrialGroup(directory *wire.Directory, status consensus.Status) bool {
	if directory == nil {
		return status.IsTrial
	}
	return directory.Settings.GetIsTrial()
}

// deleteRetiredLogs frees the stores that a group has left, until ctx ends. Coordinators before catalog version 5 would not follow a relocation.
func (c *coordinator) deleteRetiredLogs(ctx context.Context, group *consensus.Group) {
	var retired selection.RetiredLogs
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(retiredLogInterval)) {
		if _, root := c.getRoot(); !root.Directory.HasCatalogVersion(wire.CatalogVersion5) {
			continue
		}
		now, current := time.Now(), selection.Group{ID: group.ID(), Stores: group.GetStatus().Stores}
		for _, address := range retired.ListDueStores(current, c.logStores.ListAnnouncements(now), now) {
			if err := group.DeleteRetiredLog(ctx, address); err != nil {
				c.config.Logger.Debug("a retired log store keeps its log", "group", group.ID(), "log_store", address, "error", err)
			} else {
				c.config.Logger.Info("a retired log store has deleted its log", "group", group.ID(), "log_store", address)
			}
		}
	}
}

// isSettled reports whether a replica leads a group that has the most stores, all of which work.
func isSettled(status consensus.Status) bool {
	for _, progress := range status.StoreProgress {
		if progress.Err != nil {
			return false
		}
	}
	return status.IsLeader && len(status.Stores) == logstore.MaxStoreCount && len(status.OldStores) == 0 && len(status.StoreProgress) == len(status.Stores)
}

// chooseLogStores returns nil on a follower, whose choice would be out of date by its election.
func (c *coordinator) chooseLogStores(ctx context.Context, replica *consensus.Group, status consensus.Status) []string {
	groupID := replica.ID()
	if status.Leader != c.config.AdvertiseAddress || len(status.Stores) == 0 && !c.mayChooseFirstStores(ctx, replica) {
		return nil
	}
	now := time.Now()
	for address, progress := range status.StoreProgress {
		c.logStores.RecordReplication(groupID, address, progress.Err != nil, now)
	}
	group := selection.Group{ID: groupID, Voters: status.Voters, Stores: status.Stores}
	// The intended voters decide, because the actual ones pass through even numbers while they move.
	_, root := c.getRoot()
	if groups := root.Directory.GetGroups(); int(groupID) < len(groups) {
		group.PrimarySite = root.Directory.FindMajoritySite(groups[groupID].Voters)
	}
	return selection.ChooseStores(group, c.logStores.ListCandidates(group, root.Directory.GetServerSites(), now))
}

func (c *coordinator) getLogStatus(context.Context, *logstorepb.StatusRequest) (*logstorepb.StatusResponse, error) {
	_, root := c.getRoot()
	response := &logstorepb.StatusResponse{
		Announcements: c.logStores.ListAnnouncements(time.Now()), GroupCount: uint32(len(root.Directory.GetGroups())),
		CoordinatorAddresses: root.Directory.GetCoordinatorAddresses(), IsTrial: root.Directory.GetSettings().GetIsTrial(),
		ServerSites: root.Directory.GetServerSites(), GatewayAddresses: root.Directory.GetGatewayAddresses(), IsStarting: c.getPeerTable() == nil,
	}
	response.Memory = &logstorepb.MemoryUse{BudgetBytes: c.config.Memory.GetShare(1), RequiredBytes: memorybudget.ComputeRequiredBytes()}
	for _, group := range c.host.ListGroups() {
		response.Replicas = append(response.Replicas, c.describeLog(group, root.Directory))
	}
	return response, nil
}

func (c *coordinator) describeLog(group *consensus.Group, directory *wire.Directory) *logstorepb.ReplicaStatus {
	status := c.getGroupStatus(group)
	replica := &logstorepb.ReplicaStatus{
		GroupId: group.ID(), IsLeader: status.Leader == c.config.AdvertiseAddress, Term: status.Term, AppliedIndex: status.AppliedIndex,
		Voters: status.Voters, WaitReason: status.WaitReason, HaltReason: status.HaltReason, IsChanging: len(status.OldStores) > 0,
		IsBehind: !status.HasState || status.Recovering || status.Leader == "" || status.AppliedIndex < status.RequiredIndex || group.GetStorageFault() != nil,
	}
	if groups := directory.GetGroups(); int(group.ID()) < len(groups) {
		replica.IsMoving = !slices.Equal(slices.Sorted(slices.Values(status.Voters)), slices.Sorted(slices.Values(groups[group.ID()].Voters)))
	}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(status.Stores, status.OldStores)))) {
		progress := status.StoreProgress[address]
		store := &logstorepb.StoreStatus{
			Address: address, IsLeaving: !slices.Contains(status.Stores, address), SyncedIndex: progress.SyncedIndex, IsFilling: progress.SnapshotIndex > 0,
			IsLagging: status.StoreProgress != nil && progress.SyncedIndex < status.RequiredIndex,
		}
		if progress.Err != nil {
			store.Error = progress.Err.Error()
		}
		replica.Stores = append(replica.Stores, store)
	}
	return replica
}
