package catalog

// The change feed numbers a shard's changes of objects without gaps, and keeps the latest of them.

import (
	"encoding/binary"
	"errors"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	prefixFeed = 'C' // sequence number -> wire.ObjectChange

	// These limits are apply rules. maxFeedEntries is that before catalog version 6. maxVersion6FeedEntries lasts for wire.FeedRetention
	// at 12 changes a second, in which time a shard would get over twice the files that it is meant for.
	maxFeedEntries         = 1_000_000
	maxVersion6FeedEntries = 32_000_000
)

func describeChangedVersion(object *wire.ObjectRecord) *wire.ChangedVersion {
	if object == nil {
		return nil
	}
	return &wire.ChangedVersion{Sha256: object.Sha256, Size: object.Size, VersionId: object.VersionId}
}

// appendToFeed records the change of a name from current to next, if a client can see it. Either may be nil.
func (t *shardTransaction) appendToFeed(name *wire.FileName, current, next *wire.ObjectRecord, timeMs int64) {
	if name.Kind != wire.FileName_KIND_OBJECT || !t.hasCatalogVersion4() || current == next || current.IsEquivalent(next) && current.VersionId == next.VersionId {
		return
	}
	if t.meta.Feed == nil {
		t.meta.Feed = &wire.FeedRange{}
	}
	t.write(makeKey(prefixFeed, t.meta.Feed.Next), &wire.ObjectChange{
		TimeMs: timeMs, Bucket: name.Bucket, Key: name.Key, Old: describeChangedVersion(current), New: describeChangedVersion(next),
	})
	t.meta.Feed.Next++
}

func getFeedLimit(hasCatalogVersion6 bool) uint64 {
	if hasCatalogVersion6 {
		return maxVersion6FeedEntries
	}
	return maxFeedEntries
}

// trimFeed drops the entries beyond the limit, and those from before a Unix time.
func (t *shardTransaction) trimFeed(cutoffMs int64) {
	feed := t.meta.Feed
	if feed == nil {
		return
	}
	first := feed.Next - min(feed.Next-feed.First, getFeedLimit(t.hasCatalogVersion6()))
	// Times ascend apart from the differences of leaders' clocks, which are small beside wire.FeedRetention.
	first += uint64(sort.Search(int(feed.Next-first), func(offset int) bool {
		change := &wire.ObjectChange{}
		t.read(makeKey(prefixFeed, first+uint64(offset)), change)
		return change.TimeMs >= cutoffMs
	}))
	if first > feed.First {
		t.fail(t.batch.DeleteRange(makeKey(prefixFeed, feed.First), makeKey(prefixFeed, first), nil))
		feed.First = first
	}
}

// DescribeFeed returns the Unix time of the feed's oldest entry, or 0 without one, and whether the feed has reached its limit of entries.
func (s *Shard) DescribeFeed(reader pebble.Reader) (oldestMs int64, isFull bool, err error) {
	page, err := ReadFeed(reader, &wire.ReadFeedRequest{Limit: 1})
	if err != nil || len(page.Changes) == 0 {
		return 0, false, err
	}
	limit := getFeedLimit(s.GetMeta().CatalogVersion >= wire.CatalogVersion6)
	return page.Changes[0].TimeMs, page.Range.Next-page.Range.First >= limit, nil
}

// ReadFeed returns the first changes under a prefix, which may be none although later ones exist.
func ReadFeed(database pebble.Reader, request *wire.ReadFeedRequest) (response *wire.ReadFeedResponse, err error) {
	// One iterator reads the range and the entries from the same state.
	iterator, err := pebbleutil.NewIterator(database, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	meta := &catalogpb.ShardMeta{}
	if !iterator.SeekGE(makeKey(prefixMeta)) {
		return nil, errors.New("the shard has no state")
	} else if err := proto.Unmarshal(iterator.Value(), meta); err != nil {
		return nil, err
	}
	feed := meta.Feed
	start := min(max(request.Start, feed.GetFirst()), feed.GetNext())
	response = &wire.ReadFeedResponse{Range: feed, NextStart: start, RollbackTimeMs: meta.History.GetRollbackTimeMs()}
	iterator.SetBounds(makeKey(prefixFeed, start), makeKey(prefixFeed, min(feed.GetNext(), start+maxExaminedRecords)))
	for iterator.First(); iterator.Valid() && len(response.Changes) < min(int(request.Limit), maxScanEntries); iterator.Next() {
		change := &wire.ObjectChange{}
		if err := proto.Unmarshal(iterator.Value(), change); err != nil {
			return nil, err
		}
		change.Sequence = binary.BigEndian.Uint64(iterator.Key()[1:])
		if response.NextStart = change.Sequence + 1; request.Bucket == "" || change.Bucket == request.Bucket && strings.HasPrefix(change.Key, request.Prefix) {
			response.Changes = append(response.Changes, change)
		}
	}
	return response, nil
}
