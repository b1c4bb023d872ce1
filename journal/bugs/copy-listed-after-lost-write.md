# A peer could list a copy that its disk had failed to write

**Found by** a model tester. It was found by reading, and then reproduced on the tests' file system, but not on a real failing disk.

**Cause.** After a failed sync Linux keeps the pages readable, and the next sync succeeds, so a restart verified the copy from the cache. Also, only the descriptor that wrote a part is sure to report its loss, but the cache of handles closed it, and a compaction moved the part to another file without asking it.

**Fix.** Records above the watermark are verified after a sync and an eviction. The handle of a pack with an unfinished write stays open, and a compaction syncs it first.

**Test.** `TestRestartOmitsCopyWhoseSyncFailed`, `TestDescriptorOfUnfinishedWriteStaysOpen` and `TestCompactionFailsWriteWhosePartsWereLost`.

**Cost.** After a crash, the last batch of a pack is read twice. One more descriptor for each pack with an unfinished write.
