package names

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Errors of ReadFeed.
var (
	ErrInvalidCursor = errors.New("invalid cursor")
	ErrCursorExpired = errors.New("cursor expired")
)

// FeedOptions selects a page of the change feed.
type FeedOptions struct {
	// Bucket is empty for every bucket.
	Bucket, Prefix string
	// Cursor is that of an earlier page with the same Bucket and Prefix. Without it, the page has the oldest changes that are
	// kept, or with IsFromNow none.
	Cursor    []byte
	IsFromNow bool
	Limit     int
}

// FeedPage has the changes of each key in the order in which they took effect.
type FeedPage struct {
	Changes []*wire.ObjectChange
	Cursor  []byte
	// HasMore means that the cursor is not yet at the feed's end.
	HasMore bool
}

// A cursor is an encrypted sequence of 8-byte numbers: for each shard the next sequence number, and then the sum of the shards'
// rollback times, which every rollback changes. In clear, it would show how much changes outside a credential's prefix.
func (s *Store) newCursorCipher(options FeedOptions) cipher.AEAD {
	key := s.config.Key.Derive("feed cursor v1", []byte(options.Bucket+"\x00"+options.Prefix))
	block, _ := aes.NewCipher(key[:])              // The key has a valid size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The block is AES.
	return aead
}

// decodeCursor returns the numbers of the cursor that options have or imply.
func (s *Store) decodeCursor(options FeedOptions, shardCount int) ([]uint64, error) {
	numbers := make([]uint64, shardCount+1)
	if len(options.Cursor) == 0 {
		for index := 0; options.IsFromNow && index < shardCount; index++ {
			numbers[index] = math.MaxUint64
		}
		return numbers, nil
	}
	plain, err := s.newCursorCipher(options).Open(nil, nil, options.Cursor, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: it is damaged, or belongs to another bucket, prefix or cluster", ErrInvalidCursor)
	}
	if len(plain) != binary.Size(numbers) {
		return nil, fmt.Errorf("%w: the number of shards has changed", ErrCursorExpired)
	}
	_, err = binary.Decode(plain, binary.BigEndian, numbers)
	return numbers, err
}

// ReadFeed returns the changes after a cursor. It fails with ErrCursorExpired if it could omit any.
func (s *Store) ReadFeed(ctx context.Context, options FeedOptions) (page FeedPage, err error) {
	shards, err := s.listShards(ctx)
	if err == nil && options.Bucket != "" && len(options.Cursor) == 0 {
		var record *wire.BucketRecord
		// A feed outlasts its bucket, as versions do, so that the last deletes can be read.
		if record, _, err = s.readBucket(ctx, options.Bucket); errors.Is(err, ErrNoBucket) && record.Version > 0 {
			err = nil
		}
	}
	if err != nil {
		return page, err
	}
	positions, err := s.decodeCursor(options, len(shards))
	if err != nil {
		return page, err
	}
	responses := make([]*wire.ReadFeedResponse, len(shards))
	if err := visitShards(ctx, shards, func(ctx context.Context, shard *shard) (err error) {
		responses[shard.index], err = callShard(ctx, shard, wire.ReadFeed, &wire.ReadFeedRequest{
			Shard: shard.index, Bucket: options.Bucket, Prefix: options.Prefix, Start: positions[shard.index], Limit: uint32(computeShardLimit(options.Limit, shards)),
		})
		return err
	}); err != nil {
		return page, err
	}
	var rollbackSum uint64
	isKept := true
	for index, response := range responses {
		rollbackSum += uint64(response.RollbackTimeMs)
		isKept = isKept && response.Range.GetFirst() <= positions[index] && positions[index] <= response.Range.GetNext()
	}
	if hasCursor := len(options.Cursor) > 0; hasCursor && rollbackSum != positions[len(shards)] {
		return page, fmt.Errorf("%w: the catalog was restored since, which may have undone changes", ErrCursorExpired)
	} else if hasCursor && !isKept {
		return page, fmt.Errorf("%w: the changes that follow it are no longer kept", ErrCursorExpired)
	}
	page.Changes, positions[len(shards)] = takeOldestChanges(responses, options.Limit), rollbackSum
	for index, response := range responses {
		if positions[index] = response.NextStart; len(response.Changes) > 0 {
			positions[index] = response.Changes[0].Sequence
		}
		page.HasMore = page.HasMore || positions[index] < response.Range.GetNext()
	}
	plain, err := binary.Append(nil, binary.BigEndian, positions)
	page.Cursor = s.newCursorCipher(options).Seal(nil, nil, plain, nil)
	return page, err
}

// takeOldestChanges removes up to limit changes from responses, and merges them by time. Each shard's order is kept.
func takeOldestChanges(responses []*wire.ReadFeedResponse, limit int) (changes []*wire.ObjectChange) {
	for len(changes) < limit {
		var oldest *wire.ReadFeedResponse
		for _, response := range responses {
			if len(response.Changes) > 0 && (oldest == nil || response.Changes[0].TimeMs < oldest.Changes[0].TimeMs) {
				oldest = response
			}
		}
		if oldest == nil {
			break
		}
		changes, oldest.Changes = append(changes, oldest.Changes[0]), oldest.Changes[1:]
	}
	return changes
}
