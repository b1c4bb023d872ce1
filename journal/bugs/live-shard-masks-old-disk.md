# Another shard's load hides that a gateway's disk is old

**Found by** a model tester, on real processes.

**How it showed.** A file of shard 0 and then one of shard 3 were deleted while a holder was off. Shard 0 lost its majority, and the gateway started from an earlier disk. It served the first file, although every running peer's record showed the old disk.

**Cause.** The peers recorded one tombstone for all shards, and the gateway looked for it in its live log. Shard 3's load added it, so every shard passed.

**Fix.** Each shard has a load time and a change time on the gateway's disk, which only a run that has loaded that shard advances. The peers keep each shard's latest change time. A shard whose times are both earlier is old, whatever tombstones have arrived since.
The last tombstone stays in the record for gateways that publish no times.

**Tests.** `TestLaterTombstoneDoesNotHideOldDisk`, `TestLoadOfOtherShardDoesNotHideOldDisk`, `TestLastTombstoneWithoutTimesShowsOldDisk` and `TestMergedRecordKeepsLaterTombstoneTimes`.

**Cost.** Each sync of tombstones appends 56 bytes for each changed shard. A peer's record grows by up to 6 bytes for each shard and gateway. It drops the times if they would exceed its 512 KiB, and so does a gateway of an earlier release that rewrites it.
