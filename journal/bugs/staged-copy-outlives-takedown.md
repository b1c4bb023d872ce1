# A staged copy outlived a takedown

**Found by** a model tester. A repair's destination slept, and after its return kept the files that it had received for an hour.

**Cause.** The leader sent one discard, while the peer was offline, and inventories omitted staged packs.

**Fix.** An inventory lists the staged placements, and the leader discards those that have ended. The parts of a resumable file still wait up to an hour for the next transfer. The receipt cannot name such a peer while it is offline.

**Test.** `TestDestinationThatMissedItsDiscardGetsItAtItsReturn` and `TestStagedPlacementIsListedUntilDiscarded`.

**Cost.** One field in the inventory.

**What remains.** The receipt's omission is an expected failure, `TestTakedownListsOfflineDestinationOfInterruptedRepair`. The catalog has no record of an ended placement. Rejected by argument: keeping the placement until its discard is confirmed would hold a slot of the copy limit while the peer is offline, and a separate record would be new state in every interrupted repair.

**A failed attempt.** In 11 lines, the leader remembered the slots of each fenced placement until its discard succeeded, and added those peers to the receipt. It ran in the leader's simulation, with a repair whose destination went offline after its first batch:

| Case | Listed at once | Listed an hour later |
| --- | --- | --- |
| The placement ends before the takedown, and the peer stays offline. | Yes | Yes |
| The same, but the peer returns. | Yes | No, which is right |
| The same, but the peer stays offline and the leader changes. | Yes | No |
| The takedown precedes the end of the placement, and the peer stays offline. | Yes | No |

It was dropped. A peer's disappearance from a receipt means that it has confirmed the removal, so the third case adds a wrong answer, and the fourth stays wrong.
The expected failure, whose leader has not seen the repair, also still failed. A fix needs a record in the catalog, and a command that clears it.
