package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

var (
	errDeferred   = errors.New("other voters are starting or running the group")
	errSuperseded = errors.New("another cold start has a higher ballot")
	errRestarted  = errors.New("a voter has restarted since the possible log stores answered")
)

// Options are what a replica knows when it begins an Attempt.
type Options struct {
	GroupID uint32
	Address string
	Own     *Answer
	// Contacts are asked in addition to the members that the answers name.
	Contacts []string
	// BallotSuffix is random, and below TrustedSuffix.
	BallotSuffix uint16
	// MayPreempt is true once the replica has waited, for a random time, for another voter to start the group.
	MayPreempt bool
	// FailedCandidates are the voters that cold starts have asked to campaign since the replica last had a leader.
	// Any list is safe: it only makes the attempt discard answers, as the network could.
	FailedCandidates []string

	// PossibleStores could be stores of the group that an old log does not name. IsStoreless is true if it never gets any.
	PossibleStores []string
	IsStoreless    bool
	// FilledStores have announced a log of the group. They lead an old disk past retired stores that are gone.
	FilledStores []string
	// MayLackStores is true if something outside a log without stores would show that the group has had one since.
	MayLackStores bool
	// Destroyed stores count without a log, and voters on their hosts are needed only for a majority.
	Destroyed []string
	// IsConfirmedCurrent is an operator's statement that the voters' disks are current. Empty stores then count.
	IsConfirmedCurrent bool
	// TrustsDisk reduces the quorums of a cold start to that of the voters.
	TrustsDisk bool
	// RestoreStores, if not empty, makes this a cold start from these stores alone, after which the replica is the only voter.
	RestoreStores []string
}

func (o Options) isRestore() bool { return len(o.RestoreStores) > 0 }

// Call is work that an Attempt needs. Exactly one of the pointers is set.
type Call struct {
	// Address is that of a host, possibly the attempt's own, for StateQuery, and otherwise that of a store.
	Address    string
	StateQuery *consensuspb.StateQueryRequest
	Report     *logstorepb.ReportRequest
	Fence      *logstorepb.FenceRequest
	Install    *Install
}

// Install gives the attempt's own replica the winning log, and syncs it. It fails once the replica has another incarnation.
type Install struct {
	Incarnation uint64
	// Source describes the log of the store at the call's address. It is nil if the replica's own log won.
	Source *logstorepb.State
	// Restored, if not nil, is appended to that log, in a term that equals the replica's ballot.
	Restored *Configuration
}

// Reply is the result of a Call.
type Reply struct {
	Call Call
	Err  error
	// Answer is the response to StateQuery.
	Answer *Answer
	// Store is the state after Report, or after a Fence that was accepted. It is empty, not nil, for an unknown group.
	Store *logstorepb.State
}

// Attempt is one state query and, if that is insufficient, one cold start. A cold start changes nothing until the state query shows
// that it can succeed. It then fences voters, fences stores, installs the winning log and announces its decision.
//
// The caller makes the calls that Start and HandleReply return, in any order, and gives each one a reply until IsDone.
type Attempt struct {
	options      Options
	pendingCount int
	// finishRound runs when every call of the round has its reply. It is nil once the attempt is done.
	finishRound func() []Call

	askedReplicas, askedStores []string
	fenceTerm                  uint64
	queried                    reports

	ballot uint64
	fenced reports
	winner reportedLog
	// isFencingStores is set during that round.
	isFencingStores bool

	// StateQuery is set once IsDone. If it is insufficient, Err says why no cold start succeeded.
	StateQuery StateQuery
	Err        error
}

// Start begins an attempt and returns its first calls.
func Start(options Options) (*Attempt, []Call) {
	a := &Attempt{options: options, fenced: newReports()}
	return a, a.advance(a.beginStateQuery(0))
}

// IsDone reports whether the attempt has ended. Calls may still be outstanding; their replies are not needed.
func (a *Attempt) IsDone() bool { return a.finishRound == nil }

// IsColdStarting reports whether the attempt has selected a ballot.
func (a *Attempt) IsColdStarting() bool { return a.ballot != 0 }

// HasFencedQuorum reports whether the cold start continues even if its outstanding fences of stores fail.
func (a *Attempt) HasFencedQuorum() bool {
	if !a.isFencingStores || a.options.isRestore() || a.options.TrustsDisk {
		return false
	}
	winner := a.options.selectWinner(a.fenced)
	return !winner.last.IsBefore(a.winner.last) && a.options.checkWinner(a.fenced, winner) == nil
}

// HandleReply returns the calls that follow from reply.
func (a *Attempt) HandleReply(reply Reply) []Call {
	a.pendingCount--
	round := a.queried
	if a.IsColdStarting() {
		round = a.fenced
	}
	switch {
	case reply.Call.Install != nil:
		a.Err = reply.Err
	case reply.Err != nil:
	case reply.Store != nil:
		round.stores[reply.Call.Address] = reply.Store
	case reply.Answer != nil && reply.Answer.IsFenced == a.IsColdStarting():
		round.replicas[reply.Call.Address] = reply.Answer
	}
	if a.IsColdStarting() {
		return a.advance(nil)
	}
	return a.advance(a.continueStateQuery())
}

// advance finishes rounds until one has outstanding calls.
func (a *Attempt) advance(calls []Call) []Call {
	for a.pendingCount += len(calls); a.pendingCount == 0 && !a.IsDone(); a.pendingCount += len(calls) {
		finishRound := a.finishRound
		a.finishRound = nil
		calls = finishRound()
	}
	return calls
}

func (a *Attempt) makeStateQueryCalls(addresses []string, request *consensuspb.StateQueryRequest) (calls []Call) {
	request.GroupId, request.Asker = a.options.GroupID, a.options.Address
	for _, address := range addresses {
		calls = append(calls, Call{Address: address, StateQuery: request})
	}
	return calls
}

func (a *Attempt) beginStateQuery(fenceTerm uint64) []Call {
	a.fenceTerm, a.queried, a.finishRound = fenceTerm, newReports(), a.finishStateQuery
	a.askedReplicas, a.askedStores = []string{a.options.Address}, nil
	a.queried.replicas[a.options.Address] = a.options.Own
	return a.continueStateQuery()
}

// continueStateQuery ends the attempt as soon as the state query is settled. Until then it asks every member that an answer names.
func (a *Attempt) continueStateQuery() []Call {
	o := a.options
	var replicas []string
	log := o.selectWinner(a.queried)
	winner := log.configuration
	if !o.isRestore() {
		a.StateQuery = evaluateStateQuery(o.Address, a.queried.replicas)
		if a.StateQuery.IsSufficient && (o.Own.Recovered || a.StateQuery.fenceTerm == 0 || GetBallot(a.fenceTerm) == GetBallot(a.StateQuery.Term)) {
			a.finishRound = nil
			return nil
		}
		replicas = slices.Concat(o.Contacts, a.StateQuery.Applied.GetVoters(), a.StateQuery.Applied.GetLearners(), winner.GetVoters())
		for _, membership := range a.StateQuery.Pending {
			replicas = append(replicas, membership.Voters...)
		}
	}
	known := cmp.Or(winner, a.StateQuery.Applied)
	stores := ListStores(known, o.RestoreStores...)
	stores = append(stores, a.queried.listSuccessors(slices.Concat(stores, a.askedStores))...)
	if o.mayHaveUnknownStores(a.queried, known) {
		stores = slices.Concat(stores, o.PossibleStores, o.FilledStores)
	} else if a.pendingCount == 0 && len(a.askedStores) > 0 && !a.queried.hasFilledQuorum(known.GetStores()) {
		stores = append(stores, o.FilledStores...)
	}
	// The stores of known usually have its entry, so these are asked last.
	if a.pendingCount == 0 && len(a.askedStores) > 0 {
		for _, previous := range a.queried.listStoreConfigurations(log)[1:] {
			stores = slices.Concat(stores, ListStores(previous), o.PossibleStores, o.FilledStores)
		}
	}
	calls := a.makeStateQueryCalls(addMissing(&a.askedReplicas, replicas), &consensuspb.StateQueryRequest{FenceTerm: a.fenceTerm})
	for _, address := range addMissing(&a.askedStores, stores) {
		calls = append(calls, Call{Address: address, Report: &logstorepb.ReportRequest{GroupIds: []uint32{o.GroupID}}})
	}
	return calls
}

// addMissing appends the addresses that list lacks, and returns them.
func addMissing(list *[]string, addresses []string) []string {
	count := len(*list)
	*list = listDistinct(*list, addresses)
	return (*list)[count:]
}

func (a *Attempt) finishStateQuery() []Call {
	o := a.options
	if a.StateQuery.IsSufficient && a.fenceTerm == 0 {
		return a.beginStateQuery(a.StateQuery.fenceTerm)
	}
	a.StateQuery.IsSufficient = false
	reservationErr := a.dropReservedStores()
	a.winner = o.selectWinner(a.queried)
	if a.Err = a.queried.checkRelocations(a.winner); a.Err != nil {
		return nil
	}
	a.options.TrustsDisk = false
	if o.TrustsDisk && (a.options.checkWinner(a.queried, a.winner) != nil || a.options.checkPossibleStores(a.queried, a.winner) != nil) {
		a.options.TrustsDisk, o.BallotSuffix = true, o.BallotSuffix|TrustedSuffix
	}
	if err := o.checkWinner(a.queried, a.winner); err != nil {
		a.Err = cmp.Or(reservationErr, err)
		return nil
	}
	if a.Err = o.checkPossibleStores(a.queried, a.winner); a.Err != nil {
		return nil
	}
	if !o.isRestore() && a.mustDefer() {
		a.Err = errDeferred
		return nil
	}
	a.dropFailedCandidates()
	highestTerm := max(a.StateQuery.Term, o.Own.Term)
	for _, state := range a.queried.stores {
		highestTerm = max(highestTerm, state.Ballot)
	}
	a.ballot, a.finishRound = MakeBallotAbove(highestTerm, o.BallotSuffix), a.fenceStores
	// A voter that was silent would only delay this round.
	needed := slices.Concat([]string{o.Address, a.winner.address}, a.winner.configuration.Voters, a.queried.listPreviousVoters(a.winner))
	voters := filterAddresses(slices.Sorted(maps.Keys(a.queried.replicas)), func(address string) bool { return slices.Contains(needed, address) })
	return a.makeStateQueryCalls(voters, &consensuspb.StateQueryRequest{Ballot: a.ballot})
}

// dropReservedStores forgets the stores that an unfinished restore has reserved for another voter, and describes one of them.
func (a *Attempt) dropReservedStores() (err error) {
	lastTerm := a.options.selectWinner(a.queried).last.Term
	for _, address := range slices.Sorted(maps.Keys(a.queried.stores)) {
		if state := a.queried.stores[address]; state.RestoreBallot > lastTerm && state.RestoreVoter != a.options.Address && !a.options.isRestore() {
			delete(a.queried.stores, address)
			err = fmt.Errorf("the log store %s is reserved for a restore to %s that has not finished; repeat holdfast restore", address, state.RestoreVoter)
		}
	}
	return err
}

// dropFailedCandidates treats the failed candidates whose logs would win as silent, if the other answers suffice for a cold start.
// A voter that answers calls but cannot send Raft messages would otherwise win each one, and leave the others below the floor.
func (a *Attempt) dropFailedCandidates() {
	o, winner := a.options, a.winner
	remaining := reports{maps.Clone(a.queried.replicas), a.queried.stores}
	for !winner.isStore && winner.address != o.Address && slices.Contains(o.FailedCandidates, winner.address) {
		delete(remaining.replicas, winner.address)
		winner = o.selectWinner(remaining)
	}
	// Without the stores' quorum, or against the evidence of a dropped answer, the longer log may have the only copy of an acknowledged entry.
	if !o.TrustsDisk && o.checkWinner(remaining, winner) == nil && o.checkPossibleStores(remaining, winner) == nil && checkHistories(a.queried, winner) == nil {
		a.queried, a.winner = remaining, winner
	}
}

// mustDefer keeps cold starts from interrupting each other, or a group that works. It matters only for availability.
func (a *Attempt) mustDefer() bool {
	if a.options.Own.IsQueried && !a.options.MayPreempt {
		return true
	}
	// A replica that is no voter starts only to lift a running group to the ballot of an abandoned cold start, which it has synced.
	isEarlier, isOutranked := true, false
	for _, address := range a.winner.configuration.Voters {
		answer := a.queried.replicas[address]
		if isEarlier = isEarlier && address != a.options.Address; answer == nil || address == a.options.Address {
			continue
		}
		isRunning := answer.IsQueried && answer.Term >= GetBallot(a.StateQuery.Term)
		isOutranked = isOutranked || answer.IsQueried && answer.Term < GetBallot(a.options.Own.Term)
		isLikelyToStart := isRunning || isEarlier && !answer.IsQueried && answer.LastEntry.GetIndex() > 0
		if answer.IsColdStarting || isRunning && answer.HasActiveLeader || isLikelyToStart && !a.options.MayPreempt {
			return true
		}
	}
	isVoter := !isEarlier
	// A learner's fence also creates the replicas of voters that have all lost theirs, which then start from the stores.
	hasReplica := func(address string) bool {
		return a.queried.replicas[address] == nil || a.queried.replicas[address].Term != 0
	}
	areVotersEmpty := a.winner.isStore && !slices.ContainsFunc(a.winner.configuration.Voters, hasReplica)
	return !isVoter && (!isOutranked && !areVotersEmpty || !a.options.MayPreempt || !isMember(a.winner.configuration, a.options.Address))
}

func (a *Attempt) fenceStores() (calls []Call) {
	o := a.options
	if a.fenced.replicas[o.Address] == nil {
		a.Err = errSuperseded
		return nil
	}
	// The voters' logs may have grown since the state query.
	known := reports{a.fenced.replicas, a.queried.stores}
	a.winner = o.selectWinner(known)
	if a.Err = o.checkWinner(known, a.winner); a.Err != nil {
		return nil
	}
	needed := []string{a.winner.address}
	for _, configuration := range known.listStoreConfigurations(a.winner) {
		// The possible stores answered before the fence, so only the voters' logs can show that the group has chosen one since.
		if o.mayHaveUnknownStores(known, configuration) && a.hasVoterRestarted() {
			a.Err = errRestarted
			return nil
		}
		needed = ListStores(configuration, needed...)
	}
	// A store that has excused the previous ones must do so again after the fence, even if a later entry has retired it.
	for _, replacement := range a.winner.listStoreReplacements() {
		needed = ListStores(replacement.next, needed...)
	}
	for _, address := range slices.Sorted(maps.Keys(a.queried.stores)) {
		if slices.Contains(needed, address) {
			state := a.queried.stores[address]
			request := &logstorepb.FenceRequest{GroupId: o.GroupID, Ballot: a.ballot, Voter: o.Address, IsRestore: o.isRestore(), ObservedBallot: state.Ballot}
			if !o.isRestore() { // A store that is still reserved has only missed the end of its restore.
				request.Voter = cmp.Or(state.RestoreVoter, o.Address)
			}
			calls = append(calls, Call{Address: address, Fence: request})
		}
	}
	a.finishRound, a.isFencingStores = a.installWinner, true
	return calls
}

// hasVoterRestarted reports whether a fenced voter may have lost entries since the state query.
func (a *Attempt) hasVoterRestarted() bool {
	for address, answer := range a.fenced.replicas {
		if answer.InstanceId != a.queried.replicas[address].GetInstanceId() {
			return true
		}
	}
	return false
}

func (a *Attempt) installWinner() []Call {
	o, expected := a.options, a.winner
	a.winner, a.isFencingStores = o.selectWinner(a.fenced), false
	if a.Err = o.checkWinner(a.fenced, a.winner); a.Err != nil {
		return nil
	}
	// A lower log may name no store, and would then pass the check.
	if a.winner.last.IsBefore(expected.last) {
		a.Err = errSuperseded
		return nil
	}
	if a.winner.isStore && !o.isRestore() && !slices.Contains(a.winner.configuration.Voters, o.Address) {
		a.Err = errDeferred
		return nil
	}
	a.finishRound = a.announceDecision
	install := &Install{Incarnation: a.fenced.replicas[o.Address].Incarnation}
	if a.winner.isStore {
		install.Source = a.fenced.stores[a.winner.address]
	}
	if last := a.winner.configuration; o.isRestore() {
		a.winner.last = EntryID{a.ballot, a.winner.last.Index + 1}
		install.Restored = &Configuration{
			Index: a.winner.last.Index, Voters: []string{o.Address}, IsForced: true,
			Stores: last.Stores, OldStores: last.OldStores, LossBallot: last.LossBallot, IsTrial: last.IsTrial,
		}
	} else if !a.winner.isStore {
		return nil
	}
	return []Call{{Address: a.winner.address, Install: install}}
}

func (a *Attempt) announceDecision() []Call {
	if a.Err != nil {
		return nil
	}
	decision, voters := &consensuspb.Decision{Floor: a.winner.last.Encode()}, slices.Sorted(maps.Keys(a.fenced.replicas))
	if decision.Candidate = a.winner.address; a.winner.isStore {
		decision.Candidate = a.options.Address
	}
	for _, address := range voters {
		decision.Incarnations = append(decision.Incarnations, a.fenced.replicas[address].Incarnation)
	}
	a.finishRound = func() []Call { return nil }
	return a.makeStateQueryCalls(voters, &consensuspb.StateQueryRequest{Decision: decision})
}
