package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A command that follows a job polls it, and logs its progress, at intervals of its own age over followDivisor, within limits.
	followDivisor       = 20
	minJobPollInterval  = 20 * time.Millisecond
	maxJobPollInterval  = 5 * time.Second
	maxProgressInterval = 10 * time.Minute
)

// runVerification applies options.Job, and returns the job with its progress.
func (s *Session) runVerification(ctx context.Context, options client.CheckOptions) (*wire.ControlVerificationResponse, error) {
	if _, err := s.GetDirectory(ctx); err != nil {
		return nil, err
	}
	request := &wire.ControlVerificationRequest{Action: wire.ControlVerificationRequest_ACTION_START, WaitMs: 1000 * options.WaitSeconds}
	switch options.Job {
	case client.JobStatus:
		request.Action = wire.ControlVerificationRequest_ACTION_UNSPECIFIED
	case client.JobCancel:
		request.Action = wire.ControlVerificationRequest_ACTION_CANCEL
	}
	response, err := wire.ControlVerification.Call(ctx, s.getShardLeader(0), request)
	switch {
	case err != nil:
		return nil, fmt.Errorf("control the verification: %w", err)
	case response.Job == nil:
		return nil, link.Errorf(link.CodeNotFound, "no verification of all files has been started")
	case options.Job == "":
		if err := s.followVerification(ctx, response.Job); err != nil {
			return nil, err
		}
	}
	return s.readVerification(ctx, response.Job.Id, true)
}

// readVerification fails if jobID is no longer the latest job.
func (s *Session) readVerification(ctx context.Context, jobID int64, includesProgress bool) (*wire.ControlVerificationResponse, error) {
	leader := s.getShardLeader(0)
	if includesProgress {
		leader = s.getCheckCaller(0, true)
	}
	response, err := wire.ControlVerification.Call(ctx, leader, &wire.ControlVerificationRequest{IncludesProgress: includesProgress})
	if err == nil && response.Job.GetId() != jobID {
		err = link.Errorf(link.CodeAborted, "another verification has replaced it")
	}
	if err != nil {
		return nil, fmt.Errorf("read the verification: %w; run the command again to follow the latest", err)
	}
	return response, nil
}

// followVerification returns once job has ended, or a shard has no leader.
func (s *Session) followVerification(ctx context.Context, job *wire.VerificationJob) error {
	start := time.Now()
	for loggedAt := start; job.IsRunning(); {
		interval := time.Since(start) / followDivisor
		if !syncutil.Sleep(ctx, min(max(interval, minJobPollInterval), maxJobPollInterval)) {
			return fmt.Errorf("%w; the verification continues until fsck --job cancel", ctx.Err())
		}
		isLogDue := time.Since(loggedAt) >= min(max(interval, progressInterval), maxProgressInterval)
		if isLogDue {
			if _, err := s.listRecoveryStatuses(ctx, s.client.GetDirectory().Settings.ShardCount); err != nil {
				return fmt.Errorf("%w; the verification continues once the shard has a leader", err)
			}
		}
		response, err := s.readVerification(ctx, job.Id, isLogDue)
		if err != nil {
			return err
		}
		if job = response.Job; isLogDue {
			progress := response.Progress
			s.logger.Info("verifying", "verified_copies", progress.VerifiedCount, "bad_copies", progress.BadCount, "unread_copies", progress.UnreadCount,
				"pending_copies", progress.PendingCount, "pending_bytes", progress.PendingBytes, "unverified_peers", response.PeerCount)
			loggedAt = time.Now()
		}
	}
	return nil
}

func convertVerification(response *wire.ControlVerificationResponse) *client.VerificationReport {
	job, progress := response.Job, response.Progress
	report := &client.VerificationReport{
		State: client.VerificationFinished, StartedAt: convertTime(job.Id), EndedAt: convertTime(job.EndedMs),
		VerifiedCopies: progress.VerifiedCount, BadCopies: progress.BadCount, UnreadCopies: progress.UnreadCount, PendingCopies: progress.PendingCount,
		VerifiedBytes: progress.VerifiedBytes, PendingBytes: progress.PendingBytes, UnverifiedPeerCount: response.PeerCount, UnverifiedPeers: []client.UnverifiedPeer{},
	}
	if job.IsRunning() {
		report.State = client.VerificationRunning
	} else if job.IsCancelled {
		report.State = client.VerificationCancelled
	}
	for _, peer := range progress.Peers {
		report.UnverifiedPeers = append(report.UnverifiedPeers, client.UnverifiedPeer{
			PeerID: fmt.Sprintf("%016x", peer.PeerId), Name: peer.Name, State: peer.State, UnreadCopies: peer.UnreadCount, PendingCopies: peer.PendingCount,
		})
	}
	return report
}
