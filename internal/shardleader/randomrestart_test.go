package shardleader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// furtherProgressTimeout follows progressTimeout. Each slow or refusing peer that a repair meets costs minutes.
	furtherProgressTimeout = 30 * time.Minute
	hiddenUplink           = minServingRate / 2
)

func TestRandomFaultsKeepPromisesAndConvergeWithRestartsAndFailingHolders(t *testing.T) {
	runProgressSeeds(t, *faultSeedCount/4, true)
}

func (r *progressRun) listFurtherFaults() []func(*rand.Rand) {
	return []func(*rand.Rand){r.restartServers, r.deleteDuringTransfer, r.deleteDuringTransfer, r.failReads, r.changeRefusal, r.hideSlowUplink}
}

// restartServers restarts the coordinators and the gateways together. The new roster knows no absence and no mark, and
// the peers reconnect after the new leader has started.
func (r *progressRun) restartServers(random *rand.Rand) {
	r.logEvent("the coordinators and the gateways stop")
	r.hasLeader.Store(false)
	r.stopLeader()
	r.stopRoster()
	r.setUnobserved(true)
	time.Sleep(drawDuration(random, policyHour))
	r.startRoster()
	for peerID := range r.restoreTrust {
		r.restoreTrust[peerID] = r.roster.Distrust(peerID)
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
		peer.spec = proto.CloneOf(peer.spec)
		peer.spec.UplinkBytesPerSecond, peer.uplink, peer.hidesUplink = 0, hiddenUplink, true
	})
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
