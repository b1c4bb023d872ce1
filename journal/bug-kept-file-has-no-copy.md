# `recover` kept a deleted file under a generation that no peer had

**Found by** a model tester, on real processes. The fix for [forged tombstones](bug-forged-tombstones.md) caused it.

**Symptom.** After a backup, a file was deleted, stored again, and deleted while most holders were offline. `recover` kept it, `fsck` reported it lost, and gateways served it from unrecorded copies.

**Cause.** Copies of the second generation counted against the delete of the first, although only deleted content gets a later generation.

**Fix.** `groupRemovals` counts only the copies of an inherited generation.

**Test.** `TestCopiesOfLaterGenerationDoNotDisputeDelete` in `internal/e2e/recovery`.

**Cost.** Two forging holders can destroy the second generation, like any other that the restored catalog lacks.

**Still open.** A delete that most holders missed is undone (`TestRecoverRepeatsDeleteThatMostHoldersMissed`). By the code, the symptom above also remains if fewer than two of the backup's holders
have the second tombstone; that was not run.
