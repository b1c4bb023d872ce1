# A return to the disks from before a restore removed a later upload

**Found by** a model tester, on real processes.

**How it showed.** A file was deleted, an earlier backup was restored, and the file was uploaded again. The operator then returned to the coordinators' disks from before the restore,
as [documented](../../internal/cli/operator/README.md#safeguards). Every copy was removed, and `recover` and `fsck` exited with 0.

**Cause.** `IsPositionLost` took a position of any other epoch to precede a restore, which records its own rollback. That is false for a later epoch.
With no rollback on record, the leader removed the dead generation without reading the peers' marks.

**Fix.** Epochs are random, so generation bases order them. A restored shard stores its base as `epoch_base`, and its first term raises that, in case the operator's clock is behind.
Only a position at or below it precedes the restore. Any other is checked like one of the shard's own epoch, so it is recorded once.

**Rejected.** Deriving the base from the time of the restore: a late witness would cause a false rollback if the backup's base was ahead of that time.

**Regression.** Another model tester undid an upgrade with a released program's restore, which stores no base, and upgraded again. That recorded a false rollback.
For such a restore, its time now gives the base (`TestRestoreByEarlierReleaseAccountsForEarlierEpochs`).

**Tests.** `TestReturnToEarlierEpochRecordsOneRollback` and `TestLateWitnessOfReplacedEpochRecordsNoRollback` in `internal/catalog`.

**Cost.** One field in a shard's metadata. Such a return closes the public buckets and needs `recover`, like any start from old disks.

**Limits, from the code and not reproduced.** A position shows no return if a leader of an earlier release issued it, or if a wrong clock put its base below that of the disks' own last restore or rollback.
If the operator's and the first leader's clocks are both behind the start of the replaced epoch's last term, a late witness of that term causes one more rollback.
