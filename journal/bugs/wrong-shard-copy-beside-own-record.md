# A wrong shard's file answered 404 with all its holders online

**Found by** a model tester of `recover`, as a regression of [an earlier fix](tombstone-erases-unconfirmed-file.md). One run saw only the copy of a deleted generation. The next saw its tombstones, and the second upload in another shard's volume.

**Cause.** The shard discarded a copy in another shard's volume if the file had a record of one of its own. The tombstones then removed that record.

**Fix.** Every verified copy is recorded. The order of the records, not their absence, decides which one an upload recovers.

**Test.** `TestWrongShardCopyIsRecordedBesideOwnShardCopy`.
