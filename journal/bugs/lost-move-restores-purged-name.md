# The undo of a lost move created a name for purged content

**Found by** a model tester, as a regression of [the undo](accepted-loss-loses-both-names.md). After a move and a purge, or a takedown and its lift, the former name returned. It answered 503, and `recover` and `fsck --names` failed until someone purged it.

**Cause.** The undo checked only for a takedown in force.

**Fix.** It now skips every version that began before a takedown, as an undelete does. A purge may be known to no chosen history, so a check of the file's shard would miss it whenever that shard is the older one.

**A failed attempt.** `recover --forget-lost --finish` removed the undone names that had no file. A model tester showed that this lost 5 of 10 moved objects whose holders were only offline, because a file from the lost time has no record either. The removal is undone.
A later fix needs positive evidence of the purge, such as a peer's tombstone.

**Tests.** `TestLostMoveIsNotUndoneAfterLiftedTakedown`, `TestRecoveryKeepsSourceOfLostMoveWhileItsHoldersAreOffline`, and the expected failure `TestLostMoveOfPurgedContentRestoresNoName`.

**Cost.** None. The name of purged content stays listed, like any name whose purge is in the lost time.
