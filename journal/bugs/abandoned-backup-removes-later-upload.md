# A backup of an abandoned history removed a later upload

**Found by** a model tester, on real processes.

**Symptom.** Files were deleted between two backups, while most of their holders were offline. All servers were lost, the earlier backup was restored, and the content was uploaded again. After a second loss, the later backup was restored. The peers removed every copy, and `recover` exited with 0.

**Cause.** An upload of stored content acknowledges the same generation again. The later backup has that generation as dead, and `restoreVolume` keeps the orders to remove it. That assumes that the lost history descends from the backup.

**Test.** `TestAbandonedBackupKeepsLaterUpload`, an expected failure.
