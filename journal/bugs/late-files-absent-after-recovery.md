# After a recovery had ended, files got 404 although their holders were online

**Found by** a model tester, on real processes.

**Symptom.** Holders returned after `recover --forget-lost --finish`. Their files, of the backup and of the lost time, got 404 by hash and 503 by name until the next `recover`.

**Cause.** Once the recovery had ended, the leader called every file without a record absent, although its inventories had the unrecorded generations.

**Fix.** After a recovery, the leader reads the file IDs of a peer's unrecorded copies at its inventory. The lookup of such a file fails as it does during the recovery, if `recover` would record the copy,
so the gateway searches the peers and serves it. A delete by hash still succeeds, and covers the copy.

A 503 for every unknown hash while a shard has such a copy was rejected: one peer could then cause it for good.

**Cost.** One listing for each volume with such copies, and up to about 30 MB on a leader. As during a recovery, one peer's copy is enough, so content whose delete was lost, or whose only name since the loss was purged,
can be served before `recover` records it. A delete by hash or a takedown ends that.

**Limits.** The table is in the leader's memory, so the file gets 404 until the peer's inventory, also after an election. It holds 16,384 copies of each peer and 262,144 in all.

**Test.** `TestFilesOfLateHoldersAreServedAfterRecoveryEnds` fails without the fix.

## Purged content

**Open.** A model tester uploaded objects of the lost time again, and purged them. On real processes, all 10 stayed readable by hash from the late copies.

**Failed attempt.** A delete's bound at the purge would remove those copies, so the attempt kept them. After a recovery had ended, the removal of a file's last name wrote a separate mark, which only the lookup read.
The tester's script then got 404 in 30 of 30 reads, instead of 200. But a file that had also been acknowledged by hash in the lost time got 404 too, with its holder online. That is this bug again, so the attempt was dropped.

No rule can separate the two cases. A second upload, or a copy to another name, changes only the catalog, whose record of it is lost. A peer lists only a file's ID, generation and size.

**Tests.** `TestPurgedContentIsNotServedFromLateCopy` is the expected failure. Its lost upload was first by hash, for which 200 is right, and is now by name, as the tester's was.
`TestLostUploadByHashOutlastsPurgeOfItsName` has the upload by hash, and fails with the attempt.
