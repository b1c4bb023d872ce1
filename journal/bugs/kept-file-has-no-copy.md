# `recover` kept a deleted file under a generation that no peer had

**Found by** a model tester, on real processes. The fix for [forged tombstones](forged-tombstones.md) caused it.

**Symptom.** After a backup, a file was deleted, stored again, and deleted while most holders were offline. `recover` kept it, `fsck` reported it lost, and gateways served it from unrecorded copies.

**Cause.** Copies of the second generation counted against the delete of the first, although only deleted content gets a later generation.

**Fix.** At first only the copies of an inherited generation counted, which left the case of one tombstone. The [MAC](forged-tombstones.md) then replaced all counting.

**Tests.** `TestCopiesOfLaterGenerationDoNotDisputeDelete` and `TestRecoverRepeatsDeleteThatMostHoldersMissed` in `internal/e2e/recovery`.
