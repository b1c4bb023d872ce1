package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/auth"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// propagationTimeout bounds the wait for the other shards after a bucket is created.
const propagationTimeout = time.Second

// abortConcurrency is the number of multipart uploads that the deletion of a bucket aborts at a time.
const abortConcurrency = 64

// Bucket describes a bucket.
type Bucket struct {
	Name      string
	CreatedAt time.Time
	// Settings is nil until it is first set.
	Settings *wire.BucketSettings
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
	if result.GetStatus() == wire.NameResult_STATUS_BUCKET_NOT_EMPTY {
		err = fmt.Errorf("%w: %q", ErrBucketNotEmpty, bucket)
	}
	return proto.Equal(result.GetBucket(), record), err
}

// readBucket returns the authoritative record, which comes with ErrNoBucket or errMayLackNames if the bucket does not exist.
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
		err = confirmAbsence(fmt.Errorf("%w: %q", ErrNoBucket, bucket), result.mayLackNames)
	}
	return record, shards, err
}

// StatBucket returns a bucket's current description, or ErrNoBucket.
func (s *Store) StatBucket(ctx context.Context, bucket string) (Bucket, error) {
	record, _, err := s.readBucket(ctx, bucket)
	return Bucket{bucket, time.UnixMilli(record.GetCreatedMs()), record.GetSettings()}, err
}

// CheckName finds a mistyped name before its body is received. It remembers the buckets that it has seen, so a later
// put can still fail with ErrNoBucket.
func (s *Store) CheckName(ctx context.Context, name Name) error {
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

// CreateBucket creates a bucket, or fails with ErrBucketExists.
func (s *Store) CreateBucket(ctx context.Context, bucket string) error {
	for range maxAttempts {
		record, shards, err := s.readBucket(ctx, bucket)
		if err == nil {
			return fmt.Errorf("%w: %q", ErrBucketExists, bucket)
		} else if !errors.Is(err, ErrNoBucket) && !errors.Is(err, errMayLackNames) {
			return err
		}
		// A gateway may still take a deleted bucket of this name for public.
		if record.Settings != nil {
			if err := waitForSnapshotExpiry(ctx); err != nil {
				return err
			}
		}
		record = makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		record.CreatedMs, record.Settings = time.Now().UnixMilli(), nil
		isSet, err := shards[0].setBucket(ctx, bucket, record)
		if isSet {
			ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
			// A shard that misses this gets the record with its first change in the bucket.
			_, _ = setBucketInShards(ctx, shards[1:], bucket, record)
			cancel()
		}
		if isSet || err != nil {
			return err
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
	if err != nil {
		return err
	}
	if record.State == wire.BucketRecord_STATE_DELETING {
		record = makeNextVersion(record, wire.BucketRecord_STATE_ACTIVE)
		if isSet, err := shards[0].setBucket(ctx, bucket, record); !isSet {
			return err
		}
	}
	_, err = shard.setBucket(ctx, bucket, record)
	return err
}

// DeleteBucket deletes a bucket without objects, and aborts its multipart uploads.
func (s *Store) DeleteBucket(ctx context.Context, bucket string) error {
	for range maxAttempts {
		record, shards, err := s.readBucket(ctx, bucket)
		if err == nil {
			err = s.prepareDeletion(ctx, bucket)
		}
		if err != nil {
			return err
		}
		deleting := makeNextVersion(record, wire.BucketRecord_STATE_DELETING)
		isSet, err := shards[0].setBucket(ctx, bucket, deleting)
		if isSet {
			isSet, err = setBucketInShards(ctx, shards[1:], bucket, deleting)
		}
		if isSet {
			// Only a later version reactivates a shard, and this fails if shard 0 has issued one.
			isSet, err = shards[0].setBucket(ctx, bucket, makeNextVersion(deleting, wire.BucketRecord_STATE_DELETED))
		}
		if isSet || err != nil {
			s.knownBuckets.Delete(bucket)
			if !errors.Is(err, ErrBucketNotEmpty) {
				auth.GetActor(ctx).LogChange(s.config.Logger, "delete_bucket", err, "bucket", bucket)
			}
			return err
		}
	}
	return newContentionError(bucket)
}

func (s *Store) prepareDeletion(ctx context.Context, bucket string) error {
	objects, err := s.ListObjects(ctx, bucket, ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	if len(objects.Entries) > 0 {
		return fmt.Errorf("%w: %q has the key %q", ErrBucketNotEmpty, bucket, objects.Entries[0].Key)
	}
	for {
		uploads, err := s.ListUploads(ctx, bucket, ListOptions{Limit: MaxListEntries}, "")
		if err == nil {
			err = s.abortUploads(ctx, bucket, uploads.Entries)
		}
		if err != nil || !uploads.IsTruncated {
			return err
		}
	}
}

func (s *Store) abortUploads(ctx context.Context, bucket string, entries []Entry) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(abortConcurrency)
	for _, entry := range entries {
		group.Go(func() error {
			if err := s.AbortUpload(ctx, Name{bucket, entry.Key}, entry.UploadID); !errors.Is(err, ErrNoUpload) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// ListBuckets returns every bucket in ascending order of name.
func (s *Store) ListBuckets(ctx context.Context) (buckets []Bucket, err error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, err
	}
	err = scanRecords(ctx, shards[0], wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		if isExisting(record) {
			buckets = append(buckets, Bucket{string(key[1:]), time.UnixMilli(record.CreatedMs), record.Settings})
		}
		return nil
	})
	return buckets, err
}
