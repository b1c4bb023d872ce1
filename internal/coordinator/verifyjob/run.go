package verifyjob

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// For each gateway, the job reads gatewayBytesPerSecond, which takes about a quarter of a core, from callsPerGateway peers at a time.
	gatewayBytesPerSecond = 25_000_000
	callsPerGateway       = 16
	gatewayBurst          = 30 * time.Second
	// uplinkDivisor leaves half of a peer's declared uplink to reads. That of a peer with a monthly cap is the rate that the cap sustains.
	uplinkDivisor = 2
	// callBytes is the most that one call starts to read. A peer with a declared uplink gets what the job may read in peerBurst.
	callBytes = 32 << 20
	peerBurst = 10 * time.Second
	// The delay after a deferral doubles from retryDelay. After maxDeferralCount, about 17 minutes, the copies count as failed.
	maxDeferralCount = 12
	scanInterval     = time.Second
	// A job ends once no holder of a pending copy has been online for its age over idleDivisor, and at most maxIdleTime.
	idleDivisor = 10
	maxIdleTime = 24 * time.Hour
	// reconnectHeartbeats is the time for which a job also waits after an election or the departure of a peer that it was reading.
	reconnectHeartbeats = 4
)

// shardWork is what a peer has pending in one shard.
type shardWork struct {
	shard        uint32
	pendingBytes int64
}

// peerWork is the rest of a pass over one peer. Only one goroutine at a time uses it.
type peerWork struct {
	peerID uint64
	shards []shardWork
	// nextVolumeID is the position in shards[0].
	nextVolumeID uint64
	pacer        *pacer
	// prepaidBytes were charged to the gateways' pacer, and not read. It is negative after a larger read.
	prepaidBytes int64
}

// jobRun is one leader's run of a job. It makes passes over the peers until none has pending copies, or the job has waited enough.
type jobRun struct {
	*Controller
	job     *wire.VerificationJob
	leaders []link.Caller
	// calls has one unit for each call in progress.
	calls        *semaphore.Weighted
	gatewayPacer pacer
	// The remaining fields belong to runToEnd.
	peerPacers map[uint64]*pacer
	// activeAt is when a peer was last read or could not be observed, and interruptedAt when a leader or a peer last failed.
	activeAt, interruptedAt time.Time
}

func newJobRun(controller *Controller, job *wire.VerificationJob, isResumed bool) *jobRun {
	r := &jobRun{Controller: controller, job: job, gatewayPacer: pacer{burst: gatewayBurst}, peerPacers: map[uint64]*pacer{}, activeAt: time.Now()}
	if isResumed {
		r.interruptedAt = r.activeAt
	}
	return r
}

func (r *jobRun) runToEnd(ctx context.Context) {
	var disconnect func()
	r.leaders, disconnect = r.config.ConnectShards()
	defer disconnect()
	for isFirstPass := true; ctx.Err() == nil; isFirstPass = false {
		waiting, err := r.planPass(ctx)
		if !isFirstPass && len(waiting) > 0 {
			syncutil.Sleep(ctx, retryDelay) // It separates the two reads of a copy that fails.
		}
		if later, isLater := errors.AsType[laterJobError](err); isLater {
			err = r.beginJob(ctx, later.jobID+1, r.job.WaitMs)
		} else if err == nil && r.runPass(ctx, waiting) {
			continue
		} else if err == nil && ctx.Err() == nil {
			err = r.endJob(ctx, r.job.Id, false)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		r.config.Logger.Warn("the verification is delayed", "error", err)
		syncutil.Sleep(ctx, r.config.HeartbeatInterval)
		r.interruptedAt = time.Now()
	}
}

// planPass returns the peers that have pending copies.
func (r *jobRun) planPass(ctx context.Context) (map[uint64]*peerWork, error) {
	r.calls = semaphore.NewWeighted(int64(callsPerGateway * max(r.config.CountGateways(), 2)))
	peers := map[uint64]*peerWork{}
	err := visitProgress(ctx, r.leaders, r.job.Id, func(shard uint32, progress *wire.VerificationProgress) {
		for _, peer := range progress.Peers {
			if !peer.HasWork {
				continue
			}
			if r.peerPacers[peer.PeerId] == nil {
				r.peerPacers[peer.PeerId] = &pacer{burst: peerBurst}
			}
			if peers[peer.PeerId] == nil {
				peers[peer.PeerId] = &peerWork{peerID: peer.PeerId, pacer: r.peerPacers[peer.PeerId]}
			}
			work := peers[peer.PeerId]
			// A random order spreads the calls over the leaders.
			work.shards = slices.Insert(work.shards, rand.N(len(work.shards)+1), shardWork{shard, peer.PendingBytes})
		}
	})
	return peers, err
}

// runPass reads the waiting peers whenever they are online. It returns true once it has finished any and none is online,
// and false once the job should end.
func (r *jobRun) runPass(ctx context.Context, waiting map[uint64]*peerWork) (hasFinishedPeer bool) {
	results, runningCount := make(chan *peerWork), 0
	ticker := time.NewTicker(min(scanInterval, r.config.HeartbeatInterval))
	defer ticker.Stop()
	for shouldScan := true; ; {
		isAnyExpected := false
		for peerID, work := range waiting {
			if !shouldScan || ctx.Err() != nil {
				break
			}
			peer := r.config.GetPeer(peerID)
			// Time in which the gateways cannot observe a peer is not its absence.
			if peer.State == policy.StateUnknown {
				r.activeAt, r.interruptedAt = time.Now(), time.Now()
			}
			if isAnyExpected = isAnyExpected || peer.State != policy.StateExpired; peer.IsOnline() {
				delete(waiting, peerID)
				runningCount++
				go func() { r.readPeer(ctx, work); results <- work }()
			}
		}
		if runningCount == 0 && (hasFinishedPeer || ctx.Err() != nil || len(waiting) == 0 || r.hasWaitedEnough(isAnyExpected)) {
			return hasFinishedPeer
		}
		select {
		case work := <-results:
			runningCount--
			if r.activeAt, shouldScan = time.Now(), runningCount == 0; len(work.shards) == 0 {
				hasFinishedPeer = true
			} else {
				waiting[work.peerID], r.interruptedAt = work, r.activeAt
			}
		case <-ticker.C:
			shouldScan = true
		}
	}
}

// hasWaitedEnough reports whether the job should end while no waiting peer is online. isAnyExpected is false if all have expired.
func (r *jobRun) hasWaitedEnough(isAnyExpected bool) bool {
	start := time.UnixMilli(r.job.Id)
	return time.Since(start).Milliseconds() >= r.job.WaitMs && time.Since(r.interruptedAt) >= reconnectHeartbeats*r.config.HeartbeatInterval &&
		(!isAnyExpected || time.Since(r.activeAt) >= min(r.activeAt.Sub(start)/idleDivisor, maxIdleTime))
}

// readPeer continues work until it is finished, the peer is offline or ctx ends.
func (r *jobRun) readPeer(ctx context.Context, work *peerWork) {
	for deferralCount := 0; len(work.shards) > 0; {
		peer := r.config.GetPeer(work.peerID)
		if !peer.IsOnline() || ctx.Err() != nil {
			return
		}
		response, err := r.callLeader(ctx, work, peer.Spec.GetUplinkBytesPerSecond()/uplinkDivisor, deferralCount == maxDeferralCount)
		if err != nil {
			r.config.Logger.Debug("copies were not verified", "shard", work.shards[0].shard, "error", err)
			syncutil.Sleep(ctx, r.config.HeartbeatInterval)
			continue
		}
		if work.nextVolumeID = response.NextVolumeId; response.IsLast {
			work.shards, work.nextVolumeID = work.shards[1:], 0
		}
		if !response.IsDeferred {
			if response.TransferredBytes > 0 {
				deferralCount = 0
			}
			continue
		}
		r.waitWhileOnline(ctx, work.peerID, retryDelay<<deferralCount)
		deferralCount++
	}
}

func (r *jobRun) waitWhileOnline(ctx context.Context, peerID uint64, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if peer := r.config.GetPeer(peerID); !peer.IsOnline() || !syncutil.Sleep(ctx, min(time.Until(end), r.config.HeartbeatInterval)) {
			return
		}
	}
}

// callLeader makes the next call of work within the limits. bytesPerSecond is the peer's, and zero for none.
func (r *jobRun) callLeader(ctx context.Context, work *peerWork, bytesPerSecond int64, refusesDeferral bool) (*wire.VerifyPeerCopiesResponse, error) {
	current := &work.shards[0]
	request := &wire.VerifyPeerCopiesRequest{
		Shard: current.shard, JobId: r.job.Id, PeerId: work.peerID, FirstVolumeId: work.nextVolumeID, MaxBytes: callBytes, RefusesDeferral: refusesDeferral,
	}
	if bytesPerSecond > 0 {
		request.MaxBytesPerSecond = bytesPerSecond
		request.MaxBytes = min(bytesPerSecond, callBytes/int64(peerBurst.Seconds())) * int64(peerBurst.Seconds())
		syncutil.Sleep(ctx, work.pacer.reserveBytes(0, bytesPerSecond))
	}
	if unpaidBytes := min(request.MaxBytes, current.pendingBytes) - work.prepaidBytes; unpaidBytes > 0 {
		work.prepaidBytes += unpaidBytes
		syncutil.Sleep(ctx, r.gatewayPacer.reserveBytes(unpaidBytes, gatewayBytesPerSecond*int64(max(r.config.CountGateways(), 1))))
	}
	if err := r.calls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.calls.Release(1)
	// The peer's uplink determines the call's duration, so it has no timeout.
	response, err := wire.VerifyPeerCopies.Call(ctx, r.leaders[current.shard], request)
	byteCount := response.GetTransferredBytes()
	work.prepaidBytes, current.pendingBytes = work.prepaidBytes-byteCount, max(current.pendingBytes-byteCount, 0)
	if bytesPerSecond > 0 {
		work.pacer.addSentBytes(byteCount, bytesPerSecond)
	}
	return response, err
}
