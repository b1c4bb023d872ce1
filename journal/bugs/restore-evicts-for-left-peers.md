# After a restore, peers that had left caused the eviction of real copies

**Found by** a model tester of the operator's tools. A file's three holders left after the backup. After `restore` and `recover`, two of its three copies were removed.

**Cause.** The restored catalog has the backup's holders as departed. With the new holders they exceed the copy limit, and only reachable copies can be evicted.

**Fix.** During a recovery, an offline holder that was not inventoried since the rollback does not count when a readable copy would be evicted for an excess. The recovery lasts until every such peer has returned or is ignored as expired.

**Test.** `TestHolderAbsentSinceRollbackJustifiesNoEviction`.

**Cost.** If such a holder does have its copy, the file stays over the limit until it returns or expires.

**Fixed [later](../after-accepted-loss.md).** Those holders keep their slots, so the file gets no further copy until they expire. The catalog cannot tell them from holders that will return with a copy, and a copy in their slot would break the limit. Left to try: keep completed leaves on the gateways' disks, so that `recover` can free those slots. [Empty slots](restore-evicts-for-empty-slots.md) caused evictions too.
