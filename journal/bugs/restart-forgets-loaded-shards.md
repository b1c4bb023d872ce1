# A restart forgets which shards' tombstones were loaded

**Found by** a model tester, on real processes.

**How it showed.** A gateway registered while some of four shards had no leader, and loaded the others. With all coordinators down, it served 13 and 9 of 24 files in two runs. After a restart it answered 503 for all 24, while `/healthz` was 200.
That build invalidated the tombstones at every registration.

**Cause.** The file had one mark for all shards, which was cleared only after the last shard. The set of loaded shards was only in memory.

**Fix.** The file has a [load mark](registration-without-current-tombstones.md) for each shard, written together with its tombstones.

**Tests.** `TestLoadedShardStaysReadableAfterRestart` and `TestDamagedTombstoneFileEndsReadsUntilShardsAreLoaded`.

**Cost.** The file is rewritten when the marks change.
