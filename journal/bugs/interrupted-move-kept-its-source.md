# An interrupted `mv -r` left its sources retained, and its bucket above its quota

**Found by** a model tester of the [change to moves](undo-did-not-undo.md), which caused it.

**Symptom.** After Ctrl-C or a gateway's crash, hundreds of versions stayed under the old names. In a full bucket every rerun and every upload got 403, and a purge of a new name left its content readable by hash.

**Cause.** Only the request that deleted a source knew that its version was still to be consumed. A rerun no longer lists that source.

**Fix.** The delete records a `PendingMove` in the same command. Each second, a leader whose shard has one asks a gateway to finish it. A purge, and a move that the quota would refuse, finish theirs first.
The command repeats the moves that the quota refused, once its first four requests have finished the keys that have both names. So one rerun is enough.

**Tests.** `TestAbandonedMoveIsFinishedInBackground`, `TestPurgeAfterAbandonedMoveRemovesContent` and `TestRefusedMovesAreRetriedAfterLeadingRequests`.

**Cost.** A move writes and removes one more row, in its existing commits. A purge of a name or a version takes one more read, and one for each shard if the name was written in the last 10 minutes.

**Second fix.** A purge that could not reach the source's shard within 1 s proceeded. It then counted as [concurrent with the move](move-outlived-its-destination.md), and the source stayed retained.
Such a purge now gets 503 and changes nothing (`TestPurgeWaitsForShardThatMayHavePendingMove`). A shard can be away for over 10 minutes, so the purge of an older name needs one pass over all shards too, which then serves all names of that age at that gateway.

**Since [shared charges](../shared-charges.md)** the quota refuses no move within a bucket, so the repetition of refused moves and its test are removed.
