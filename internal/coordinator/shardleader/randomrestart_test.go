package shardleader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// furtherProgressTimeout follows progressTimeout. Each slow or refusing peer that a repair meets costs minutes.
	furtherProgressTimeout = 30 * time.Minute
	hiddenUplink           = minServingRate / 2
)

func TestRandomFaultsKeepPromisesAndConvergeWithRestartsAndFailingHolders(t *testing.T) {
	// In seed 322, the only destination of a repair is distrusted and has no copy. In seed 200018, eight holders refuse the
	// copy of a slow source.
	runProgressSeeds(t, *faultSeedCount/4, true, 322, 200018)
}

func (r *progressRun) listFurtherFaults() []func(*rand.Rand) {
	return []func(*rand.Rand){r.restartServers, r.deleteDuringTransfer, r.deleteDuringTransfer, r.failReads, r.changeRefusal, r.hideSlowUplink, r.failHolders}
}

// restartServers restarts the coordinators and the gateways together. The new peer table knows no absence and no mark, and
// the peers reconnect after the new leader has started.
func (r *progressRun) restartServers(random *rand.Rand) {
	r.logEvent("the coordinators and the gateways stop")
	r.hasLeader.Store(false)
	r.stopLeader()
	r.stopPeerTable()
	r.setUnobserved(true)
	time.Sleep(drawDuration(random, policyHour))
	r.startPeerTable()
	for peerID := range r.restoreTrust {
		r.restoreTrust[peerID] = r.peerTable.Distrust(peerID)
	}
	r.replaceLeader(time.Microsecond)
	time.Sleep(drawDuration(random, policyHour))
	r.editPeers(func(peer *mockPeer) { peer.connectionID++ }, r.ListOnlinePeers()...)
	r.wasInterrupted.Store(true)
	r.setUnobserved(false)
}

// deleteDuringTransfer causes a repair, and deletes one of the files of the next batch that is copied.
func (r *progressRun) deleteDuringTransfer(random *rand.Rand) {
	r.disconnectHolders(random)
	copiedFiles := make(chan *content, 1)
	r.withLock(func() {
		r.onBatch = func(request *wire.CopyFilesRequest) {
			copiedFiles <- r.oracle.findContent(request.Files[0].FileId)
			r.onBatch = nil
		}
	})
	select {
	case file := <-copiedFiles:
		r.logEvent("file %d is deleted during its transfer", file.index)
		r.startRequest(file, func() { r.deleteContent(file) })
	case <-time.After(2 * policyHour):
		r.withLock(func() { r.onBatch = nil })
	}
}

// failReads makes a peer fail every read for a while, although its copies are intact.
func (r *progressRun) failReads(random *rand.Rand) {
	peerID, code := pickRandom(random, r.faultyPeerIDs), pickRandom(random, []link.Code{link.CodeInternal, link.CodeCorrupt})
	duration := drawDuration(random, 10*policyHour)
	r.logEvent("peer %d fails reads with %v for %v", peerID, code, duration)
	r.editPeers(func(peer *mockPeer) { peer.readCode = code }, peerID)
	r.clients.Go(func() {
		time.Sleep(duration)
		r.editPeers(func(peer *mockPeer) { peer.readCode = 0 }, peerID)
	})
}

func (r *progressRun) changeRefusal(random *rand.Rand) {
	refusesWrites := random.IntN(4) > 0
	r.editFaultyPeer(random, fmt.Sprint("has refusesWrites ", refusesWrites), func(peer *mockPeer) { peer.refusesWrites = refusesWrites })
}

func (r *progressRun) hideSlowUplink(random *rand.Rand) {
	r.editFaultyPeer(random, "has a slow uplink that it does not report", func(peer *mockPeer) {
		peer.spec.UplinkBytesPerSecond, peer.uplink, peer.hidesUplink = 0, hiddenUplink, true
	})
}

// failHolders sometimes gives the holders of one file the same fault, which independent faults rarely do. Either all are
// distrusted, or all but one lose the file and accept no write.
func (r *progressRun) failHolders(random *rand.Rand) {
	file, kind := pickRandom(random, r.oracle.contents), random.IntN(8)
	var location generationKey
	holderIDs := r.listPeers(func(peer *mockPeer) bool {
		location = file.location
		return peer.isOnline && peer.getPack(location.volumeID).files.Contains(location.generation)
	})
	for index, peerID := range holderIDs {
		switch {
		case kind == 0 && r.restoreTrust[peerID] == nil:
			r.logEvent("peer %d is distrusted", peerID)
			r.restoreTrust[peerID] = r.peerTable.Distrust(peerID)
		case (kind == 1 || kind == 2) && index > 0:
			r.editPeers(func(peer *mockPeer) {
				r.oracle.logEvent("peer %d loses file %d, and accepts no write", peerID, file.index)
				pack := peer.getPack(location.volumeID)
				pack.files = pack.files.Subtract(seqset.Of(location.generation))
				peer.isFull, peer.refusesWrites = kind == 1, kind == 2
				peer.isNotAccepting = peer.isNotAccepting && peer.isFull
				peer.inventoryVersion++
				r.oracle.observeDiskFault(peer)
			}, peerID)
		}
	}
}

// waitForProgress returns once every file has its useful copies, or after furtherProgressTimeout.
func (r *progressRun) waitForProgress() {
	for deadline := time.Now().Add(furtherProgressTimeout); time.Now().Before(deadline) && !r.hasViolation(); time.Sleep(10 * time.Second) {
		var isLacking bool
		r.withLock(func() {
			isLacking = slices.ContainsFunc(r.oracle.contents, func(file *content) bool {
				usefulCount, expected := r.countUsefulCopies(file)
				return usefulCount < expected
			})
		})
		if !isLacking {
			return
		}
	}
}
