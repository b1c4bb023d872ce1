package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxUploadRestarts bounds the new starts after an aborted generation; maxTargetRounds the requests for replacements.
	maxUploadRestarts = 3
	maxTargetRounds   = 4
	// A target is stalled when its probes are unanswered for targetSilenceTimeout, or no part finishes within
	// writeStallTimeout. Replacing it uses up a spare slot, so both are longer than a read's limits.
	targetSilenceTimeout = 600 * time.Millisecond
	writeStallTimeout    = 5 * time.Second
	TargetCheckInterval  = 100 * time.Millisecond
)

// errGenerationChanged means that the upload's generation was aborted or deleted, so its copies count for nothing.
var errGenerationChanged = link.Errorf(link.CodeAborted, "the upload's generation was replaced")

// ErrStoredByEarlierAttempt means that an upload with the same request key was committed, and its file was deleted since.
var ErrStoredByEarlierAttempt = errors.New("an earlier attempt of the request stored the file")

// afterCommitError is a failure after which the catalog may have the upload's commit.
type afterCommitError struct{ error }

func (e afterCommitError) Unwrap() error { return e.error }

// markAfterCommit takes an error that follows the sending of a commit. An aborted generation is not stored.
func markAfterCommit(err error) error {
	if err == nil || link.GetCode(err) == link.CodeAborted {
		return err
	}
	return afterCommitError{err}
}

// ErrTakenDown means that the catalog refuses the content until its takedown is lifted.
var ErrTakenDown = errors.New("the content was taken down, and is refused until that is lifted")

// convertIntentError takes the error of an intent, whose only CodeDenied is that of a takedown.
func convertIntentError(err error) error {
	if link.GetCode(err) == link.CodeDenied {
		return ErrTakenDown
	}
	return err
}

// Store writes an upload to peers and commits it with a reference, which is empty for an upload by hash.
// created is false if the content was already stored.
func (u *Uploader) Store(ctx context.Context, upload *Upload, reference []byte) (created bool, err error) {
	return u.StoreOnce(ctx, upload, reference, nil)
}

// StoreOnce is Store, but with a reference and a requestKey it can fail with ErrStoredByEarlierAttempt. It has then
// committed nothing. An upload by hash computes its own key.
func (u *Uploader) StoreOnce(ctx context.Context, upload *Upload, reference, requestKey []byte) (created bool, err error) {
	if upload.isClosed.Load() {
		return false, errors.New("upload is closed")
	}
	startedAt, id := time.Now(), u.config.Key.ComputeFileID(upload.SHA256)
	upload.permit.BeginStore(upload.Size)
	defer func() { upload.isStored = err == nil }()
	shard, err := u.config.Shards.GetFileShard(ctx, id)
	if err == nil {
		sealer, key := newSealer(upload, id), newSessionKey(ctx, id, upload)
		var probedAt time.Time
		for range 1 + maxUploadRestarts {
			session := u.attachSession(key)
			if session == nil {
				session = u.startSession(shard, id, sealer)
			}
			session.requestKey, session.probedAt, session.isPart = requestKey, probedAt, upload.IsPart
			session.sealedPartBytes = upload.SealedPartBytes
			if created, err = session.run(ctx, key, reference); link.GetCode(err) != link.CodeAborted || ctx.Err() != nil {
				break
			}
			probedAt = session.probedAt
		}
	}
	if errors.Is(err, auth.ErrInvalidCredential) || errors.Is(err, ErrTakenDown) || len(reference) > 0 && errors.Is(err, ErrStoredByEarlierAttempt) {
		return false, err
	}
	if err != nil && !errors.Is(err, ErrStoredByEarlierAttempt) {
		u.config.Metrics.CountRefusal(ctx, err)
		outcome := ErrRefused
		if _, isAfterCommit := errors.AsType[afterCommitError](err); isAfterCommit {
			outcome = ErrOutcomeUnknown
		}
		// The cause is flattened so that the error matches outcome alone.
		return false, fmt.Errorf("%w: %s", outcome, err.Error())
	}
	result := "known"
	if created {
		result = "created"
	}
	u.config.Metrics.Uploads.WithLabelValues(result).Inc()
	u.config.Metrics.UploadSeconds.Observe(time.Since(startedAt).Seconds())
	return created, nil
}

// uploadSession establishes the copies of one generation. One goroutine at a time owns it: first the caller's, then the
// background one. In between, it can pass to a retry; see detach.
type uploadSession struct {
	uploader *Uploader
	shard    *shardclient.Shard
	id       crypt.FileID
	size     int64
	// Store sets sealer, which has the body. Confirm sets comparison instead, and its session only reads.
	sealer     *sealer
	comparison *proofComparison
	// Each intent carries requestKey, which may be nil, so that a late attempt gets no targets.
	requestKey []byte
	// probedAt is when the client last passed a probe, or zero.
	probedAt time.Time
	// isPart and sealedPartBytes are of the current request. The body may be an earlier one's.
	isPart          bool
	sealedPartBytes int64

	// volumeID, file, isKnown and isRetry are set by the first BeginUpload.
	isKnown, isRetry bool
	volumeID         uint64
	file             *wire.FileEntry
	targets          []*uploadTarget
	// hasMetRule is set before the commit, which a later attempt must not share.
	hasMetRule bool
	// isCommitted is set by announceCommit.
	isCommitted bool
	// failedPeerIDs lists the targets that the leader was told to replace.
	failedPeerIDs []uint64
	// sharedAppend, if set, writes to the first targets. batchNumber then names the batch that had the intent.
	sharedAppend *sharedAppend
	batchNumber  uint64

	// transferContext outlives Store's context once the upload is acknowledged.
	transferContext context.Context
	cancelTransfers context.CancelFunc
	startedAt       time.Time
	transfers       sync.WaitGroup
	changed         chan struct{}
	syncedCount     atomic.Int64
	renewedAt       time.Time
	isAborted       atomic.Bool
}

func (u *Uploader) newSession(shard *shardclient.Shard, id crypt.FileID, size int64) *uploadSession {
	return &uploadSession{
		uploader: u, shard: shard, id: id, size: size, changed: make(chan struct{}, 1),
	}
}

// startSession returns a session that writes sealer's upload, and holds a reference to it until finish.
func (u *Uploader) startSession(shard *shardclient.Shard, id crypt.FileID, sealer *sealer) *uploadSession {
	s := u.newSession(shard, id, sealer.upload.Size)
	s.sealer, s.startedAt = sealer, time.Now()
	s.transferContext, s.cancelTransfers = context.WithCancel(u.config.Context)
	sealer.upload.referenceCount.Add(1)
	return s
}

func (s *uploadSession) finish() {
	s.cancelTransfers()
	if s.sharedAppend != nil {
		s.sharedAppend.removeMember()
	}
	s.transfers.Wait()
	s.sealer.upload.releaseReference()
}

func (s *uploadSession) run(ctx context.Context, key sessionKey, reference []byte) (created bool, err error) {
	u := s.uploader
	if created, err = s.writeAndCommit(ctx, reference); err != nil {
		if ctx.Err() == nil || s.hasMetRule || !s.detach(key) {
			s.finish()
		}
		return false, err
	}
	s.announceCommit()
	_, err = s.awaitRule(ctx)
	err = markAfterCommit(err)
	if !s.reportSyncedTargets() {
		s.finish()
		return created, err
	}
	remove, hasCancelled := u.backgroundUploads.addOperation(s.cancelTransfers)
	if hasCancelled {
		u.config.Metrics.AbandonedWrites.Inc()
	}
	u.config.StartGoroutine(func() {
		s.awaitRemainingTargets()
		s.finish()
		remove()
	})
	return created, err
}

func (s *uploadSession) writeAndCommit(ctx context.Context, reference []byte) (created bool, err error) {
	if len(reference) == 0 {
		s.requestKey = changeguard.ComputeRequestKey(ctx, "put_file", s.id[:])
	}
	if err := s.beginUpload(ctx); err != nil {
		return false, err
	}
	synced, err := s.awaitRule(ctx)
	if err != nil {
		return false, err
	}
	s.hasMetRule = true
	for _, target := range s.targets {
		target.isYielding.Store(false)
	}
	request := &wire.CommitUploadRequest{Shard: s.shard.Index, FileId: s.id[:], VolumeId: s.volumeID, Generation: s.file.Generation, Reference: reference}
	for _, target := range synced {
		request.Placements = append(request.Placements, target.placement)
		target.isRecorded = true
	}
	request.RequestKey, request.FoundGeneration, request.IsPart = s.requestKey, s.sealer.upload.FoundGeneration, s.isPart
	if request.FoundGeneration != 0 {
		request.FoundSha256 = s.sealer.upload.SHA256[:]
	}
	result, err := s.submitUnlessSilent(ctx, func() (*wire.ShardWriteResult, error) { return s.submitCommit(ctx, request) })
	if result.GetCommitUpload().GetIsRepeated() {
		return false, ErrStoredByEarlierAttempt
	}
	if err != nil {
		return false, err
	}
	return result.GetCommitUpload().GetCreated(), nil
}

func (s *uploadSession) submitCommit(ctx context.Context, request *wire.CommitUploadRequest) (*wire.ShardWriteResult, error) {
	if len(request.Reference) == 0 {
		if err := changeguard.CheckCredential(ctx, s.uploader.config.GetDirectory, 0); err != nil {
			return nil, err
		}
	}
	if err := changeguard.CheckClient(ctx); err != nil {
		return nil, err
	}
	request.SilentSinceMs = s.getSilenceStartMs(ctx)
	write := &wire.ShardWrite{Write: &wire.ShardWrite_CommitUpload{CommitUpload: request}}
	queued := &queuedWrite{request: write, method: "CommitUpload", batchNumber: s.batchNumber}
	result, err := s.uploader.getWriteQueue(s.shard).submitWrite(ctx, queued, shardclient.CallTimeout)
	return result, markAfterCommit(err)
}

// getSilenceStartMs returns the SilentSinceMs of a write that is sent now.
func (s *uploadSession) getSilenceStartMs(ctx context.Context) int64 {
	if start, end := changeguard.GetSilenceAfter(ctx, s.probedAt); start.Before(end) {
		return start.UnixMilli()
	}
	return 0
}

// submitUnlessSilent calls submit. While the shard answers IsDeletedInSilence, it probes the client and calls submit again.
// The loop ends because a probe starts a new silence, and fails after a long one.
func (s *uploadSession) submitUnlessSilent(ctx context.Context, submit func() (*wire.ShardWriteResult, error)) (*wire.ShardWriteResult, error) {
	for {
		result, err := submit()
		if !result.GetCommitUpload().GetIsDeletedInSilence() {
			return result, err
		}
		if err := changeguard.ConfirmOvertakenClient(ctx, s.probedAt); err != nil {
			return nil, fmt.Errorf("the file was deleted after the request arrived, and %w; repeat the request", err)
		}
		s.probedAt = time.Now()
	}
}

func (s *uploadSession) newIntentRequest(ctx context.Context) *wire.BeginUploadRequest {
	request := &wire.BeginUploadRequest{
		Shard: s.shard.Index, FileId: s.id[:], SealedSize: crypt.ComputeSealedSize(s.size), FailedPeerIds: s.failedPeerIDs,
		LatePeerIds: s.uploader.config.Health.ListLatePeers(time.Now()), RequestKey: s.requestKey, SilentSinceMs: s.getSilenceStartMs(ctx),
		SealedPartBytes: s.sealedPartBytes,
	}
	if s.size > maxSharedFileBytes {
		request.AccessKey = new(getAccessKey(ctx))
	}
	return request
}

// beginUpload commits the intent in a batch, and starts the first targets.
func (s *uploadSession) beginUpload(ctx context.Context) error {
	result, err := s.submitUnlessSilent(ctx, func() (*wire.ShardWriteResult, error) {
		request, actor := s.newIntentRequest(ctx), auth.GetActor(ctx)
		// SilentSinceMs is valid only for a client that passes CheckClient.
		if request.SilentSinceMs != 0 {
			if err := changeguard.CheckClient(ctx); err != nil {
				return nil, err
			}
		}
		request.RequiresCapacity = actor != nil && !actor.Allows(auth.ActionRead, auth.Cluster())
		write := &wire.ShardWrite{Write: &wire.ShardWrite_BeginUpload{BeginUpload: request}}
		return s.uploader.getWriteQueue(s.shard).submitWrite(ctx, &queuedWrite{request: write, method: wire.BeginUpload.Name, session: s}, shardclient.CallTimeout)
	})
	switch {
	case err != nil || s.sharedAppend != nil:
		return convertIntentError(err)
	case result.CommitUpload.GetIsRepeated():
		return ErrStoredByEarlierAttempt
	case result.BeginUpload == nil:
		return s.requestTargets(ctx)
	}
	return s.startNewTargets(result.BeginUpload)
}

// requestTargets calls BeginUpload, which adds holders to the volume if it needs them.
func (s *uploadSession) requestTargets(ctx context.Context) error {
	answer, err := shardclient.Call(ctx, s.shard, wire.BeginUpload, s.newIntentRequest(ctx))
	if err != nil {
		return convertIntentError(err)
	}
	return s.startNewTargets(answer)
}

// startNewTargets adds the targets that are new. New content is written to all of them at once, except a part, for
// which awaitRule starts those that it needs.
func (s *uploadSession) startNewTargets(answer *wire.BeginUploadResponse) error {
	if err := s.addTargets(answer); err != nil {
		return err
	}
	for _, target := range s.targets {
		if !answer.Known && !s.isPart && !target.hasCopy && target.state.Load() == targetIdle {
			s.startTarget(target)
		}
	}
	return nil
}

func (s *uploadSession) addTargets(answer *wire.BeginUploadResponse) error {
	if s.file == nil {
		s.isKnown, s.isRetry = answer.Known, answer.IsRetry
		sealedSize := crypt.ComputeSealedSize(s.size)
		s.volumeID, s.file = answer.VolumeId, &wire.FileEntry{FileId: s.id[:], Generation: answer.Generation, SealedSize: sealedSize}
	} else if answer.VolumeId != s.volumeID || answer.Generation != s.file.Generation {
		return errGenerationChanged
	}
	s.renewedAt = time.Now()
	for _, offered := range answer.Targets {
		index := slices.IndexFunc(s.targets, func(t *uploadTarget) bool { return t.peer.ID == offered.PeerId })
		if index < 0 {
			index, s.targets = len(s.targets), append(s.targets, nil)
		}
		// A new placement number supersedes the peer's earlier one, so that no peer counts twice.
		if s.targets[index] == nil || s.targets[index].placement != offered.Placement {
			s.targets[index] = &uploadTarget{peer: s.uploader.config.Health.GetPeer(offered.PeerId), placement: offered.Placement, hasCopy: offered.HasCopy}
		}
		target := s.targets[index]
		target.verifyOnly.Store(offered.VerifyOnly)
		target.group = offered.Group
	}
	if s.isCommitted {
		s.announceCommit()
	}
	return nil
}

func (s *uploadSession) startTarget(target *uploadTarget) {
	target.markRunning()
	s.transfers.Go(func() {
		goroutine.GrowStack()
		s.finishTarget(target, s.establishCopy(s.transferContext, target))
	})
}

// finishTarget may be called from any goroutine. It wakes the session unless too few copies are synced to meet the rule.
func (s *uploadSession) finishTarget(target *uploadTarget, err error) {
	if target.err = err; err != nil {
		target.state.Store(targetFailed)
	} else if target.state.Store(targetSynced); s.syncedCount.Add(1) < wire.AcknowledgementGroups {
		return
	}
	syncutil.Notify(s.changed)
}

// targetStatus partitions the started targets at one instant.
type targetStatus struct{ synced, healthy, stalled, failed []*uploadTarget }

// countFenced counts the targets that refuse this generation permanently, as all holders do after an accepted loss
// undoes a delete. The next request would be offered the same targets, so replacing them does not count toward maxTargetRounds.
func (s targetStatus) countFenced() (count int) {
	for _, target := range s.failed {
		if link.GetCode(target.getError()) == link.CodeFenced {
			count++
		}
	}
	return count
}

func (s *uploadSession) classifyTargets() (status targetStatus) {
	now := time.Now()
	for _, target := range s.targets {
		switch state := target.getState(); {
		case state == targetSynced:
			status.synced = append(status.synced, target)
		case state == targetFailed:
			status.failed = append(status.failed, target)
		case state == targetRunning && target.isStalled(now):
			status.stalled = append(status.stalled, target)
		case state == targetRunning:
			status.healthy = append(status.healthy, target)
		}
	}
	return status
}

// awaitRule returns the synced targets once they meet the acknowledgement rule. Every acknowledgement follows a
// successful call of it.
func (s *uploadSession) awaitRule(ctx context.Context) ([]*uploadTarget, error) {
	ticker := time.NewTicker(TargetCheckInterval)
	defer ticker.Stop()
	var refusal error
	for roundCount := 1; ; {
		status := s.classifyTargets()
		if countDeficit(status.synced) == 0 {
			return status.synced, nil
		}
		if s.isAborted.Load() {
			return nil, errGenerationChanged
		}
		if expected := s.startNeededTargets(slices.Concat(status.synced, status.healthy)); countDeficit(expected) > 0 {
			if s.sealer != nil && roundCount < maxTargetRounds+status.countFenced() && s.addFailedPeers(slices.Concat(status.failed, status.stalled)) {
				roundCount++
				if refusal = s.requestTargets(ctx); link.GetCode(refusal) == link.CodeAborted {
					return nil, refusal
				}
				continue
			}
			// Without replacements, stalled targets may still finish before their timeouts.
			if countDeficit(slices.Concat(expected, status.stalled)) > 0 {
				// The leader cannot tell that the failed peers are those of a generation that was deleted meanwhile.
				if s.sealer != nil && (s.isKnown || status.countFenced() > 0) && s.isGenerationDead(ctx) {
					return nil, errGenerationChanged
				}
				return nil, s.describeRefusal(status, slices.Concat(expected, status.stalled), refusal)
			}
		}
		if s.sealer != nil && s.size > MaxBufferedBytes && !s.isCommitted {
			prioritizeFastest(slices.Concat(status.synced, status.healthy))
		}
		s.renewIfDue()
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.changed:
		case <-ticker.C:
		}
	}
}

// startNeededTargets starts idle targets until those expected to sync meet the rule, and returns those. It prefers
// verifying to writing, and responsive peers to others.
func (s *uploadSession) startNeededTargets(expected []*uploadTarget) []*uploadTarget {
	for deficit := countDeficit(expected); deficit > 0; deficit = countDeficit(expected) {
		var best *uploadTarget
		var bestRank []int64
		for _, target := range s.targets {
			if target.state.Load() != targetIdle {
				continue
			}
			remaining := countDeficit(append(expected, target))
			if remaining == deficit {
				continue
			}
			predicted := target.peer.EstimateRead(time.Now(), 0)
			rank := []int64{1, int64(predicted.Tier), int64(remaining), int64(predicted.PredictTime(s.file.SealedSize))}
			if target.hasCopy {
				rank[0] = 0
			}
			if best == nil || slices.Compare(rank, bestRank) < 0 {
				best, bestRank = target, rank
			}
		}
		if best == nil {
			break
		}
		s.startTarget(best)
		expected = append(expected, best)
	}
	return expected
}

// addFailedPeers reports whether any of the targets was not yet listed.
func (s *uploadSession) addFailedPeers(targets []*uploadTarget) bool {
	previousCount := len(s.failedPeerIDs)
	for _, target := range targets {
		if !slices.Contains(s.failedPeerIDs, target.peer.ID) {
			s.failedPeerIDs = append(s.failedPeerIDs, target.peer.ID)
		}
	}
	return len(s.failedPeerIDs) > previousCount
}

func (s *uploadSession) describeRefusal(status targetStatus, remaining []*uploadTarget, refusal error) error {
	message := fmt.Sprintf("the remaining targets span %d churn groups; expected %d", countGroups(remaining), wire.AcknowledgementGroups)
	if len(status.failed) > 0 {
		message += fmt.Sprintf("; %d targets failed, such as %v", len(status.failed), status.failed[0].getError())
	}
	if refusal != nil {
		message += "; " + refusal.Error()
	}
	return errors.New(message)
}

func (s *uploadSession) renewIfDue() {
	if s.sealer == nil || time.Since(s.renewedAt) < wire.UploadRenewInterval {
		return
	}
	s.renewedAt = time.Now()
	s.transfers.Go(func() {
		if s.isGenerationDead(s.transferContext) {
			s.isAborted.Store(true)
		}
	})
}

// isGenerationDead renews the upload, and reports whether the leader answers that its generation was aborted or deleted.
func (s *uploadSession) isGenerationDead(ctx context.Context) bool {
	request := &wire.GenerationRequest{Shard: s.shard.Index, FileId: s.id[:], VolumeId: s.volumeID, Generation: s.file.Generation}
	_, err := shardclient.Call(ctx, s.shard, wire.RenewUpload, request)
	return link.GetCode(err) == link.CodeAborted
}

// reportSyncedTargets reports the copies that were synced after the commit, and returns whether any write remains.
func (s *uploadSession) reportSyncedTargets() (isWriting bool) {
	for _, target := range s.targets {
		switch state := target.getState(); {
		case state == targetSynced && !target.isRecorded:
			target.isRecorded = true
			s.shard.ReportStored(s.volumeID, s.file.Generation, target.peer.ID, target.placement)
		case state == targetRunning:
			isWriting = true
		}
	}
	return isWriting
}

// awaitRemainingTargets ends because each part has a timeout and Close cancels the transfers.
func (s *uploadSession) awaitRemainingTargets() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for s.reportSyncedTargets() {
		s.renewIfDue()
		select {
		case <-s.transferContext.Done():
			return
		case <-s.changed:
		case <-ticker.C:
		}
	}
}
