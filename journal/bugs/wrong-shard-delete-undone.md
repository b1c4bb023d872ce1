# The delete of a wrong shard's file was undone by the correcting restore

**Found by** a model tester of earlier fixes. After `restore --no-backup` with 1 shard instead of 2, a file was uploaded again and deleted with 204.
After a restore with 2 shards, `recover` recorded it, and it answered 200. Every peer was online throughout.

**Cause.** The delete removed only the second upload's copies. Those in the other shard's volume got no removal order, and the second restore lost the delete's record.

**Fix.** After a delete by hash, the leader orders the removal of the copies that `recover` had recorded in other shards' volumes, and waits for that before it answers.

That caused a regression, which another model tester found. The new tombstones deleted a restored record after `recover` had skipped the file's later copies in other shards' volumes, so it answered 404.
Reading those volumes again after the deletes fixed only one run. The shard now [records such copies for committed files too](tombstone-erases-unconfirmed-file.md).

**Second fix.** A holder that was offline still brought the file back. The orders now carry a MAC for the generation base of the last restore, which no file has, and which covers the file's lower generations in that volume.
A later `recover` removes the covered copies, and kills no generation. Before another restore, it also removes those that [the delete's bound covers](only-copy-of-deleted-file-stays.md).

**Tests.** `TestDeleteOfWrongShardFileOutlastsCorrectingRestore`, `TestFileThatWasUploadedAgainToWrongShardIsNotAbsent`, `TestDeleteOfWrongShardFileCoversOfflineHolders`,
`TestRecoverRemovesWrongShardCopiesOfDeletedFile`, `TestMACWithoutTombstoneKillsNoGeneration`.

**Rejected designs.** The MAC does not name the copies' generation, because that is the holders' own claim, and a MAC for a false one would kill another file's generation in a later recovery.
`recover` cannot obey the MAC of the second upload either: aborts and merges leave one too, while the copies in another volume are needed.

**Open.** The orders are sent once. No peer gets the MAC if all earlier holders are offline (`TestDeleteOfWrongShardFileThatEveryHolderMissed`), if the leader stops just after the commit,
or if `recover` has no record of them. Nor does it cover a copy with a mark, or a generation from a clock that was ahead. Another restore then brings the file back, unless `recover` has removed the copies first.

**Cost.** Such a delete waits up to 2 s for a stalled holder.
