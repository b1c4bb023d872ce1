# `undelete` did not undo moves, or deletes in a full bucket

**Found by** four model testers: of plain use, the guards, the clients and histories.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `undelete -r --as-of` exited with 0 and omitted moved keys, so the steps after a stolen token emptied the bucket. | A move kept nothing of its source. | It leaves a history record, which has no reference. So it is charged no bytes, and a purge of the new name still removes the content. |
| It silently skipped expired and purged versions. | It listed only retained versions. | It also reads the change feed, and names each key that it cannot restore. |
| Above half of its quota, a bucket's `rm -r` could not be undone. | The version stayed charged beside the restored object. | Under a quota, the undelete replaces that version by a history record. To restore a history record, it follows the successors to the version that has the content. |
| `undelete -r` skipped a deleted key whose latest version had ended. | The key's row among the deleted keys ended with that version. | The row passes to the earlier version with the delete marker. |
| `--as-of` replaced a key that was deleted at that time, and later restored through S3. | The uncovered version kept its first start. | It starts again, and a history record has its earlier period. |
| Read from the code: the periods of two concurrent versions could overlap by milliseconds. | The leader stamped them in another order than it proposed them. | The shard orders the stamps (`TestPeriodsOfConcurrentChangesDoNotOverlap`). |
| The rerun of `mv -r` gave two Unicode spellings one key. | They stayed apart only while the source had both. | The move first copies one key of each spelling. |

**Rejected.** Consuming the version in every bucket would let a purge of the restored object destroy the only version, and S3 clients expect a restored version to stay. A version with a longer retention than its
bucket's present one is not consumed, because an undelete and a delete would then end it early.

**Tests.** `TestRandomChangesApplyOnceAndCanAllBeUndone` is the seeded model. With its files copied into f7709667, it fails for each of the seeds 0 to 3, at a repetition that is refused or applied again. `TestDeletesAndMovesAreUndoneInFullBucket`, `TestUndeleteAsOfNamesKeysThatItCannotRestore`, `TestDeletedKeyStaysListedWithEarlierVersion`,
`TestUncoveredVersionWasNotCurrentWhileDeleted` and `TestRerunOfInterruptedMoveKeepsLookAlikesApart` have the cases. `TestQuotaCountsEveryRouteAtEveryGateway` expected an undelete to be refused, and now expects it to add no bytes.

**Cost.** A move takes a third commit and one more read, and leaves two rows for the retention. `mv -r` of 5,000 keys took 1.5 to 2.3 s instead of 1.0 to 1.4 s, in six alternating runs each on a busy machine. `undelete -r --as-of` reads the bucket's whole change feed after its work.

**What remains.** A shard with over a million changes since `--as-of` hides the keys whose versions are gone.
