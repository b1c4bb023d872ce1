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
	reading, err := s.readQuota(ctx, name.Bucket)
	if err != nil || size <= *quotaBytes-reading.usedBytes {
		return err
	}
	change := &wire.ChangeName{Bucket: name.Bucket, Key: name.Key, UploadId: uploadID, PartNumber: uint32(partNumber)}
	return s.checkReplacement(ctx, shard, change, reading, *quotaBytes, func(existing *Object, freeBytes int64) error {
		if size-existing.GetSize() <= max(freeBytes, 0) {
			return nil
		}
		// The request key needs the body.
		if mayBeRepeated, err := s.mayRepeatChange(ctx, shard, makeReplacedKey(change)); mayBeRepeated || err != nil {
			return err
		}
		return newQuotaError(name.Bucket, size, freeBytes, *quotaBytes)
	})
}

// checkReplacement returns the result of check for the record that change replaces, and for the bytes that the quota has left while that
// record exists. Those are negative for a bucket above its quota. reading has the usage of the other shards.
func (s *Store) checkReplacement(ctx context.Context, shard *shard, change *wire.ChangeName, reading *quotaReading, quotaBytes int64,
	check func(existing *Object, freeBytes int64) error,
) error {
	var previousShare *wire.ChargeShare
	for attempt := range maxAttempts {
		existing, usage, err := shard.readReplacedRecord(ctx, change)
		if err != nil {
			return err
		}
		err = check(existing, quotaBytes-reading.usedBytes+reading.usages[shard.index].SumBytes()-usage.SumBytes())
		hasCharges := slices.ContainsFunc(reading.usages, func(usage *wire.BucketUsage) bool { return usage.ChargeBytes > 0 })
		if !errors.Is(err, ErrQuotaExceeded) || !hasCharges || attempt > 0 && proto.Equal(previousShare, existing.GetShare()) {
			return err
		}
		// Another shard may have counted the charge of an earlier object of the key, whose share is released after its end.
		if previousShare, err = existing.GetShare(), shard.joinRelease(ctx); err != nil {
			return fmt.Errorf("%w: %w", gateway.ErrUnavailable, err)
		}
		if reading, err = s.readQuota(ctx, change.Bucket); err != nil {
			return err
		}
	}
	return newQuotaContentionError(change.Bucket)
}

// makeReplacedKey returns the key of the object of change or, with an upload ID, of its part.
func makeReplacedKey(change *wire.ChangeName) []byte {
	if change.UploadId != "" {
		return wire.MakePartKey(change.UploadId, change.PartNumber)
	}
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key)
}

// readReplacedRecord returns the record at makeReplacedKey or nil, and the bucket's usage in the same state of the shard.
func (s *shard) readReplacedRecord(ctx context.Context, change *wire.ChangeName) (existing *Object, usage *wire.BucketUsage, err error) {
	keys := [][]byte{makeReplacedKey(change), wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, change.Bucket)}
	response, err := callShard(ctx, s, wire.GetNames, &wire.GetNamesRequest{Shard: s.index, Keys: keys, NeedsSnapshot: true})
	if err != nil {
		return nil, nil, err
	}
	if len(response.Values) != len(keys) {
		return nil, nil, fmt.Errorf("shard %d returned %d values for %d keys", s.index, len(response.Values), len(keys))
	}
	if len(response.Values[0]) > 0 {
		existing = &Object{}
		err = decodeRecord(response.Values[0], existing)
	}
	usage = &wire.BucketUsage{}
	return existing, usage, cmp.Or(err, decodeRecord(response.Values[1], usage))
}

// estimateGrowth returns the bytes that write would add over existing, which may be nil. Its shard computes them again when it commits the write, for which
// it needs the result of lockCharge for lastShare. If write fits freeBytes only by ending a charge, it aborts that charge's unnamed shares.
func (s *Store) estimateGrowth(ctx context.Context, write objectWrite, existing *Object, freeBytes int64) (growthBytes int64, lastShare *wire.ChargeShare, err error) {
	change := proto.CloneOf(write.change)
	// Such a write keeps the existing object, or is refused for its condition.
	if existing != nil && haveEqualContent(existing, change.Object) && (write.checkExisting != nil && !change.IsNewVersion || change.Condition.GetIsAbsent()) {
		return 0, nil, nil
	}
	if change.RetentionMs == nil {
		change.RetentionMs = new(s.getDirectory().GetRetention(change.Bucket).Milliseconds())
	}
	if *change.RetentionMs == 0 && !change.KeepsVersion(existing) {
		sharedGrowthBytes, maxBytes := change.ComputeGrowth(existing), max(freeBytes, 0)
		change.LastShareReference = existing.GetShare().GetReference()
		if sharedGrowthBytes > maxBytes && change.ComputeGrowth(existing) <= maxBytes {
			if err := s.removeOtherUnnamedShares(ctx, existing.GetShare()); err != nil {
				return 0, nil, err
			}
		}
		lastShare, err = s.findLastShare(ctx, existing.GetShare())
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
	reading, err := s.readQuota(ctx, write.change.Bucket)
	if err != nil || write.change.Object.Size <= *quotaBytes-reading.usedBytes {
		return err
	}
	_, err = s.checkGrowth(ctx, shard, write, reading, *quotaBytes)
	return err
}

// checkGrowth fails if write would now add more than the quota has left. The terms are for a round without credits.
func (s *Store) checkGrowth(ctx context.Context, shard *shard, write objectWrite, reading *quotaReading, quotaBytes int64) (terms quotaTerms, err error) {
	err = s.checkReplacement(ctx, shard, write.change, reading, quotaBytes, func(existing *Object, freeBytes int64) error {
		growthBytes, lastShare, err := s.estimateGrowth(ctx, write, existing, freeBytes)
		if err == nil && growthBytes > max(freeBytes, 0) {
			err = newQuotaError(write.change.Bucket, growthBytes, freeBytes, quotaBytes)
		}
		terms = quotaTerms{maxGrowthBytes: new(max(freeBytes, 0)), creditRound: &reading.round, lastShare: lastShare}
		return err
	})
	return terms, err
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
			if _, err = s.checkGrowth(ctx, shard, write, reading, quotaBytes); err == nil {
				err = s.grantCredits(ctx, bucket, reading.round+1, 0)
			}
		case earlierBytes+size <= freeBytes:
			return quotaTerms{maxGrowthBytes: &size, creditRound: &reading.round}, nil
		case len(earlier) > 0:
			// An earlier write may be counted twice, or may fail, so only its end decides.
			earlier, earlierBytes, err = waitForReservations(ctx, earlier, 0)
		default:
			return s.checkGrowth(ctx, shard, write, reading, quotaBytes)
		}
	}
	return quotaTerms{}, cmp.Or(err, newQuotaContentionError(bucket))
}
