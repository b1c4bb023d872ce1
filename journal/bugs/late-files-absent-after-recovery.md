# After a recovery had ended, files got 404 although their holders were online

**Found by** a model tester, on real processes.

**Symptom.** Holders returned after `recover --forget-lost --finish`. Their files, of the backup and of the lost time, got 404 by hash and 503 by name until the next `recover`.

**Cause.** Once the recovery had ended, the leader called every file without a record absent, although its inventories had the unrecorded generations.

**Fix.** After a recovery, the leader reads the file IDs of a peer's unrecorded copies at its inventory. The lookup of such a file fails as it does during the recovery, if `recover` would record the copy,
so the gateway searches the peers and serves it. A delete by hash still succeeds, and covers the copy.

A 503 for every unknown hash while a shard has such a copy was rejected: one peer could then cause it for good.

**Cost.** One listing for each volume with such copies, and up to about 30 MB on a leader. As during a recovery, one peer's copy is enough, so content whose delete was lost, or whose only name since the loss was purged,
can be served before `recover` records it. A delete by hash or a takedown ends that.
A model tester showed the purge on real processes (`TestPurgedContentIsNotServedFromLateCopy`, an expected failure). It stays, because the lost upload was acknowledged and may have had other names; a bound at the purge would remove its copies.

**Limits.** The table is in the leader's memory, so the file gets 404 until the peer's inventory, also after an election. It holds 16,384 copies of each peer and 262,144 in all.

**Test.** `TestFilesOfLateHoldersAreServedAfterRecoveryEnds` fails without the fix.
