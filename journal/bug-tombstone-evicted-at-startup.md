# A tombstone that is evicted at startup leaves its segments

**Found by** a tester (a model), as a lead. Only a simulation with a constructed tombstone file shows it: the disk cache serves a deleted file that a rolled-back catalog confirms.

**Cause.** `loadFile` evicts revoked tombstones of generation 0 before `onEviction` is set.

**Open.** No fix was tried, for lack of time. Setting the callback earlier is insufficient: `Disk.DropFile` misses the segments that `Disk.Run` has yet to scan.

**Test.** `TestTombstoneEvictedAtStartupLeavesNoCachedBytes`, expected to fail.
