# After any election, a copy or move needed a reachable holder

**Found by** a model that reviewed the costs of [the marks](copies-without-marks.md).

**Symptom.** A copy or move of a file from an earlier term got 503 while its holders were offline, in a cluster that never had a rollback. It changes only names, and worked in both releases.

**Cause.** The answer waited for a mark on one holder, because any term may follow a rollback.

**Fix.** A mark protects a copy from the tombstones of a delete that a rollback undid. A shard without a rollback has no such tombstones, and the leader knows that once its history is confirmed
with no retention. From then on a copy or move needs no holder. The mark is still numbered, sent to the online holders and delivered to the others.
Before the confirmation, during a retention, and for ever after a rollback, the refusal stays.

The rule fails only if every witness hides a rollback, and a second one follows before any holder has returned. The first alone is a known issue, because the same evidence lets the delete of a name end a file.

**Tests.** `TestNewNameNeedsNoHolderWithoutRollback`. `TestAcknowledgementFailsUntilHoldersStoreMark` required the refusal without a rollback; it now requires it in each of the three other states.

**Earlier releases.** With only peers of either release, uploads, confirmations, copies and moves succeeded after an election and after a restore. They store a mark as a tombstone.
