# A tombstone that was evicted at startup left its segments

**Found by** a model tester, as a lead. Only a simulation with a constructed tombstone file showed it: the disk cache served a deleted file that a rolled-back catalog confirmed.

**Cause.** `loadFile` evicted revoked tombstones of generation 0 before `onEviction` was set. Setting the callback earlier is insufficient: `Disk.DropFile` misses the segments that `Disk.Run` has yet to scan. The eviction after a shard's first load had that gap too.

**Fix.** The log evicts nothing until the scan has finished. An eviction now also unlinks the segments at once. Before, that waited up to 15 s for the next cache operation, and a restart in between adopted them.

**Cost.** Tombstones accumulate during the scan, without a bound if the cache's disk stalls in it.

**Test.** `TestTombstoneEvictedAtStartupLeavesNoCachedBytes` fails without the fix.

**Not covered.** The unlink runs in the background and is not synced, so by the code a crash directly after an eviction can keep a segment. That was not reproduced.
