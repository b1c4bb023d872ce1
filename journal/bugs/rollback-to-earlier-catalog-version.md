# A rollback to disks from before the upgrade made a closed bucket public again

**Found by** a model tester of the operator's tools.

**Symptom.** The coordinators' disks were copied at catalog version 2, with a public bucket. After the upgrade the bucket was closed, and the coordinators
restarted from those copies. The rollback was detected and `recover` exited with 0, but anonymous reads answered 200.

**Cause.** Old disks take the catalog version back too. The leader recorded the rollback before the root group had raised the version again, and only version 3
closed the buckets. The same gate skipped `ProvenRollbackBase` and `markUnfinished`.

**Fix.** Below version 3 the leader first closes each bucket with the command of `bucket set`, which replicas of version 2 apply alike.
If the root group has version 3 by then, it raises the shard's version before it records the rollback.

**Tests.** `TestRollbackToVersion2ClosesPublicBuckets` and `TestRollbackToVersion2AfterRaiseHasRulesOfVersion3` in `internal/shardleader`.

**Cost.** At version 2, one command for each public bucket precedes the record of a rollback in shard 0.

**Open.** If a witness reports before the version rises, which needs no further fault, the buckets are closed, but the other two rules do not apply (`TestRollbackToVersion2WithLateCoordinator`).
The shard forgets where its unfinished uploads were, and a late witness of another term [records the rollback again](rollback-recorded-twice.md). The test shows those two states; no loss of a file was reproduced.
A wait of up to 1.5 s for version 3 was built and removed, because `recover` deleted uploads that were acknowledged during it (`TestRollbackToVersion2IsRecordedWithoutDelay`).
Applying the rules when the version rises was not built: it needs the records and the generation base that the command of version 2 has discarded.
