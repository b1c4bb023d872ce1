# A removed gateway registered again, and served a deleted file

**Found by** a model tester, by reading. It was then reproduced on real processes.

**How it showed.** A paused gateway was removed, and a delete answered 204. The gateway resumed while the other one was down, and only the root group of four coordinators had a majority. It served the file from a holder that had missed the delete.
A partition from some coordinators does not suffice, because the others forward its calls.

**Cause.** A gateway refuses reads without the catalog only while its directory lacks it. It registers again by itself, which needs no shard, so it still lacked the tombstones.

**Fix.** Before each registration, it marks its tombstones as incomplete, on disk, as for a damaged file. Each shard's files then get 503 without the catalog until its leader has supplied them.

The first fix covered only a gateway that had seen itself registered. A second model tester brought one back with an empty disk, at another address, and through the merge of a lost directory, which now omits its sender.
Only that tester's script shows the last two.

**Tests.** `TestEmptyGatewayThatRegistersServesNoDeletedFile`, `TestRemovedGatewayThatRegistersAgainServesNoDeletedFile` in `internal/e2e/revocations`, `TestRemovedGatewayInvalidatesTombstonesBeforeItRegisters` and `TestInvalidatedTombstonesEndReadsUntilShardIsLoaded`.

**Cost.** A new or removed gateway, or one that a rollback dropped, serves nothing of a shard that has had no leader since.
