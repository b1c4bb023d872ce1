package names

// A write to a bucket with a quota uses its shard's credit. While there are no credits, it reads the bucket's exact usage just before it
// commits its name, and adds the other commits in progress at this gateway. So only commits that overlap at different gateways can exceed
// the quota. Each further gateway adds at most one write or the result of getOverlapLimit, and at most the space that was left.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ErrQuotaExceeded means that a write would take its bucket past its quota.
var ErrQuotaExceeded = errors.New("quota exceeded")

// getOverlapLimit bounds the commits to one bucket that a gateway runs concurrently, because no other gateway counts them. The limits of all
// gateways add up to a hundredth of the quota.
func getOverlapLimit(quotaBytes int64, gatewayCount int) int64 {
	return quotaBytes / 100 / int64(max(gatewayCount, 1))
}

// reservation is a commit in progress, which the shards' counters may or may not include yet.
type reservation struct {
	byteCount int64
	done      chan struct{}
}

// reservationTable has each bucket's reservations, in the order of their start.
type reservationTable struct {
	mutex   sync.Mutex
	buckets map[string][]*reservation
}

func (t *reservationTable) addReservation(bucket string, byteCount int64) (earlier []*reservation, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.buckets == nil {
		t.buckets = map[string][]*reservation{}
	}
	added, earlier := &reservation{byteCount, make(chan struct{})}, slices.Clone(t.buckets[bucket])
	t.buckets[bucket] = append(t.buckets[bucket], added)
	return earlier, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.buckets[bucket] = slices.DeleteFunc(t.buckets[bucket], func(other *reservation) bool { return other == added }); len(t.buckets[bucket]) == 0 {
			delete(t.buckets, bucket)
		}
		close(added.done)
	}
}

// readFreeBytes returns what is left of a quota, which is negative for a bucket above it.
func (s *Store) readFreeBytes(ctx context.Context, bucket string, quotaBytes int64) (int64, error) {
	reading, err := s.readQuota(ctx, bucket)
	if err != nil {
		return 0, err
	}
	return quotaBytes - reading.usedBytes, nil
}

func newQuotaError(bucket string, byteCount, freeBytes, quotaBytes int64) error {
	return fmt.Errorf("%w: the write adds %d bytes, but bucket %q has %d of its %d bytes left; retained versions and unfinished multipart uploads count too",
		ErrQuotaExceeded, byteCount, bucket, max(freeBytes, 0), quotaBytes)
}

// CheckQuota refuses a body of size bytes before it is received, if it cannot fit whatever its content. uploadID is empty
// unless the body is a part.
func (s *Store) CheckQuota(ctx context.Context, name Name, uploadID string, partNumber int, size int64) error {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return err
	}
	quotaBytes := s.getDirectory().GetQuota(name.Bucket)
	if quotaBytes == nil || size <= 0 || s.findCreditRound(name.Bucket, shard, size) != nil {
		return nil
	}
	freeBytes, err := s.readFreeBytes(ctx, name.Bucket, *quotaBytes)
	if err != nil || size <= freeBytes {
		return err
	}
	existing, err := shard.readReplacedRecord(ctx, name, uploadID, uint32(partNumber))
	if err != nil || size-existing.Size <= max(freeBytes, 0) {
		return err
	}
	// An earlier attempt may have filled the quota with a version that has ended since. Its request key needs the body.
	if earlier, err := shard.findRecord(ctx, shard.newVersionScan(name, MaxListEntries), func(version *Object) bool { return version.Size == size }); earlier != nil || err != nil {
		return err
	}
	return newQuotaError(name.Bucket, size, freeBytes, *quotaBytes)
}

// readReplacedRecord returns the name's object or, with an uploadID, that part. It returns an empty object if there is none.
func (s *shard) readReplacedRecord(ctx context.Context, name Name, uploadID string, partNumber uint32) (*Object, error) {
	existing, key := &Object{}, wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key)
	if uploadID != "" {
		key = wire.MakePartKey(uploadID, partNumber)
	}
	_, err := s.readRecord(ctx, key, existing)
	return existing, err
}

// estimateGrowth returns the bytes that write would add now. Its shard computes them again when it commits the write, for which
// it needs the result of lockCharge for lastShare. If write fits freeBytes only by ending a charge, it aborts that charge's unnamed shares.
func (s *Store) estimateGrowth(ctx context.Context, shard *shard, write objectWrite, freeBytes int64) (growthBytes int64, lastShare *wire.ChargeShare, err error) {
	change := proto.CloneOf(write.change)
	existing, err := shard.readReplacedRecord(ctx, Name{change.Bucket, change.Key}, change.UploadId, change.PartNumber)
	// Such a write keeps the existing object, or is refused for its condition.
	if err != nil || haveEqualContent(existing, change.Object) && (write.checkExisting != nil && !change.IsNewVersion || change.Condition.GetIsAbsent()) {
		return 0, nil, err
	}
	if change.RetentionMs == nil {
		change.RetentionMs = new(s.getDirectory().GetRetention(change.Bucket).Milliseconds())
	}
	if *change.RetentionMs == 0 && !change.KeepsVersion(existing) {
		sharedGrowthBytes, maxBytes := change.ComputeGrowth(existing), max(freeBytes, 0)
		change.LastShareReference = existing.Share.GetReference()
		if sharedGrowthBytes > maxBytes && change.ComputeGrowth(existing) <= maxBytes {
			if err := s.removeOtherUnnamedShares(ctx, existing.Share); err != nil {
				return 0, nil, err
			}
		}
		lastShare, err = s.findLastShare(ctx, existing.Share)
		change.LastShareReference = lastShare.GetReference()
	}
	return change.ComputeGrowth(existing), lastShare, err
}

func isCompletion(change *wire.ChangeName) bool {
	return change.IsObjectChange() && change.UploadId != ""
}

// endsEqualBytes reports whether the command that commits change also ends its bytes: a completion's parts, or an undelete's version.
func endsEqualBytes(change *wire.ChangeName) bool {
	return isCompletion(change) || change.Restored.GetIsConsumed()
}

// describeExcess returns the error for a change that would add growthBytes, which is above its MaxGrowthBytes.
func (s *Store) describeExcess(change *wire.ChangeName, growthBytes int64) error {
	if isCompletion(change) {
		return errReplacedPart
	}
	quotaBytes := cmp.Or(s.getDirectory().GetQuota(change.Bucket), new(int64))
	return newQuotaError(change.Bucket, growthBytes, change.GetMaxGrowthBytes(), *quotaBytes)
}

// findQuota returns nil if no quota applies to write.
func (s *Store) findQuota(write objectWrite) *int64 {
	if write.change.Object.Size == 0 || write.change.Share != nil || write.needsNoSpace {
		return nil
	}
	return s.getDirectory().GetQuota(write.change.Bucket)
}

// checkFit fails if write does not fit its bucket's quota now. It changes no name, and reserves nothing.
func (s *Store) checkFit(ctx context.Context, shard *shard, write objectWrite) error {
	quotaBytes := s.findQuota(write)
	if quotaBytes == nil || endsEqualBytes(write.change) {
		return nil
	}
	freeBytes, err := s.readFreeBytes(ctx, write.change.Bucket, *quotaBytes)
	if err != nil || write.change.Object.Size <= freeBytes {
		return err
	}
	_, err = s.checkGrowth(ctx, shard, write, freeBytes, *quotaBytes)
	return err
}

// checkGrowth fails if write would now add more than freeBytes. lastShare is that of estimateGrowth.
func (s *Store) checkGrowth(ctx context.Context, shard *shard, write objectWrite, freeBytes, quotaBytes int64) (lastShare *wire.ChargeShare, err error) {
	growthBytes, lastShare, err := s.estimateGrowth(ctx, shard, write, freeBytes)
	if err == nil && growthBytes > max(freeBytes, 0) {
		err = newQuotaError(write.change.Bucket, growthBytes, freeBytes, quotaBytes)
	}
	return lastShare, err
}

// quotaTerms has the fields of wire.ChangeName under which a write is admitted.
type quotaTerms struct {
	maxGrowthBytes *int64
	creditRound    *uint64
	usesCredit     bool
	// lastShare is that of estimateGrowth.
	lastShare *wire.ChargeShare
}

func (t quotaTerms) applyTo(change *wire.ChangeName) {
	change.MaxGrowthBytes, change.CreditRound, change.UsesCredit = t.maxGrowthBytes, t.creditRound, t.usesCredit
}

// reserveQuota fails if write does not fit its bucket's quota. isRepeated means that its shard has refused the earlier terms. The caller
// always calls release, once the commit of its name has ended.
func (s *Store) reserveQuota(ctx context.Context, shard *shard, write objectWrite, isRepeated bool) (terms quotaTerms, release func(), err error) {
	quotaBytes, bucket, size := s.findQuota(write), write.change.Bucket, write.change.Object.Size
	switch {
	case quotaBytes == nil:
		return terms, func() {}, nil
	case endsEqualBytes(write.change):
		return quotaTerms{maxGrowthBytes: new(int64)}, func() {}, nil
	}
	if round := s.findCreditRound(bucket, shard, size); round != nil && !isRepeated {
		return quotaTerms{maxGrowthBytes: &size, creditRound: round, usesCredit: true}, func() {}, nil
	}
	earlier, release := s.reservations.addReservation(bucket, size)
	terms, err = s.checkReservation(ctx, shard, write, *quotaBytes, earlier)
	return terms, release, err
}

// waitForReservations waits for the first of earlier until the rest has at most maxBytes, and returns the rest and its bytes.
func waitForReservations(ctx context.Context, earlier []*reservation, maxBytes int64) (rest []*reservation, restBytes int64, err error) {
	for _, other := range earlier {
		restBytes += other.byteCount
	}
	for rest = earlier; len(rest) > 0 && restBytes > maxBytes; rest = rest[1:] {
		select {
		case <-rest[0].done:
			restBytes -= rest[0].byteCount
		case <-ctx.Done():
			return nil, 0, fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
		}
	}
	return rest, restBytes, nil
}

// checkReservation admits write after a reading of all shards. If its shard lacks the credit, it first renews or revokes all credits.
func (s *Store) checkReservation(ctx context.Context, shard *shard, write objectWrite, quotaBytes int64, earlier []*reservation) (quotaTerms, error) {
	bucket, size := write.change.Bucket, write.change.Object.Size
	earlier, earlierBytes, err := waitForReservations(ctx, earlier, getOverlapLimit(quotaBytes, len(s.getDirectory().GatewayAddresses))-size)
	for attempt := 0; attempt < maxAttempts && err == nil; attempt++ {
		var reading *quotaReading
		if reading, err = s.readQuota(ctx, bucket); err != nil {
			break
		}
		freeBytes, grantedBytes := quotaBytes-reading.usedBytes, reading.computeGrant(shard, size, quotaBytes)
		switch {
		case reading.hasCredit(shard, size, quotaBytes):
			return quotaTerms{maxGrowthBytes: &size, creditRound: &reading.round, usesCredit: true}, nil
		case grantedBytes > 0 && attempt == 0:
			err = s.grantCredits(ctx, bucket, reading.round+1, grantedBytes)
		case reading.creditBytes > 0:
			if _, err = s.checkGrowth(ctx, shard, write, freeBytes, quotaBytes); err == nil {
				err = s.grantCredits(ctx, bucket, reading.round+1, 0)
			}
		case earlierBytes+size <= freeBytes:
			return quotaTerms{maxGrowthBytes: &size, creditRound: &reading.round}, nil
		case len(earlier) > 0:
			// An earlier write may be counted twice, or may fail, so only its end decides.
			earlier, earlierBytes, err = waitForReservations(ctx, earlier, 0)
		default:
			lastShare, err := s.checkGrowth(ctx, shard, write, freeBytes, quotaBytes)
			return quotaTerms{maxGrowthBytes: new(max(freeBytes, 0)), creditRound: &reading.round, lastShare: lastShare}, err
		}
	}
	return quotaTerms{}, cmp.Or(err, newQuotaContentionError(bucket))
}
