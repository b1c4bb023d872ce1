package names

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxQueuedCancellations bounds each shard's queue. The sweep removes the references that do not fit.
	maxQueuedCancellations    = 4096
	cancellationRetryInterval = 500 * time.Millisecond
	// maxDateAge is less than the hour for which a shard knows the date of a deleted version.
	maxDateAge = 30 * time.Minute
)

// getDirectory requires that listShards has succeeded, so that it does not wait.
func (s *Store) getDirectory() *wire.Directory {
	directory, _ := s.config.Cluster.WaitForDirectory(s.ctx) // It fails only before the first directory.
	return directory
}

// submitChange commits a new name together with the uploads in progress. Any other change gets a call of its own.
func (s *Store) submitChange(ctx context.Context, shard *shard, change *wire.ChangeName) (*wire.NameResult, error) {
	// A batch takes only a put of an absent key. Of those, only an undelete is audited.
	isUndelete := change.Restored != nil
	if isUndelete {
		s.logIntent(ctx, change)
	}
	if change.Kind == wire.ChangeName_KIND_PUT && s.config.Files != nil {
		if result, err := s.config.Files.ChangeName(ctx, shard.index, change, callTimeout); result != nil || err != nil {
			return result, err
		}
	}
	if !isUndelete {
		s.logIntent(ctx, change)
	}
	return shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}})
}

// commitOptions has what a change adds to its attempts. Each field may be zero.
type commitOptions struct {
	// disconnectEnd is a result of changeguard.BeginDisconnectWait. A change that can destroy data waits for it.
	disconnectEnd time.Time
	// precondition can refuse each attempt, and runs once the attempt has its deadline. It replaces the check for a silent client.
	precondition func() error
	// wrapProbe runs each probe of the client. That takes seconds, in which no attempt can take effect.
	wrapProbe func(probe func() error) error
}

// commitChange commits an authorized change in its name's shard, logs it, and converts a rejection to an error. If it
// fails, the reference of change.Object is released, unless the change took effect.
func (s *Store) commitChange(ctx context.Context, shard *shard, change *wire.ChangeName, options commitOptions) (*wire.NameResult, error) {
	name, object := Name{change.Bucket, change.Key}, change.Object
	if change.OperationId = object.GetReference(); object == nil {
		// With this time, a request's deletes of several versions of one key do not overtake each other.
		change.OperationId = wire.NewReference(shard.index, changeguard.GetLastDataTime(ctx))
	}
	change.ConnectionId = changeguard.GetConnectionID(ctx)
	result, err := s.sendUntilFinal(ctx, shard, change, options)
	s.logChange(ctx, change, result, err)
	if result.GetStatus() == wire.NameResult_STATUS_EXPIRED {
		_, _ = s.recordClock(ctx, shard) // This corrects an abort time in the future for the client's next attempt. So does the next sweep.
	}
	// A change without a fence was never sent, so it leaves at most its object's reference.
	if err != nil && (object != nil || change.FenceSequence != nil) || result.GetStatus() == wire.NameResult_STATUS_EXPIRED {
		s.cancelChange(shard, object.GetFileId(), change.OperationId)
	}
	if err != nil {
		return nil, err
	}
	if s.removeShares(ctx, result); result.HasReleased {
		syncutil.Notify(shard.released)
	}
	switch result.Status {
	case wire.NameResult_STATUS_OK:
		if object != nil {
			object.ModifiedMs, object.VersionId = cmp.Or(result.ModifiedMs, object.ModifiedMs), result.VersionId
			object.CurrentSinceMs = result.CurrentSinceMs
		}
		return result, nil
	case wire.NameResult_STATUS_NO_OBJECT:
		return nil, fmt.Errorf("%w: %v", ErrNoObject, name)
	case wire.NameResult_STATUS_NO_VERSION:
		return nil, fmt.Errorf("%w: %v", ErrNoVersion, name)
	case wire.NameResult_STATUS_TAKEN_DOWN:
		return nil, gateway.ErrTakenDown
	case wire.NameResult_STATUS_NO_UPLOAD:
		return nil, newNoUploadError(name, change.UploadId)
	case wire.NameResult_STATUS_QUOTA_EXCEEDED:
		return nil, s.describeExcess(change, result.GrowthBytes)
	case wire.NameResult_STATUS_REFERENCE_ABORTED:
		return nil, errReferenceAborted
	case wire.NameResult_STATUS_SHARE_ABORTED:
		return nil, errObjectChanged
	case wire.NameResult_STATUS_VERSION_NOT_HELD:
		return nil, errVersionNotHeld
	case wire.NameResult_STATUS_CREDIT_CHANGED:
		return nil, errCreditChanged
	case wire.NameResult_STATUS_CONDITION_FAILED:
		return nil, fmt.Errorf("%w for %v", ErrConditionFailed, name)
	}
	return nil, fmt.Errorf("%w: shard %d answered %v; the gateway was paused, or its clock is wrong", gateway.ErrUnavailable, shard.index, result.Status)
}

// chooseDate returns the date of a new version, which its shard may raise. That is the start of its request, because
// programs that compare dates take a local file for stored unless it was modified later.
func (s *Store) chooseDate(ctx context.Context) time.Time {
	actor := auth.GetActor(ctx)
	if actor == nil {
		return time.Now()
	}
	return time.Now().Add(-min(time.Since(actor.ArrivedAt), maxDateAge))
}

// sendUntilFinal repeats a change while its shard's copy of the bucket is inactive, or another change overtakes it.
// A change without a retention gets that of its bucket.
func (s *Store) sendUntilFinal(ctx context.Context, shard *shard, change *wire.ChangeName, options commitOptions) (*wire.NameResult, error) {
	object, disconnectEnd, precondition := change.Object, options.disconnectEnd, options.precondition
	if object != nil && object.ModifiedMs == 0 {
		object.ModifiedMs = s.chooseDate(ctx).UnixMilli()
	}
	if change.Kind == wire.ChangeName_KIND_CREATE_UPLOAD || change.Condition.GetIsAbsent() || change.Condition.GetIsEqual() {
		disconnectEnd = time.Time{}
	}
	name, skipsProbe, usesBucketRetention := Name{change.Bucket, change.Key}, precondition != nil, change.RetentionMs == nil
	var probedAt time.Time
	probe := func() error {
		err := probeClient(ctx, probedAt)
		probedAt = time.Now()
		return err
	}
	checkVersion := func() error {
		if precondition != nil {
			if err := precondition(); err != nil {
				return err
			}
		}
		switch condition := change.Condition; {
		case !change.IsObjectChange() || condition.GetIsAbsent() || condition.GetIsEqual() || len(condition.GetReference()) > 0:
			return nil
		case change.IsPurge:
			return s.checkPurgedVersion(ctx, shard, name)
		}
		return s.CheckVersion(ctx, name)
	}
	guard := changeGuard{firstFence: shard.sharedFence.findFence(name), disconnectEnd: disconnectEnd, check: checkVersion}
	// On a key with many writers, the number of attempts has no useful limit.
	for attempt, startedAt := change.Attempt, time.Now(); attempt < maxAttempts || time.Since(startedAt) < callTimeout; attempt++ {
		result, err := s.sendFenced(ctx, shard, guard, func(sequence uint64, deadline *wire.LeaderTime) (*wire.NameResult, error) {
			change.Attempt, change.FenceSequence, change.Deadline, change.SilentSinceMs = attempt, &sequence, deadline, 0
			if usesBucketRetention {
				// The fence has waited for the directory that the shard's coordinator has.
				change.RetentionMs = new(s.getDirectory().GetRetention(change.Bucket).Milliseconds())
			}
			if start, end := changeguard.GetSilenceAfter(ctx, probedAt); !skipsProbe && start.Before(end) {
				change.SilentSinceMs = start.UnixMilli()
			}
			defer shard.sharedFence.markChanged(name)
			return s.submitChange(ctx, shard, change)
		})
		guard.firstFence = nil
		if result.GetStatus() == wire.NameResult_STATUS_CHANGED_IN_SILENCE {
			if options.wrapProbe != nil {
				err = options.wrapProbe(probe)
			} else {
				err = probe()
			}
			if err != nil {
				return nil, err
			}
			startedAt = time.Now()
			continue
		}
		switch result.GetStatus() {
		case wire.NameResult_STATUS_OVERTAKEN:
		case wire.NameResult_STATUS_TAKEDOWN_LIFTED:
			if err := s.checkReferenceAfterLift(ctx, object); err != nil {
				return nil, err
			}
			change.LiftedTakedown = result.LiftedTakedown
		case wire.NameResult_STATUS_BUCKET_INACTIVE:
			if err := s.activateBucket(ctx, shard, change.Bucket); err != nil {
				return nil, err
			}
		default:
			return result, err
		}
	}
	return nil, newContentionError(name)
}

// cancelChange releases a reference in the background, unless a name has taken it. fileID is nil for a change without an object.
func (s *Store) cancelChange(nameShard *shard, fileID, operationID []byte) {
	select {
	case nameShard.cancellations <- &wire.FileReference{FileId: fileID, Reference: operationID}:
	default:
	}
}

func (s *Store) sendCancellations(shard *shard) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case entry := <-shard.cancellations:
			command := &wire.NameCommand{Command: &wire.NameCommand_CancelChange{CancelChange: entry}}
			result, err := shard.applyCommand(s.ctx, command)
			for err != nil && syncutil.Sleep(s.ctx, cancellationRetryInterval) {
				result, err = shard.applyCommand(s.ctx, command)
			}
			if result.GetHasReleased() {
				syncutil.Notify(shard.released)
			}
		}
	}
}
