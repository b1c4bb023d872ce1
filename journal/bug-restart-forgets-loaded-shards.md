# A restart forgets which shards' tombstones were loaded

**Found by** a model tester, on real processes. The bug is open, and no fix was attempted for lack of time.

**How it showed.** A gateway registered while some of four shards had no leader, and loaded the others. With all coordinators down, it served 13 and 9 of 24 files in two runs. After a restart it answered 503 for all 24, while `/healthz` was 200.
That build invalidated the tombstones at every registration. Now only a gateway that [registers again](bug-removed-gateway-registers-again.md) does, and a damaged file has the same mark.

**Cause.** The file has one mark for all shards, which `finishLoad` clears only after the last shard. `loadReceipts` is only in memory, so `hasLostTombstones` holds for every shard after a restart.

**Left to try.** Store the set of loaded shards with the mark, after their tombstones are synced.

**Test.** `TestLoadedShardStaysReadableAfterRestart`, marked as expected to fail.
