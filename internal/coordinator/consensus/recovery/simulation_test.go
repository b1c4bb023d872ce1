package recovery

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestSimulation")
	seedCount = flag.Uint64("seed-count", 500, "the number of seeds of TestSimulation; 1 prints a trace")
)

const (
	faultStepCount       = 6000
	maxLivenessStepCount = 200_000
)

// world is one run of the simulation: hosts, stores, and a network that loses, reorders and holds messages.
type world struct {
	random                           *rand.Rand
	replicaAddresses, storeAddresses []string
	replicas                         []*simulatedReplica
	stores                           map[string]*simulatedStore

	queued, held []packet
	// sides has 1 or 2 for the nodes on each side of a partition. Others reach all.
	sides map[string]int
	// egressBlocked has the voters that answer calls, but whose own calls and Raft messages are lost.
	egressBlocked []string

	// Each run draws its own mix of faults.
	isInjecting, failsVoters, failsStores, mixesFaults bool
	// losesHosts adds the destruction of hosts, on each of which a voter and a store may run, and of retired stores' disks.
	losesHosts bool
	// blocksEgress adds that fault, and gives the attempts their failed candidates or, while faults are drawn, arbitrary ones.
	blocksEgress bool
	// hidesStores keeps the stores that a replica cannot reach, and that its log does not name, from its attempts.
	// The operator then confirms disks that are current, and old ones only if a store was emptied and all answer again.
	// Otherwise every cold start has that confirmation while faults are drawn. Afterwards, old voters alone must start without it.
	hidesStores, hasEmptiedStore bool
	faultKinds                   []string
	faultInterval, lossInterval  int
	maxBatchCount                uint64
	faultyReplicas, faultyStores map[string]bool

	intendedVoters, intendedStores, destroyed []string
	destroyedVoter                            string
	// restorer is the host on which an operator repeats a restore until it succeeds.
	restorer *simulatedReplica

	// history has every entry that any replica has applied. chains has the logs sent to stores, by their last hash.
	history     chain
	chains      map[string]chain
	suffixCount uint16
	counts      map[string]int
	isTraced    bool
	tracedState string
}

type packet struct {
	sender, receiver string
	deliver, drop    func()
	isReply          bool
}

func newWorld(seed uint64, counts map[string]int) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), stores: map[string]*simulatedStore{}, sides: map[string]int{}, chains: map[string]chain{},
		faultyReplicas: map[string]bool{}, faultyStores: map[string]bool{}, counts: counts,
	}
	voterCount, storeCount := 1+2*int(seed%3), 1+int(seed/3%3)
	// The digit of a voter's address gives its Raft ID.
	storeFormat := "s%d:2"
	w.hidesStores = seed%8 == 5
	if w.losesHosts = seed%4 == 0 || w.hidesStores; seed%8 == 0 {
		storeFormat = "v%d:2"
	}
	for i := range voterCount + w.random.IntN(4) {
		r := &simulatedReplica{world: w, address: fmt.Sprintf("v%d:1", i), oldDisks: []replicaDisk{{}}}
		r.restart(replicaDisk{})
		w.replicas, w.replicaAddresses = append(w.replicas, r), append(w.replicaAddresses, r.address)
	}
	for i := range storeCount + w.random.IntN(4) {
		address := fmt.Sprintf(storeFormat, i)
		w.stores[address], w.storeAddresses = &simulatedStore{oldDisks: []logstore.MemoryLog{{}}}, append(w.storeAddresses, address)
	}
	w.intendedVoters, w.intendedStores = w.replicaAddresses[:voterCount], w.storeAddresses[:storeCount]
	w.history = chain{}.appendEntry(&logstorepb.Entry{Term: 1, Index: 1, Configuration: &Configuration{Index: 1, Voters: w.intendedVoters}})
	for _, r := range w.replicas[:voterCount] {
		r.restart(replicaDisk{log: w.history, compactedIndex: 1, appliedIndex: 1, term: 1})
		r.isNew = true
	}
	w.saveDisks()
	w.faultKinds = []string{"heal"}
	for _, kind := range []string{"crash", "old voter", "old voter", "empty voter", "old store", "partition", "isolate leader", "change stores", "change voters", "restore", "destroy stores"} {
		if w.random.IntN(2) == 0 {
			w.faultKinds = append(w.faultKinds, kind)
		}
	}
	if w.losesHosts {
		w.faultKinds = append(w.faultKinds, "change stores", "empty retired stores", "destroy host")
	}
	if w.hidesStores {
		w.faultKinds = append(w.faultKinds, "change stores", "empty retired stores", "hide successors")
	}
	if w.blocksEgress = seed/8%4 == 2; w.blocksEgress {
		w.faultKinds = append(w.faultKinds, "block egress", "crash")
	}
	mode := w.random.IntN(3)
	w.failsVoters, w.failsStores = mode != 0, mode != 1
	w.faultInterval, w.lossInterval, w.maxBatchCount = 20<<w.random.IntN(4), 10<<w.random.IntN(5), 1<<w.random.IntN(4)
	return w
}

func (w *world) getReplica(address string) *simulatedReplica { return w.replicas[getRaftID(address)-1] }

func (w *world) drawFault(interval int) bool { return w.isInjecting && w.random.IntN(interval) == 0 }

func (w *world) drawName() string { return fmt.Sprint(w.random.Uint64()) }

// drawSuffix returns suffixes in no order, but never the same twice. Real ones collide once in 32,768 times.
func (w *world) drawSuffix() uint16 {
	w.suffixCount++
	return w.suffixCount * 40503
}

func (w *world) drawAddresses(addresses []string, count int) (drawn []string) {
	for _, offset := range w.random.Perm(len(addresses))[:min(count, len(addresses))] {
		drawn = append(drawn, addresses[offset])
	}
	return drawn
}

func (w *world) drawSubset(addresses []string) []string {
	return w.drawAddresses(addresses, max(1, w.random.IntN(len(addresses)+2)))
}

// send queues a packet. drop, which may be nil, runs instead of deliver if the packet is lost.
func (w *world) send(sender, receiver string, deliver, drop func()) {
	w.queued = append(w.queued, packet{sender, receiver, deliver, drop, false})
}

// call runs serve at receiver at most once, possibly long after the call has failed, and finish at sender exactly once.
func (w *world) call(sender, receiver string, serve func(), finish func(error)) {
	isFinished := false
	finishOnce := func(err error) {
		if !isFinished {
			isFinished = true
			finish(err)
		}
	}
	drop := func() { finishOnce(errCallFailed) }
	w.send(sender, receiver, func() {
		serve()
		w.queued = append(w.queued, packet{receiver, sender, func() { finishOnce(nil) }, drop, true})
	}, drop)
}

func (w *world) deliverPacket() {
	offset := w.random.IntN(min(len(w.queued), 4))
	p := w.queued[offset]
	w.queued = slices.Delete(w.queued, offset, offset+1)
	isDestroyed := slices.Contains(w.destroyed, p.receiver) || p.receiver == w.destroyedVoter
	isBlocked := !p.isReply && slices.Contains(w.egressBlocked, p.sender)
	if !isDestroyed && (p.sender == p.receiver || !isBlocked && w.sides[p.sender]+w.sides[p.receiver] != 3 && !w.drawFault(w.lossInterval)) {
		p.deliver()
		return
	}
	// The packet is lost, or held while its call times out, or held while its caller is paused.
	fate := w.random.IntN(8)
	if fate < 3 && !isDestroyed && !isBlocked {
		if w.held = append(w.held, p); fate == 0 {
			return
		}
	}
	if p.drop != nil {
		p.drop()
	}
}

func (w *world) runStep() {
	defer w.traceState()
	w.counts["steps"]++
	if len(w.held) > 0 && (!w.isInjecting || w.random.IntN(300) < len(w.held)) {
		offset := w.random.IntN(len(w.held))
		w.queued = append(w.queued, w.held[offset])
		w.held = slices.Delete(w.held, offset, offset+1)
	}
	switch {
	case w.drawFault(w.faultInterval * 4):
		w.clearRepairedFaults()
		w.injectFault()
	case w.drawFault(50):
		w.saveDisks()
	case len(w.queued) > 0 && (!w.isInjecting || w.random.IntN(len(w.queued)+1) > 0):
		w.deliverPacket()
	default:
		w.runReplica(w.replicas[w.random.IntN(len(w.replicas))])
	}
}

// runReplica lets r do one of the things that a real replica does on a timer or for a client.
func (w *world) runReplica(r *simulatedReplica) {
	if r == w.restorer && r.member.IsQueried && (r.hasHeardLeader || r.leader != nil && r.leader.isServing()) {
		w.restorer = nil
		w.counts["restores"]++
	} else if r == w.restorer && r.attempt == nil && !r.member.IsComplete {
		if r.node == nil {
			r.leaveRaft(0)
		}
		r.startAttempt(w.storeAddresses)
	}
	if r.node == nil {
		return
	}
	if r.applyEntries(); r.node == nil {
		return
	}
	switch action := w.random.IntN(40); {
	case action == 0:
		r.compactedIndex = max(r.compactedIndex, r.appliedIndex-w.random.Uint64N(min(r.appliedIndex, 4)+1))
	case action < 3 || action < 12 && r.leader == nil && !r.hasHeardLeader:
		r.handleTimeout()
	case r.leader != nil:
		w.runLeader(r.leader)
	case r.attempt == nil && (!r.member.IsQueried || !r.hasHeardLeader && action < 16):
		r.startAttempt(nil)
	}
}

func (w *world) runLeader(l *simulatedLeader) {
	r := l.replica
	for _, address := range w.drawSubset(ListStores(r.log.getLastConfiguration(), w.intendedStores...)) {
		if w.random.IntN(30) == 0 {
			l.sendSnapshot(address)
		} else if synced := l.syncedIndexes[address]; synced == 0 {
			l.sendEntries(address, r.appliedIndex)
		} else {
			l.sendEntries(address, synced)
		}
	}
	switch w.random.IntN(8) {
	case 0, 1, 2:
		r.node.Tick()
		for _, other := range w.replicas {
			r.node.ReportSnapshot(getRaftID(other.address), raft.SnapshotFailure)
		}
		r.processReady(nil)
	case 3, 4:
		l.changeConfiguration()
	case 5:
		if l.isServing() {
			l.beginRead()
		}
	default:
		if l.isServing() && r.log.getLastIndex() < r.appliedIndex+4 {
			r.propose(nil)
		}
	}
}

func (w *world) recordChain(log chain) {
	w.chains[string(log.getPosition(log.getLastIndex()).Hash)] = log
}

// recordApply checks that all replicas, with all their disks, apply one history.
func (w *world) recordApply(r *simulatedReplica, applied chain) {
	index := min(applied.getLastIndex(), w.history.getLastIndex())
	if !logstore.IsSamePosition(applied.getPosition(index), w.history.getPosition(index)) {
		w.fail("%s applies another entry %d than an earlier replica", r.address, index)
	}
	if len(applied) > len(w.history) {
		w.history = applied
		if entry := applied[len(applied)-1]; entry.Configuration.GetIsForced() && entry.Term != GetBallot(entry.Term) {
			w.counts["forced changes of stores"]++
		} else if entry.Configuration != nil {
			w.counts["configurations"]++
		}
		w.counts["entries"]++
	}
}

func (w *world) recordRead(r *simulatedReplica, read *simulatedRead) {
	if w.counts["reads"]++; read.index < read.requiredIndex {
		w.fail("%s reads at index %d, but entry %d was applied before", r.address, read.index, read.requiredIndex)
	}
}

func (w *world) fail(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

func (w *world) trace(format string, arguments ...any) {
	if w.isTraced {
		fmt.Printf(format+"\n", arguments...)
	}
}

func (w *world) traceState() {
	if !w.isTraced {
		return
	}
	formatTerm := func(term uint64) string {
		return fmt.Sprintf("%d/%02x.%d", uint16(term>>counterShift), uint8(term>>24), uint16(term))
	}
	var line strings.Builder
	for _, r := range w.replicas {
		if last := r.log.getLast(); r.node != nil {
			role := map[bool]string{true: "S"}[r.member.IsQueried] + map[bool]string{true: "C"}[r.member.IsComplete] + map[bool]string{true: "L"}[r.leader != nil]
			fmt.Fprintf(&line, "  %s%s %s [%d %d@%s]", r.address, role, formatTerm(r.term), r.appliedIndex, last.Index, formatTerm(last.Term))
		}
	}
	for _, address := range w.storeAddresses {
		if state := w.stores[address].GetState(); state != nil {
			fmt.Fprintf(&line, "  %s %s [%d@%s]", address, formatTerm(state.Ballot), state.Last.GetIndex(), formatTerm(state.Last.GetTerm()))
		}
	}
	if line.String() != w.tracedState {
		w.tracedState = line.String()
		w.trace("%s  history %d", w.tracedState, len(w.history))
	}
}

// hasConverged reports whether the intended voters and stores are in force, and all have an entry after index.
func (w *world) hasConverged(index uint64) bool {
	isSameSet := func(a, b []string) bool { return len(a) == len(b) && len(listDistinct(a, b)) == len(a) }
	configuration := w.history.getLastConfiguration()
	return !slices.ContainsFunc(w.intendedVoters, func(address string) bool { return w.getReplica(address).appliedIndex <= index }) &&
		!slices.ContainsFunc(w.intendedStores, func(address string) bool { return w.stores[address].GetState().GetLast().GetIndex() <= index }) &&
		isSameSet(configuration.Voters, w.intendedVoters) && isSameSet(ListStores(configuration), w.intendedStores)
}

var errNoProgress = errors.New("the group did not converge after the faults ended")

// run returns the first violation.
func (w *world) run() (err error) {
	defer func() {
		if value := recover(); value != nil {
			if err = fmt.Errorf("%v", value); w.isTraced {
				panic(value)
			}
		}
	}()
	for step := range faultStepCount {
		w.isInjecting = step > 200
		w.runStep()
	}
	w.trace("the faults end")
	w.isInjecting, w.maxBatchCount, w.egressBlocked = false, 1000, nil
	clear(w.sides)
	lastIndex := w.history.getLastIndex()
	for step := 1; !w.hasConverged(lastIndex); step++ {
		if step%2000 == 0 && w.restorer == nil && w.needsRestore() {
			w.beginRestore()
		}
		if w.runStep(); step > maxLivenessStepCount {
			return errNoProgress
		}
	}
	if w.blocksEgress {
		return w.recoverBesideBlockedVoters()
	}
	return nil
}

// runUntil reports whether isReached became true within maxLivenessStepCount steps.
func (w *world) runUntil(isReached func() bool) bool {
	for step := 0; !isReached(); step++ {
		if w.runStep(); step > maxLivenessStepCount {
			return false
		}
	}
	return true
}

// recoverBesideBlockedVoters follows convergence. It gives the largest minority of the voters the longest logs and blocks their
// egress for good. The others restart, and must apply a new entry.
func (w *world) recoverBesideBlockedVoters() error {
	configuration := w.history.getLastConfiguration()
	if len(configuration.Voters) < 3 || SharesHost(configuration) {
		return nil
	}
	var leader *simulatedReplica
	if !w.runUntil(func() bool {
		leader = w.replicas[max(0, slices.IndexFunc(w.replicas, func(r *simulatedReplica) bool { return r.leader != nil }))]
		// A restore that was still pending at convergence leaves one voter, and the group then grows again.
		isSettled := w.restorer == nil && w.hasConverged(0) && leader.log.getLastConfiguration().GetIndex() == w.history.getLastConfiguration().Index
		return isSettled && leader.leader != nil && !slices.ContainsFunc(configuration.Voters, func(address string) bool {
			return !w.getReplica(address).member.IsComplete || w.getReplica(address).log.getLast().Term != leader.term
		})
	}) {
		return errNoProgress
	}
	voters := listDistinct([]string{leader.address}, w.drawAddresses(configuration.Voters, len(configuration.Voters)))
	blocked, others := voters[:(len(voters)-1)/2], voters[(len(voters)-1)/2:]
	leader.propose(nil)
	for _, address := range blocked {
		r := w.getReplica(address)
		disk := r.replicaDisk
		disk.log, disk.compactedIndex, disk.appliedIndex = leader.log, leader.compactedIndex, leader.appliedIndex
		r.restart(disk)
	}
	w.trace("the egress of %v is blocked", blocked)
	w.egressBlocked = blocked
	for _, address := range others {
		w.restartReplica(w.getReplica(address), "crash", false)
	}
	lastIndex := leader.log.getLastIndex()
	if !w.runUntil(func() bool { return w.history.getLastIndex() > lastIndex }) {
		return fmt.Errorf("the voters %v did not recover beside %v, which cannot send", others, blocked)
	}
	w.counts["recoveries beside blocked voters"]++
	return nil
}

// needsRestore reports whether every voter that the latest log names has lost its replica, or an abandoned restore has reserved
// a store. Nothing else needs an operator.
func (w *world) needsRestore() bool {
	all := newReports()
	for _, r := range w.replicas {
		all.replicas[r.address] = r.describeState()
	}
	for _, address := range w.listSurvivingStores() {
		all.stores[address] = w.stores[address].GetState()
	}
	winner := Options{}.selectWinner(all)
	for _, state := range all.stores {
		if state.GetRestoreBallot() > winner.last.Term {
			return true
		}
	}
	voters := winner.configuration.GetVoters()
	return len(w.faultyReplicas) > 0 && !slices.ContainsFunc(voters, func(address string) bool { return len(w.getReplica(address).log) > 0 })
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		w := newWorld(seed, counts)
		w.isTraced = *seedCount == 1
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	t.Log(counts)
	for _, event := range []string{
		"entries", "reads", "configurations", "cold starts", "sufficient state queries", "logs from stores", "snapshots from stores",
		"old voters", "empty voters", "old stores", "restores", "forced changes of stores", "recoveries beside blocked voters",
	} {
		if counts[event] < int(*seedCount/20) {
			t.Errorf("%d seeds had %d %s; expected one in 20 seeds", *seedCount, counts[event], event)
		}
	}
	for _, event := range []string{"destroyed hosts", "old voters that name lost stores", "waits for a confirmation"} {
		if counts[event] < int(*seedCount/200) {
			t.Errorf("%d seeds had %d %s; expected one in 200 seeds", *seedCount, counts[event], event)
		}
	}
}

func TestSimulationOfUnappliedStoreReplacements(t *testing.T) {
	t.Parallel()
	for seed, description := range map[uint64]string{
		1073777: "only a voter whose log loses has applied the first store, which is destroyed",
		1151027: "the only surviving store has its log, and is named only by an earlier pending configuration",
		1156300: "only a retired store has the entry of a forced change",
		9024694: "the winner has yet to apply the first store, which is retired, and another voter has applied a later change",
	} {
		if err := newWorld(seed, map[string]int{}).run(); err != nil {
			t.Errorf("seed %d, in which %s: %v", seed, description, err)
		}
	}
}

func TestSimulationOfEmptySoleVoterWithLearners(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3184097, 5011756} {
		if err := newWorld(seed, map[string]int{}).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestSimulationOfSeedsWithoutProgress(t *testing.T) {
	t.Parallel()
	err := newWorld(3245136, map[string]int{}).run()
	if err != nil && !errors.Is(err, errNoProgress) {
		t.Fatal(err)
	}
	testutil.ExpectFailure(t, "a retired store is not refilled in place of the destroyed ones", err)
}

func TestSimulationFindsLossBeyondFaultModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		w := newWorld(seed, map[string]int{})
		w.mixesFaults = true
		if err := w.run(); err != nil && strings.Contains(err.Error(), "applies another entry") {
			return
		}
	}
	t.Fatal("old disks among both voters and stores forked no history")
}
