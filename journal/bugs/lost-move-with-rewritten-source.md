# An accepted loss dropped a moved object whose former key was written again

**Found by** a model tester, after [the first fix](accepted-loss-loses-both-names.md). The object had no name and no version, and no command reported it.

**Cause.** Only a key's latest change could be undone, and the report compared keys, not content.

**Fix.** The history record of every other lost move becomes a retained version again, with a new retention period, and takes back its delete markers. `restore` logs those of the servers' histories with their SHA-256 and destination, because a bucket without a retention keeps them for only an hour.
The record of an undone move now names the new object as its successor, so that a second loss does not undo it again.

**Tests.** `TestLostMovesOfRewrittenSourceBecomeVersions` and `TestLostMoveOfRewrittenSourceCanBeUndeleted`.

**Cost.** Two more scans of the history records in an accepted loss. The versions count toward the bucket's quota, and can exceed it.

**What remains.** If the source's shard is from the backup, and the destination's is older still, the version is kept but not logged.
