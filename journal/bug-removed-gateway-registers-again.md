# A removed gateway registered again, and served a deleted file

**Found by** a model tester, by reading. It was then reproduced on real processes.

**How it showed.** A paused gateway was removed, and a delete answered 204. The gateway resumed while the other one was down, and only the root group of four coordinators had a majority. It served the file from a holder that had missed the delete.
A partition from some coordinators does not suffice, because the others forward its calls.

**Cause.** A gateway refuses reads without the catalog only while its directory lacks it. It registers again by itself, which needs no shard, so it still lacked the tombstones.

**Fix.** Before it registers again, it marks its tombstones as incomplete, on disk, as for a damaged file. Each shard's files then get 503 without the catalog until its leader has supplied them.

**Tests.** `TestRemovedGatewayThatRegistersAgainServesNoDeletedFile` in `internal/e2e/revocations`, `TestRemovedGatewayInvalidatesTombstonesBeforeItRegisters` and `TestInvalidatedTombstonesEndReadsUntilShardIsLoaded`.

**Cost.** Such a gateway, or one that a restore dropped, serves nothing of a shard that has had no leader since.

**What remains.** A gateway with an empty disk registers without this mark. That is the known issue of an unregistered gateway that starts without the catalog.
