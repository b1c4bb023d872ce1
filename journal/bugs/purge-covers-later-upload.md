# Restoring a backup with a purged volume removed every copy of a later upload

**Found by** a model tester, on real processes.

**How it showed.** A file was deleted, its volume purged, and a backup taken. After a rollback to before the delete, with one holder offline, a client deleted the file by hash and
uploaded it again. Once that backup was restored, the leader removed all copies, and `recover` and `fsck` exited with 0.

**Cause.** Content returns to its volume while a holder has yet to remove its last generation. A purge covers every generation of a volume, so only a mark
protects a copy from another history's purge. A generation got none in the term that issued it.

**Fix.** `NeedsAcknowledgement` depends on the volume's term alone, so every acknowledgement in an earlier term's volume is marked. A volume of the current term needs none, because no history has purged it yet.

| Rejected alternative | Reason |
| --- | --- |
| After a rollback, issue no generation in an earlier volume. | It refuses uploads while holders are offline, and misses those before the rollback is detected. |
| Bound each purge by a generation. | It needs a record for each purged volume, which existing backups lack. |

**Tests.** `TestRestoreOfPurgedVolumeKeepsLaterUpload` in `internal/e2e/recovery`, and `TestMarkReopensGenerationIssuedAfterPurgeOfItsVolume` in `internal/catalog`, which includes an undetected rollback.

**Cost.** Content that returns to a volume from before the last election costs what that volume's other files do: each acknowledgement waits for a synced write on its holders,
and `recover` repeats its delete only if a peer lists that generation's own MAC.
