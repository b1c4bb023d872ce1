// Package verifyjob runs the job of fsck --verify on the leader of shard 0.
//
// The shards record which copies are pending, so a Controller has only soft state, and the next leader's continues the job.
// Each peer is read by one call at a time, whatever the number of shards, which is what lets the job keep to its limit.
package verifyjob

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxReportedPeers = 1000
	// progressConcurrency bounds the shards that add up their records at once.
	progressConcurrency = 8
	progressTimeout     = 5 * time.Minute
	retryDelay          = 250 * time.Millisecond
)

// Store has the job. The leader of shard 0 implements it.
type Store interface {
	GetVerificationJob(ctx context.Context) (*wire.VerificationJob, error)
	ProposeVerification(ctx context.Context, command *wire.VerificationCommand) error
}

// Config is what a Controller depends on.
type Config struct {
	Store Store
	// ConnectShards returns a caller for each shard's leader, and a function that ends their use.
	ConnectShards func() (leaders []link.Caller, disconnect func())
	GetPeer       func(peerID uint64) peertable.Peer
	CountGateways func() int
	// HeartbeatInterval is the cluster's, which determines how soon a peer is online again after a server's failure.
	HeartbeatInterval time.Duration
	Logger            *slog.Logger
}

// Controller starts, runs and ends jobs for one leadership.
type Controller struct {
	config  Config
	changed chan struct{}
	// mutex serializes the starts, so that concurrent ones share a job.
	mutex sync.Mutex
}

// NewController returns a controller whose caller must call Run.
func NewController(config Config) *Controller {
	return &Controller{config: config, changed: make(chan struct{}, 1)}
}

// ControlVerification serves wire.ControlVerification.
func (c *Controller) ControlVerification(ctx context.Context, request *wire.ControlVerificationRequest) (response *wire.ControlVerificationResponse, err error) {
	response = &wire.ControlVerificationResponse{}
	if response.Job, err = c.applyAction(ctx, request); err != nil || response.Job == nil || !request.IncludesProgress {
		return response, err
	}
	leaders, disconnect := c.config.ConnectShards()
	defer disconnect()
	total, peers := &wire.VerificationProgress{JobId: response.Job.Id}, map[uint64]*wire.PeerVerification{}
	err = visitProgress(ctx, leaders, response.Job.Id, func(_ uint32, shard *wire.VerificationProgress) { addProgress(total, peers, shard) })
	ranked := slices.SortedFunc(maps.Values(peers), func(left, right *wire.PeerVerification) int {
		return cmp.Or(cmp.Compare(right.PendingCount+right.UnreadCount, left.PendingCount+left.UnreadCount), cmp.Compare(left.PeerId, right.PeerId))
	})
	response.Progress, response.PeerCount, total.Peers = total, int64(len(ranked)), ranked[:min(len(ranked), maxReportedPeers)]
	for _, peer := range total.Peers {
		row := c.config.GetPeer(peer.PeerId)
		peer.Name = cmp.Or(row.Spec.GetName(), fmt.Sprintf("%016x", peer.PeerId))
		peer.State = cmp.Or(map[policy.State]string{policy.StateOnline: "online", policy.StateExpired: "expired"}[row.State], "departed")
	}
	return response, err
}

func addProgress(total *wire.VerificationProgress, peers map[uint64]*wire.PeerVerification, shard *wire.VerificationProgress) {
	total.VerifiedCount, total.VerifiedBytes = total.VerifiedCount+shard.VerifiedCount, total.VerifiedBytes+shard.VerifiedBytes
	total.PendingCount, total.PendingBytes = total.PendingCount+shard.PendingCount, total.PendingBytes+shard.PendingBytes
	total.BadCount, total.UnreadCount = total.BadCount+shard.BadCount, total.UnreadCount+shard.UnreadCount
	for _, peer := range shard.Peers {
		if sum := peers[peer.PeerId]; sum != nil {
			sum.UnreadCount, sum.PendingCount, sum.PendingBytes = sum.UnreadCount+peer.UnreadCount, sum.PendingCount+peer.PendingCount, sum.PendingBytes+peer.PendingBytes
		} else if peer.PendingCount+peer.UnreadCount > 0 {
			peers[peer.PeerId] = peer
		}
	}
}

// applyAction returns the latest job after the request's action.
func (c *Controller) applyAction(ctx context.Context, request *wire.ControlVerificationRequest) (*wire.VerificationJob, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	job, err := c.config.Store.GetVerificationJob(ctx)
	switch {
	case err != nil:
		return nil, err
	case request.Action == wire.ControlVerificationRequest_ACTION_START && !job.IsRunning():
		err = c.beginJob(ctx, max(time.Now().UnixMilli(), job.GetId()+1), request.WaitMs)
	case request.Action == wire.ControlVerificationRequest_ACTION_CANCEL && job.IsRunning():
		err = c.endJob(ctx, job.Id, true)
	default:
		return job, nil
	}
	if err != nil {
		return nil, err
	}
	return c.config.Store.GetVerificationJob(ctx)
}

// proposeChange wakes Run even after an error, which may follow the commit.
func (c *Controller) proposeChange(ctx context.Context, command *wire.VerificationCommand) error {
	defer syncutil.Notify(c.changed)
	// A caller that leaves must not end the wait for a command that is still to be applied. The leadership's end does.
	return c.config.Store.ProposeVerification(context.WithoutCancel(ctx), command)
}

func (c *Controller) beginJob(ctx context.Context, jobID, waitMs int64) error {
	return c.proposeChange(ctx, &wire.VerificationCommand{JobId: jobID, Command: &wire.VerificationCommand_Begin{Begin: &wire.BeginVerification{WaitMs: waitMs}}})
}

func (c *Controller) endJob(ctx context.Context, jobID int64, isCancelled bool) error {
	end := &wire.EndVerification{TimeMs: time.Now().UnixMilli(), IsCancelled: isCancelled}
	return c.proposeChange(ctx, &wire.VerificationCommand{JobId: jobID, Command: &wire.VerificationCommand_End{End: end}})
}

// Run runs each unfinished job until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var runningID int64
	var runs sync.WaitGroup
	stop := func() {}
	defer func() { stop(); runs.Wait() }()
	for isResumed := true; ctx.Err() == nil; {
		job, err := c.config.Store.GetVerificationJob(ctx)
		if err != nil {
			syncutil.Sleep(ctx, retryDelay)
			continue
		}
		if !job.IsRunning() || job.Id != runningID {
			stop()
			runs.Wait()
		}
		if job.IsRunning() && job.Id != runningID {
			runContext, cancel := context.WithCancel(ctx)
			run := newJobRun(c, job, isResumed)
			runningID, stop = job.Id, cancel
			runs.Go(func() { run.runToEnd(runContext) })
		}
		isResumed = false
		select {
		case <-ctx.Done():
		case <-c.changed:
		}
	}
}

// laterJobError reports a shard whose history has a job that shard 0's lacks, as after an accepted loss.
type laterJobError struct{ jobID int64 }

func (e laterJobError) Error() string {
	return fmt.Sprintf("a shard has the later verification %d; start another", e.jobID)
}

// visitProgress passes each shard's progress to visit, one call at a time.
func visitProgress(ctx context.Context, leaders []link.Caller, jobID int64, visit func(shard uint32, progress *wire.VerificationProgress)) error {
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(progressConcurrency)
	for shard := range uint32(len(leaders)) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, progressTimeout)
			defer cancel()
			progress, err := wire.GetVerificationProgress.Call(ctx, leaders[shard], &wire.VerificationProgressRequest{Shard: shard, JobId: jobID})
			if err != nil {
				return fmt.Errorf("progress of shard %d: %w", shard, err)
			}
			if progress.JobId != jobID {
				return laterJobError{progress.JobId}
			}
			mutex.Lock()
			defer mutex.Unlock()
			visit(shard, progress)
			return nil
		})
	}
	return calls.Wait()
}
