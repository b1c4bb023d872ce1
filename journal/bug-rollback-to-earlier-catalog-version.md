# A rollback to disks from before the upgrade made a closed bucket public again

**Found by** a model tester of the operator's tools.

**Symptom.** The coordinators' disks were copied at catalog version 2, with a public bucket. After the upgrade the bucket was closed, and the coordinators
restarted from those copies. The rollback was detected and `recover` exited with 0, but anonymous reads answered 200.

**Cause.** Old disks take the catalog version back too. The leader recorded the rollback before the root group had raised the version again, and only version 3
closed the buckets. The same gate skipped `ProvenRollbackBase` and `markUnfinished`.

**Fix.** Below version 3 the leader first closes each bucket with the command of `bucket set`, which replicas of version 2 apply alike. While its history is unconfirmed,
it then waits for version 3 until 1.5 s into its term, and raises the shard's version before it records the rollback.

**Tests.** `TestRollbackToVersion2ClosesPublicBuckets` and `TestRollbackToVersion2AwaitsVersion3` in `internal/shardleader`.

**Cost.** At version 2, a rollback is recorded up to 1.5 s later, and takes one command for each public bucket.

**Open.** If the version rises later, as when a coordinator is down, the buckets are closed, but the other two rules do not apply (`TestRollbackToVersion2WithLateCoordinator`).
The shard forgets where its unfinished uploads were, and a late witness of another term [records the rollback again](bug-rollback-recorded-twice.md). The test shows those two states; no loss of a file was reproduced.
Two fixes were considered and not built. A wait without a limit would leave a known rollback unrecorded for as long as one coordinator is down.
Applying the rules when the version rises needs the records and the generation base that the command of version 2 has discarded.
