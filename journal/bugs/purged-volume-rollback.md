# Deleted files on two peers' old disks were taken for a rollback

**Found by** a model tester, on real processes.

**How it showed.** Files were deleted, their volumes purged, and the coordinator restarted on its current disk. Two peers then started from backups. The leader logged that the catalog
went back in time, and every absent hash and name got 503 until `recover`.

**Cause.** `GetRecoveryState` called every generation of a volume without a record unknown, although the shard lists its purged volumes. The check for a rollback won the race with the removal of the copies.

**Fix.** A purged volume has no unknown generations. That is safe because a volume is purged only under a [confirmed history](removals-before-detection.md), and never once a rollback has given it unknown generations.

**Test.** `TestPurgedVolumeHasNoUnknownGenerations` in `internal/catalog`. The fix costs nothing.
