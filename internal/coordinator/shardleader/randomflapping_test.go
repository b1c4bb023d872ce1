package shardleader

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	flappingStepCount = 150
	// minCoverageRuns is the default number of seeds, which together must reach every path of flappingCounts.
	minCoverageRuns = 25
)

// flappingCounts shows which paths the seeds of one test have reached together.
type flappingCounts struct{ runs, sharedBatches, retainedStages, resumedStages atomic.Int64 }

// The ordinary schedule seldom returns holders during a transfer, so this one aims at that between its other faults.
func TestRandomFlappingKeepsPromisesAndConverges(t *testing.T) {
	var counts flappingCounts
	t.Cleanup(func() {
		t.Logf("%d shared batches, %d retained stages, %d resumed", counts.sharedBatches.Load(), counts.retainedStages.Load(), counts.resumedStages.Load())
		// With the race detector each seed has a process of its own, so none has the totals.
		if counts.runs.Load() >= minCoverageRuns && min(counts.sharedBatches.Load(), counts.retainedStages.Load(), counts.resumedStages.Load()) == 0 {
			t.Error("no seed reached one of these paths")
		}
	})
	for _, seed := range listSeeds(*faultSeedCount/8, nil) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			// Only the layouts with three or four spare slots permit several destinations.
			simulateFaults(t, uint64(seed/2*5+3+seed%2), func(r *faultRun) {
				counts.runs.Add(1)
				if r.runFlappingSchedule(&counts); r.oracle.firstViolation != nil {
					t.Errorf("%s\n%+v, -seed %d", strings.Join(r.oracle.events, "\n"), r.cluster, seed)
				}
			})
		})
	}
}

func (r *faultRun) runFlappingSchedule(counts *flappingCounts) {
	ctx, stopOracle := context.WithCancel(r.t.Context())
	var ticks sync.WaitGroup
	r.replaceLeader(time.Microsecond)
	time.Sleep(time.Microsecond)
	ticks.Go(func() { r.runOracle(ctx) })
	batches := make(chan *wire.CopyFilesRequest, 1)
	r.withLock(func() {
		r.onBatch = func(request *wire.CopyFilesRequest) {
			if len(request.ExtraDestinations) > 0 && !r.ignoresExtraDestinations {
				counts.sharedBatches.Add(1)
			}
			select {
			case batches <- request:
			default:
			}
		}
	})
	for step := uint64(1); step <= flappingStepCount && !r.hasViolation(); step++ {
		random := rand.New(rand.NewPCG(r.seed, step))
		time.Sleep(drawDuration(random, policyHour))
		switch draw := random.IntN(10); {
		case draw < 2:
			r.flapRandomHolders(random, batches, counts)
		case draw < 3:
			r.loseCopiesDuringFaults(random, batches)
		case draw < 4:
			r.withLock(func() { r.ignoresExtraDestinations = random.IntN(4) == 0 })
			// A slow destination needs 5 s for a small file.
			r.editPeers(func(peer *mockPeer) { peer.downlink = pickRandom(random, []int64{0, smallFileSize / 5}) }, pickRandom(random, r.faultyPeerIDs))
		default:
			chooseAction(random)(r, random)
		}
	}
	r.editPeers(func(peer *mockPeer) { peer.downlink = 0 }, r.faultyPeerIDs...)
	if !r.hasViolation() {
		r.checkConvergence()
	}
	r.clients.Wait()
	stopOracle()
	ticks.Wait()
	r.stopLeader()
	r.withLock(func() { r.observer = noObserver{} })
}

// waitForBatch returns nil after timeout.
func waitForBatch(batches chan *wire.CopyFilesRequest, timeout time.Duration) *wire.CopyFilesRequest {
	select {
	case request := <-batches:
		return request
	case <-time.After(max(timeout, time.Nanosecond)):
		return nil
	}
}

// loseCopiesDuringFaults leaves a volume on one or two of its online holders, and injects a fault during the next batch.
func (r *faultRun) loseCopiesDuringFaults(random *rand.Rand, batches chan *wire.CopyFilesRequest) {
	var volumeID uint64
	r.withLock(func() { volumeID = pickRandom(random, r.oracle.contents).location.volumeID })
	holderIDs := r.listPeers(func(peer *mockPeer) bool {
		return peer.isOnline && peer.packs[volumeID] != nil && !peer.packs[volumeID].files.IsEmpty()
	})
	random.Shuffle(len(holderIDs), func(i, j int) { holderIDs[i], holderIDs[j] = holderIDs[j], holderIDs[i] })
	waitForBatch(batches, 0)
	r.editPeers(func(peer *mockPeer) {
		r.oracle.logEvent("peer %d loses volume %x", peer.id, volumeID)
		peer.packs[volumeID].files = ""
		peer.inventoryVersion++
		r.oracle.observeDiskFault(peer)
	}, holderIDs[min(1+random.IntN(2), len(holderIDs)):]...)
	request := waitForBatch(batches, policyHour)
	if time.Sleep(drawDuration(random, 2*mockBatchTime)); len(request.GetExtraDestinations()) > 0 && random.IntN(2) == 0 {
		r.disconnectPeer(pickRandom(random, []uint64{request.DestinationPeerId, request.ExtraDestinations[0].PeerId}), drawReturnTime(random))
	} else {
		chooseAction(random)(r, random)
	}
}

// flapRandomHolders takes all but one or two of a file's holders away several times, and returns them soon after a batch has begun.
func (r *faultRun) flapRandomHolders(random *rand.Rand, batches chan *wire.CopyFilesRequest, counts *flappingCounts) {
	file := pickRandom(random, r.oracle.contents)
	holderIDs := r.listPeers(func(peer *mockPeer) bool {
		return peer.isOnline && slices.ContainsFunc(file.copies, func(stored *diskCopy) bool { return stored.disk.id == peer.id })
	})
	random.Shuffle(len(holderIDs), func(i, j int) { holderIDs[i], holderIDs[j] = holderIDs[j], holderIDs[i] })
	holderIDs = holderIDs[min(1+random.IntN(2), len(holderIDs)):]
	var retained []holderKey
	for round := 0; round < 4 && len(holderIDs) > 0; round++ {
		for _, peerID := range holderIDs[1:] {
			r.disconnectPeer(peerID, time.Now())
		}
		waitForBatch(batches, 0)
		r.returnTimes[holderIDs[0]-1] = time.Now()
		r.logEvent("peer %d disconnects", holderIDs[0])
		r.withLock(func() { setRequestsFail(r.peers[holderIDs[0]-1], false) })
		r.setOnline(false, holderIDs[0])
		waitForBatch(batches, time.Second)
		time.Sleep(drawDuration(random, mockBatchTime))
		for _, peerID := range holderIDs {
			r.connectPeer(peerID)
		}
		time.Sleep(2*mockBatchTime + drawDuration(random, mockBatchTime))
		for _, key := range retained {
			if holder := r.leader.Load().getVolume(key.volumeID).FindPeer(key.peerID); holder != nil && holder.HasCopies() {
				counts.resumedStages.Add(1)
			}
		}
		retained = r.listRetainedStages()
		counts.retainedStages.Add(int64(len(retained)))
		if random.IntN(2) == 0 {
			chooseAction(random)(r, random)
		}
	}
}

func (s *simulation) listRetainedStages() (keys []holderKey) {
	maintenance := s.leader.Load().maintenance
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	// A leader that has stopped has no stages.
	_ = maintenance.runner.inspectState(ctx, func() {
		for volumeID, state := range maintenance.index.volumes {
			if state.retainedStage != nil {
				keys = append(keys, holderKey{volumeID, state.retainedStage.peerID})
			}
		}
	})
	return keys
}
