package dashboard

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

// Feed describes the change feed of all shards.
type Feed struct {
	// AgeSeconds is the age of the oldest change from which a consumer can continue.
	AgeSeconds float64 `json:"age_seconds"`
	// FullShardCount shards drop changes because of their number.
	FullShardCount int `json:"full_shard_count"`
}

// summarizeFeeds takes nil for a missing shard. Only a full shard limits the age, because the others have every change of the retention.
func summarizeFeeds(shards []*wire.ShardUsage) (feed Feed) {
	var ageMs int64
	for _, shard := range shards {
		ageMs = max(ageMs, shard.GetFeedAgeMs())
	}
	for _, shard := range shards {
		if shard.GetIsFeedFull() {
			ageMs, feed.FullShardCount = min(ageMs, shard.FeedAgeMs), feed.FullShardCount+1
		}
	}
	feed.AgeSeconds = float64(ageMs) / 1000
	return feed
}
