package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// ErrNoLog means that no voter or store that answered has a log of the group.
var ErrNoLog = errors.New("no voter or log store that answered has the group's log")

const refillAdvice = "start every stopped gateway and log store, or if the coordinators' disks are current, run 'holdfast log-stores refill --confirm-current'"

// reports has the answers, by address, to one round of a cold start.
type reports struct {
	replicas map[string]*Answer
	stores   map[string]*logstorepb.State
}

func newReports() reports { return reports{map[string]*Answer{}, map[string]*logstorepb.State{}} }

// reportedLog is the log of a replica or a store.
type reportedLog struct {
	address       string
	isStore       bool
	last, applied EntryID
	// configurations has the applied configuration and the later ones, of which configuration is the last.
	configurations []*Configuration
	configuration  *Configuration
}

func getLast(configurations []*Configuration) *Configuration {
	if len(configurations) == 0 {
		return nil
	}
	return configurations[len(configurations)-1]
}

// listLogs returns the logs that are not empty, those of replicas first.
func (r reports) listLogs() (logs []reportedLog) {
	for _, address := range slices.Sorted(maps.Keys(r.replicas)) {
		if answer := r.replicas[address]; answer.LastEntry.GetIndex() > 0 {
			logs = append(logs, reportedLog{address, false, GetEntryID(answer.LastEntry), GetEntryID(answer.AppliedEntry), listConfigurations(answer), getLast(listConfigurations(answer))})
		}
	}
	for _, address := range slices.Sorted(maps.Keys(r.stores)) {
		if state := r.stores[address]; logstore.IsFilled(state) {
			logs = append(logs, reportedLog{address, true, GetEntryID(state.Last), GetEntryID(state.Applied), state.Configurations, getLast(state.Configurations)})
		}
	}
	return logs
}

// selectWinner returns the log with the highest last entry, a replica's if a store's is no higher. Without one, its
// configuration is nil.
func (o Options) selectWinner(r reports) (winner reportedLog) {
	for _, log := range r.listLogs() {
		if winner.last.IsBefore(log.last) && (log.isStore || o.isRestore() || canCampaign(log.address, r.replicas[log.address])) {
			winner = log
		}
	}
	// Of equal logs, that of the first voter wins, because it is usually the preferred leader.
	for _, address := range winner.configuration.GetVoters() {
		if GetEntryID(r.replicas[address].GetLastEntry()) == winner.last {
			winner.address, winner.isStore = address, false
			break
		}
	}
	return winner
}

// checkWinner returns nil if this replica may start the group from winner, and otherwise what it must wait for.
func (o Options) checkWinner(r reports, winner reportedLog) error {
	if winner.configuration == nil {
		if silent := o.listSilentStores(r, o.RestoreStores); len(silent) > 0 {
			return fmt.Errorf("the log stores %v did not answer, and no other has the log", silent)
		}
		return ErrNoLog
	}
	if err := checkHistories(r, winner); err != nil {
		return err
	}
	if err := o.checkVoters(r, winner); err != nil || o.TrustsDisk {
		return err
	}
	if _, _, err := checkMajority(r, winner, r.listPreviousVoters(winner)); err != nil && !o.isRestore() {
		return err
	}
	var errs []error
	for _, configuration := range r.listStoreConfigurations(winner) {
		errs = append(errs, o.checkReadQuorum(r, configuration.Stores), o.checkReadQuorum(r, configuration.OldStores))
	}
	return errors.Join(errs...)
}

// storeReplacement is a pair of consecutive configurations, of which next takes effect without the consent of previous's stores.
type storeReplacement struct{ previous, next *Configuration }

// listStoreReplacements returns the first stores and the forced changes that a replica has yet to apply.
func (l reportedLog) listStoreReplacements() (replacements []storeReplacement) {
	for index := 1; index < len(l.configurations) && !l.isStore; index++ {
		previous, next := l.configurations[index-1], l.configurations[index]
		dropsStores := len(next.OldStores) == 0 && (!slices.Equal(previous.GetStores(), next.Stores) || next.IsForced && len(previous.GetOldStores()) > 0)
		if previous != nil && dropsStores {
			replacements = append(replacements, storeReplacement{previous, next})
		}
	}
	return replacements
}

// listStoreConfigurations returns those whose stores must show that no later history exists: the last one, and each that precedes a
// replacement, until a new store has that entry or a voter has applied it. A cold start may have discarded it without telling those stores.
func (r reports) listStoreConfigurations(winner reportedLog) []*Configuration {
	configurations := []*Configuration{winner.configuration}
	for _, replacement := range winner.listStoreReplacements() {
		next := replacement.next
		hasEntry := func(store string) bool { return getLast(r.stores[store].GetConfigurations()).GetIndex() >= next.Index }
		hasApplied := func(voter string) bool {
			// Its configuration is next, or a later one of the same log.
			return slices.ContainsFunc(winner.configurations, func(applied *Configuration) bool {
				return applied.GetIndex() >= next.Index && r.replicas[voter].GetAppliedEntry().GetIndex() >= applied.Index && proto.Equal(r.replicas[voter].Membership, applied)
			})
		}
		if !slices.ContainsFunc(next.Stores, hasEntry) && !slices.ContainsFunc(winner.configuration.Voters, hasApplied) {
			configurations = append(configurations, replacement.previous)
		}
	}
	return configurations
}

// listPreviousVoters returns the voters before a change that may be uncommitted, unless read quorums of stores have answered.
// They may have committed other entries in its place, of which they then have the only copies.
func (r reports) listPreviousVoters(winner reportedLog) []string {
	last := winner.configuration
	if winner.isStore || r.hasFilledQuorum(last.GetStores()) && (len(last.GetOldStores()) == 0 || r.hasFilledQuorum(last.OldStores)) {
		return nil
	}
	for index := len(winner.configurations) - 1; index > 0; index-- {
		if previous := winner.configurations[index-1].GetVoters(); !slices.Equal(previous, last.Voters) {
			// A restore has replaced the voters without their consent.
			if winner.configurations[index].IsForced {
				return nil
			}
			return previous
		}
	}
	return nil
}

// checkHistories refuses a winner against which the reports are evidence.
func checkHistories(r reports, winner reportedLog) error {
	// A removed voter has deleted entries that it acknowledged, so it is no ordinary empty member of a log that lacks its removal.
	for _, address := range slices.Sorted(maps.Keys(r.replicas)) {
		applied := r.replicas[address].GetMembership()
		isEqual := func(configuration *Configuration) bool { return proto.Equal(configuration, applied) }
		if applied.GetIndex() > winner.configurations[0].Index && applied.LossBallot == winner.configuration.LossBallot && !slices.ContainsFunc(winner.configurations, isEqual) {
			return fmt.Errorf("%s knows that the voters became %v, but no voter or log store that answered has that entry", address, applied.Voters)
		}
	}
	var otherReplicas, otherStores []string
	isStored := false
	for _, log := range r.listLogs() {
		switch isOther := log.configuration.GetLossBallot() != winner.configuration.LossBallot; {
		case winner.last.IsBefore(log.applied):
			return fmt.Errorf("the learner %s has applied entry %d, which no voter or log store that answered has", log.address, log.applied.Index)
		case isOther && log.isStore:
			otherStores = append(otherStores, log.address)
		case isOther:
			otherReplicas = append(otherReplicas, log.address)
		case log.isStore:
			isStored = true
		}
	}
	// Either voters and stores both have old disks, or a loss was accepted with a clock that was behind.
	if !isStored && len(otherReplicas) > 0 && len(otherStores) > 0 {
		return fmt.Errorf("an accepted loss separates the history of %s from that of the voters %v and log stores %v; empty the data directories from before it",
			winner.address, otherReplicas, otherStores)
	}
	return nil
}

// checkMajority requires an answer from all of voters, or logs from a majority. counted has those with a log.
func checkMajority(r reports, winner reportedLog, voters []string) (silent, counted []string, err error) {
	silent = filterAddresses(voters, func(address string) bool { return r.replicas[address] == nil })
	counted = filterAddresses(voters, func(address string) bool {
		last := GetEntryID(r.replicas[address].GetLastEntry())
		return last.Index > 0 && !winner.last.IsBefore(last)
	})
	if len(silent) > 0 && len(counted) <= len(voters)/2 {
		err = fmt.Errorf("a majority of the voters %v must answer with a log, but %v did not answer", voters, silent)
	}
	return silent, counted, err
}

func (o Options) checkVoters(r reports, winner reportedLog) error {
	if o.isRestore() {
		return nil
	}
	voters := winner.configuration.Voters
	silent, counted, err := checkMajority(r, winner, voters)
	// Nothing is gained by waiting for a voter on a destroyed host. It still counts against the majority.
	awaited := filterAddresses(silent, func(address string) bool { return !logstore.SharesHost(address, o.Destroyed...) })
	switch {
	case err != nil:
		return err
	case len(awaited) > 0 && !o.TrustsDisk && SharesHost(winner.configuration):
		return fmt.Errorf("a log store shares a host with a voter, so every voter must answer, but %v did not", awaited)
	case len(counted) <= len(voters)/2 && r.replicas[winner.address].GetIsNew() && winner.last.Term <= max(1, winner.configuration.LossBallot):
		return fmt.Errorf("only %v of the voters %v are seeded yet", counted, voters)
	}
	return nil
}

// SharesHost reports whether one old disk could hold both a voter and a store, outside a trial cluster.
func SharesHost(configuration *Configuration) bool {
	return !configuration.GetIsTrial() && slices.ContainsFunc(ListStores(configuration), func(store string) bool {
		return logstore.SharesHost(store, configuration.Voters...)
	})
}

func (o Options) listSilentStores(r reports, stores []string) []string {
	return filterAddresses(stores, func(address string) bool { return r.stores[address] == nil && !slices.Contains(o.Destroyed, address) })
}

// hasFilledQuorum reports whether more than half of stores answered with a log.
func (r reports) hasFilledQuorum(stores []string) bool {
	filled := filterAddresses(stores, func(address string) bool { return logstore.IsFilled(r.stores[address]) })
	return len(filled) >= logstore.GetReadQuorum(len(stores))
}

// checkReadQuorum requires logs from more than half of stores. An empty store counts only on an operator's word: it may have
// been retired and then emptied, so its answer does not show that the voters' disks are current.
func (o Options) checkReadQuorum(r reports, stores []string) error {
	if r.hasFilledQuorum(stores) {
		return nil
	}
	// Only the voters' logs make up for a destroyed store, and a restore reads none.
	if o.isRestore() {
		o.Destroyed = nil
	}
	quorum := logstore.GetReadQuorum(len(stores))
	if silent := o.listSilentStores(r, stores); len(silent) > 0 {
		return fmt.Errorf("%d of the log stores %v must answer with a log, but %v did not answer", quorum, stores, silent)
	}
	empty := filterAddresses(stores, func(address string) bool {
		return !logstore.IsFilled(r.stores[address]) && !slices.Contains(o.Destroyed, address)
	})
	if len(empty) > 0 && !o.IsConfirmedCurrent {
		return fmt.Errorf("%d of the log stores %v must answer with a log, but %v are empty; %s", quorum, stores, empty, refillAdvice)
	}
	return nil
}

// mayHaveUnknownStores reports whether a change of stores could follow configuration although none of its stores shows one:
// it has no stores, or too many of either set are empty or destroyed. Nothing refills a retired store, and a forced change asks neither set.
func (o Options) mayHaveUnknownStores(r reports, configuration *Configuration) bool {
	hasLostLogs := func(stores []string) bool {
		return !r.hasFilledQuorum(stores) && len(o.listSilentStores(r, stores)) == 0
	}
	return configuration != nil && (hasLostLogs(configuration.Stores) || len(configuration.OldStores) > 0 && hasLostLogs(configuration.OldStores))
}

// checkPossibleStores requires an answer from every possible store if the group may have stores that winner does not name.
func (o Options) checkPossibleStores(r reports, winner reportedLog) error {
	for _, configuration := range r.listStoreConfigurations(winner) {
		if err := o.checkSuccessors(r, configuration); err != nil {
			return err
		}
	}
	return nil
}

// checkSuccessors is checkPossibleStores for one configuration.
// If it names no store and a majority of voters has run since the group was seeded, only the stores that announce an earlier
// history must answer, and after an accepted loss none.
func (o Options) checkSuccessors(r reports, configuration *Configuration) error {
	voters := configuration.Voters
	newVoters := filterAddresses(voters, func(address string) bool { return r.replicas[address].GetIsNew() })
	isNewGroup := len(configuration.Stores) == 0 && len(newVoters) > len(voters)/2
	if !o.mayHaveUnknownStores(r, configuration) || o.TrustsDisk || o.IsStoreless || isNewGroup && configuration.LossBallot != 0 {
		return nil
	}
	if silent := o.listSilentStores(r, o.FilledStores); len(silent) > 0 {
		return fmt.Errorf("the log stores %v have announced a log of the group, but did not answer", silent)
	} else if isNewGroup {
		return nil
	}
	cause := "the log names no log store"
	if stores := ListStores(configuration); len(stores) > 0 {
		cause = fmt.Sprintf("too few of the log stores %v have a log", stores)
	}
	possible := listDistinct(o.PossibleStores, o.RestoreStores)
	if len(possible) == 0 {
		return fmt.Errorf("%s, and no gateway or log store that may have a later log is known yet; start a gateway if none runs", cause)
	}
	if silent := o.listSilentStores(r, possible); len(silent) > 0 {
		return fmt.Errorf("%s, and %v, which may have a later log, did not answer", cause, silent)
	}
	if len(configuration.Stores) == 0 && !o.MayLackStores && !o.IsConfirmedCurrent {
		return fmt.Errorf("%s, so it may be from before the group's first one; %s", cause, refillAdvice)
	}
	return nil
}
