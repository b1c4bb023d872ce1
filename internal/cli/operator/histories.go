package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The histories from which an accepted loss can continue a group. It takes one only if that is known to contain the others, or
// if the operator has chosen it.

// The values of GroupSource.Source.
const (
	SourceBackup      = "backup"
	SourceLogStore    = "log store"
	SourceCoordinator = "coordinator"
	SourceNothing     = "nothing"
)

// AnyServer is the value of LossOptions.OnlySources that prefers the servers' histories to the backup's.
const AnyServer = "servers"

const backupChoices = "--only-from " + SourceBackup + " takes every group from the backup, and --only-from " + AnyServer + " only those that no server has"

// GroupSource describes the history from which a restore continues a group.
type GroupSource struct {
	GroupID uint32 `json:"group"`
	Source  string `json:"source"`
	Address string `json:"address,omitempty"`
	// LastKnownTime is when the history was last known to be complete.
	LastKnownTime time.Time `json:"last_known_time,omitzero"`
}

// Describe names the source and its last known time.
func (s GroupSource) Describe() string {
	lastKnownTime := "no known time"
	if !s.LastKnownTime.IsZero() {
		lastKnownTime = "last known at " + s.LastKnownTime.Format(time.RFC3339)
	}
	return fmt.Sprintf("%s, from %s", lastKnownTime, strings.TrimSpace(s.Source+" "+s.Address))
}

// history is a group's state in one source.
type history struct {
	GroupSource
	// ancestry is nil for SourceNothing and for the backup of an earlier release. A store's lacks BallotStarts.
	ancestry *logstorepb.Ancestry
}

func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// sortHistories puts first the only history that can contain all others. It keeps the order of equal ones.
func sortHistories(histories []history) []history {
	slices.SortStableFunc(histories, func(a, b history) int { return consensus.CompareAncestries(b.ancestry, a.ancestry) })
	return histories
}

// listHistories returns the servers' histories of a group, in the order of sortHistories.
func (v *stateQuery) listHistories(groupID uint32) (histories []history) {
	for _, address := range v.listStores(groupID) {
		state := v.stores[address][groupID]
		ancestry := &logstorepb.Ancestry{Last: state.Last, LossBallot: logstore.GetNewestConfiguration(state).LossBallot}
		histories = append(histories, history{GroupSource{groupID, SourceLogStore, address, convertTime(state.TimeMs)}, ancestry})
	}
	for _, address := range slices.Sorted(maps.Keys(v.coordinators)) {
		if ancestry := consensus.DecodeAncestry(v.coordinators.FindReplica(address, int(groupID)).GetAncestry()); ancestry.GetLast().GetIndex() > 0 {
			histories = append(histories, history{GroupSource{groupID, SourceCoordinator, address, convertTime(v.coordinators[address].LastObservationMs)}, ancestry})
		}
	}
	return sortHistories(histories)
}

// checkAncestries refuses the replicas of a release that does not describe their histories.
func (v *stateQuery) checkAncestries() error {
	for address, status := range v.coordinators {
		if len(status.Replicas) > 0 && consensus.DecodeAncestry(status.Replicas[0].Ancestry) == nil {
			return link.Errorf(link.CodeConflict, "coordinator %s is of an earlier release; upgrade it, or stop it to discard its histories", address)
		}
	}
	return nil
}

// chooseHistory returns CodeConflict if the operator must choose.
func (a *lossAcceptance) chooseHistory(ctx context.Context, groupID uint32) (history, error) {
	servers, choices := a.stateQuery.listHistories(groupID), a.OnlySources
	var saved *history
	if a.BackupFile != nil {
		saved = &history{GroupSource{groupID, SourceBackup, "", a.BackupFile.Summary.Created}, consensus.DecodeAncestry(a.BackupFile.ancestries[groupID])}
	}
	isOfLatestLoss := len(servers) > 0 && servers[0].ancestry.LossBallot == a.latestLoss.ballot
	if isOfLatestLoss && a.latestLoss.isRepeated {
		choices = nil
	}
	for _, choice := range choices {
		switch index := slices.IndexFunc(servers, func(server history) bool { return server.Address == choice }); {
		case index >= 0:
			var err error
			if servers, err = a.listContinuations(ctx, servers, servers[index]); err != nil {
				return history{}, err
			}
			saved = nil
		case choice == SourceBackup && saved != nil:
			return *saved, nil
		case choice == AnyServer && len(servers) > 0:
			saved = nil
		}
	}
	switch {
	case len(servers) == 0 && saved == nil:
		return history{GroupSource: GroupSource{GroupID: groupID, Source: SourceNothing}}, nil
	case len(servers) == 0:
		return *saved, nil
	case saved == nil, isOfLatestLoss && a.latestLoss.includesBackup:
		return a.findCompleteHistory(ctx, servers)
	case saved.ancestry == nil:
		return history{}, newHistoryConflict(servers[0], *saved, "the backup is of an earlier release, which recorded no log positions")
	case saved.ancestry.LossBallot < servers[0].ancestry.LossBallot:
		return history{}, newHistoryConflict(servers[0], *saved, "the first began with an accepted loss after the backup")
	}
	return a.findCompleteHistory(ctx, sortHistories(append(servers, *saved)))
}

func (v *stateQuery) countGroups() (groupCount uint32) {
	for _, status := range v.coordinators {
		groupCount = max(groupCount, status.GroupCount)
	}
	return groupCount
}

// checkEpochIsReadable refuses a dry run that would miss a history, because it cannot read the prepared replicas of a partly committed epoch.
func (v *stateQuery) checkEpochIsReadable(epoch uint32) error {
	for groupID := range v.countGroups() {
		if !v.hasReplicaOfEpoch(groupID, epoch) {
			return link.Errorf(link.CodeConflict, "a dry run cannot name the source of group %d, whose latest history is in the replicas that an "+
				"interrupted run has prepared; omit --dry-run to complete that run", groupID)
		}
	}
	return nil
}

// checkAbandonedEpoch refuses to discard the prepared replicas of a partly committed epoch, unless each group is chosen or has begun in it.
// AnyServer does not choose between that epoch's history and one that it was to replace.
func (a *lossAcceptance) checkAbandonedEpoch(epoch uint32) error {
	if index := slices.Index(a.OnlySources, SourceBackup); a.BackupFile != nil && index >= 0 && !slices.Contains(a.OnlySources[:index], AnyServer) {
		return nil
	}
	isChosen := func(server history) bool { return slices.Contains(a.OnlySources, server.Address) }
	for groupID := range a.stateQuery.countGroups() {
		servers := a.stateQuery.listHistories(groupID)
		if slices.ContainsFunc(servers, isChosen) {
			continue
		}
		if !a.stateQuery.hasReplicaOfEpoch(groupID, epoch) {
			return link.Errorf(link.CodeConflict, "--only-from %s names no server with group %d, whose latest history may remain only in the replicas that an "+
				"interrupted run has prepared; add a server that has the group, or omit --only-from to complete that run", strings.Join(a.OnlySources, ","), groupID)
		}
		index := slices.IndexFunc(servers, func(server history) bool { return server.ancestry.LossBallot != servers[0].ancestry.LossBallot })
		if index >= 0 && slices.Contains(a.OnlySources, AnyServer) {
			return newHistoryConflict(servers[0], servers[index], "the first began with an interrupted run that had other choices")
		}
	}
	return nil
}

// readAncestry includes the BallotStarts of a store's history.
func (a *lossAcceptance) readAncestry(ctx context.Context, found history) (*logstorepb.Ancestry, error) {
	if found.Source != SourceLogStore {
		return found.ancestry, nil
	}
	ancestry, err := consensus.ReadStoreAncestry(ctx, a.getServer(found.Address), found.GroupID, a.stateQuery.stores[found.Address][found.GroupID])
	if err != nil {
		return nil, fmt.Errorf("read group %d from %s: %w", found.GroupID, found.Address, err)
	}
	return ancestry, nil
}

// listContinuations returns those of histories that contain chosen, so that the choice of a lagging server loses nothing more.
func (a *lossAcceptance) listContinuations(ctx context.Context, histories []history, chosen history) (continuations []history, err error) {
	for _, other := range histories {
		ancestry, err := a.readAncestry(ctx, other)
		if err != nil {
			return nil, err
		}
		if other.Address == chosen.Address || consensus.ContainsHistory(ancestry, chosen.ancestry) {
			continuations = append(continuations, other)
		}
	}
	return continuations, nil
}

// findCompleteHistory returns the first of sorted, if it contains every other that no accepted loss has replaced.
func (a *lossAcceptance) findCompleteHistory(ctx context.Context, sorted []history) (history, error) {
	first := sorted[0]
	ancestry, err := a.readAncestry(ctx, first)
	if err != nil {
		return history{}, err
	}
	for _, other := range sorted[1:] {
		if other.ancestry.LossBallot == ancestry.LossBallot && !consensus.ContainsHistory(ancestry, other.ancestry) {
			return history{}, newHistoryConflict(first, other, "they have diverged")
		}
	}
	return first, nil
}

func newHistoryConflict(a, b history, cause string) error {
	advice := fmt.Sprintf("add %s or %s to --only-from, which discards only the histories that conflict with that server's", a.Address, b.Address)
	if a.Source == SourceBackup || b.Source == SourceBackup {
		advice = backupChoices
	}
	return link.Errorf(link.CodeConflict, "group %d has two histories (%s; %s), and either may have changes that the other lacks, because %s; %s",
		a.GroupID, a.Describe(), b.Describe(), cause, advice)
}

// chooseHistories returns the history of each of groupCount groups, by group ID.
func (a *lossAcceptance) chooseHistories(ctx context.Context, root history, groupCount int) ([]history, error) {
	histories := make([]history, groupCount)
	histories[wire.RootGroup] = root
	err := visitConcurrently(ctx, uint32(groupCount-1), maxReplayedGroups, func(ctx context.Context, shard uint32) (err error) {
		histories[wire.GetShardGroup(shard)], err = a.chooseHistory(ctx, wire.GetShardGroup(shard))
		return err
	})
	if err != nil {
		return nil, err
	}
	var savedIDs, laterIDs, emptyIDs []uint32
	for _, shard := range histories[wire.GetShardGroup(0):] {
		switch {
		case shard.Source == SourceNothing:
			emptyIDs = append(emptyIDs, shard.GroupID)
		case shard.Source == SourceBackup:
			savedIDs = append(savedIDs, shard.GroupID)
		case a.differsFromBackup(shard):
			laterIDs = append(laterIDs, shard.GroupID)
		}
	}
	switch {
	case len(emptyIDs) > 0 && a.Settings == nil && !a.IsDryRun:
		return nil, link.Errorf(link.CodeUnavailable, "no server that answered has a history of the groups %v; start the other servers or name a backup, "+
			"or pass --shards %d to start those groups empty, which loses their names", emptyIDs, groupCount-1)
	case len(savedIDs) > 0 && len(laterIDs) > 0 && len(a.OnlySources) == 0:
		return nil, link.Errorf(link.CodeConflict, "the servers have the groups %v from after the backup, but not the groups %v, and in a mix of both an object "+
			"that was moved since can lose both its names; %s, and lists the backup's names that the result lacks", laterIDs, savedIDs, backupChoices)
	}
	return histories, nil
}

// differsFromBackup reports whether found is a server's history that may not be the state in the backup.
func (a *lossAcceptance) differsFromBackup(found history) bool {
	if a.BackupFile == nil || found.Address == "" {
		return false
	}
	saved := consensus.DecodeAncestry(a.BackupFile.ancestries[found.GroupID])
	return saved == nil || consensus.CompareAncestries(saved, found.ancestry) != 0
}
