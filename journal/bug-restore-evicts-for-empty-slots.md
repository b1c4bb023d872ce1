# After a restore, empty slots cause the eviction of real copies

**Found by** a model tester of the core, with target 3 and spare 1. A file moved to three new holders after the backup. The former holders were online during `restore` and `recover`, and then went offline as the new ones returned. After a second `recover`, two of the three copies were removed.

**Cause.** The inventory shows that the backup's holders have no copy, but they keep their slots. `isSlotConfirmed` accepts every inventoried peer, and the [earlier guard](bug-restore-evicts-for-left-peers.md) ends with the recovery. Three empty slots and three copies exceed the limit by two, and only reachable copies can be evicted.

**Open.** No fix was tried. Left to try: free a restored slot when its holder's inventory lacks the copy, after fencing it against a late write.

**Test.** `TestEmptyRestoredSlotsJustifyNoEviction`, marked as expected to fail.
