package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
)

// minPeerScan is the least number of peers that a periodic scan visits. It visits more only to cover all in
// peerScanSweeps sweeps, so that an idle leader's CPU time hardly grows with the peers.
const (
	minPeerScan    = 256
	peerScanSweeps = 300
)

// maxPromptPeers is the most peers with which a leader starts routine inventories at once.
const maxPromptPeers = 2048

// peerState is what maintenance knows about a peer. A coordinator has one for each peer and each shard that it leads,
// so it is small.
type peerState struct {
	// Peer is the peer table's immutable row, which the coordinator's leaders share.
	*peertable.Peer
	volumes []*volumeState
	// inventory is nil unless one is running or has failed, and trustProbe before the first.
	inventory, trustProbe *taskSlot
	// readBack is nil unless the last inventory had copies to read back.
	readBack *peerReadBack
	// These are values of getUptime. The audit budget permits a random audit from nextAudit on.
	nextInventory, nextAudit, connectionTime time.Duration
	// isInventoried reports that the catalog has the peer's losses as of its current connection.
	isInventoried bool
	// wasOnline reports that the peer's last state other than unknown was online.
	wasOnline bool
	// needsInventory is set from queueInventory or deferInventory until the inventory starts. isQueued is set while inventoryQueue has the peer.
	needsInventory, isQueued bool
}

// peerIndex is the part of stateIndex that has the peers.
type peerIndex struct {
	startTime time.Time
	peers     map[uint64]*peerState
	// peerList has the same peers in a stable order, and releasingPeers those that ask for a release.
	peerList       []*peerState
	releasingPeers map[*peerState]struct{}
	inventoryQueue []*peerState
	// scanIndex is where in peerList the next scan for due inventories starts.
	scanIndex int
}

func newPeerIndex() peerIndex {
	return peerIndex{startTime: time.Now(), peers: map[uint64]*peerState{}, releasingPeers: map[*peerState]struct{}{}}
}

func (x *peerIndex) getUptime() time.Duration { return time.Since(x.startTime) }

// setRow makes row the peer's current one. The previous row of a new peer is empty.
func (x *peerIndex) setRow(row *peertable.Peer) (state *peerState, previous *peertable.Peer) {
	if state = x.peers[row.ID]; state == nil {
		state = &peerState{Peer: &peertable.Peer{}}
		x.peers[row.ID], x.peerList = state, append(x.peerList, state)
	}
	if previous, state.Peer = state.Peer, row; row.Releasing {
		x.releasingPeers[state] = struct{}{}
	} else if previous.Releasing {
		delete(x.releasingPeers, state)
	}
	if row.ConnectionID != previous.ConnectionID || row.IsOnline() != previous.IsOnline() {
		state.connectionTime = x.getUptime()
	}
	return state, previous
}

// listPeersFrom returns count peers of peerList from start, and continues at its beginning. count is at most its length.
func (x *peerIndex) listPeersFrom(start, count int) []*peerState {
	peers := make([]*peerState, count)
	copy(peers[copy(peers, x.peerList[start:]):], x.peerList)
	return peers
}

func (x *peerIndex) queueInventory(peer *peerState) {
	peer.isInventoried, peer.needsInventory = false, peer.IsOnline()
	if peer.needsInventory && !peer.isQueued {
		peer.isQueued, x.inventoryQueue = true, append(x.inventoryQueue, peer)
	}
}

// deferInventory is queueInventory, but in a large cluster it leaves the peer to the periodic scan. An election or the loss
// of a gateway would otherwise add tens of thousands of calls a second to the servers' load; see journal/swarm.md.
func (x *peerIndex) deferInventory(peer *peerState) {
	if len(x.peerList) <= maxPromptPeers || peer.Releasing {
		x.queueInventory(peer)
	} else {
		peer.isInventoried, peer.needsInventory = false, peer.IsOnline()
	}
}

// queuePeriodicInventories continues the scan for due inventories. Each sweep calls it.
func (x *peerIndex) queuePeriodicInventories() {
	now, peerCount := x.getUptime(), len(x.peerList)
	scanCount := min(peerCount, max(minPeerScan, peerCount/peerScanSweeps))
	for _, peer := range x.listPeersFrom(x.scanIndex, scanCount) {
		if peer.needsInventory || peer.isInventoried && now > peer.nextInventory {
			x.queueInventory(peer)
		}
	}
	x.scanIndex = (x.scanIndex + scanCount) % max(peerCount, 1)
}

// takeInventoryPeer removes and returns the queue's first peer whose inventory may start, or nil. A peer whose last one
// is running or has just failed moves to the end, and the search ends after minPeerScan of those.
func (x *peerIndex) takeInventoryPeer() *peerState {
	for skipCount := 0; skipCount < min(minPeerScan, len(x.inventoryQueue)); {
		peer := x.inventoryQueue[0]
		if x.inventoryQueue = x.inventoryQueue[1:]; len(x.inventoryQueue) == 0 {
			x.inventoryQueue = nil
		}
		switch {
		case !peer.needsInventory:
			peer.isQueued = false
		case peer.inventory == nil || peer.inventory.isReady():
			peer.needsInventory, peer.isQueued = false, false
			return peer
		default:
			x.inventoryQueue, skipCount = append(x.inventoryQueue, peer), skipCount+1
		}
	}
	return nil
}
