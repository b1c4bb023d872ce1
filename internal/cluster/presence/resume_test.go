package presence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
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
			t.passTime(t.view.getPartitionWindow())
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

// The near gateway lists the peers behind the partition until their links time out.
func TestRestartAtStartOfPartitionResumesIt(t *testing.T) {
	for name, start := range map[string]func(*partitionTest){
		"peers vanish after the gateway": func(t *partitionTest) {
			t.connectNearPeers(1)
			t.loseGateway(t.far)
			t.reportPeers(t.near, false, 1, 20)
		},
		"peers vanish before the gateway": func(t *partitionTest) {
			t.connectNearPeers(1)
			t.reportPeers(t.near, false, 1, 20)
			t.loseGateway(t.far)
		},
		"a few peers had vanished": func(t *partitionTest) {
			t.connectNearPeers(5)
			t.loseGateway(t.far)
			t.reportPeers(t.near, false, 5, 20)
		},
		"most peers had vanished": func(t *partitionTest) {
			t.connectNearPeers(17)
			t.reportPeers(t.near, false, 17, 18)
			t.loseGateway(t.far)
			t.reportPeers(t.near, false, 19, 20)
		},
	} {
		runResumeTest(t, name, func(t *partitionTest) {
			t.resumePartition(1, 0)
			start(t)
			t.passTime(time.Minute)
			t.reportPeers(t.near, false, 21, 30)
			t.requireState(Unknown, 1, 20)
			t.requireState(Offline, 21, 30)
			t.passTime(maxPartitionDuration - time.Minute)
			t.requireState(Offline, 1, 30)
		})
	}
}
