package recovery

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

type simulatedStore struct {
	logstore.MemoryLog
	oldDisks []logstore.MemoryLog
	// lostEntry is the last one of the disks that were replaced. Replicas may yet apply it, on those disks' acknowledgements.
	lostEntry EntryID
}

// simulatedLeader sends random parts of its committed log to the stores, which covers whatever a real replicator sends.
type simulatedLeader struct {
	replica          *simulatedReplica
	term, startIndex uint64
	authority        *logstorepb.Authority
	syncedIndexes    map[string]uint64
	read             *simulatedRead
}

type simulatedRead struct {
	context []byte
	// requiredIndex is the end of the applied history when the read began. index is set once the voters confirm the read.
	requiredIndex, index uint64
	confirmedStores      []string
}

func newSimulatedLeader(r *simulatedReplica) *simulatedLeader {
	r.world.trace("%s leads in term %x", r.address, r.term)
	r.durableIndex = max(r.durableIndex, ComputeInitialCommit(r.appliedIndex, r.listPending()))
	return &simulatedLeader{
		replica: r, term: r.term, startIndex: r.log.getLastIndex(), authority: &logstorepb.Authority{Ballot: r.member.Ballot}, syncedIndexes: map[string]uint64{},
	}
}

func (l *simulatedLeader) advanceGate() {
	r := l.replica
	configuration := r.log.getLastConfiguration()
	r.durableIndex = max(r.durableIndex, ComputeDurableIndex(configuration, l.startIndex, r.commitIndex, func(store string) uint64 { return l.syncedIndexes[store] }))
	if read := l.read; read != nil && read.index > 0 && HasWriteQuorum(configuration, func(store string) bool { return slices.Contains(read.confirmedStores, store) }) {
		l.read = nil
		r.world.recordRead(r, read)
	}
}

func (l *simulatedLeader) isServing() bool { return l.replica.appliedIndex >= l.startIndex }

// callStore calls handleResult unless the store is silent or the leadership has ended.
func (l *simulatedLeader) callStore(address string, decide func(*logstore.MemoryLog) (logstore.Decision, error), handleResult func(*logstorepb.Result)) {
	r, store := l.replica, &l.replica.world.stores[address].MemoryLog
	var result *logstorepb.Result
	r.world.call(r.address, address, func() {
		decision, err := decide(store)
		if err != nil || decision.Outcome == logstore.Conflict {
			r.world.fail("store %s conflicts with %s in term %x: %v", address, r.address, l.term, err)
		}
		result = store.ApplyDecision(decision)
	}, func(err error) {
		switch {
		case err != nil || r.leader != l:
		case result.Outcome == logstore.Superseded:
			r.leaveRaft(result.State.Ballot)
		default:
			handleResult(result)
		}
	})
}

func (l *simulatedLeader) sendEntries(address string, previousIndex uint64) {
	r := l.replica
	if previousIndex = min(previousIndex, r.commitIndex); previousIndex < r.compactedIndex {
		l.sendSnapshot(address)
		return
	}
	log := r.log[:min(r.commitIndex, previousIndex+1+r.world.random.Uint64N(r.world.maxBatchCount))]
	request := &logstorepb.AppendRequest{Authority: l.authority, Previous: log.getPosition(previousIndex), AppliedIndex: r.appliedIndex}
	for _, entry := range log[previousIndex:] {
		request.Entries = append(request.Entries, entry.Entry)
	}
	r.world.recordChain(log)
	l.callStore(address, func(store *logstore.MemoryLog) (logstore.Decision, error) {
		return logstore.DecideAppend(store, request)
	}, func(result *logstorepb.Result) {
		switch l.syncedIndexes[address] = 0; {
		case result.Outcome == logstore.Accepted:
			l.syncedIndexes[address] = log.getLastIndex()
		case result.Outcome == logstore.NeedsSnapshot:
			l.sendSnapshot(address)
		case result.State.Applied.Index <= r.commitIndex:
			l.sendEntries(address, result.State.Applied.Index)
		}
	})
}

func (l *simulatedLeader) sendSnapshot(address string) {
	r, index := l.replica, l.replica.appliedIndex
	if slices.Contains(ListUnfillableStores(r.log.getConfiguration(index), r.listPending()), address) {
		return
	}
	request := &logstorepb.InstallRequest{Authority: l.authority, Snapshot: &logstorepb.Snapshot{Position: r.log.getPosition(index), Configuration: r.log.getConfiguration(index)}}
	r.world.recordChain(r.log[:index])
	l.callStore(address, func(store *logstore.MemoryLog) (logstore.Decision, error) {
		return logstore.DecideInstall(store, request, 1)
	}, func(result *logstorepb.Result) {
		if result.Outcome == logstore.Accepted {
			l.syncedIndexes[address] = max(l.syncedIndexes[address], index)
		} else if applied := result.State.Applied.Index; applied <= r.commitIndex && applied >= r.compactedIndex {
			l.sendEntries(address, applied)
		}
	})
}

func (l *simulatedLeader) beginRead() {
	r := l.replica
	read := &simulatedRead{context: []byte(r.world.drawName()), requiredIndex: r.world.history.getLastIndex()}
	l.read = read
	request := &logstorepb.ConfirmRequest{Authority: l.authority}
	for _, address := range ListStores(r.log.getLastConfiguration(), r.world.intendedStores...) {
		l.callStore(address, func(store *logstore.MemoryLog) (logstore.Decision, error) {
			return logstore.DecideConfirm(store.GetState(), request), nil
		}, func(result *logstorepb.Result) {
			if result.Outcome == logstore.Accepted {
				read.confirmedStores = append(read.confirmedStores, address)
			}
		})
	}
	r.node.ReadIndex(read.context)
	r.processReady(nil)
}

// changeConfiguration takes one step toward the intended stores or voters.
func (l *simulatedLeader) changeConfiguration() {
	r, w := l.replica, l.replica.world
	current := r.log.getLastConfiguration()
	if r.commitIndex < max(current.Index, l.startIndex) {
		return
	}
	isApplied := l.isServing() && current.Index <= r.appliedIndex
	next := StoreChange{
		Current: current, IsApplied: isApplied, Intended: w.intendedStores, Destroyed: w.destroyed,
		IsFilled: func(store string) bool {
			return l.syncedIndexes[store] >= r.appliedIndex && !slices.Contains(w.destroyed, store)
		},
	}.Plan()
	if next == nil && isApplied {
		next = l.planVoterChange(current)
	}
	if next != nil {
		r.propose(next)
		w.interruptAtRandom()
	}
}

func (l *simulatedLeader) planVoterChange(current *Configuration) *Configuration {
	r, intended, next := l.replica, l.replica.world.intendedVoters, proto.CloneOf(current)
	next.IsForced = false
	removeMember := func(address string) {
		isOther := func(other string) bool { return other != address }
		next.Voters, next.Learners = filterAddresses(next.Voters, isOther), filterAddresses(next.Learners, isOther)
	}
	if isMember(current, r.world.destroyedVoter) {
		removeMember(r.world.destroyedVoter)
		return next
	}
	for _, address := range intended {
		switch {
		case slices.Contains(current.Voters, address):
			continue
		case !isMember(current, address):
			next.Learners = append(next.Learners, address)
		case r.node.Status().Progress[getRaftID(address)].Match < current.Index:
			return nil
		default:
			removeMember(address)
			next.Voters = append(next.Voters, address)
		}
		return next
	}
	for _, address := range slices.Concat(current.Learners, current.Voters) {
		if address != r.address && !slices.Contains(intended, address) {
			removeMember(address)
			return next
		}
	}
	if !slices.Contains(intended, r.address) {
		r.node.TransferLeader(getRaftID(intended[0]))
		r.processReady(nil)
	}
	return nil
}
