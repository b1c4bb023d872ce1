# After a restore, empty slots cause the eviction of real copies

**Found by** a model tester of the core, with target 3 and spare 1. A file moved to three new holders after the backup. The former holders were online during `restore` and `recover`, and then went offline as the new ones returned. After a second `recover`, two of the three copies were removed.

**Cause.** The inventory shows that the backup's holders have no copy, but they keep their slots. `isSlotConfirmed` accepts every inventoried peer, and the [earlier guard](restore-evicts-for-left-peers.md) ends with the recovery. Three empty slots and three copies exceed the limit by two, and only reachable copies can be evicted.

**Fix.** An empty slot of a file from before the rollback does not count when a readable copy would be evicted for an excess, unless the current leader sent that file to the holder without a confirmation. Freeing such slots at the inventory was rejected without a trial: the holder can depart before the fence, and the order would reach peers before `recover` has read their tombstones.

**Cost.** The slots stay taken, and block new copies, until their holders return or expire. If an upload or an earlier leader filled one without a confirmation, a holder's return can leave the file over the limit for as long.

**Tests.** `TestEmptyRestoredSlotsJustifyNoEviction`, `TestUnconfirmedRepairOfRestoredSlotCountsTowardLimit`.
