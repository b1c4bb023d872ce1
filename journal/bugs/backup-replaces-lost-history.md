# A backup of a rolled-back catalog destroyed the only record of its lost names

**Found by** a model tester of the operator's tools.

**How it showed.** 20 objects were stored and backed up. The coordinators started from older disks, and a scheduled `backup` replaced the file without a warning. After `restore`, all 20 names answered 404.

**Cause.** `backup` assumed that a later backup includes an earlier one.

**Fix.** Before the replacement, `backup` compares each shard's term and change count in the earlier file with the terms in the new one. That needs no clock and no detection of the rollback.
If a change may be missing, or the earlier file fails verification, it is kept as `FILE.kept-*`. Between the detection of old disks and `recover`, when the operator is likely to restore `FILE`, the command exits with 6 instead.

**Rejected.** A refusal only while `may_lack_names` is set loses the file before the detection and after `recover`. A permanent refusal stops scheduled backups.

**Tests.** `TestBackupAfterRollbackKeepsEarlierBackup` in `internal/e2e/rollback`, and `TestExportIncludesOnlyItsOwnHistory` in `internal/catalog`. The checker, which takes a backup to wait for leaders, now deletes that file.

**Cost.** `backup` reads the earlier file once. The first backup after a restore can keep the restored file too, because a restore erases its last term.

**Limit.** The root group has no such history, so its rollback alone keeps no file. Neither does an undetected rollback behind a backup of catalog version 1.
