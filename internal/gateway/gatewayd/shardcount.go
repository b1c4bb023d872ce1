package gatewayd

import (
	"context"
	"sync/atomic"
)

// runForEachShardCount calls run again whenever a restore changes the shard count, which every component takes from its
// first directory. Until then, the shards refuse the files and names that belong to others.
func runForEachShardCount(ctx context.Context, config Config, run func(context.Context, Config) error) error {
	for {
		runContext, cancel := context.WithCancel(ctx)
		var firstCount atomic.Uint32
		config.onShardCount = func(shardCount uint32) {
			if firstCount.CompareAndSwap(0, shardCount); shardCount != firstCount.Load() && runContext.Err() == nil {
				config.Logger.Warn("the shard count has changed; restarting", "previous", firstCount.Load(), "current", shardCount)
				cancel()
			}
		}
		err := run(runContext, config)
		hasChanged := runContext.Err() != nil && ctx.Err() == nil
		if cancel(); err != nil || !hasChanged {
			return err
		}
		config.TrustDisk = false
	}
}
