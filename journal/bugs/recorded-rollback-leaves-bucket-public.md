# A recorded rollback left a closed bucket public

**Found by** a model tester of the fixes. The second case is open.

**Symptom.** A public bucket was closed, and the coordinators restarted from earlier disks. The rollback was logged and `recover` exited with 0, but anonymous reads answered 200, in two cases.

1. The cluster had been restored before, and only the peers' packs showed the rollback.
2. A leader of an earlier release recorded the rollback. Completing the upgrade changed nothing.

**Cause.** In the first case, `recordRollback` took the packs for those of peers that had missed the earlier recovery, and closed nothing. In the second, that release closes no bucket, and no later leader does it instead.

**Fix.** A leader closes the public buckets with every rollback that it records (`TestSecondRollbackWithoutPositionClosesPublicBuckets` in `internal/shardleader`).

**Cost.** If peers return with forgotten files of shard 0 after its recovery has ended, the buckets must be opened again.
Another model tester showed the same after `recover --min-copies 1`, and after the delete of a forgotten file that had been uploaded again (`TestLateRecoveryKeepsReopenedBucketPublic`, expected to fail).
That regression was kept and no fix was tried, because a closed bucket that is served is worse than an open one that is refused.

**Open.** No fix of the second case was tried, for lack of time. The shard does not record whether a rollback closed its buckets.
`TestRollbackThatEarlierReleaseRecordedClosesPublicBuckets` is expected to fail.
