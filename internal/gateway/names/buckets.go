package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// propagationTimeout bounds the wait for the other shards after a bucket is created or deleted.
const propagationTimeout = time.Second

// Bucket describes a bucket.
type Bucket struct {
	Name      string
	CreatedAt time.Time
	// Settings is nil until it is first set.
	Settings *wire.BucketSettings
	// Retention is how long an object that is deleted or overwritten now is kept.
	Retention time.Duration
}

func (s *Store) describeBucket(bucket string, record *wire.BucketRecord) Bucket {
	return Bucket{bucket, time.UnixMilli(record.CreatedMs), record.Settings, s.getDirectory().GetRetention(bucket)}
}

func isExisting(record *wire.BucketRecord) bool {
	return record.State == wire.BucketRecord_STATE_ACTIVE || record.State == wire.BucketRecord_STATE_DELETING
}

func makeNextVersion(record *wire.BucketRecord, state wire.BucketRecord_State) *wire.BucketRecord {
	return &wire.BucketRecord{State: state, Version: record.Version + 1, CreatedMs: record.CreatedMs, Nonce: rand.Uint64(), Settings: record.Settings}
}

// setBucket reports whether the shard has record afterwards. Shard 0's version grows by one at a time, so there a
// write of the next version is a compare-and-swap.
func (s *shard) setBucket(ctx context.Context, bucket string, record *wire.BucketRecord) (bool, error) {
	result, err := s.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: bucket, Record: record}}})
	if result.GetHasReleased() {
		syncutil.Notify(s.released)
	}
	if result.GetStatus() == wire.NameResult_STATUS_BUCKET_NOT_EMPTY {
		err = fmt.Errorf("%w: %q", ErrBucketNotEmpty, bucket)
	}
	return proto.Equal(result.GetBucket(), record), err
}

// commitBucket is setBucket in shard 0, for the one write with which a client's request takes effect. isRepeated means
// that another attempt of the request has done so. The shard then does not have record, although isDone is set.
// current is the record that the request has read.
func (s *Store) commitBucket(ctx context.Context, shard *shard, action, bucket string, current, record *wire.BucketRecord) (isDone, isRepeated bool, err error) {
	if record.Version != current.Version {
		if err := changeguard.ProbeSilentClient(ctx); err != nil {
			return false, false, fmt.Errorf("%w: bucket %q may have changed after the request arrived, and %w; repeat the request", gateway.ErrUnavailable, bucket, err)
		}
	}
	requestKey := changeguard.ComputeRequestKey(ctx, action, bucket)
	result, err := s.sendFenced(ctx, shard, changeGuard{disconnectEnd: changeguard.BeginDisconnectWait(ctx)}, func(_ uint64, deadline *wire.LeaderTime) (*wire.NameResult, error) {
		command := &wire.SetBucket{Bucket: bucket, Record: record, RequestKey: requestKey, Deadline: deadline}
		return shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: command}})
	})
	if result.GetHasReleased() {
		syncutil.Notify(shard.released)
	}
	return result.GetIsRepeated() || proto.Equal(result.GetBucket(), record), result.GetIsRepeated(), err
}

// propagateBucket sends shard 0's record to the others. A shard that misses it gets it with its next change in the bucket.
func propagateBucket(ctx context.Context, shards []*shard, bucket string, record *wire.BucketRecord) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), propagationTimeout)
	defer cancel()
	_, _ = setBucketInShards(ctx, shards[1:], bucket, record)
}

// readBucket returns the authoritative record, which comes with ErrNoBucket if the bucket does not exist.
func (s *Store) readBucket(ctx context.Context, bucket string) (record *wire.BucketRecord, shards []*shard, err error) {
	if err := ValidateBucket(bucket); err != nil {
		return nil, nil, err
	}
	if shards, err = s.listShards(ctx); err != nil {
		return nil, nil, err
	}
	record = &wire.BucketRecord{}
	result := shards[0].readValue(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket))
	if _, err = result.decodeInto(record); err == nil && !isExisting(record) {
		s.knownBuckets.Delete(bucket)
		err = fmt.Errorf("%w: %q", ErrNoBucket, bucket)
	}
	return record, shards, err
}

// StatBucket returns a bucket's current description, or ErrNoBucket.
func (s *Store) StatBucket(ctx context.Context, bucket string) (Bucket, error) {
	record, _, err := s.readBucket(ctx, bucket)
	if err != nil {
		return Bucket{}, err
	}
	return s.describeBucket(bucket, record), nil
}

// CheckName finds a mistyped name before its body is received. It remembers the buckets that it has seen, so a later
// put can still fail with ErrNoBucket.
func (s *Store) CheckName(ctx context.Context, name Name) error {
	err := s.checkBucketExists(ctx, name)
	if actor := auth.GetActor(ctx); actor != nil && actor.MayBeRetry && errors.Is(err, ErrNoBucket) {
		// An earlier attempt may have succeeded before the bucket was deleted. Its request key needs the body.
		var record *wire.BucketRecord
		if record, _, err = s.readBucket(ctx, name.Bucket); record.GetState() == wire.BucketRecord_STATE_DELETED {
			return nil
		}
	}
	return err
}

// checkBucketExists asks only once for a bucket that exists.
func (s *Store) checkBucketExists(ctx context.Context, name Name) error {
	if _, isKnown := s.knownBuckets.Load(name.Bucket); isKnown {
		return name.Validate()
	}
	shard, err := s.findShard(ctx, name)
	if err == nil {
		err = s.explainAbsence(ctx, shard, name.Bucket, nil)
	}
	if err == nil {
		s.knownBuckets.Store(name.Bucket, struct{}{})
	}
	return err
}

// explainAbsence returns absence if the bucket exists. An active copy in any shard proves that it does.
func (s *Store) explainAbsence(ctx context.Context, shard *shard, bucket string, absence error) error {
	record := &wire.BucketRecord{}
	_, err := shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket), record)
	if err == nil && record.State != wire.BucketRecord_STATE_ACTIVE {
		_, _, err = s.readBucket(ctx, bucket)
	}
	if err != nil {
		return err
	}
	return absence
}

// CreateBucket creates a bucket, or fails with ErrBucketExists. It cancels a deletion that is in progress or was abandoned.
func (s *Store) CreateBucket(ctx context.Context, bucket string) error {
	for range maxAttempts {
		record, shards, err := s.readBucket(ctx, bucket)
		isNew := errors.Is(err, ErrNoBucket)
		if err != nil && !isNew {
			return err
		}
		// A gateway may still take a deleted bucket of this name for public.
		if isNew && record.Settings != nil {
			if err := waitForSnapshotExpiry(ctx); err != nil {
				return err
			}
		}
		current := record
		if record.State != wire.BucketRecord_STATE_ACTIVE {
			record = makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		}
		if isNew {
			record.CreatedMs, record.Settings = time.Now().UnixMilli(), nil
			// Retained versions outlive their bucket, so what kept them private does too.
			if prefixes := current.Settings.GetPrivatePrefixes(); len(prefixes) > 0 {
				record.Settings = &wire.BucketSettings{PrivatePrefixes: prefixes}
			}
		}
		// An unchanged record is committed too, so that no late attempt of this request creates the bucket again.
		switch isDone, isRepeated, err := s.commitBucket(ctx, shards[0], "create_bucket", bucket, current, record); {
		case err != nil:
			return err
		case isDone && isNew && !isRepeated:
			propagateBucket(ctx, shards, bucket, record)
			return nil
		case isDone:
			return fmt.Errorf("%w: %q", ErrBucketExists, bucket)
		}
	}
	return newContentionError(bucket)
}

func setBucketInShards(ctx context.Context, shards []*shard, bucket string, record *wire.BucketRecord) (isSetInAll bool, err error) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	isSetInAll = true
	for _, shard := range shards {
		group.Go(func() {
			isSet, shardErr := shard.setBucket(ctx, bucket, record)
			mutex.Lock()
			defer mutex.Unlock()
			if isSetInAll = isSetInAll && isSet; err == nil {
				err = shardErr
			}
		})
	}
	group.Wait()
	return isSetInAll, err
}

// activateBucket updates a shard's copy of an existing bucket, and cancels a deletion that is in progress or was
// abandoned. The caller repeats its change, which shows whether that took effect.
func (s *Store) activateBucket(ctx context.Context, shard *shard, bucket string) error {
	record, shards, err := s.readBucket(ctx, bucket)
	if errors.Is(err, ErrNoBucket) && record.State == wire.BucketRecord_STATE_DELETED {
		_, _ = shard.setBucket(ctx, bucket, record) // This aborts the uploads of a shard that missed the deletion's end.
	}
	if err != nil {
		return err
	}
	if record.State == wire.BucketRecord_STATE_DELETING {
		record = makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		if isSet, err := shards[0].setBucket(ctx, bucket, record); !isSet {
			return err
		}
	}
	if isSet, err := shard.setBucket(ctx, bucket, record); isSet || err != nil {
		return err
	}
	return s.raiseBucketVersion(ctx, shard, bucket)
}

// raiseBucketVersion raises the version of an active bucket in shard 0 above that of shard's inactive copy. Shard 0 gets
// every version first and is read second, so it is behind only after a rollback. Each step is a compare-and-swap, which
// cannot undo a delete.
func (s *Store) raiseBucketVersion(ctx context.Context, shard *shard, bucket string) error {
	copied := &wire.BucketRecord{}
	_, err := shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket), copied)
	if err != nil || copied.State == wire.BucketRecord_STATE_ACTIVE {
		return err
	}
	record, shards, err := s.readBucket(ctx, bucket)
	for isSet := err == nil; isSet && record.State == wire.BucketRecord_STATE_ACTIVE && record.Version <= copied.Version; {
		record = makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		isSet, err = shards[0].setBucket(ctx, bucket, record)
	}
	return err
}

// DeleteBucket deletes a bucket without objects, and then aborts its multipart uploads.
func (s *Store) DeleteBucket(ctx context.Context, bucket string) error {
	failure := s.runBucketDelete(ctx, bucket)
	// Another attempt may have succeeded since the last lookup, and so have caused the refusal.
	if errors.Is(failure, ErrBucketNotEmpty) || errors.Is(failure, ErrNoBucket) {
		if isRecorded, err := s.findBucketDelete(ctx, bucket); isRecorded || err != nil {
			return err
		}
	}
	return failure
}

// findBucketDelete reports whether an attempt of the request is on record, and returns its result. It requires that listShards has succeeded.
func (s *Store) findBucketDelete(ctx context.Context, bucket string) (isRecorded bool, err error) {
	first, err := s.findRequest(ctx, (*s.shards.Load())[0], changeguard.ComputeRequestKey(ctx, "delete_bucket", bucket))
	if first.GetWasUnchanged() {
		err = fmt.Errorf("%w: %q", ErrNoBucket, bucket)
	}
	return first != nil, err
}

func (s *Store) runBucketDelete(ctx context.Context, bucket string) error {
	var failedVersion uint64
	for range maxAttempts {
		record, shards, err := s.readBucket(ctx, bucket)
		if len(shards) > 0 {
			if isRecorded, err := s.findBucketDelete(ctx, bucket); isRecorded || err != nil {
				return err
			}
		}
		isDone := false
		switch {
		case err == nil:
			// After a restore, the shards can disagree about a version, and then accept only a later one.
			isDone, err = s.deleteVersion(ctx, shards, bucket, record, record.Version != failedVersion)
			failedVersion = record.Version
		case errors.Is(err, ErrNoBucket):
			// The unchanged record is committed, so that no late attempt of this request deletes a later bucket.
			absence := err
			if isDone, _, err = s.commitBucket(ctx, shards[0], "delete_bucket", bucket, record, record); isDone {
				err = absence
			}
		}
		if isDone || err != nil {
			s.knownBuckets.Delete(bucket)
			return err
		}
	}
	return newContentionError(bucket)
}

// deleteVersion returns false and no error if record is not the bucket's version any more. With mayResume, it
// finishes a deletion that record has begun.
func (s *Store) deleteVersion(ctx context.Context, shards []*shard, bucket string, record *wire.BucketRecord, mayResume bool) (isDone bool, err error) {
	if err := s.checkBucketVersion(ctx, bucket, record); err != nil {
		return false, err
	}
	deleting := makeNextVersion(record, wire.BucketRecord_STATE_DELETING)
	deleting.KeepsUploads = true
	if mayResume && record.State == wire.BucketRecord_STATE_DELETING && record.KeepsUploads {
		deleting = record // A new version would cancel the delete that wrote this one.
	}
	if err := s.checkBucketEmpty(ctx, bucket); err != nil {
		return false, err
	}
	isSet, err := shards[0].setBucket(ctx, bucket, deleting)
	if isSet {
		isSet, err = setBucketInShards(ctx, shards[1:], bucket, deleting)
	}
	if !isSet {
		return false, err
	}
	// Only a later version reactivates a shard, and this fails if shard 0 has issued one.
	deleted, actor := makeNextVersion(deleting, wire.BucketRecord_STATE_DELETED), auth.GetActor(ctx)
	actor.LogIntent(s.config.Logger, "delete_bucket", "bucket", bucket)
	isDone, isRepeated, err := s.commitBucket(ctx, shards[0], "delete_bucket", bucket, record, deleted)
	if isDone || err != nil {
		actor.LogChange(s.config.Logger, "delete_bucket", err, "bucket", bucket)
	}
	if isDone && !isRepeated {
		propagateBucket(ctx, shards, bucket, deleted)
	}
	return isDone, err
}

// checkBucketEmpty refuses a bucket with objects. Retained versions outlive their bucket.
func (s *Store) checkBucketEmpty(ctx context.Context, bucket string) error {
	objects, err := s.ListObjects(ctx, bucket, ListOptions{Limit: 1})
	if len(objects.Entries) > 0 {
		return fmt.Errorf("%w: %q has the key %q", ErrBucketNotEmpty, bucket, objects.Entries[0].Key)
	}
	return err
}

// ListBuckets returns every bucket in ascending order of name.
func (s *Store) ListBuckets(ctx context.Context) (buckets []Bucket, err error) {
	err = s.scanBuckets(ctx, func(bucket string, record *wire.BucketRecord) {
		if isExisting(record) {
			buckets = append(buckets, s.describeBucket(bucket, record))
		}
	})
	return buckets, err
}

// scanBuckets visits the authoritative record of every bucket, deleted ones included.
func (s *Store) scanBuckets(ctx context.Context, visit func(bucket string, record *wire.BucketRecord)) error {
	shards, err := s.listShards(ctx)
	if err != nil {
		return err
	}
	return scanRecords(ctx, shards[0], wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		visit(string(key[1:]), record)
		return nil
	})
}
