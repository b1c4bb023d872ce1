# Placement numbers went back after a restore

**Found by** a model tester of backup and restore, in a random run.

**Symptom.** Two restores in a row were followed by repairs, and then by a restore of the first backup. All 20 files stayed over the copy limit,
evictions repeated without end, and `peer leave` stayed at 0%.

**Cause.** Each rollback puts the placement base 65,536 ahead, which is 9.1 hours of the clock. A lost history with two rollbacks was thus ahead of a
restore with one. Witnesses reported that base, but a shard adopted it only with a higher generation base. A peer ignores an eviction, and refuses a drop,
below the placement of its copy. Two restores of one backup whose base was ahead of the clock got equal bases, too.

**Fix.** If a gateway or a witness peer has a position from before a recorded rollback, and the shard's base is not 65,536 above it, the leader commits
`skip_placements`. That raises the base and renumbers the holders of earlier terms' volumes. The condition is false afterwards, and for every position of
the shard's own history, so it cannot repeat. Numbers only grow, so an earlier order cannot remove a later copy. Evictions and drops stay on record, because
their orders may be in transit.

| Rejected | Reason |
| --- | --- |
| Take a higher placement base for another rollback | A late witness would then close public buckets, discard the records of deletes by hash, and demand another `recover`. |
| Let a peer refuse an eviction that it does not carry out | The copy would stay all the same, and peers of earlier releases would not refuse. |

**Cost.** One Raft command and one more inventory of the holders. Repairs and uploads in progress in earlier terms' volumes start again.

**Limit.** The base must reach the shard from a gateway or a witness peer.

**Tests.** `TestCopyOfLostHistoryIsDroppedAfterRestore`, `TestSkipPlacementsRenumbersHoldersOnce`, `TestOwnHistoryReusesNoPlacements`.
