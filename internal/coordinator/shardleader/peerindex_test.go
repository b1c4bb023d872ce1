package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func newOnlinePeerIndex(peerCount int) *peerIndex {
	index := newPeerIndex()
	for id := range uint64(peerCount) {
		index.setRow(&roster.Peer{ID: id + 1, State: policy.StateOnline})
	}
	return &index
}

func TestPeriodicScansAreBoundedAndReachEveryPeer(t *testing.T) {
	const peerCount = 10*minPeerScan + 7
	index := newOnlinePeerIndex(peerCount)
	for _, peer := range index.peerList {
		peer.isInventoried, peer.nextInventory = true, -time.Second
	}
	for sweepCount := 1; sweepCount <= 11; sweepCount++ {
		index.queuePeriodicInventories()
		if expected := min(sweepCount*minPeerScan, peerCount); len(index.inventoryQueue) != expected {
			t.Fatalf("%d peers are queued after %d sweeps; expected %d", len(index.inventoryQueue), sweepCount, expected)
		}
	}
}

func TestInventoryQueuePassesFailedAndDepartedPeers(t *testing.T) {
	index := newOnlinePeerIndex(3)
	failed, departed, ready := index.peerList[0], index.peerList[1], index.peerList[2]
	for _, peer := range []*peerState{failed, departed, ready, ready} {
		index.queueInventory(peer)
	}
	failed.inventory = &taskSlot{retryTime: time.Now().Add(time.Hour)}
	index.setRow(&roster.Peer{ID: departed.ID, State: policy.StateDeparted})
	index.queueInventory(departed)
	if first, second := index.takeInventoryPeer(), index.takeInventoryPeer(); first != ready || second != nil {
		t.Fatalf("the queue returned %+v and %+v; expected only peer %d", first, second, ready.ID)
	}
	failed.inventory.resetBackoff()
	if first, second := index.takeInventoryPeer(), index.takeInventoryPeer(); first != failed || second != nil {
		t.Fatalf("after the backoff, the queue returned %+v and %+v; expected only peer %d", first, second, failed.ID)
	}
}
