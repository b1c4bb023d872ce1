package logstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

var (
	statesBySeverity   = []string{client.LogHealthy, client.LogDegraded, client.LogWaiting, client.LogHalted}
	limitsByStoreCount = map[int]string{
		1: "one log store: the catalog waits while it is down",
		2: "two log stores: the catalog waits while both are down, and a cold start or a restore needs both",
		3: "three log stores: the catalog waits while two are down",
	}
)

const sharedHostLimit = "a log store shares a host with a voter, so a cold start needs every voter"

// Summarize describes the catalog's log.
func (v Views) Summarize() client.CatalogLog {
	log := client.CatalogLog{State: client.LogHealthy, Groups: []client.LogGroup{}}
	groupCount, isTrial := uint32(0), false
	for _, view := range v {
		groupCount, isTrial = max(groupCount, view.GetGroupCount()), isTrial || view.GetIsTrial()
		for _, replica := range view.GetReplicas() {
			groupCount = max(groupCount, replica.GroupId+1)
		}
	}
	hasRunningStore := slices.ContainsFunc(v.listStores(nil), func(store client.LogStore) bool { return store.State == "running" })
	problems, limits := groupsByMessage{}, groupsByMessage{}
	for groupID := range groupCount {
		group, replica := v.describeGroup(groupID)
		log.Groups = append(log.Groups, group)
		log.State = statesBySeverity[max(slices.Index(statesBySeverity, log.State), slices.Index(statesBySeverity, group.State))]
		problems.addMessages(groupID, listProblems(group, hasRunningStore))
		limits.addMessages(groupID, listLimits(replica, isTrial))
	}
	log.Stores, log.Problems, log.Limits = v.listStores(log.Groups), problems.formatMessages(groupCount), limits.formatMessages(groupCount)
	if groupCount == 0 {
		log.State, log.Problems = client.LogWaiting, []string{fmt.Sprintf("none of the coordinators %v answers with a catalog", slices.Sorted(maps.Keys(v)))}
	}
	log.Problems = append(log.Problems, v.listMemoryShortages()...)
	return log
}

// describeGroup also returns the replica that knows best, or nil.
func (v Views) describeGroup(groupID uint32) (group client.LogGroup, best *logstorepb.ReplicaStatus) {
	group = client.LogGroup{ID: groupID, State: client.LogHealthy, Copies: []client.LogCopy{}}
	var haltReason, waitReason string
	for _, address := range slices.Sorted(maps.Keys(v)) {
		for _, replica := range v[address].GetReplicas() {
			if replica.GroupId != groupID {
				continue
			}
			haltReason, waitReason = cmp.Or(haltReason, replica.HaltReason), cmp.Or(waitReason, replica.WaitReason)
			if replica.IsLeader && (group.Leader == "" || replica.Term > best.Term) {
				best, group.Leader = replica, address
			} else if group.Leader == "" && replica.AppliedIndex >= best.GetAppliedIndex() {
				best = replica
			}
		}
	}
	group.AppliedIndex, group.IsChanging = best.GetAppliedIndex(), best.GetIsChanging()
	for _, store := range best.GetStores() {
		group.Copies = append(group.Copies, describeCopy(best, store))
	}
	storeCount, currentCount := countCopies(group.Copies)
	switch quorum := logstore.GetWriteQuorum(storeCount); {
	case haltReason != "":
		group.State, group.Reason = client.LogHalted, haltReason
	case group.Leader == "":
		group.State, group.Reason = client.LogWaiting, cmp.Or(waitReason, "no leader answers")
	case currentCount < quorum:
		group.State, group.Reason = client.LogWaiting, fmt.Sprintf("%d of %d log stores are current, and %d must be; start the others, or if their "+
			"disks are lost, run 'holdfast log-stores remove --confirm-destroyed'", currentCount, storeCount, quorum)
	case best.WaitReason != "":
		group.State, group.Reason = client.LogWaiting, best.WaitReason
	case currentCount < max(1, storeCount):
		group.State = client.LogDegraded
	}
	return group, best
}

func describeCopy(replica *logstorepb.ReplicaStatus, store *logstorepb.StoreStatus) client.LogCopy {
	result := client.LogCopy{Address: store.Address, State: client.LogCopyCurrent, IsLeaving: store.IsLeaving}
	if store.SyncedIndex > 0 {
		result.LagEntries = new(replica.AppliedIndex - min(replica.AppliedIndex, store.SyncedIndex))
	}
	switch {
	case !replica.IsLeader:
		result.State = client.LogCopyUnknown
	case store.Error != "" && !store.IsFilling:
		result.State, result.Error = client.LogCopyFailing, store.Error
	case store.SyncedIndex == 0 || store.IsLagging:
		result.State = client.LogCopyFilling
	}
	return result
}

func countCopies(copies []client.LogCopy) (storeCount, currentCount int) {
	for _, logCopy := range copies {
		if logCopy.IsLeaving {
			continue
		}
		if storeCount++; logCopy.State == client.LogCopyCurrent {
			currentCount++
		}
	}
	return storeCount, currentCount
}

func listProblems(group client.LogGroup, hasRunningStore bool) (problems []string) {
	if group.Reason != "" {
		problems = append(problems, group.State+": "+group.Reason)
	} else if len(group.Copies) == 0 && hasRunningStore {
		problems = append(problems, "no log store yet, so only the coordinators have the log; the running stores are being filled")
	} else if len(group.Copies) == 0 {
		problems = append(problems, "no log store yet, so only the coordinators have the log; start a gateway")
	}
	for _, logCopy := range group.Copies {
		switch logCopy.State {
		case client.LogCopyFailing:
			problems = append(problems, fmt.Sprintf("log store %s is failing: %s", logCopy.Address, logCopy.Error))
		case client.LogCopyFilling:
			problems = append(problems, fmt.Sprintf("log store %s is being filled", logCopy.Address))
		}
	}
	return problems
}

func listLimits(replica *logstorepb.ReplicaStatus, isTrial bool) (limits []string) {
	stores := slices.DeleteFunc(slices.Clone(replica.GetStores()), (*logstorepb.StoreStatus).GetIsLeaving)
	if limit := limitsByStoreCount[len(stores)]; limit != "" {
		limits = append(limits, limit)
	}
	if !isTrial && slices.ContainsFunc(stores, func(store *logstorepb.StoreStatus) bool {
		return logstore.SharesHost(store.Address, replica.Voters...)
	}) {
		limits = append(limits, sharedHostLimit)
	}
	return limits
}

func (v Views) listStores(groups []client.LogGroup) []client.LogStore {
	storesByAddress := map[string]client.LogStore{}
	for _, view := range v {
		for _, announcement := range view.GetAnnouncements() {
			store := client.LogStore{Address: announcement.Address, State: "running", IsStandalone: announcement.IsStandalone}
			if announcement.Fault != "" {
				store.State = "failed"
			}
			storesByAddress[store.Address] = store
		}
	}
	for _, group := range groups {
		for _, logCopy := range group.Copies {
			store := cmp.Or(storesByAddress[logCopy.Address], client.LogStore{Address: logCopy.Address, State: "down"})
			store.GroupCount++
			storesByAddress[store.Address] = store
		}
	}
	stores := slices.AppendSeq([]client.LogStore{}, maps.Values(storesByAddress))
	slices.SortFunc(stores, func(a, b client.LogStore) int { return cmp.Compare(a.Address, b.Address) })
	return stores
}

// groupsByMessage lets a message that concerns many groups be printed once.
type groupsByMessage map[string][]string

func (m groupsByMessage) addMessages(groupID uint32, messages []string) {
	for _, message := range messages {
		m[message] = append(m[message], strconv.Itoa(int(groupID)))
	}
}

func (m groupsByMessage) formatMessages(groupCount uint32) []string {
	lines := []string{}
	for _, message := range slices.Sorted(maps.Keys(m)) {
		switch groups := m[message]; len(groups) {
		case int(groupCount):
			lines = append(lines, "every group: "+message)
		case 1:
			lines = append(lines, "group "+groups[0]+": "+message)
		default:
			lines = append(lines, "groups "+strings.Join(groups, ", ")+": "+message)
		}
	}
	return lines
}
