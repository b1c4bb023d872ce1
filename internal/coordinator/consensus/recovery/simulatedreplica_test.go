package recovery

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

var errCallFailed = errors.New("the call failed")

type chainEntry struct {
	*logstorepb.Entry
	position *logstorepb.Position
	// configuration is the last one up to this entry.
	configuration *Configuration
}

// chain is a whole history from index 1, so that a prefix can stand for a snapshot. It is never modified.
type chain []*chainEntry

func (c chain) getLastIndex() uint64 { return uint64(len(c)) }

func (c chain) getPosition(index uint64) *logstorepb.Position {
	if index == 0 {
		return &logstorepb.Position{}
	}
	return c[index-1].position
}

func (c chain) getLast() EntryID { return GetEntryID(c.getPosition(c.getLastIndex())) }

func (c chain) getConfiguration(index uint64) *Configuration {
	if index == 0 {
		return nil
	}
	return c[index-1].configuration
}

func (c chain) getLastConfiguration() *Configuration { return c.getConfiguration(c.getLastIndex()) }

// appendEntry replaces the chain from entry's index onward.
func (c chain) appendEntry(entry *logstorepb.Entry) chain {
	c = slices.Clip(c[:entry.Index-1])
	position := logstore.ComputePosition(c.getPosition(entry.Index-1), entry)
	if entry.Configuration != nil {
		return append(c, &chainEntry{entry, position, entry.Configuration})
	}
	return append(c, &chainEntry{entry, position, c.getLastConfiguration()})
}

// replicaDisk is what a host has synced.
type replicaDisk struct {
	log                          chain
	compactedIndex, appliedIndex uint64
	term, vote                   uint64
	tombstone                    *Configuration
}

// simulatedReplica connects this package to the Raft library as package consensus does, with writes that take no time.
type simulatedReplica struct {
	world   *world
	address string
	replicaDisk
	oldDisks     []replicaDisk
	restartCount uint64

	// node is nil while the host has no replica.
	node                      *raft.RawNode
	member                    Member
	commitIndex, durableIndex uint64
	isNew, hasHeardLeader     bool
	contacts                  []string
	// heard has the replicas that sent a message since the last timeout, and incarnations their latest incarnations.
	heard        []string
	incarnations map[string]uint64
	attempt      *Attempt
	// failureCount counts the attempts of this incarnation.
	failureCount int
	// failedCandidates has the candidates of the cold starts since the replica last had a leader.
	failedCandidates []string
	leader           *simulatedLeader
}

type envelope struct {
	sender                    *simulatedReplica
	incarnation, durableIndex uint64
	membershipIndex           uint64
	snapshot                  chain
	message                   *raftpb.Message
}

func getRaftID(address string) uint64 { return uint64(address[1]-'0') + 1 }

func makeConfState(configuration *Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, address := range configuration.GetVoters() {
		state.Voters = append(state.Voters, getRaftID(address))
	}
	for _, address := range configuration.GetLearners() {
		state.Learners = append(state.Learners, getRaftID(address))
	}
	return state
}

func (r *simulatedReplica) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commitIndex)}, makeConfState(r.log.getConfiguration(r.commitIndex)), nil
}

func (r *simulatedReplica) FirstIndex() (uint64, error) { return r.compactedIndex + 1, nil }
func (r *simulatedReplica) LastIndex() (uint64, error)  { return r.log.getLastIndex(), nil }

func (r *simulatedReplica) Term(index uint64) (uint64, error) {
	if index < r.compactedIndex {
		return 0, raft.ErrCompacted
	} else if index > r.log.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return r.log.getPosition(index).Term, nil
}

// Entries returns a random prefix, so that logs are often partly replicated.
func (r *simulatedReplica) Entries(low, high, _ uint64) (entries []*raftpb.Entry, err error) {
	if low <= r.compactedIndex {
		return nil, raft.ErrCompacted
	}
	for _, entry := range r.log[low-1 : min(high-1, low+r.world.random.Uint64N(8))] {
		entries = append(entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data})
	}
	return entries, nil
}

func (r *simulatedReplica) Snapshot() (*raftpb.Snapshot, error) {
	position := r.log.getPosition(r.appliedIndex)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &position.Term, Index: &position.Index, ConfState: makeConfState(r.log.getConfiguration(r.appliedIndex))}}, nil
}

func (r *simulatedReplica) listPending() (pending []*Configuration) {
	for _, entry := range r.log[r.appliedIndex:] {
		if entry.Configuration != nil {
			pending = append(pending, entry.Configuration)
		}
	}
	return pending
}

// restart loses everything but disk. An empty replica is deleted, with the ballot that it had synced.
func (r *simulatedReplica) restart(disk replicaDisk) {
	*r = simulatedReplica{world: r.world, address: r.address, oldDisks: r.oldDisks, restartCount: r.restartCount + 1, replicaDisk: disk, incarnations: map[string]uint64{}}
	if len(r.log) > 0 {
		r.leaveRaft(0)
	} else {
		r.term, r.vote = 0, 0
	}
}

func (r *simulatedReplica) leaveRaft(ballot uint64) {
	if ballot > r.term {
		r.term, r.vote = ballot, 0
	}
	r.member, r.durableIndex, r.failureCount = Member{Ballot: GetBallot(r.term), Incarnation: r.world.random.Uint64()}, 0, 0
	r.startNode(ComputeInitialCommit(r.appliedIndex, r.listPending()))
}

var silentLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (r *simulatedReplica) startNode(commitIndex uint64) {
	r.commitIndex, r.leader, r.hasHeardLeader = commitIndex, nil, false
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: getRaftID(r.address), ElectionTick: 1 << 20, HeartbeatTick: 1, Storage: r, Applied: commitIndex, MaxSizePerMsg: 1 << 20,
		MaxInflightMsgs: 16, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: silentLogger,
	})
	if err != nil {
		panic(err)
	}
}

func (r *simulatedReplica) describeState() *Answer {
	answer := &Answer{}
	if r.node != nil {
		answer = &Answer{
			Recovered: r.member.IsComplete, IsLeader: r.leader != nil, Term: r.term, CampaignTerm: r.member.CampaignTerm,
			LastEntry: r.log.getPosition(r.log.getLastIndex()), AppliedEntry: r.log.getPosition(r.appliedIndex),
			Membership: r.log.getConfiguration(r.appliedIndex), PendingMemberships: r.listPending(),
			Incarnation: r.member.Incarnation, IsQueried: r.member.IsQueried, HasActiveLeader: r.leader != nil || r.hasHeardLeader,
			IsColdStarting: r.attempt != nil && r.attempt.IsColdStarting(), IsNew: r.isNew,
		}
	}
	if answer.InstanceId = r.restartCount; len(r.log) == 0 {
		answer.Membership = r.tombstone
	}
	return answer
}

// processReady handles Raft's output. snapshot is the state that came with the latest message.
func (r *simulatedReplica) processReady(snapshot chain) {
	for r.node.HasReady() {
		ready := r.node.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			r.term, r.vote = ready.GetTerm(), ready.GetVote()
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.log, r.compactedIndex, r.appliedIndex, r.commitIndex = snapshot, snapshot.getLastIndex(), snapshot.getLastIndex(), snapshot.getLastIndex()
		}
		for _, entry := range ready.Entries {
			r.log = r.log.appendEntry(convertEntry(entry))
		}
		if status := r.node.BasicStatus(); status.RaftState != raft.StateLeader {
			r.leader = nil
		} else if r.leader == nil || r.leader.term != r.term {
			r.leader, r.failedCandidates = newSimulatedLeader(r), nil
		}
		for _, state := range ready.ReadStates {
			if r.leader != nil && r.leader.read != nil && slices.Equal(r.leader.read.context, state.RequestCtx) {
				r.leader.read.index = state.Index
			}
		}
		for _, message := range ready.Messages {
			r.sendMessage(message)
		}
		for _, entry := range ready.CommittedEntries {
			r.commitIndex = entry.GetIndex()
			for _, change := range ListRaftChanges(r.log.getConfiguration(r.commitIndex-1), r.log.getConfiguration(r.commitIndex)) {
				r.applyConfChange(change.Type, getRaftID(change.Address))
			}
		}
		r.node.Advance(ready)
	}
	r.member.CompleteIfCaughtUp(r.log.getLast())
}

func (r *simulatedReplica) applyConfChange(changeType raftpb.ConfChangeType, id uint64) {
	r.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &id})
}

func convertEntry(entry *raftpb.Entry) *logstorepb.Entry {
	converted := &logstorepb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: uint32(entry.GetType()), Data: entry.Data}
	if entry.GetType() == raftpb.EntryConfChange {
		change := &raftpb.ConfChange{}
		converted.Configuration = &Configuration{}
		if err := errors.Join(proto.Unmarshal(entry.Data, change), proto.Unmarshal(change.Context, converted.Configuration)); err != nil {
			panic(err)
		}
		converted.Configuration.Index = converted.Index
	}
	return converted
}

func encodeConfiguration(configuration *Configuration) []byte {
	context, _ := proto.Marshal(configuration)
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	return data
}

func (r *simulatedReplica) propose(configuration *Configuration) {
	entry := &raftpb.Entry{Data: binary.AppendUvarint(nil, r.world.random.Uint64())}
	if configuration != nil {
		r.world.trace("%s proposes %v", r.address, configuration)
		entry = &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: encodeConfiguration(configuration)}
	}
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(getRaftID(r.address)), Entries: []*raftpb.Entry{entry}}, nil)
}

func (r *simulatedReplica) stepMessage(message *raftpb.Message, snapshot chain) {
	_ = r.node.Step(message) // Raft returns an error only for a message that it ignores.
	r.processReady(snapshot)
}

func (r *simulatedReplica) sendMessage(message *raftpb.Message) {
	if message.GetTo() > uint64(len(r.world.replicas)) || !r.member.RecordOutbound(message) {
		return
	}
	sent := envelope{r, r.member.Incarnation, r.durableIndex, r.log.getConfiguration(r.appliedIndex).GetIndex(), nil, message}
	if message.GetType() == raftpb.MsgSnap {
		sent.snapshot = r.log[:message.Snapshot.Metadata.GetIndex()]
	}
	receiver := r.world.replicas[message.GetTo()-1]
	r.world.send(r.address, receiver.address, func() { receiver.handleMessage(sent) }, nil)
}

func (r *simulatedReplica) handleMessage(received envelope) {
	message, sender := received.message, received.sender.address
	isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
	if r.node == nil {
		if !isFromLeader && message.GetType() != raftpb.MsgPreVote || received.membershipIndex <= r.tombstone.GetIndex() {
			return
		}
		r.leaveRaft(0)
	}
	if previous := r.incarnations[sender]; previous != 0 && previous != received.incarnation && r.leader != nil {
		r.resetProgress(sender)
	}
	r.incarnations[sender] = received.incarnation
	if !slices.Contains(r.heard, sender) {
		r.heard, r.contacts = append(r.heard, sender), listDistinct(r.contacts, []string{sender})
	}
	ballot := GetBallot(message.GetTerm())
	if ballot > r.member.Ballot {
		r.leaveRaft(ballot)
	} else if r.member.AllowsInbound(message) {
		if ballot == r.member.Ballot {
			r.durableIndex = max(r.durableIndex, received.durableIndex)
		}
		r.member.CorrectInbound(message, r.log.getLast())
		if isFromLeader && message.GetTerm() >= r.term {
			r.hasHeardLeader, r.failedCandidates = true, nil
		}
		r.stepMessage(message, received.snapshot)
	}
}

func (r *simulatedReplica) resetProgress(address string) {
	const placeholderID = 100
	if id, configuration := getRaftID(address), r.log.getConfiguration(r.commitIndex); slices.Contains(configuration.Voters, address) {
		r.applyConfChange(raftpb.ConfChangeAddNode, placeholderID)
		r.applyConfChange(raftpb.ConfChangeRemoveNode, id)
		r.applyConfChange(raftpb.ConfChangeAddNode, id)
		r.applyConfChange(raftpb.ConfChangeRemoveNode, placeholderID)
	} else if isMember(configuration, address) {
		r.applyConfChange(raftpb.ConfChangeRemoveNode, id)
		r.applyConfChange(raftpb.ConfChangeAddLearnerNode, id)
	}
}

// handleTimeout makes a leader without a quorum step down, and a follower without a leader campaign.
func (r *simulatedReplica) handleTimeout() {
	voters := r.log.getConfiguration(r.commitIndex).GetVoters()
	if r.leader != nil {
		if len(filterAddresses(voters, func(address string) bool { return address == r.address || slices.Contains(r.heard, address) })) <= len(voters)/2 ||
			r.node.BasicStatus().LeadTransferee != raft.None {
			r.startNode(r.commitIndex)
		}
	} else if r.member.IsComplete && !r.hasHeardLeader {
		_ = r.node.Campaign() // fails only for a replica that may not campaign
		r.processReady(nil)
	}
	r.heard, r.hasHeardLeader = nil, false
}

// applyEntries applies a random number of the entries that are committed and durable.
func (r *simulatedReplica) applyEntries() {
	if r.leader != nil {
		r.leader.advanceGate()
	}
	for r.appliedIndex < min(r.commitIndex, r.durableIndex) && r.world.random.IntN(8) > 0 {
		r.appliedIndex++
		r.world.recordApply(r, r.log[:r.appliedIndex])
	}
	if applied := r.log.getConfiguration(r.appliedIndex); !isMember(applied, r.address) && r.member.IsQueried {
		r.deleteIfRemoved(applied, nil)
	}
}

func (r *simulatedReplica) deleteIfRemoved(applied *Configuration, pending []*Configuration) {
	if IsRemoved(r.address, r.describeState(), applied, pending) {
		r.world.trace("%s is removed by %v", r.address, applied)
		r.restart(replicaDisk{tombstone: applied})
	}
}

func (r *simulatedReplica) answerStateQuery(request *consensuspb.StateQueryRequest) *Answer {
	isFenced := request.Ballot > r.term
	switch {
	case isFenced:
		r.leaveRaft(request.Ballot)
		r.contacts = listDistinct(r.contacts, []string{request.Asker})
	case r.node == nil:
	case request.Decision == nil:
		r.advanceTerm(request.FenceTerm)
	case r.member.AcceptDecision(request.Decision):
		r.failedCandidates = listDistinct(r.failedCandidates, []string{request.Decision.Candidate})
		if r.log.getLast() == GetEntryID(request.Decision.Floor) {
			r.startNode(max(r.commitIndex, ComputeWinnerCommit(r.address, r.log.getLastIndex(), r.listPending())))
			r.processReady(nil)
		}
	}
	answer := r.describeState()
	answer.IsFenced = isFenced
	return answer
}

func (r *simulatedReplica) advanceTerm(term uint64) {
	if term > r.term && GetBallot(term) == r.member.Ballot {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}, nil)
	}
}

func (r *simulatedReplica) startAttempt(restoreStores []string) {
	w := r.world
	options := Options{
		Address: r.address, Own: r.describeState(), Contacts: r.contacts, BallotSuffix: w.drawSuffix(), MayPreempt: r.failureCount > w.random.IntN(4),
		PossibleStores: w.storeAddresses, Destroyed: w.destroyed, RestoreStores: restoreStores,
		IsConfirmedCurrent: w.isInjecting || w.hasEmptiedStore || len(w.history.getLastConfiguration().Stores) == 0,
	}
	if w.blocksEgress {
		if options.FailedCandidates = r.failedCandidates; w.drawFault(2) {
			options.FailedCandidates = w.drawSubset(w.replicaAddresses)
		}
	}
	if w.losesHosts {
		options.FilledStores = filterAddresses(w.storeAddresses, func(address string) bool { return !w.hasLostLog(address) })
	}
	if w.hidesStores {
		options.IsConfirmedCurrent = r.failureCount > 4 && (len(w.faultyReplicas) == 0 || !w.isInjecting && w.hasEmptiedStore)
	}
	// An operator who confirms that a store is destroyed has started the others.
	if w.hidesStores && len(w.destroyed) == 0 {
		isReachable := func(address string) bool { return w.sides[r.address]+w.sides[address] != 3 }
		options.PossibleStores, options.FilledStores = filterAddresses(options.PossibleStores, isReachable), filterAddresses(options.FilledStores, isReachable)
	}
	options.Own.Recovered = options.Own.Recovered && restoreStores == nil
	attempt, calls := Start(options)
	r.attempt = attempt
	r.makeCalls(attempt, calls)
}

func (r *simulatedReplica) makeCalls(attempt *Attempt, calls []Call) {
	if attempt.IsDone() {
		r.finishAttempt(attempt)
		return
	}
	for _, call := range calls {
		address, reply := call.Address, Reply{Call: call}
		if call.Install != nil {
			address = r.address
		}
		r.world.call(r.address, address, func() { r.serveCall(&reply) }, func(err error) {
			if r.attempt != attempt {
				return
			}
			received := reply
			if err != nil {
				received = Reply{Call: call, Err: err}
			}
			r.makeCalls(attempt, attempt.HandleReply(received))
		})
	}
}

func (r *simulatedReplica) serveCall(reply *Reply) {
	switch call, w := reply.Call, r.world; {
	case call.StateQuery != nil:
		reply.Answer = w.getReplica(call.Address).answerStateQuery(call.StateQuery)
	case call.Report != nil:
		reply.Store = cmp.Or(w.stores[call.Address].GetState(), &logstorepb.State{})
	case call.Fence != nil:
		store := w.stores[call.Address]
		if result := store.ApplyDecision(logstore.DecideFence(store.GetState(), call.Fence)); result.Outcome == logstore.Accepted {
			reply.Store = result.State
		}
	case !r.installLog(call.Address, call.Install):
		reply.Err = errCallFailed
	}
}

// installLog reports whether it finished. It stops early at random, as a crash of either side would make it.
func (r *simulatedReplica) installLog(address string, install *Install) bool {
	if r.member.Incarnation != install.Incarnation {
		return false
	}
	defer func() { r.startNode(ComputeInitialCommit(r.appliedIndex, r.listPending())) }()
	if source := install.Source; source != nil {
		stored := r.world.chains[string(r.world.stores[address].GetState().GetLast().GetHash())]
		if stored.getLastIndex() < source.Last.Index || !proto.Equal(stored.getPosition(source.Last.Index), source.Last) {
			return false
		}
		hasEntry := func(index uint64) bool {
			return index <= r.log.getLastIndex() && r.log[index-1].Term == stored[index-1].Term
		}
		if !hasEntry(source.Snapshots[0].Position.Index) {
			index := source.Snapshots[len(source.Snapshots)-1].Position.Index
			r.log, r.compactedIndex, r.appliedIndex = stored[:index], index, index
			r.world.counts["snapshots from stores"]++
		}
		for _, entry := range stored[r.appliedIndex:source.Last.Index] {
			if r.world.drawFault(50) {
				return false
			} else if !hasEntry(entry.Index) {
				r.log = r.log.appendEntry(entry.Entry)
			}
		}
		r.world.counts["logs from stores"]++
	}
	if restored := install.Restored; restored != nil {
		r.log = r.log.appendEntry(&logstorepb.Entry{
			Term: r.member.Ballot, Index: restored.Index, Type: uint32(raftpb.EntryConfChange), Data: encodeConfiguration(restored), Configuration: restored,
		})
	}
	return true
}

func (r *simulatedReplica) finishAttempt(attempt *Attempt) {
	stateQuery := attempt.StateQuery
	r.attempt = nil
	r.failureCount++
	r.world.trace("%s finishes an attempt: sufficient %t, ballot %x, winner %s, error %v", r.address, stateQuery.IsSufficient, attempt.ballot, attempt.winner.address, attempt.Err)
	if attempt.Err != nil && strings.Contains(attempt.Err.Error(), refillAdvice) {
		r.world.counts["waits for a confirmation"]++
	}
	if attempt.IsColdStarting() && attempt.Err == nil {
		r.world.counts["cold starts"]++
		r.world.interruptAtRandom()
	}
	r.deleteIfRemoved(stateQuery.Applied, stateQuery.Pending)
	if !stateQuery.IsSufficient || attempt.options.Own.Incarnation != r.member.Incarnation || r.member.IsComplete {
		return
	}
	if ballot := GetBallot(stateQuery.Term); ballot > r.member.Ballot {
		r.leaveRaft(ballot)
		return
	}
	r.world.counts["sufficient state queries"]++
	r.member.AcceptStateQuery(stateQuery)
	r.advanceTerm(stateQuery.Term)
	r.processReady(nil)
}
