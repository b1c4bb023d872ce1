package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func newOnlinePeerIndex(peerCount int) *peerIndex {
	index := newPeerIndex()
	for id := range uint64(peerCount) {
		index.setRow(&peertable.Peer{ID: id + 1, State: policy.StateOnline})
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
	index.setRow(&peertable.Peer{ID: departed.ID, State: policy.StateDeparted})
	index.queueInventory(departed)
	if first, second := index.takeInventoryPeer(), index.takeInventoryPeer(); first != ready || second != nil {
		t.Fatalf("the queue returned %+v and %+v; expected only peer %d", first, second, ready.ID)
	}
	failed.inventory.resetBackoff()
	if first, second := index.takeInventoryPeer(), index.takeInventoryPeer(); first != failed || second != nil {
		t.Fatalf("after the backoff, the queue returned %+v and %+v; expected only peer %d", first, second, failed.ID)
	}
}

func TestLargeClusterSpreadsOnlyRoutineInventories(t *testing.T) {
	const peerCount = 3 * maxPromptPeers
	index := &stateIndex{peerIndex: newPeerIndex()}
	putPeers := func(row peertable.Peer) {
		for id := range uint64(peerCount) {
			row.ID = id + 1
			index.putPeer(new(row))
		}
	}
	takeInventories := func() (count int) {
		for peer := index.takeInventoryPeer(); peer != nil; peer = index.takeInventoryPeer() {
			peer.isInventoried, peer.nextInventory, count = true, time.Hour, count+1
		}
		return count
	}
	for _, step := range []struct {
		event               string
		rows                []peertable.Peer
		expectedPromptCount int
	}{
		{"an election", []peertable.Peer{{State: policy.StateOnline}}, maxPromptPeers},
		{"the loss of a gateway", []peertable.Peer{{State: policy.StateOnline, ConnectionID: 1}}, 0},
		{"a restart of all gateways", []peertable.Peer{{State: policy.StateUnknown}, {State: policy.StateOnline, ConnectionID: 2}}, 0},
		{"an absence", []peertable.Peer{{State: policy.StateDeparted}, {State: policy.StateOnline, ConnectionID: 3}}, peerCount},
		{"a restart of the peers", []peertable.Peer{{State: policy.StateOnline, BootID: 1}}, peerCount},
		{"a report of damage", []peertable.Peer{{State: policy.StateOnline, BootID: 1, InventoryVersion: 1}}, peerCount},
	} {
		for _, row := range step.rows {
			putPeers(row)
		}
		promptCount, laterCount := takeInventories(), 0
		for range peerCount / minPeerScan {
			index.queuePeriodicInventories()
			laterCount += takeInventories()
		}
		if promptCount != step.expectedPromptCount || promptCount+laterCount != peerCount {
			t.Errorf("after %s, %d inventories started at once and %d within one scan; expected %d at once and %d in all",
				step.event, promptCount, laterCount, step.expectedPromptCount, peerCount)
		}
	}
}
