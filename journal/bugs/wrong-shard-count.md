# A restore with a wrong shard count made stored files answer 404

**Found by** a model tester of the operator's tools. After `restore --no-backup` with 4 shards instead of 8, `recover` reported 22 of 40 files in `wrong_shard_files`.
They then answered 404 with all holders online, and `fsck` exited with 0. After a second restore with the right count, 16 of the 40 uploads of the meantime answered 404.

**Cause.** A shard records only its own volumes. `recover` counted the other files and ended the recovery, so their shards called them absent.

**Fix.** `recover` verifies each such file, and records it as an unconfirmed copy in the shard of its file ID. That shard never calls it absent, so gateways search the peers and serve it.
`fsck` counts those copies in `unrecorded_copies` until the file is uploaded again. A shard with such a record no longer takes its own inventory of a returning peer for complete, because that omits other shards' volumes.

**Tests.** `TestFileOfWrongShardIsNotAbsent` and `TestReturningHolderOfWrongShardEndsNoRecovery`.

**Failed attempts.** `restore` cannot compare the count with the gateways', because without a backup it has none of their addresses.
Refusing to end the recovery would block listings for ever after the correcting restore, since the uploads of the meantime are then in wrong shards.

**Second fix.** If `recover` had read no such copy, the leaders' inventories of the returning holders still ended the recovery. `restore --no-backup` now sets `is_shard_count_unverified` in the directory,
and later restores take it from the backup or the gateways. With it, only `recover` ends the wait for a peer that has a volume of another shard.
`TestOnlyFileOfWrongShardWithOfflineHoldersIsNotAbsent` and `TestFileOfWrongShardWithOfflineHoldersOutlastsCorrectingRestore` show that.

**Open.** The field is unset if an earlier release made the wrong restore, or if an earlier backup is restored while no gateway answers (`TestFileOfWrongShardOutlastsCorrectingRestoreWithoutGateways`).

**Cost.** Each run of `recover` reads these files again. They are not repaired, and a delete gets 503, until they are uploaded again; their earlier copies then stay outside the copy limit.
Once a cluster was restored without a backup, even with the right count, its recoveries usually need another run of `recover` after the last peer returns.
