# `recover` revives a deleted file although the restored backup has its delete

**Found by** a model tester, with a script and in a random run of the operator's commands.

**Symptom.** A restore forgot an upload. Before any `recover`, a client uploaded the file again, to another volume, and deleted it by hash.
After a restore of a later backup, `recover` recorded the first upload, reported no `kept_files`, and the file was served.

**Cause.** The first upload's volume has no tombstone. Only the delete's [bound](delete-undone-by-recovery.md) covered it, and a restore or a proven rollback clears the bounds.

**Failed attempt.** `RestoreShard` kept the bounds. The file then answered 404, but recovery killed an acknowledged upload in another history:
coordinators start from disks that precede the first restore, detect no rollback, and store the file after the delete as generation 1 of a new volume, which is within the bound.
`TestRestoredDeleteDoesNotCoverUploadOfHistoryWithoutRollback` failed with the change, so it was discarded.

**Mitigation.** `recover` lists a file in `kept_files` if it records it under a generation up to the acknowledgement number of a valid MAC in any volume
(`TestRecoverReportsFileWithDeleteInOtherVolumeAsKept`). That needs an online peer that still has the MAC, in the run that records the file.

**Cost.** A run that recovers a file lists every volume a second time and, if any MAC has such a number, those with recovered files a third time. That was not measured. A file that was stored again after its delete, or merged earlier, can be reported too.

**Open.** The file is served until it is deleted again (`TestDeleteInBackupCoversForgottenUploadInOtherVolume`, expected to fail).
A fix needs generations that grow with time in every history, including those without a known rollback.
