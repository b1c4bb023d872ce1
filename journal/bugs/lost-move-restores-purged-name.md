# The undo of a lost move created a name for purged content

**Found by** a model tester, as a regression of [the undo](accepted-loss-loses-both-names.md). After a move and a purge, or a takedown and its lift, the former name returned. It answered 503, and `recover` and `fsck --names` failed until someone purged it.

**Cause.** The undo checked only for a takedown in force. A purge may be known to no chosen history: the destination's shard is the old one, and the file's shard can be the same.

**Fix.** The undo skips every version that began before a takedown, as an undelete does. For a purge, a move records the volume and generation to which it added the destination's reference.
That generation can end only after the destination has, so its tombstones are evidence of a delete *after* the move. `recover --forget-lost` removes an undone name that has no file if three peers
have such a tombstone, and no online peer has a copy. A generation from before an earlier loss is not recorded, because an upload can replace it.

| Attempt | Result |
| --- | --- |
| `recover --forget-lost --finish` removed every undone name without a file. | A model tester lost 5 of 10 moved objects whose holders were only offline, because a file from the lost time has no record either. Undone. |
| Any tombstone of the file ID, or the delete log of the file's shard | Not built. The content may have been deleted, uploaded again to peers that are now offline, and then moved. |
| A purge also clears the source's history record. | Not built. Every purge would follow a chain of moves backward, and the source's shard can be from before the purge too. |

**Tests.** `TestLostMoveOfPurgedContentRestoresNoName` and `TestLostMoveOfPurgedContentRestoresNoVersion` fail without the fix. The first now runs `recover` before it expects 404, because only the peers have the evidence.
`TestRecoveryKeepsSourceOfLostMoveWhileItsHoldersAreOffline` and `TestRecoveryKeepsSourceOfLostMoveWhoseContentWasDeletedEarlier` keep the name. `TestLostMoveIsNotUndoneAfterLiftedTakedown` covers takedowns.

**Cost.** About 15 bytes in a move's commands and history record, and no further call. Three peers that forge tombstones, while every honest holder is offline, can have such a name removed. Its content stays, and its SHA-256 is logged.

**What remains.** The name answers 503 until that run of `recover`. It has no evidence, and stays as a dangling name, if the move's copy was answered as a repetition, or after a second accepted loss, which includes the rerun of a partly committed one.
`TestLostMoveOfPurgedContentRestoresNoNameBeforeRecover` and `TestRecoverRemovesFormerNameOfPurgedContentAfterSecondLoss` are expected failures. No test has the repetition.

No rule can decide either case. If no chosen history has the purge, the restore's input is the same with and without it, and it must keep the name; only the peers differ, and they may be offline.
After a second loss, the generation is one from before the first, which `recover` or an upload may have replaced in the second lost time. That leaves the same tombstones as a purge, and the
replacement can be on peers that are offline or unknown to the catalog. Removing the name would then lose an object.
