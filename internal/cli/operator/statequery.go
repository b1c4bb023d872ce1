package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// What remains of a cluster whose catalog has no leader.

// state query has the answers of the servers that a restore reached.
type stateQuery struct {
	coordinators Statuses
	// stores has each log store's states, by group ID.
	stores map[string]map[uint32]*logstorepb.State
	// gatewayDirectories may be old.
	gatewayDirectories []*wire.Directory
	// addresses are those of all known gateways and log stores, in order.
	addresses []string
	// coordinatorAddresses are those of all known coordinators, in order.
	coordinatorAddresses []string
}

// takeStateQuery asks the given servers, and those that an answer names.
func (s *Session) takeStateQuery(ctx context.Context, coordinatorAddresses, storeAddresses []string) *stateQuery {
	found := &stateQuery{coordinators: Statuses{}, stores: map[string]map[uint32]*logstorepb.State{}}
	askedCoordinators, askedStores := map[string]bool{}, map[string]bool{}
	for len(coordinatorAddresses)+len(storeAddresses) > 0 {
		var mutex sync.Mutex
		var calls sync.WaitGroup
		coordinators, stores := selectUnasked(coordinatorAddresses, askedCoordinators), selectUnasked(storeAddresses, askedStores)
		coordinatorAddresses, storeAddresses = nil, nil
		for _, address := range coordinators {
			calls.Go(func() {
				status, err := wire.GetConfirmedStatus.Call(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, &wire.Empty{})
				if err != nil {
					return
				}
				// A failure here omits only the stores that nothing else names.
				logStatus, _ := logstore.StatusMethod.Call(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, &logstorepb.StatusRequest{})
				mutex.Lock()
				defer mutex.Unlock()
				found.coordinators[address], storeAddresses = status, append(storeAddresses, status.StoreAddresses...)
				coordinatorAddresses = append(coordinatorAddresses, logStatus.GetCoordinatorAddresses()...)
				for _, announcement := range logStatus.GetAnnouncements() {
					storeAddresses = append(storeAddresses, announcement.Address)
				}
			})
		}
		for _, address := range stores {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, statusTimeout)
				defer cancel()
				report, reportErr := logstore.ReportMethod.Call(ctx, s.pool.Get(address), &logstorepb.ReportRequest{})
				directory, directoryErr := wire.GetStoredDirectory.Call(ctx, s.pool.Get(address), &wire.Empty{})
				mutex.Lock()
				defer mutex.Unlock()
				if reportErr == nil {
					found.stores[address] = report.States
				}
				for _, state := range report.GetStates() {
					members := logstore.GetNewestConfiguration(state)
					coordinatorAddresses = append(coordinatorAddresses, members.GetVoters()...)
					storeAddresses = slices.Concat(storeAddresses, members.GetStores(), members.GetOldStores())
				}
				if directoryErr == nil {
					found.gatewayDirectories = append(found.gatewayDirectories, directory)
					coordinatorAddresses = append(coordinatorAddresses, directory.CoordinatorAddresses...)
					storeAddresses = slices.Concat(storeAddresses, directory.GatewayAddresses, directory.LogStoreAddresses)
				}
			})
		}
		calls.Wait()
	}
	found.addresses, found.coordinatorAddresses = slices.Sorted(maps.Keys(askedStores)), slices.Sorted(maps.Keys(askedCoordinators))
	return found
}

// selectUnasked returns the distinct addresses that isAsked lacks, and adds them to it.
func selectUnasked(addresses []string, isAsked map[string]bool) (unasked []string) {
	for _, address := range addresses {
		if !isAsked[address] {
			isAsked[address], unasked = true, append(unasked, address)
		}
	}
	return unasked
}

// findLongestLog returns the store that has the most entries of a group, or a nil state. Stores have only committed
// entries. The index decides, because servers that went back in time continue a shorter history in a higher term.
func (v *stateQuery) findLongestLog(groupID uint32) (address string, state *logstorepb.State) {
	for _, candidate := range v.addresses {
		if other := v.stores[candidate][groupID]; logstore.IsFilled(other) && (state == nil || other.Last.GetIndex() > state.Last.GetIndex()) {
			address, state = candidate, other
		}
	}
	return address, state
}

func (v *stateQuery) hasAnswer(address string) bool {
	_, isStore := v.stores[address]
	return isStore || v.coordinators[address] != nil
}

// listEpochs returns the epochs that have begun, as far as the replicas and the gateways show.
func (v *stateQuery) listEpochs() (epochs []uint32) {
	for _, status := range v.coordinators {
		for _, replica := range status.Replicas {
			epochs = append(epochs, replica.Epoch)
		}
	}
	for _, directory := range v.gatewayDirectories {
		epochs = append(epochs, directory.Epoch)
	}
	return slices.Compact(slices.Sorted(slices.Values(epochs)))
}

func (v *stateQuery) hasReplicaOfEpoch(groupID, epoch uint32) bool {
	for address := range v.coordinators {
		if v.coordinators.FindReplica(address, int(groupID)).GetEpoch() == epoch {
			return true
		}
	}
	return false
}

// listStores returns the stores that have a log of a group.
func (v *stateQuery) listStores(groupID uint32) []string {
	return slices.DeleteFunc(slices.Clone(v.addresses), func(address string) bool { return !logstore.IsFilled(v.stores[address][groupID]) })
}

// checkReadQuorum returns nil if the stores that answered have every applied entry of a group. An empty store does not
// count, because the voters that would make up for its loss are gone too.
func (v *stateQuery) checkReadQuorum(groupID uint32) error {
	address, state := v.findLongestLog(groupID)
	if state == nil {
		if silent := slices.DeleteFunc(slices.Clone(v.addresses), func(address string) bool { _, hasReport := v.stores[address]; return hasReport }); len(silent) > 0 {
			return fmt.Errorf("no log of group %d was found, but %v of the servers %v did not report their logs within %v, and may have one",
				groupID, silent, v.addresses, statusTimeout)
		}
		return fmt.Errorf("none of the servers %v has a log of group %d", v.addresses, groupID)
	}
	members := logstore.GetNewestConfiguration(state)
	if len(members.Stores) == 0 {
		return fmt.Errorf("the log of group %d on %s ends before the group had log stores", groupID, address)
	}
	for _, stores := range [][]string{members.Stores, members.OldStores} {
		missing := slices.DeleteFunc(slices.Clone(stores), func(address string) bool {
			other := logstore.GetNewestConfiguration(v.stores[address][groupID])
			return other != nil && other.LossBallot == members.LossBallot
		})
		if quorum := logstore.GetReadQuorum(len(stores)); len(stores) > 0 && len(stores)-len(missing) < quorum {
			return fmt.Errorf("group %d needs %d of the log stores %v, but %v do not answer or are empty; %s has its history until %s",
				groupID, quorum, stores, missing, address, time.UnixMilli(state.TimeMs).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
