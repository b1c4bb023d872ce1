package names

// A write to a bucket with a quota reads the bucket's exact usage just before it commits its name, and adds the other commits in
// progress at this gateway. So only commits that overlap at different gateways can exceed the quota. Each further gateway
// adds at most one write or the result of getOverlapLimit, and at most the space that was left.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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
	if err := s.checkNameIndex(ctx); err != nil {
		return 0, err
	}
	usage, err := s.readUsage(ctx, bucket)
	return quotaBytes - usage.SumBytes(), err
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
	if quotaBytes == nil || size <= 0 {
		return nil
	}
	freeBytes, err := s.readFreeBytes(ctx, name.Bucket, *quotaBytes)
	if err != nil || size <= freeBytes {
		return err
	}
	existing, err := shard.readReplacedRecord(ctx, name, uploadID, uint32(partNumber))
	if err == nil && size-existing.Size > max(freeBytes, 0) {
		err = newQuotaError(name.Bucket, size, freeBytes, *quotaBytes)
	}
	return err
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

// computeGrowth returns the bytes that write, which is no completion, adds. Equal content adds some only if the
// write retains the current version.
func (s *Store) computeGrowth(ctx context.Context, shard *shard, write objectWrite) (int64, error) {
	change := write.change
	keepsVersion := write.checkExisting != nil && !change.IsNewVersion || change.SetsOnlyTags || change.Condition.GetIsAbsent()
	switch existing, err := shard.readReplacedRecord(ctx, Name{change.Bucket, change.Key}, change.UploadId, change.PartNumber); {
	case err != nil || haveEqualContent(existing, change.Object) && (keepsVersion || !change.IsNewVersion && existing.IsEquivalent(change.Object)):
		return 0, err
	case !change.IsObjectChange() || s.getDirectory().GetRetention(change.Bucket) == 0:
		return change.Object.Size - existing.Size, nil
	}
	return change.Object.Size, nil
}

// findRetriedWrite returns the result of the attempt that has filled the quota with this very change, or else refusal, which is
// an error of checkFit or reserveQuota.
func (s *Store) findRetriedWrite(ctx context.Context, shard *shard, change *wire.ChangeName, refusal error) (*wire.NameResult, error) {
	if !errors.Is(refusal, ErrQuotaExceeded) {
		return nil, refusal
	}
	existing, err := shard.readReplacedRecord(ctx, Name{change.Bucket, change.Key}, change.UploadId, change.PartNumber)
	if err != nil || !existing.IsEquivalent(change.Object) {
		return nil, cmp.Or(err, refusal)
	}
	change.Object.Reference = wire.NewReference(shard.index, time.Now())
	result, err := s.findEarlierResult(ctx, shard, change)
	if errors.Is(err, ErrConditionFailed) {
		err = refusal
	}
	return result, err
}

// findQuota returns nil if no quota applies to write.
func (s *Store) findQuota(write objectWrite) *int64 {
	change := write.change
	// A completion ends its parts, and a move within the bucket its source.
	endsEqualBytes := change.IsObjectChange() && change.UploadId != "" || len(change.SourceReference) > 0 && write.source.Bucket == change.Bucket
	if change.Object.Size == 0 || endsEqualBytes {
		return nil
	}
	return s.getDirectory().GetQuota(change.Bucket)
}

// checkFit fails if write does not fit its bucket's quota now. It only saves the work of a write that reserveQuota would refuse.
func (s *Store) checkFit(ctx context.Context, shard *shard, write objectWrite) error {
	if quotaBytes := s.findQuota(write); quotaBytes != nil {
		return s.checkReservation(ctx, shard, write, *quotaBytes, nil)
	}
	return nil
}

// reserveQuota fails if write does not fit its bucket's quota. The caller calls release once the commit of its name has ended.
func (s *Store) reserveQuota(ctx context.Context, shard *shard, write objectWrite) (release func(), err error) {
	quotaBytes := s.findQuota(write)
	if quotaBytes == nil {
		return func() {}, nil
	}
	earlier, release := s.reservations.addReservation(write.change.Bucket, write.change.Object.Size)
	if err := s.checkReservation(ctx, shard, write, *quotaBytes, earlier); err != nil {
		release()
		return nil, err
	}
	return release, nil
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

func (s *Store) checkReservation(ctx context.Context, shard *shard, write objectWrite, quotaBytes int64, earlier []*reservation) error {
	change := write.change
	earlier, earlierBytes, err := waitForReservations(ctx, earlier, getOverlapLimit(quotaBytes, len(s.getDirectory().GatewayAddresses))-change.Object.Size)
	if err != nil {
		return err
	}
	freeBytes, err := s.readFreeBytes(ctx, change.Bucket, quotaBytes)
	if err != nil || earlierBytes+change.Object.Size <= freeBytes {
		return err
	}
	// An earlier write may be counted twice, or may fail, so only its end decides.
	if len(earlier) > 0 {
		if _, _, err := waitForReservations(ctx, earlier, 0); err != nil {
			return err
		}
		return s.checkReservation(ctx, shard, write, quotaBytes, nil)
	}
	growthBytes, err := s.computeGrowth(ctx, shard, write)
	if err == nil && growthBytes > max(freeBytes, 0) {
		err = newQuotaError(change.Bucket, growthBytes, freeBytes, quotaBytes)
	}
	return err
}
