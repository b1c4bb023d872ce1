package presence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// runResumeTest starts a view that has reached no gateway. run must call resumePartition.
func runResumeTest(t *testing.T, name string, run func(*partitionTest)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			view, gateways := newUnwatchedView(makeAddresses(2), nil)
			view.heartbeatInterval.Store(int64(time.Second))
			run(&partitionTest{t, view, gateways[0], gateways[1]})
		})
	})
}

// resumePartition passes a history in which the peers from firstID on were online until age ago.
func (t *partitionTest) resumePartition(firstID uint64, age time.Duration) {
	onlineTimes := map[uint64]time.Time{}
	for peerID := firstID; peerID <= partitionTestPeerCount; peerID++ {
		onlineTimes[peerID] = time.Now().Add(-age)
	}
	t.view.ResumePartition(onlineTimes)
}

// connectNearPeers delivers the near gateway's first snapshot, with the peers from firstID on.
func (t *partitionTest) connectNearPeers(firstID uint64) {
	snapshot := &wire.WatchPresenceResponse{Snapshot: true}
	for peerID := firstID; peerID <= partitionTestPeerCount; peerID++ {
		snapshot.Peers = append(snapshot.Peers, &wire.PeerPresence{PeerId: peerID, Online: true})
	}
	t.view.applyUpdate(t.near, observationSettled, snapshot)
}

func TestPartitionOutlastsRestartOfCoordinator(t *testing.T) {
	const age = 4 * time.Minute
	for name, start := range map[string]func(*partitionTest){
		"history first": func(t *partitionTest) {
			t.resumePartition(3, age)
			t.loseGateway(t.far)
			t.connectNearPeers(21)
		},
		"far gateway last": func(t *partitionTest) {
			t.connectNearPeers(21)
			t.resumePartition(3, age)
			t.loseGateway(t.far)
		},
		"history last": func(t *partitionTest) {
			t.connectNearPeers(21)
			t.loseGateway(t.far)
			t.resumePartition(3, age)
		},
	} {
		runResumeTest(t, name, func(t *partitionTest) {
			start(t)
			t.requireState(Offline, 1, 2) // They had left before.
			t.requireState(Unknown, 3, 20)
			t.reportPeers(t.near, false, 21, 30)
			t.requireState(Offline, 21, 30)
			t.passTime(maxPartitionDuration - age - time.Second)
			t.requireState(Unknown, 3, 20)
			t.passTime(time.Second)
			t.requireState(Offline, 1, 30)
		})
	}
}

func TestRestartResumesNoOtherPartition(t *testing.T) {
	for name, start := range map[string]func(*partitionTest){
		"history is old": func(t *partitionTest) {
			t.resumePartition(1, maxPartitionDuration)
			t.loseGateway(t.far)
			t.connectNearPeers(21)
		},
		"too few peers are absent": func(t *partitionTest) {
			t.resumePartition(1, 0)
			t.loseGateway(t.far)
			t.connectNearPeers(partitionTestPeerCount / partitionShareDivisor)
		},
		"gateway refused earlier": func(t *partitionTest) {
			t.loseGateway(t.far)
			t.view.noteFailure(t.far, true)
			t.resumePartition(1, 0)
			t.connectNearPeers(21)
		},
		"gateway refuses later": func(t *partitionTest) {
			t.resumePartition(1, 0)
			t.loseGateway(t.far)
			t.connectNearPeers(21)
			t.view.noteFailure(t.far, true)
		},
		"gateway answers": func(t *partitionTest) {
			t.resumePartition(1, 0)
			t.view.applyUpdate(t.far, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
			t.connectNearPeers(21)
		},
	} {
		runResumeTest(t, name, func(t *partitionTest) {
			start(t)
			t.requireState(Offline, 1, 9)
		})
	}
}
