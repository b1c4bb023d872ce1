package shardleader

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	faultSeedCount = flag.Int("seeds", 200, "number of seeds of the random fault simulation")
	firstFaultSeed = flag.Int("first-seed", 0, "first seed of the random fault simulation")
	faultSeed      = flag.Int("seed", -1, "run only this seed of the random fault simulation, and log its events")
)

const (
	faultStepCount = 400
	stepsPerRaise  = 110
	contentCount   = 16
)

// regressionSeeds once refused an upload, because a holder had removed a deleted generation and kept its empty slot.
var regressionSeeds = []int{586, 1494}

func TestRandomFaultsKeepPromisesAndConverge(t *testing.T) {
	runFaultSeeds(t, *faultSeedCount, false, regressionSeeds...)
}

func TestRandomFaultsKeepPromisesAndConvergeWithRaisedSettings(t *testing.T) {
	runFaultSeeds(t, *faultSeedCount/10, true)
}

func listSeeds(seedCount int, extraSeeds []int) []int {
	var seeds []int
	for seed := range seedCount {
		seeds = append(seeds, *firstFaultSeed+seed)
	}
	if seeds = append(seeds, extraSeeds...); *faultSeed >= 0 {
		seeds = []int{*faultSeed}
	}
	return seeds
}

func runFaultSeeds(t *testing.T, seedCount int, raisesSettings bool, extraSeeds ...int) {
	for _, seed := range listSeeds(seedCount, extraSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateFaults(t, uint64(seed), func(r *faultRun) {
				r.raisesSettings = raisesSettings
				r.runSchedule()
				// The order of goroutines varies between runs of one seed, so a failure logs its own events.
				if *faultSeed >= 0 || r.oracle.firstViolation != nil {
					t.Logf("%v\n%s", r.oracle.counts, strings.Join(r.oracle.events, "\n"))
				}
				if found := r.oracle.firstViolation; found != nil {
					t.Errorf("%+v, -seed %d: %s", r.cluster, seed, found.message)
				}
			})
		})
	}
}

// faultRun is one seed of the random fault simulation.
type faultRun struct {
	*simulation
	seed    uint64
	cluster layout
	oracle  *oracle
	// clients counts the requests in progress.
	clients sync.WaitGroup
	// isQuiet suspends the faults of messages. wasInterrupted reports a gap in service since the oracle's last tick.
	isQuiet, hasLeader, wasInterrupted atomic.Bool
	// returnTimes is indexed like peers, and is zero for an online peer.
	returnTimes []time.Time
	// faultyPeerIDs are the peers that may lie, fail or lose data.
	faultyPeerIDs  []uint64
	raisesSettings bool
	// plantBug, if not nil, edits each leader's configuration.
	plantBug func(*Config)
}

// chooseLayout covers each combination of spare, group count and target in 75 consecutive seeds.
func chooseLayout(seed uint64) layout {
	cluster := layout{spare: uint32(seed % 5), groupCount: []int{3, 6, 4, 12, 3}[seed/5%5], target: []uint32{4, 3, 8}[seed%3]}
	cluster.peerCount = 2*int(cluster.target+cluster.spare) + 6 + int(seed%7)
	return cluster
}

func simulateFaults(t *testing.T, seed uint64, run func(*faultRun)) {
	cluster := chooseLayout(seed)
	runSimulation(t, cluster, func(s *simulation) {
		r := &faultRun{simulation: s, seed: seed, cluster: cluster, returnTimes: make([]time.Time, cluster.peerCount)}
		r.oracle = newOracle(s.mockNetwork, int(cluster.target+cluster.spare))
		r.oracle.isRecorded = func(stored *diskCopy) bool {
			volume := s.group.shard.GetVolume(stored.volumeID)
			if volume == nil {
				return false
			}
			holder := volume.FindPeer(stored.disk.id)
			return holder != nil && volume.ListCopies(holder).Contains(stored.generation)
		}
		random := rand.New(rand.NewPCG(seed, 0))
		for index := range contentCount {
			fileID := sha256.Sum256(fmt.Append(nil, index))
			size := pickRandom(random, []int64{smallFileSize, smallFileSize, smallFileSize, volumeFileSize})
			r.oracle.contents = append(r.oracle.contents, &content{index: index, fileID: fileID[:], size: size, reservations: map[reservation]bool{}})
		}
		for _, index := range random.Perm(cluster.peerCount)[:cluster.peerCount/3] {
			r.faultyPeerIDs = append(r.faultyPeerIDs, uint64(index+1))
		}
		s.withLock(func() {
			s.observer, s.onCopy = r.oracle, nil
			for _, peer := range s.peers {
				peer.answersProofs = seed%2 == 1
			}
		})
		s.configureTerm = func(term context.Context, config *Config) {
			config.Seed = sha256.Sum256(fmt.Append(nil, seed, s.termCount))
			if r.plantBug != nil {
				r.plantBug(config)
			}
			config.Group, config.Network = termGroup{config.Group, r, term}, lossyNetwork{config.Network, r}
		}
		run(r)
	})
}

func pickRandom[Value any](random *rand.Rand, values []Value) Value {
	return values[random.IntN(len(values))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(1 + random.Int64N(int64(limit)))
}

func (r *faultRun) logEvent(format string, arguments ...any) {
	r.withLock(func() { r.oracle.logEvent(format, arguments...) })
}

// logSlots adds the leader's view of a file to the events, for diagnosis.
func (r *faultRun) logSlots(file *content) {
	record, err := r.leader.Load().readFile(file.fileID)
	r.require(err)
	volume := r.leader.Load().getVolume(record.VolumeId)
	for _, holder := range volume.Holders {
		if peer := r.peerTable.GetPeer(holder.PeerID); volume.ListSlots(&holder).Contains(record.Generation) {
			r.logEvent("file %d: peer %d has a slot; state=%v distrusted=%t recorded=%t writable=%t",
				file.index, peer.ID, peer.State, peer.Distrusted, holder.HasFile(record.Generation), holder.CanStore(record.Generation))
		}
	}
}

func (r *faultRun) hasViolation() (isViolated bool) {
	r.withLock(func() { isViolated = r.oracle.firstViolation != nil })
	return isViolated
}

// runSchedule injects faults until the first violation, and then checks convergence. Afterwards the oracle is idle.
func (r *faultRun) runSchedule() {
	ctx, stopOracle := context.WithCancel(r.t.Context())
	var ticks sync.WaitGroup
	r.replaceLeader(time.Microsecond)
	time.Sleep(time.Microsecond)
	ticks.Go(func() { r.runOracle(ctx) })
	for step := uint64(1); step <= faultStepCount && !r.hasViolation(); step++ {
		// Each step has its own generator, so that the leader's decisions do not shift the later steps.
		random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, r.seed, step))))
		time.Sleep(drawDuration(random, pickRandom(random, []time.Duration{100 * time.Millisecond, policyHour, 2 * policyHour})))
		chooseAction(random)(r, random)
		if r.raisesSettings && step%stepsPerRaise == 0 {
			r.raiseSettings(random)
		}
	}
	if !r.hasViolation() {
		r.checkConvergence()
	}
	r.clients.Wait()
	stopOracle()
	ticks.Wait()
	r.stopLeader()
	r.withLock(func() { r.observer = noObserver{} })
}

func (r *faultRun) runOracle(ctx context.Context) {
	for time.Sleep(oracleInterval); ctx.Err() == nil; time.Sleep(oracleInterval) {
		r.withLock(func() {
			r.oracle.advanceTime(!r.wasInterrupted.Swap(false) && r.hasLeader.Load() && !r.group.hasFault.Load() && !r.isUnobserved)
			for _, file := range r.oracle.contents {
				key, _, holderIDs := r.lookUpFile(file)
				r.oracle.checkLookup(file, key, holderIDs)
			}
		})
	}
}

// checkConvergence first lets the offline peers expire while false claims continue, and then ends every fault.
func (r *faultRun) checkConvergence() {
	r.beginQuietPeriod()
	r.editPeers(func(peer *mockPeer) {
		claims := peer.claims
		r.healPeer(peer)
		peer.claims = claims
	}, r.faultyPeerIDs...)
	r.withLock(func() {
		for _, file := range r.oracle.contents {
			if key, _, _ := r.lookUpFile(file); file.state == contentUnknown {
				if file.state, file.location = contentPresent, key; key == (generationKey{}) {
					file.state = contentAbsent
				}
			}
		}
	})
	for _, peer := range r.peers {
		if r.countHonestGroups() < max(requiredGroupCount, int(r.settings.Floor)) {
			r.connectPeer(peer.id)
		}
	}
	// Policy time is compressed, but inventoryInterval is not. This is the one periodic inventory of these days.
	time.Sleep(policyDay)
	r.editPeers(func(peer *mockPeer) { peer.inventoryVersion++ }, r.ListOnlinePeers()...)
	time.Sleep(departureTimeout + policyDay)
	for _, file := range r.oracle.contents {
		r.logSlots(file)
	}
	r.withLock(func() { r.oracle.checkConvergence(int(r.settings.Floor), r.getFloorWhileWaiting) })
	// A file with three reachable copies may wait for an absent holder for up to four departure timeouts.
	if r.settings.Floor > requiredGroupCount {
		time.Sleep(3 * departureTimeout)
		r.withLock(func() { r.oracle.checkConvergence(int(r.settings.Floor), r.getFloor) })
	}

	r.editPeers(r.healPeer, r.faultyPeerIDs...)
	for _, peer := range r.peers {
		r.connectPeer(peer.id)
	}
	time.Sleep(2 * policyDay)
	copiedBytes := r.getCopiedBytes()
	time.Sleep(policyDay / 2)
	for _, file := range r.oracle.contents {
		r.checkRecords(file)
	}
	r.withLock(func() { r.oracle.checkConvergence(int(r.settings.Floor), r.getFloor) })
	if laterBytes := r.getCopiedBytes() - copiedBytes; laterBytes > 0 && !r.hasViolation() {
		r.t.Errorf("%d bytes were copied two days after the last fault; expected none", laterBytes)
	}
	for _, file := range r.oracle.contents {
		r.requireUpload(file)
	}
}

// checkRecords requires that the catalog lists exactly the copies on the disks.
func (r *faultRun) checkRecords(file *content) {
	if file.state != contentPresent {
		return
	}
	stored := &simulatedFile{volumeID: file.location.volumeID, generation: file.location.generation}
	if recorded := r.listRecordedCopies(stored); fmt.Sprint(recorded) != fmt.Sprint(r.listDiskCopies(stored)) {
		r.withLock(func() { r.oracle.reportViolation(ruleConvergence, file, "is on record for peers %v", recorded) })
	}
}

func (r *faultRun) getFloor(*content) int { return int(r.settings.Floor) }

// getFloorWhileWaiting lowers the floor to three only for a file that the return of absent holders may bring to its target.
// It requires the mutex.
func (r *faultRun) getFloorWhileWaiting(file *content) int {
	possibleCount := countCopiesIf(file, (*diskCopy).isReachable)
	if volume := r.group.shard.GetVolume(file.location.volumeID); volume != nil {
		for _, peer := range r.peers {
			holder, generation := volume.FindPeer(peer.id), file.location.generation
			if !peer.isOnline && holder != nil && (holder.HasFile(generation) || holder.Undelivered.Contains(generation)) {
				possibleCount++
			}
		}
	}
	if possibleCount < int(r.settings.Target) {
		return r.getFloor(file)
	}
	return min(r.getFloor(file), requiredGroupCount)
}
