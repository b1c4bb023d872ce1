package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) readFeed(start uint64, limit uint32) *wire.ReadFeedResponse {
	response, err := ReadFeed(s.db, &wire.ReadFeedRequest{Start: start, Limit: limit})
	requireSuccess(s.t, err)
	return response
}

func (s *testShard) sweepAt(timeMs int64) {
	s.execute(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{BeforeMs: timeMs}}})
}

func openShardWithFeed(t *testing.T) *testShard {
	shard := openTestShard(t)
	t.Cleanup(shard.close)
	shard.raiseVersion(wire.CatalogVersion4)
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	return shard
}

func TestFeedReplaysToTheObjects(t *testing.T) {
	shard, random := openShardWithFeed(t), rand.New(rand.NewPCG(3, 4))
	for clockMs := range int64(3000) {
		shard.applyRandomChange(random, 40, clockMs)
	}
	replayed, stored := map[string]*wire.ChangedVersion{}, map[string]*wire.ChangedVersion{}
	for page := shard.readFeed(0, 100); len(page.Changes) > 0; page = shard.readFeed(page.NextStart, 100) {
		for _, change := range page.Changes {
			if !proto.Equal(change.Old, replayed[change.Key]) || proto.Equal(change.Old, change.New) {
				t.Fatalf("the change {%v} follows {%v}", change, replayed[change.Key])
			}
			if replayed[change.Key] = change.New; change.New == nil {
				delete(replayed, change.Key)
			}
		}
	}
	requireSuccess(t, scanRecords(shard.db, byte(wire.NameTable_NAME_TABLE_OBJECTS), func(key []byte, object *wire.ObjectRecord) error {
		stored[wire.ParseRecordKey(key).Key] = describeChangedVersion(object)
		return nil
	}))
	if len(stored) == 0 || !maps.EqualFunc(replayed, stored, func(first, second *wire.ChangedVersion) bool { return proto.Equal(first, second) }) {
		t.Errorf("the feed gives %v; expected %v", replayed, stored)
	}
}

func TestCommandsOfEarlierReleasesWriteNoFeed(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	if result := shard.applyChange(newVersionedChange("key", 1, 0, 0)); result.Status != wire.NameResult_STATUS_OK || shard.readFeed(0, 1).Range != nil {
		t.Errorf("the put has the result {%v} and the feed {%v}", result, shard.readFeed(0, 1))
	}
}

func TestSweepTrimsFeedByAgeAndCount(t *testing.T) {
	shard := openShardWithFeed(t)
	for index := range 10 {
		change := newVersionedChange(fmt.Sprint(index), 1, 0, 0)
		change.ProposedMs = int64(1000 + index)
		shard.applyChange(change)
	}
	requireFirst := func(expected uint64) {
		t.Helper()
		if page := shard.readFeed(0, 100); page.Range.First != expected || page.Changes[0].Sequence != expected || countRecords[wire.ObjectChange](shard, prefixFeed) != 10-int(expected) {
			t.Fatalf("the feed is {%v}; expected it to start at %d", page, expected)
		}
	}
	shard.sweepAt(wire.FeedRetention.Milliseconds() + 1000)
	requireFirst(0)
	shard.sweepAt(wire.FeedRetention.Milliseconds() + 1003)
	requireFirst(3)
	batch := shard.db.NewIndexedBatch()
	transaction := &shardTransaction{transaction: transaction{batch: batch}, meta: proto.CloneOf(shard.GetMeta())}
	transaction.meta.Feed.Next = maxFeedEntries + 7
	transaction.trimFeed(0)
	transaction.flush()
	requireSuccess(t, batch.Commit(pebble.NoSync))
	requireFirst(7)
}

func TestVersion6KeepsFeedForItsRetention(t *testing.T) {
	shard := openShardWithFeed(t)
	shard.raiseVersion(wire.CatalogVersion6)
	for index := range 10 {
		change := newVersionedChange(fmt.Sprint(index), 1, 0, 0)
		change.ProposedMs = int64(1000 + index)
		shard.applyChange(change)
	}
	// The archive's 167 uploads a second, in its least number of shards.
	const archiveEntries = 167 * uint64(wire.FeedRetention/time.Second) / 16
	for _, test := range []struct{ next, expectedFirst uint64 }{{archiveEntries, 0}, {maxVersion6FeedEntries + 7, 7}} {
		batch := shard.db.NewIndexedBatch()
		transaction := &shardTransaction{transaction: transaction{batch: batch}, meta: proto.CloneOf(shard.GetMeta())}
		transaction.meta.Feed.Next = test.next
		transaction.trimFeed(0)
		transaction.flush()
		requireSuccess(t, batch.Commit(pebble.NoSync))
		oldestMs, isFull, err := shard.DescribeFeed(shard.db)
		if err != nil || oldestMs != 1000+int64(test.expectedFirst) || isFull != (test.expectedFirst > 0) {
			t.Errorf("after %d changes, the oldest is from %d and the feed is full: %t, %v; expected it to start at %d", test.next, oldestMs, isFull, err, test.expectedFirst)
		}
	}
}

func TestSearchContinuesAfterItsBudget(t *testing.T) {
	const objectCount, matchInterval = maxExaminedRecords + 1000, 25_250
	shard := openShardWithFeed(t)
	writer := transaction{batch: shard.db.NewBatch()}
	for index := range objectCount {
		key := fmt.Sprintf("album/%06d.jpg", index)
		if index%matchInterval == 0 {
			key += ".XMP"
		}
		writer.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", key), &wire.ObjectRecord{Size: 1})
	}
	writer.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "other/a.xmp"), &wire.ObjectRecord{Size: 1})
	requireSuccess(t, writer.batch.(*pebble.Batch).Commit(pebble.NoSync))
	request := &wire.SearchObjectsRequest{Bucket: "bucket", Prefix: "album/", Filter: &wire.ObjectFilter{Pattern: "*.xmp"}, Limit: 100}
	var keys bytes.Buffer
	pageCount := 0
	for ; pageCount == 0 || request.After != ""; pageCount++ {
		response, err := SearchObjects(shard.db, request)
		requireSuccess(t, err)
		for _, found := range response.Objects {
			keys.WriteString(found.Key + " ")
		}
		request.After = response.LastKey
	}
	if expected := "album/000000.jpg.XMP album/025250.jpg.XMP album/050500.jpg.XMP "; keys.String() != expected || pageCount < 2 {
		t.Errorf("%d pages have %s; expected at least 2 with %s", pageCount, &keys, expected)
	}
}

// BenchmarkSearchWithoutMatches reports how fast one shard examines keys.
func BenchmarkSearchWithoutMatches(b *testing.B) {
	database, err := pebble.Open(b.TempDir(), &pebble.Options{})
	requireSuccess(b, err)
	defer database.Close()
	const objectCount = 1_000_000
	writer, random := transaction{batch: database.NewBatch()}, rand.NewChaCha8([32]byte{})
	for index := range objectCount {
		identifiers := make([]byte, 96)
		_, _ = random.Read(identifiers)
		writer.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", fmt.Sprintf("family/%04d/IMG_%07d.JPG", index/1000, index)), &wire.ObjectRecord{
			Sha256: identifiers[:32], FileId: identifiers[32:64], Reference: identifiers[64:80], EntityTag: fmt.Sprintf("%x", identifiers[80:]),
			Headers: []*wire.ObjectHeader{{Name: "Content-Type", Value: []byte("image/jpeg")}, {Name: wire.ModTimeHeader, Value: []byte("900000000.000000000")}},
		})
	}
	requireSuccess(b, writer.batch.(*pebble.Batch).Commit(pebble.NoSync))
	requireSuccess(b, database.Flush())
	for name, filter := range map[string]*wire.ObjectFilter{"pattern": {Pattern: "*wedding*"}, "date": {Modified: &wire.TimeRange{EndMs: new(int64(0))}}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for request, isFirst := (&wire.SearchObjectsRequest{Bucket: "bucket", Filter: filter}), true; isFirst || request.After != ""; isFirst = false {
					response, err := SearchObjects(database, request)
					requireSuccess(b, err)
					request.After = response.LastKey
				}
			}
			b.ReportMetric(float64(b.N)*objectCount/b.Elapsed().Seconds(), "keys/s")
		})
	}
}
