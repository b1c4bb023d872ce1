# A removed gateway registered again, and served a deleted file

**Found by** a model tester, by reading. It was then reproduced on real processes.

**How it showed.** A paused gateway was removed, and a delete answered 204. The gateway resumed while the other one was down, and only the root group of four coordinators had a majority. It served the file from a holder that had missed the delete.
A partition from some coordinators does not suffice, because the others forward its calls.

**Cause.** A gateway refuses reads without the catalog only while its directory lacks it. It registers again by itself, which needs no shard, so it still lacked the tombstones.

**Fix.** Before it registers again, it marks its tombstones as incomplete, on disk, as for a damaged file. Each shard's files then get 503 without the catalog until its leader has supplied them.

A second model tester brought one back through the merge of a lost directory, which now omits its sender. Only that tester's script shows this.

**Tests.** `TestRemovedGatewayThatRegistersAgainServesNoDeletedFile` in `internal/e2e/revocations`, `TestRemovedGatewayInvalidatesTombstonesBeforeItRegisters` and `TestInvalidatedTombstonesEndReadsUntilShardIsLoaded`.

**Cost.** Such a gateway, or one that a rollback dropped, serves nothing of a shard that has had no leader since.

**An empty disk or a new address** still registered without this mark (`TestEmptyGatewayThatRegistersServesNoDeletedFile`). Marking every registration was undone, because the
checker then got 503 for a readable file when a new cluster lost its coordinator within a second. [Load marks](registration-without-current-tombstones.md) have since replaced the mark and fixed this:
the load starts at the registration (`TestRegistrationStartsLoadBeforeNextRenewal`), and `/healthz` awaits it for up to 10 s.
