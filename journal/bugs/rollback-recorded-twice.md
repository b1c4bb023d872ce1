# A gateway that returned late made a shard record one rollback twice

**Found by** a model tester of the fixes for rollbacks.

**Symptom.** A gateway had stopped in an early term of a lost history, and returned after `recover`. The leader logged another rollback, closed the public
buckets again, and forgot the deletes since the first, so that `recover` brought a deleted file back.

**Cause.** The shard marked only the reported term as lost, so each other term of that history looked like a new rollback.

**Fix.** The shard keeps its generation base at a proven rollback. A position with a lower base precedes that rollback, and is accounted for.

**Test.** `TestLateWitnessOfRecordedRollbackUndoesNoDelete` in `internal/catalog`.

The position with which a gateway renews its lease has the bases too, which covers one that was cut off without a restart, or is of an earlier release
(`TestLateLeasePositionRepeatsNoRollback` in `internal/shardleader`).

A position that a leader of an earlier release issued has no base. No such leader runs at catalog version 3, so it counts as preceding the rollback too; the same test shows that.
