# The undo of a lost move created a name for purged content

**Found by** a model tester, as a regression of [the undo](accepted-loss-loses-both-names.md). After a move and a purge, or a takedown and its lift, the former name returned. It answered 503, and `recover` and `fsck --names` failed until someone purged it.

**Cause.** The undo checked only for a takedown in force.

**Fix.** It now skips every version that began before a takedown, as an undelete does. A purge may be known to no chosen history, so a check of the file's shard would miss it whenever that shard is the older one.
Instead, the undo's references can be recognized, and `recover --forget-lost --finish` removes and logs those objects and versions that then have no file. Clients' names stay, as before.

**Tests.** `TestLostMoveIsNotUndoneAfterLiftedTakedown` and `TestRecoveryRemovesSourceOfLostMoveWithPurgedContent`.

**Cost.** None. Until that run, the name is listed, like any name whose purge is in the lost time.
