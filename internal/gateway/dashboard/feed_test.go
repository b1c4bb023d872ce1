package dashboard

import "testing"

func TestOnlyFullShardLimitsFeedAge(t *testing.T) {
	c := newMockCluster(t, 1)
	c.shards[0].FeedAgeMs, c.shards[1].FeedAgeMs = 9000, 2000
	expectEqual(t, "feed", fetchJSON[Overview](t, c, "overview").Feed, Feed{AgeSeconds: 9})
	c.shards[1].IsFeedFull = true
	c.expireCaches()
	expectEqual(t, "feed with a full shard", fetchJSON[Overview](t, c, "overview").Feed, Feed{AgeSeconds: 2, FullShardCount: 1})
}
