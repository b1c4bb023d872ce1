# A deleted file answered 503 after every run of recover

**Found by** a model tester of `recover`. A run recorded a deleted file's copy in another shard's volume. Later runs saw the MAC, but the file still answered 503, and `fsck` exited with 8.

**Cause.** Tombstones went to the volume's shard, if that existed, and the record is in the file's. Reading the code showed a second case: no shard heard of a copy that only a later, already decided generation's MAC covers.

**Fix.** `recover` sends both kinds to the file's shard as `covered_files`, which removes only such records.

**Tests.** `TestTombstoneClearsRecordOfWrongShardCopy`, `TestTombstoneOfDecidedGenerationClearsRecordOfEarlierOne`.

**Cost.** Every run sends the tombstones of volumes that belong to no shard. A covered copy in such a volume stays on its disk, and a run without the MAC records it again.
