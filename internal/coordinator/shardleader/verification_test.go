package shardleader

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/verifyjob"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const verifiedFileSize = 4 << 20

// jobSimulation runs a verifyjob.Controller on the simulation's leader.
type jobSimulation struct {
	*simulation
	controller     *verifyjob.Controller
	stopController func()
	// isUnobserved makes the controller see every peer as the gateways' outage does.
	isUnobserved atomic.Bool
}

func runJobSimulation(t *testing.T, run func(*jobSimulation)) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		j := &jobSimulation{simulation: s}
		j.startController()
		defer func() { j.stopController() }()
		run(j)
	})
}

func (j *jobSimulation) getPeer(peerID uint64) peertable.Peer {
	peer := j.peerTable.GetPeer(peerID)
	if j.isUnobserved.Load() {
		peer.State = policy.StateUnknown
	}
	return peer
}

func (j *jobSimulation) startController() {
	leader, mux := j.leader.Load(), link.NewMux()
	wire.GetVerificationProgress.Handle(mux, leader.GetVerificationProgress)
	wire.VerifyPeerCopies.Handle(mux, leader.VerifyPeerCopies)
	controller := verifyjob.NewController(verifyjob.Config{
		Store: leader, ConnectShards: func() ([]link.Caller, func()) { return []link.Caller{mux}, func() {} }, GetPeer: j.getPeer,
		CountGateways: func() int { return 1 }, HeartbeatInterval: j.settings.GetHeartbeatInterval(), Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(j.t.Context())
	stopped := make(chan struct{})
	go func() { defer close(stopped); controller.Run(ctx) }()
	j.controller, j.stopController = controller, func() { cancel(); <-stopped }
}

func (j *jobSimulation) controlJob(action wire.ControlVerificationRequest_Action, waitTime time.Duration) *wire.ControlVerificationResponse {
	j.t.Helper()
	response, err := j.controller.ControlVerification(j.t.Context(), &wire.ControlVerificationRequest{Action: action, WaitMs: waitTime.Milliseconds(), IncludesProgress: true})
	j.require(err)
	return response
}

func (j *jobSimulation) startJob(waitTime time.Duration) *wire.VerificationJob {
	return j.controlJob(wire.ControlVerificationRequest_ACTION_START, waitTime).Job
}

func (j *jobSimulation) getJob() *wire.ControlVerificationResponse {
	return j.controlJob(wire.ControlVerificationRequest_ACTION_UNSPECIFIED, 0)
}

// waitForJob returns the ended job, after comparing its counts of copies and its problems with the expected ones.
func (j *jobSimulation) waitForJob(verified, bad, unread, pending int64, problemCounts map[string]int64) *wire.ControlVerificationResponse {
	j.t.Helper()
	response := j.getJob()
	for deadline := time.Now().Add(time.Hour); response.Job.IsRunning() && time.Now().Before(deadline); response = j.getJob() {
		time.Sleep(time.Second)
	}
	report, err := j.leader.Load().CheckShard(j.t.Context(), &wire.CheckShardRequest{JobId: response.Job.Id})
	j.require(err)
	maps.DeleteFunc(report.ProblemCounts, func(_ string, count int64) bool { return count == 0 })
	if p := response.Progress; response.Job.IsRunning() || !maps.Equal(report.ProblemCounts, problemCounts) ||
		[4]int64{p.VerifiedCount, p.BadCount, p.UnreadCount, p.PendingCount} != [4]int64{verified, bad, unread, pending} {
		j.t.Fatalf("the job is {%v} with the problems %v; expected its end with %d verified, %d bad, %d unread and %d pending copies, and %v",
			response, report.ProblemCounts, verified, bad, unread, pending, problemCounts)
	}
	return response
}

func (j *jobSimulation) setUplinks(bytesPerSecond int64) {
	j.editPeers(func(peer *mockPeer) { peer.uplink = bytesPerSecond }, 1, 2, 3)
	time.Sleep(time.Second)
}

func TestJobReadsAllPeersAtOnceWithHalfOfTheirUplinks(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(100, verifiedFileSize)
		j.editPeers(func(peer *mockPeer) { peer.spec.UplinkBytesPerSecond = verifiedFileSize / 2 }, 1, 2, 3)
		j.setUplinks(verifiedFileSize / 2)
		j.startJob(0)
		job := j.waitForJob(300, 0, 0, 0, nil).Job
		if duration := time.Duration(job.EndedMs-job.Id) * time.Millisecond; duration < 370*time.Second || duration > 410*time.Second {
			t.Errorf("the job took %v; expected about 400 s", duration)
		}
	})
}

func TestJobContinuesAfterElectionsWithoutReadingAgain(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(100, verifiedFileSize)
		j.setUplinks(verifiedFileSize / 2)
		var firstBytes, lastBytes int64
		j.withLock(func() { firstBytes = j.verifiedBytes })
		first := j.startJob(0)
		for range 3 {
			time.Sleep(45 * time.Second)
			j.stopController()
			j.stopLeader()
			j.startLeader()
			j.startController()
			// Later files are outside the job.
			j.uploadFiles(5, verifiedFileSize)
			if job := j.startJob(0); job.Id != first.Id {
				t.Fatalf("the start returned {%v}; expected the running job %d", job, first.Id)
			}
		}
		j.waitForJob(300, 0, 0, 0, nil)
		// Each election may repeat the five files of one call for each peer.
		if j.withLock(func() { lastBytes = j.verifiedBytes }); lastBytes-firstBytes > (300+3*3*5)*verifiedFileSize {
			t.Errorf("the job read %d files; expected little more than 300", (lastBytes-firstBytes)/verifiedFileSize)
		}
	})
}

func TestJobWaitsForOfflineHolderOnlyAsLongAsAsked(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(10, smallFileSize)
		j.setOnline(false, 3)
		time.Sleep(time.Second)
		j.startJob(0)
		peers := j.waitForJob(20, 0, 0, 10, map[string]int64{wire.ProblemBelowFloor: 10}).Progress.Peers
		if len(peers) != 1 || peers[0].PeerId != 3 || peers[0].PendingCount != 10 || peers[0].State != "departed" {
			t.Fatalf("the unverified peers are %v; expected peer 3, departed, with 10 copies", peers)
		}
		j.startJob(time.Hour)
		time.Sleep(time.Minute)
		if response := j.getJob(); !response.Job.IsRunning() || response.Progress.PendingCount != 10 {
			t.Fatalf("the job is {%v}; expected it to wait for 10 copies", response)
		}
		j.setOnline(true, 3)
		j.waitForJob(30, 0, 0, 0, nil)
	})
}

func TestJobTellsBadCopiesFromUnreadOnes(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(1, smallFileSize)
		j.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, 1, 2, 3)
		j.startJob(0)
		j.waitForJob(0, 0, 3, 0, map[string]int64{wire.ProblemUnreadCopy: 1, wire.ProblemUnverified: 1})
		j.editPeers(func(peer *mockPeer) { peer.blocksCopies, peer.readCode = false, link.CodeCorrupt }, 1, 2, 3)
		j.startJob(0)
		j.waitForJob(0, 3, 0, 0, map[string]int64{wire.ProblemBadCopy: 1, wire.ProblemLost: 1})
	})
}

func TestCancelledJobReportsUnverifiedFiles(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(10, verifiedFileSize)
		j.setUplinks(verifiedFileSize / 20)
		first := j.startJob(0)
		time.Sleep(30 * time.Second)
		j.controlJob(wire.ControlVerificationRequest_ACTION_CANCEL, 0)
		time.Sleep(time.Minute)
		j.waitForJob(3, 0, 0, 27, map[string]int64{wire.ProblemUnverified: 9})
		j.startJob(0)
		if _, err := j.leader.Load().CheckShard(t.Context(), &wire.CheckShardRequest{JobId: first.Id}); link.GetCode(err) != link.CodeAborted {
			t.Errorf("the report of a replaced job returned %v; expected CodeAborted", err)
		}
	})
}

func TestJobOutlastsOutageOfGateways(t *testing.T) {
	runJobSimulation(t, func(j *jobSimulation) {
		j.uploadFiles(10, smallFileSize)
		j.isUnobserved.Store(true)
		j.startJob(0)
		time.Sleep(5 * time.Minute)
		if response := j.getJob(); !response.Job.IsRunning() {
			t.Fatalf("the job is {%v}; expected it to wait until the peers can be observed", response)
		}
		j.isUnobserved.Store(false)
		j.waitForJob(30, 0, 0, 0, nil)
	})
}
