package shardleader

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	progressStepCount = 120
	// progressTimeout is the time after the last fault in which files must reach floor. It includes the departure timeout.
	progressTimeout = departureTimeout + 4*time.Minute
)

// progressRun is a faultRun in which peers also fill up, slow down, lose trust, leave and have read errors. Those
// conditions outlast the faults.
type progressRun struct {
	*faultRun
	// restoreTrust is keyed by the IDs of the distrusted peers.
	restoreTrust map[uint64]func()
	// hasFurtherFaults adds the actions of listFurtherFaults.
	hasFurtherFaults bool
}

func TestRandomFaultsEndWithEveryReadableFileAtFloor(t *testing.T) {
	// In seed 65, distrusted peers have the slots of a file that is below floor but not at risk.
	runProgressSeeds(t, *faultSeedCount/4, false, 65)
}

func runProgressSeeds(t *testing.T, seedCount int, hasFurtherFaults bool, extraSeeds ...int) {
	for _, seed := range listSeeds(seedCount, extraSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateFaults(t, uint64(seed), func(r *faultRun) {
				(&progressRun{r, map[uint64]func(){}, hasFurtherFaults}).runSchedule()
				if found := r.oracle.firstViolation; found != nil {
					t.Errorf("%+v, -seed %d: %s\n%s", r.cluster, seed, found.message, strings.Join(r.oracle.events, "\n"))
				}
			})
		})
	}
}

func (r *progressRun) runSchedule() {
	ctx, stopOracle := context.WithCancel(r.t.Context())
	var ticks sync.WaitGroup
	r.replaceLeader(time.Microsecond)
	time.Sleep(time.Microsecond)
	ticks.Go(func() { r.runOracle(ctx) })
	actions := slices.Concat(
		slices.Repeat([]func(*rand.Rand){r.startUpload}, 6),
		slices.Repeat([]func(*rand.Rand){r.startDelete, r.disconnectRandomPeer, r.connectDuePeers, r.markCopy}, 2),
		[]func(*rand.Rand){r.disconnectHolders, r.damageDisk, r.changeLeader, r.changeSpace, r.changeUplink, r.changeTrust, r.changeRelease},
	)
	if r.hasFurtherFaults {
		actions = append(actions, r.listFurtherFaults()...)
	}
	for step := uint64(1); step <= progressStepCount && !r.hasViolation(); step++ {
		random := rand.New(rand.NewPCG(r.seed, step))
		time.Sleep(drawDuration(random, pickRandom(random, []time.Duration{100 * time.Millisecond, policyHour, 2 * policyHour})))
		pickRandom(random, actions)(random)
	}
	r.beginQuietPeriod()
	// Policy time is compressed, but inventoryInterval is not. This is the one periodic inventory.
	r.editPeers(func(peer *mockPeer) { peer.inventoryVersion++ }, r.ListOnlinePeers()...)
	if !r.hasViolation() {
		time.Sleep(progressTimeout)
	}
	if r.hasFurtherFaults {
		r.waitForProgress()
	}
	for _, file := range r.oracle.contents {
		r.checkProgress(file)
	}
	stopOracle()
	ticks.Wait()
	r.stopLeader()
	r.withLock(func() { r.observer = noObserver{} })
}

func (r *progressRun) editFaultyPeer(random *rand.Rand, description string, edit func(*mockPeer)) {
	r.editPeers(func(peer *mockPeer) {
		r.oracle.logEvent("peer %d %s", peer.id, description)
		edit(peer)
	}, pickRandom(random, r.faultyPeerIDs))
}

func (r *progressRun) changeSpace(random *rand.Rand) {
	isFull, isReported := random.IntN(4) > 0, random.IntN(2) == 0
	r.editFaultyPeer(random, fmt.Sprintf("has isFull %t and isReported %t", isFull, isReported), func(peer *mockPeer) {
		peer.isFull, peer.isNotAccepting = isFull, isFull && isReported
	})
}

func (r *progressRun) changeUplink(random *rand.Rand) {
	rate := pickRandom(random, []int64{0, minServingRate - 1})
	r.editFaultyPeer(random, fmt.Sprint("has an uplink of ", rate), func(peer *mockPeer) {
		peer.spec.UplinkBytesPerSecond, peer.uplink, peer.hidesUplink = rate, rate, false
	})
}

func (r *progressRun) changeTrust(random *rand.Rand) {
	peerID := pickRandom(random, r.faultyPeerIDs)
	if restoreTrust := r.restoreTrust[peerID]; restoreTrust != nil {
		r.logEvent("peer %d is trusted", peerID)
		restoreTrust()
		delete(r.restoreTrust, peerID)
	} else {
		r.logEvent("peer %d is distrusted", peerID)
		r.restoreTrust[peerID] = r.peerTable.Distrust(peerID)
	}
}

func (r *progressRun) changeRelease(random *rand.Rand) {
	isLeaving := random.IntN(2) == 0
	r.editFaultyPeer(random, fmt.Sprint("has isLeaving ", isLeaving), func(peer *mockPeer) {
		if peer.onReleasePoll = nil; isLeaving {
			peer.onReleasePoll = func(string) {}
		}
	})
}

// markCopy makes a peer take an intact copy for damaged, as after a read error.
func (r *progressRun) markCopy(random *rand.Rand) {
	file := pickRandom(random, r.oracle.contents)
	r.editFaultyPeer(random, fmt.Sprint("fails to read file ", file.index), func(peer *mockPeer) {
		pack := peer.getPack(file.location.volumeID)
		pack.marked = pack.marked.Union(pack.files.Intersect(seqset.Of(file.location.generation)))
		peer.inventoryVersion++
	})
}

// checkProgress requires floor useful copies of a readable file, as far as slots and suitable peers exist. Every offline
// peer has expired by now, so only the intact copies of slow peers have slots that cannot be freed.
func (r *progressRun) checkProgress(file *content) {
	r.logSlots(file)
	r.withLock(func() {
		if usefulCount, expected := r.countUsefulCopies(file); usefulCount < expected {
			r.oracle.reportViolation(ruleConvergence, file, "has %d useful copies; expected %d", usefulCount, expected)
		}
	})
}

// countUsefulCopies requires the mutex.
func (r *progressRun) countUsefulCopies(file *content) (usefulCount, expected int) {
	if file.state != contentPresent {
		return 0, 0
	}
	stored := &simulatedFile{volumeID: file.location.volumeID, generation: file.location.generation}
	var readableCount, slowCount, suitableCount int
	for _, peer := range r.peers {
		if !peer.isOnline {
			continue
		}
		isSlow, isDistrusted := peer.spec.UplinkBytesPerSecond > 0, r.restoreTrust[peer.id] != nil
		hasCopy := peer.listGenerations(stored.volumeID).Contains(stored.generation)
		if peer.hasFile(stored) {
			readableCount++
		}
		switch {
		case isDistrusted:
		// A peer that hides its slow uplink still delivers a small file in time.
		case hasCopy && (isSlow || peer.hidesUplink && file.size == volumeFileSize):
			slowCount++
		case hasCopy:
			usefulCount++
		case !isSlow && !peer.hidesUplink && !peer.isFull && !peer.refusesWrites && peer.onReleasePoll == nil:
			suitableCount++
		}
	}
	if readableCount == 0 {
		return 0, 0
	}
	return usefulCount, min(int(r.settings.Floor), r.oracle.copyLimit-slowCount, usefulCount+suitableCount)
}
