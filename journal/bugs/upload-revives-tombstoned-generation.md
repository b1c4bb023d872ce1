# Gateways kept the tombstone of a generation that an upload had recovered

**Found by** a model tester of the rollback fixes, with real processes.

**Symptom.** After a restore, `recover` found one copy of a deleted file and left it unconfirmed. The file was uploaded again. When the coordinators stopped, every gateway
answered 503 for it, with three holders online.

**Cause.** The start or abort of an upload makes an unconfirmed copy live. Gateways check their tombstones again when the shard's tombstone version changes,
but only the handler of `recover` changed it.

**Fix.** The state machine counts recoveries in `recoverVolume`, which all three commands run, and the tombstone version includes that count. It also covers a command of `recover`
that is committed after its request has timed out.

**Test.** `TestTombstoneVersionChangesWhenUploadRecoversUnconfirmedCopy` in `internal/shardleader`.

**Cost.** Each such upload makes the gateways reload and check the shard's tombstones. No format changes.

**Second fix.** A model tester stopped the coordinators right after the upload, before the gateways' next lease renewal. So a gateway that has or had a tombstone of the generation now asks
every registered gateway to check and sync its own before it acknowledges known content (`TestUploadOfUnconfirmedCopyIsReadableInImmediateOutage`). It waits up to 1.5 s for them. One that does not answer gives 503 for the file
until it reaches the leader.

The recovered file is known content, so its upload writes copies in three churn groups, not `target` copies.
