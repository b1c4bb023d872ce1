package shardleader

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// departureSpacing keeps departures from looking like one outage, so that the declared churn groups stay the true ones.
const departureSpacing = policyHour / 15

type faultAction func(*faultRun, *rand.Rand)

var faultActions = []struct {
	weight int
	action faultAction
}{
	{22, (*faultRun).startUpload},
	{6, (*faultRun).startDelete},
	{4, (*faultRun).uploadInQuietPeriod},
	{14, (*faultRun).disconnectRandomPeer},
	{3, (*faultRun).disconnectHolders},
	{1, (*faultRun).disconnectGroup},
	{25, (*faultRun).connectDuePeers},
	{1, (*faultRun).connectExpiredPeers},
	{4, (*faultRun).visitBriefly},
	{2, (*faultRun).visitUnobserved},
	{2, (*faultRun).damageDisk},
	{3, (*faultRun).claimGenerations},
	{1, (*faultRun).hideCopies},
	{1, (*faultRun).failRequests},
	{3, (*faultRun).healRandomPeer},
	{4, (*faultRun).changeLeader},
	{1, (*faultRun).loseQuorum},
	{1, (*faultRun).loseObservation},
}

func chooseAction(random *rand.Rand) faultAction {
	var actions []faultAction
	for _, entry := range faultActions {
		actions = append(actions, slices.Repeat([]faultAction{entry.action}, entry.weight)...)
	}
	return pickRandom(random, actions)
}

// startRequest runs a client's request beside the following steps, unless the file has one in progress.
func (r *faultRun) startRequest(file *content, request func()) {
	r.withLock(func() {
		if !file.isBusy {
			file.isBusy = true
			r.clients.Go(func() {
				request()
				r.withLock(func() { file.isBusy = false })
			})
		}
	})
}

func (r *faultRun) startUpload(random *rand.Rand) {
	delays := []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, time.Second, time.Second, 5 * time.Second, 40 * time.Second}
	file, faults := pickRandom(random, r.oracle.contents), uploadFaults{
		writeDelay: drawDuration(random, pickRandom(random, delays)), commitDelay: drawDuration(random, pickRandom(random, delays[:6])),
		crashesBeforeCommit: random.IntN(8) == 0, crashesAfterCommit: random.IntN(4) == 0,
	}
	r.startRequest(file, func() { _ = r.uploadContent(file, faults) })
}

func (r *faultRun) startDelete(random *rand.Rand) {
	file := pickRandom(random, r.oracle.contents)
	r.startRequest(file, func() { r.deleteContent(file) })
}

// beginQuietPeriod lets requests and outages of the coordinator end. The peers stay as they are.
func (r *faultRun) beginQuietPeriod() {
	// The lock orders this after every late request that the network has added to clients.
	r.withLock(func() { r.isQuiet.Store(true) })
	r.clients.Wait()
	r.logEvent("a quiet period begins")
}

func (r *faultRun) uploadInQuietPeriod(random *rand.Rand) {
	r.beginQuietPeriod()
	defer r.isQuiet.Store(false)
	time.Sleep(reconcileTimeout + time.Second)
	r.withLock(r.oracle.forgetFencedReservations)
	for range 3 {
		r.requireUpload(pickRandom(random, r.oracle.contents))
	}
}

func (r *faultRun) countHonestGroups() int {
	return r.countGroups(r.listPeers(func(peer *mockPeer) bool { return peer.isOnline && !slices.Contains(r.faultyPeerIDs, peer.id) }))
}

func (r *faultRun) requireUpload(file *content) {
	groupCount, err := r.countHonestGroups(), r.uploadContent(file, uploadFaults{})
	if err != nil {
		r.logSlots(file)
	}
	r.withLock(func() {
		if r.oracle.counts["uploads in a quiet period"]++; err != nil {
			r.oracle.counts["refusals in a quiet period"]++
			r.oracle.checkRefusal(file, groupCount, err)
		}
	})
}

func (r *faultRun) connectPeer(peerID uint64) {
	if r.returnTimes[peerID-1].IsZero() {
		return
	}
	r.returnTimes[peerID-1] = time.Time{}
	r.withLock(func() { r.oracle.expireCopies(r.oracle.contents...) })
	r.logEvent("peer %d connects", peerID)
	r.setOnline(true, peerID)
	time.Sleep(time.Microsecond)
}

func (r *faultRun) disconnectPeer(peerID uint64, returnTime time.Time) {
	if !r.returnTimes[peerID-1].IsZero() {
		return
	}
	r.returnTimes[peerID-1] = returnTime
	r.logEvent("peer %d disconnects", peerID)
	r.withLock(func() { setRequestsFail(r.peers[peerID-1], false) })
	r.setOnline(false, peerID)
	time.Sleep(departureSpacing)
}

func drawReturnTime(random *rand.Rand) time.Time {
	absences := []time.Duration{0, 0, 10 * policyHour, departureTimeout - policyHour, 4 * policyDay, 7 * policyDay}
	return time.Now().Add(pickRandom(random, absences))
}

func (r *faultRun) disconnectRandomPeer(random *rand.Rand) {
	if peerID := pickRandom(random, r.peers).id; len(r.ListOnlinePeers()) > len(r.peers)/2 {
		r.disconnectPeer(peerID, drawReturnTime(random))
	}
}

// disconnectHolders leaves a file with at most two reachable copies.
func (r *faultRun) disconnectHolders(random *rand.Rand) {
	file, keptCount, returnTime := pickRandom(random, r.oracle.contents), random.IntN(3), drawReturnTime(random)
	holderIDs := r.listPeers(func(peer *mockPeer) bool {
		return peer.isOnline && slices.ContainsFunc(file.copies, func(stored *diskCopy) bool { return stored.disk.id == peer.id })
	})
	for _, index := range random.Perm(len(holderIDs))[min(keptCount, len(holderIDs)):] {
		r.disconnectPeer(holderIDs[index], returnTime)
	}
}

func (r *faultRun) disconnectGroup(random *rand.Rand) {
	returnTime := drawReturnTime(random)
	for _, peerID := range r.listGroup(random.IntN(r.cluster.groupCount)) {
		r.disconnectPeer(peerID, returnTime)
	}
}

func (r *faultRun) connectDuePeers(*rand.Rand) {
	for index, returnTime := range r.returnTimes {
		if time.Now().After(returnTime) {
			r.connectPeer(uint64(index + 1))
		}
	}
}

func (r *faultRun) connectExpiredPeers(*rand.Rand) {
	for _, peerID := range r.listPeers(func(peer *mockPeer) bool { return time.Since(peer.lastSeen) > departureTimeout }) {
		r.connectPeer(peerID)
	}
}

// visitBriefly connects an offline peer for a time that can end before, or during, its reconciliation.
func (r *faultRun) visitBriefly(random *rand.Rand) {
	peerID := pickRandom(random, r.peers).id
	if returnTime := r.returnTimes[peerID-1]; !returnTime.IsZero() {
		r.connectPeer(peerID)
		time.Sleep(drawDuration(random, pickRandom(random, []time.Duration{50 * time.Millisecond, time.Second})))
		r.disconnectPeer(peerID, returnTime)
	}
}

// visitUnobserved shows an offline peer to a gateway, and not to the coordinator.
func (r *faultRun) visitUnobserved(random *rand.Rand) {
	r.withLock(func() {
		if peer := pickRandom(random, r.peers); !peer.isOnline {
			r.oracle.expireCopies(r.oracle.contents...)
			r.oracle.logEvent("peer %d visits unobserved", peer.id)
			peer.lastSeen = time.Now()
		}
	})
}

// damageDisk destroys all or about half of a peer's copies, with or without its knowledge.
func (r *faultRun) damageDisk(random *rand.Rand) {
	isWiped, isNoticed := random.IntN(2) == 0, random.IntN(2) == 0
	r.editPeers(func(peer *mockPeer) {
		r.oracle.logEvent("peer %d has a disk fault; isNoticed is %t", peer.id, isNoticed)
		for _, volumeID := range slices.Sorted(maps.Keys(peer.packs)) {
			pack := peer.packs[volumeID]
			for generation := range pack.files.All() {
				if isWiped || random.IntN(2) == 0 {
					pack.files = pack.files.Subtract(seqset.Of(generation))
				}
			}
		}
		if r.oracle.observeDiskFault(peer); isNoticed {
			peer.inventoryVersion++
		}
	}, pickRandom(random, r.faultyPeerIDs))
}

// claimGenerations makes some peers list every generation of a few files: live, pending, aborted and deleted ones.
func (r *faultRun) claimGenerations(random *rand.Rand) {
	fileIndexes, keepsClaims := random.Perm(contentCount)[:1+random.IntN(4)], random.IntN(3) > 0
	r.editPeers(func(peer *mockPeer) {
		r.oracle.logEvent("peer %d claims files %v; keepsClaims is %t", peer.id, fileIndexes, keepsClaims)
		peer.claims, peer.keepsClaims = map[uint64]seqset.Set{}, keepsClaims
		for key, file := range r.oracle.owners {
			if slices.Contains(fileIndexes, file.index) {
				peer.claims[key.volumeID] = peer.claims[key.volumeID].Union(seqset.Of(key.generation))
			}
		}
		peer.inventoryVersion++
	}, r.faultyPeerIDs[random.IntN(len(r.faultyPeerIDs)):]...)
}

func (r *faultRun) hideCopies(random *rand.Rand) {
	r.editPeers(func(peer *mockPeer) {
		r.oracle.logEvent("peer %d hides its copies", peer.id)
		peer.hidesCopies = true
		peer.inventoryVersion++
	}, pickRandom(random, r.faultyPeerIDs))
}

func setRequestsFail(peer *mockPeer, isFailing bool) {
	if peer.refusesRequests, peer.refusesWrites, peer.readCode = isFailing, isFailing, 0; isFailing {
		peer.readCode = link.CodeInternal
	}
}

// failRequests makes a reconciled peer fail everything but its inventory, until it disconnects. A rejoining peer always
// applies requests, because nothing else can remove its copies.
func (r *faultRun) failRequests(random *rand.Rand) {
	r.editPeers(func(peer *mockPeer) {
		if peer.isOnline && !slices.ContainsFunc(r.oracle.contents, func(file *content) bool {
			return slices.ContainsFunc(file.copies, func(stored *diskCopy) bool { return stored.disk.id == peer.id && !stored.isCounted })
		}) {
			r.oracle.logEvent("peer %d fails requests", peer.id)
			setRequestsFail(peer, true)
		}
	}, pickRandom(random, r.faultyPeerIDs))
}

// healPeer requires the mutex.
func (r *faultRun) healPeer(peer *mockPeer) {
	r.oracle.logEvent("peer %d is healed", peer.id)
	setRequestsFail(peer, false)
	peer.claims, peer.hidesCopies = nil, false
	peer.inventoryVersion++
}

func (r *faultRun) healRandomPeer(random *rand.Rand) {
	r.editPeers(r.healPeer, pickRandom(random, r.faultyPeerIDs))
}

func (r *faultRun) replaceLeader(electionTime time.Duration) {
	r.logEvent("the leader stops")
	r.hasLeader.Store(false)
	r.stopLeader()
	time.Sleep(electionTime)
	r.logEvent("a leader starts")
	r.startLeader()
	r.wasInterrupted.Store(true)
	r.hasLeader.Store(true)
}

func (r *faultRun) changeLeader(random *rand.Rand) {
	r.replaceLeader(drawDuration(random, time.Second))
}

// raiseSettings does what a coordinator does when the directory's settings change.
func (r *faultRun) raiseSettings(random *rand.Rand) {
	settings := proto.CloneOf(r.settings)
	*pickRandom(random, []*uint32{&settings.Target, &settings.Spare})++
	settings.Floor = min(settings.Target, settings.Floor+random.Uint32N(2))
	r.logEvent("the settings become {%v}", settings)
	r.withLock(func() { r.settings, r.oracle.copyLimit = settings, settings.GetCopyLimit() })
	r.peerTable.SetRedundancy(settings)
	r.changeLeader(random)
}

// startOutage interrupts the coordinator's service beside the following steps.
func (r *faultRun) startOutage(random *rand.Rand, name string, setOutage func(bool)) {
	duration := drawDuration(random, 5*time.Second)
	r.logEvent("%s is lost for %v", name, duration)
	setOutage(true)
	r.clients.Go(func() {
		time.Sleep(duration)
		r.wasInterrupted.Store(true)
		setOutage(false)
	})
}

func (r *faultRun) loseQuorum(random *rand.Rand) {
	r.startOutage(random, "the quorum", r.group.hasFault.Store)
}

func (r *faultRun) loseObservation(random *rand.Rand) {
	r.startOutage(random, "the observation of peers", r.setUnobserved)
}
