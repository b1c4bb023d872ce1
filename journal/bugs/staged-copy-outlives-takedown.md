# A staged copy outlived a takedown

**Found by** a model tester. A repair's destination slept, and after its return kept the files that it had received for an hour.

**Cause.** The leader sent one discard, while the peer was offline, and inventories omitted staged packs.

**Fix.** An inventory lists the staged placements, and the leader discards those that have ended. The parts of a resumable file still wait up to an hour for the next transfer. The receipt cannot name such a peer while it is offline.

**Test.** `TestDestinationThatMissedItsDiscardGetsItAtItsReturn` and `TestStagedPlacementIsListedUntilDiscarded`.

**Cost.** One field in the inventory.

**What remains.** The receipt's omission is an expected failure, `TestTakedownListsOfflineDestinationOfInterruptedRepair`. The catalog has no record of an ended placement. No fix was built: keeping the placement until its discard is confirmed would hold a slot of the copy limit while the peer is offline, and a separate record would be new state in every interrupted repair.
