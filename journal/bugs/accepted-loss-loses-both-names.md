# An accepted loss lost both names of a moved object

**Found by** a model tester, in a mix of a backup and a log store. Servers that lag differently have the same effect without a backup.

**Cause.** The source's shard had the move's delete, and the destination's shard was from before its copy.

**Fix.** The source's history record, or its pending move, names the destination's version ID. Those IDs only grow within a shard, so the copy is lost exactly if its ID is above the last one of the shard's chosen history.
`restore --accept-loss` collects these last IDs, and each shard then gives the sources of lost moves their objects back, unless the key has changed since or the content is taken down. The report omits those names.

The first version changed nothing in the test, whose bucket has no retention: such a move left no record. It now leaves one for an hour.
A common cut of all shards was rejected, because a history is a state, and cannot be taken back to an earlier entry.

**Tests.** `TestAcceptedLossWithoutBackupKeepsOneNameOfMovedObject`, `TestLostMovesAreUndone`, and `TestMixedHistoriesNeedChoiceAndListAbsentNames`, which now requires a name for every object.

**Cost.** An accepted loss scans the history records. A move without a retention writes one.

**What remains.** No record is left once it has expired, or of a move to a shorter retention, whose source stays retained. A deleted bucket is not created again. `--trust-disk` accepts a loss in one group at a time, and undoes no move.
