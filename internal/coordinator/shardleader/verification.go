package shardleader

// A shard's part in the job of fsck --verify, which package verifyjob schedules.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxVerificationTime is the time after which a call starts no further batch, and so about the most that an election repeats.
const maxVerificationTime = 10 * time.Second

// verificationService reads back copies for a job, and records the results in the catalog.
type verificationService struct {
	*checkService
	// listPeerVolumes returns the IDs of the volumes that a peer holds.
	listPeerVolumes func(ctx context.Context, peerID uint64) ([]uint64, error)
}

// ProposeVerification commits a command.
func (v *verificationService) ProposeVerification(ctx context.Context, command *wire.VerificationCommand) error {
	_, err := catalog.Propose(ctx, v.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Verification{Verification: command}})
	return err
}

// GetVerificationJob is a linearizable read of the shard's latest job, which may be nil.
func (v *verificationService) GetVerificationJob(ctx context.Context) (*wire.VerificationJob, error) {
	if err := v.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	return v.Shard.GetMeta().Verification, nil
}

// beginJob returns the ID of the shard's latest job, which is at least jobID. If it is jobID, all its volumes are listed.
func (v *verificationService) beginJob(ctx context.Context, jobID int64) (latestID int64, err error) {
	for {
		job, err := v.GetVerificationJob(ctx)
		if err != nil || job.GetId() > jobID || job.GetId() == jobID && job.GetIsListed() {
			return job.GetId(), err
		}
		command := &wire.VerificationCommand{JobId: jobID, Command: &wire.VerificationCommand_Begin{Begin: &wire.BeginVerification{}}}
		if err := v.ProposeVerification(ctx, command); err != nil {
			return 0, err
		}
	}
}

// viewJob runs read, and fails unless the records that it saw belong to a job.
func (a *shardAccess) viewJob(jobID int64, read func(pebble.Reader) error) error {
	return a.Group.View(func(reader pebble.Reader) error {
		if job := a.Shard.GetMeta().Verification; job.GetId() != jobID || !job.GetIsListed() {
			return catalog.NewReplacedJobError(jobID, job)
		}
		// IDs only increase, and the disk can be ahead of the memory.
		return cmp.Or(read(reader), catalog.CheckVerificationJob(reader, jobID))
	})
}

func (a *shardAccess) readVerification(jobID int64, volumeID uint64) (record *wire.VolumeVerification, err error) {
	err = a.viewJob(jobID, func(reader pebble.Reader) (err error) {
		record, err = catalog.ReadVerification(reader, volumeID)
		return err
	})
	return record, err
}

// hasVerificationWork reports whether verifyVolume would call the peer of holder.
func hasVerificationWork(volume *catalog.Volume, holder *wire.HolderVerification) bool {
	return holder != nil && !volume.Live.IsEmpty() && volume.FindPeer(holder.PeerId) != nil &&
		(!holder.IsVisited || !volume.ListRemainingCopies(holder.PeerId, holder.Pending).IsEmpty())
}

// GetVerificationProgress adds up the shard's records of a job.
func (v *verificationService) GetVerificationProgress(ctx context.Context, request *wire.VerificationProgressRequest) (*wire.VerificationProgress, error) {
	latestID, err := v.beginJob(ctx, request.JobId)
	progress, peers := &wire.VerificationProgress{JobId: latestID}, map[uint64]*wire.PeerVerification{}
	if err != nil || latestID != request.JobId {
		return progress, err
	}
	addVolume := func(volumeID uint64, record *wire.VolumeVerification) {
		volume := v.getVolume(volumeID)
		if volume.Live.IsEmpty() {
			return
		}
		for _, holder := range record.Holders {
			verified, pending := volume.Live.Intersect(seqset.Set(holder.Verified)), volume.ListRemainingCopies(holder.PeerId, holder.Pending)
			progress.VerifiedCount, progress.VerifiedBytes = progress.VerifiedCount+verified.Count(), progress.VerifiedBytes+estimateBytes(volume, verified)
			progress.BadCount += volume.Live.Intersect(seqset.Set(holder.Bad)).Count()
			unreadCount, hasWork := volume.ListRemainingCopies(holder.PeerId, holder.Unread).Count(), hasVerificationWork(volume, holder)
			if unreadCount == 0 && !hasWork {
				continue
			}
			peer := cmp.Or(peers[holder.PeerId], &wire.PeerVerification{PeerId: holder.PeerId})
			peer.UnreadCount, peer.PendingCount, peer.PendingBytes = peer.UnreadCount+unreadCount, peer.PendingCount+pending.Count(), peer.PendingBytes+estimateBytes(volume, pending)
			peer.HasWork, peers[peer.PeerId] = peer.HasWork || hasWork, peer
		}
	}
	err = v.viewJob(request.JobId, func(reader pebble.Reader) error { return catalog.ScanVerifications(reader, addVolume) })
	progress.Peers = slices.Collect(maps.Values(peers))
	for _, peer := range progress.Peers {
		progress.UnreadCount += peer.UnreadCount
		progress.PendingCount, progress.PendingBytes = progress.PendingCount+peer.PendingCount, progress.PendingBytes+peer.PendingBytes
	}
	return progress, err
}

// peerVerification is one call of VerifyPeerCopies.
type peerVerification struct {
	*verificationService
	request  *wire.VerifyPeerCopiesRequest
	response *wire.VerifyPeerCopiesResponse
	deadline time.Time
}

// VerifyPeerCopies continues a pass over a peer's volumes, in order of their IDs. A pass reads each pending copy at most once.
func (v *verificationService) VerifyPeerCopies(ctx context.Context, request *wire.VerifyPeerCopiesRequest) (*wire.VerifyPeerCopiesResponse, error) {
	volumeIDs, err := v.listPeerVolumes(ctx, request.PeerId)
	if err != nil {
		return nil, err
	}
	call := &peerVerification{v, request, &wire.VerifyPeerCopiesResponse{}, time.Now().Add(maxVerificationTime)}
	slices.Sort(volumeIDs)
	first, _ := slices.BinarySearch(volumeIDs, request.FirstVolumeId)
	for _, volumeID := range volumeIDs[first:] {
		call.response.NextVolumeId = volumeID
		if isFinished, err := call.verifyVolume(ctx, volumeID); !isFinished {
			return call.response, err
		}
	}
	call.response.IsLast = true
	return call.response, nil
}

func (c *peerVerification) mayStartBatch() bool {
	return !c.response.IsDeferred && c.response.TransferredBytes < max(c.request.MaxBytes, 1) && time.Now().Before(c.deadline)
}

// verifyVolume reads the copies that have not failed yet or, if there are none, those that have failed once.
func (c *peerVerification) verifyVolume(ctx context.Context, volumeID uint64) (isFinished bool, err error) {
	peerID, volume := c.request.PeerId, c.getVolume(volumeID)
	record, err := c.readVerification(c.request.JobId, volumeID)
	holder := record.FindHolder(peerID)
	if err != nil || !hasVerificationWork(volume, holder) {
		return err == nil, err
	}
	if !c.mayStartBatch() {
		return false, nil
	}
	pending, results := volume.ListRemainingCopies(peerID, holder.Pending), &wire.HolderVerification{PeerId: peerID}
	untried, failures := pending.Subtract(seqset.Set(holder.Failed)), &results.Failed
	if untried.IsEmpty() {
		untried, failures = pending, &results.Unread
	}
	verified, bad, failed, err := c.readBatches(ctx, volumeID, untried)
	if err != nil {
		return false, err
	}
	isFinished = untried.Subtract(verified).Subtract(bad).Subtract(failed).Intersect(c.getVolume(volumeID).Live).IsEmpty()
	if results.IsVisited = isFinished; isFinished {
		// The peer or an earlier read may have found damage in copies that are no longer on record.
		bad = bad.Union(volume.FindPeer(peerID).Corrupt).Union(c.peerClient.listDamagedCopies(ctx, volumeID, peerID))
	} else if verified.Union(bad).Union(failed).IsEmpty() {
		return false, nil
	}
	results.Verified, results.Bad, *failures = []byte(verified), []byte(bad.Intersect(seqset.Set(record.Files))), []byte(failed)
	err = c.ProposeVerification(ctx, &wire.VerificationCommand{JobId: c.request.JobId, Command: &wire.VerificationCommand_Record{
		Record: &wire.RecordVerification{VolumeId: volumeID, Results: results},
	}})
	return isFinished && err == nil, err
}

// readBatches reads copies until the call must end. A copy is bad only on evidence of its damage.
func (c *peerVerification) readBatches(ctx context.Context, volumeID uint64, copies seqset.Set) (verified, bad, failed seqset.Set, err error) {
	for ; !copies.IsEmpty() && c.mayStartBatch(); copies = copies.Intersect(c.getVolume(volumeID).Live) {
		job, before, start := &copyJob{volumeID: volumeID, sourcePeerIDs: []uint64{c.request.PeerId}}, c.PeerTable.GetPeer(c.request.PeerId), time.Now()
		files, batch, err := c.readManifest(volumeID, copies, maxBatchFiles, maxBatchBytes)
		if err != nil || len(files) == 0 {
			return verified, bad, failed, err
		}
		if sumSealedSizes(files) > c.request.MaxBytes {
			job.maxBytesPerSecond = c.request.MaxBytesPerSecond
		}
		_ = c.copier.copyBatch(ctx, job, files) // job has the outcome.
		c.response.TransferredBytes += job.transferredBytes
		verified, bad = verified.Union(job.copied), bad.Union(job.damaged)
		unfinished, after := batch.Subtract(job.copied).Subtract(job.damaged), c.PeerTable.GetPeer(c.request.PeerId)
		hasTimedOut := time.Since(start) > peerCallTimeout && !job.isSourceOverloaded
		isPeerAtFault := (job.hasPeerFailed || hasTimedOut) && after.IsOnline() && after.ConnectionID == before.ConnectionID
		switch {
		case ctx.Err() != nil:
			return verified, bad, failed, ctx.Err()
		case unfinished.IsEmpty():
		case !isPeerAtFault && !c.request.RefusesDeferral:
			c.response.IsDeferred = true
		case unfinished == batch && (!isPeerAtFault || hasTimedOut):
			// A timeout for each further batch would take months.
			return verified, bad, failed.Union(copies), nil
		default:
			failed = failed.Union(unfinished)
		}
		copies = copies.Subtract(batch)
	}
	return verified, bad, failed, nil
}

// inspectJobResults is inspectVolume with the results of a job. A later copy counts as it does without a verification.
func (c *checkService) inspectJobResults(volume *catalog.Volume, request *wire.CheckShardRequest) (volumeCheck, error) {
	record, err := c.readVerification(request.JobId, volume.ID)
	if err != nil {
		return volumeCheck{}, err
	}
	holders := c.classifyHolders(volume)
	for index := range holders {
		holder, check := &volume.Holders[index], &holders[index]
		results := record.FindHolder(holder.PeerID)
		if check.bad = volume.Live.Intersect(seqset.Set(results.GetBad())); check.class.includes(classOnline) {
			check.unread, check.pending = volume.ListRemainingCopies(holder.PeerID, results.GetUnread()), volume.ListRemainingCopies(holder.PeerID, results.GetPending())
			check.good = volume.ListCopies(holder).Subtract(check.bad).Subtract(check.unread).Subtract(check.pending)
		}
	}
	problems := c.classifyFiles(volume, holders)
	unverified := volume.Live.Intersect(seqset.Set(record.Files)).Subtract(problems[wire.ProblemLost]).Subtract(problems[wire.ProblemUnreachable])
	// The record also has the holders that were dropped since.
	for _, results := range record.Holders {
		problems[wire.ProblemBadCopy] = problems[wire.ProblemBadCopy].Union(volume.Live.Intersect(seqset.Set(results.Bad)))
		unverified = unverified.Subtract(seqset.Set(results.Verified))
	}
	if delete(problems, wire.ProblemUnverified); !request.AwaitsJob && !unverified.IsEmpty() {
		problems[wire.ProblemUnverified] = unverified
	}
	return volumeCheck{volume, problems, holders}, nil
}

// listPeerVolumes may be called from any goroutine.
func (m *maintenance) listPeerVolumes(ctx context.Context, peerID uint64) (volumeIDs []uint64, err error) {
	err = m.runner.inspectState(ctx, func() {
		if peer := m.index.peers[peerID]; peer != nil {
			for _, state := range peer.volumes {
				volumeIDs = append(volumeIDs, state.volume.ID)
			}
		}
	})
	return volumeIDs, err
}
