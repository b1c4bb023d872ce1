# After a restart, a replaced disk refuses the shards that it has loaded

**Found by** a model tester, on real processes.

**How it showed.** A gateway got an empty disk while two of four shards had no majority, and loaded the others. After a restart without the catalog, it answered 503 for their files until a leader returned.

**Cause.** The peers still had the former disk's last tombstone, which no leader lists once its copies are gone. Only memory recorded that the shard was loaded after it.

**Fix.** The disk has each shard's [load time](live-shard-masks-old-disk.md), and a record from before it does not apply. A new time exceeds those that the peers have shown, even if the clock went back.

**Tests.** `TestReplacedDiskServesLoadedShardAfterRestart`.

**Cost.** One more sync after a start.
