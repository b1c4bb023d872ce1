package names

// A handover is a write that needs no space, because a later step ends a version of equal size in its bucket: a move, or the undelete of a
// history record. Its steps are in different shards, so the bucket's usage counts its bytes twice between them, and for good if it fails there.
// So it uses or revokes the credits like any write, although the quota never refuses it.

import (
	"context"
	"slices"
	"sync"
)

// The byte counts of the entries of Store.usageLocks, which is a lock that readings share with each other, and so do handovers.
const (
	readingLock  = 1
	handoverLock = 2
)

// lockUsage waits for the earlier entries of the other kind. The caller always calls release.
func (s *Store) lockUsage(ctx context.Context, bucket string, kind int64) (release func(), err error) {
	earlier, release := s.usageLocks.addReservation(bucket, kind)
	_, _, err = waitForReservations(ctx, slices.DeleteFunc(earlier, func(other *reservation) bool { return other.byteCount == kind }), 0)
	return release, err
}

// readQuotaForWrite is readQuota. If fewer than neededBytes are free, it reads again while no handover of this gateway is in progress,
// and no move is pending. So the caller must not be a handover.
func (s *Store) readQuotaForWrite(ctx context.Context, bucket string, neededBytes, quotaBytes int64) (*quotaReading, error) {
	reading, err := s.readQuota(ctx, bucket)
	if err != nil || neededBytes <= quotaBytes-reading.usedBytes {
		return reading, err
	}
	release, err := s.lockUsage(ctx, bucket, readingLock)
	defer release()
	if err == nil {
		err = s.finishMovesInAllShards(ctx, Name{Bucket: bucket})
	}
	if err != nil {
		return nil, err
	}
	return s.readQuota(ctx, bucket)
}

// beginHandover precedes a write that may be exempt from the quota of bucket, because it then ends the version that subject identifies. It
// waits for the other such writes of subject. After a failed handover, isExempt is false for as long as the bucket is above its quota.
// The caller always calls release, and does so before any write that is not exempt.
func (s *Store) beginHandover(ctx context.Context, bucket, subject string) (isExempt bool, release func(), err error) {
	quotaBytes := s.getDirectory().GetQuota(bucket)
	if quotaBytes == nil {
		return true, func() {}, nil
	}
	earlier, releaseSubject := s.handovers.addReservation(bucket+"/"+subject, 1)
	if _, _, err := waitForReservations(ctx, earlier, 0); err != nil {
		return false, releaseSubject, err
	}
	if _, hasFailed := s.failedHandovers.Load(bucket); hasFailed {
		if freeBytes, err := s.readFreeBytes(ctx, bucket, 0, *quotaBytes); err != nil || freeBytes < 0 {
			return false, releaseSubject, err
		}
		s.failedHandovers.Delete(bucket)
	}
	unlock, err := s.lockUsage(ctx, bucket, handoverLock)
	return err == nil, sync.OnceFunc(func() {
		unlock()
		releaseSubject()
	}), err
}

// recordFailedHandover follows an exempt write that may have taken effect without the end of its version.
func (s *Store) recordFailedHandover(bucket string) {
	if s.getDirectory().GetQuota(bucket) != nil {
		s.failedHandovers.Store(bucket, struct{}{})
	}
}
