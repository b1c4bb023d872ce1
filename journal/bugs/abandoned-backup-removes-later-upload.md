# A backup of an abandoned history removed a later upload

**Found by** a model tester, on real processes.

**Symptom.** Files were deleted between two backups, while most of their holders were offline. All servers were lost, the earlier backup was restored, and the content was uploaded again. After a second loss, the later backup was restored. The peers removed every copy, and `recover` exited with 0.

**Cause.** An upload of stored content acknowledges the same generation again. The later backup has that generation as dead, and `restoreVolume` keeps the orders to remove it. That assumes that the lost history descends from the backup.

An inventory likewise removes a generation that the backup has purged, and a delete's bound covers it in `recover`.

**Fix.** A shard's leader already reads the peers' sealed positions before any removal. A position now names its history's last accepted loss, and the state from which that continued.
If the loss is not in this history, and its state may lack this one's deletes, the leader stops and commits one command. That makes the generations unknown that were dead at the loss,
and forgets the earlier bounds. `recover` then records the copies like any others. The leader stops first, because its waiting removals would otherwise be sent after the command.
The command gives the history a new origin, since a backup from before it has the generations as dead.

| Rejected option | Why |
| --- | --- |
| Every restore makes pending removals unknown. | Each ordinary restore would undo deletes that its backup has. |
| `restore` asks the peers. | After a loss of all servers, the peers may connect only later. |
| Any later loss counts as evidence. | A second restore of the same backup would undo its deletes. |
| An upload of inherited content writes a new generation. | It costs a transfer, and does not cover the copy of a name. |

**Cost.** After such a restore, `recover` also records deleted content that nobody uploaded again, if a peer still has it, and an upload of that content can get 503 until then.
The shard's leader restarts once. A position grows by at most 28 bytes, and the shard's record by one timestamp for each loss.

**Tests.** `TestAbandonedBackupKeepsLaterUpload`, `TestLatePositionReopensDeletesOfAbandonedBackup`, `TestRepeatedRestoreOfOneBackupKeepsItsDeletes` and `catalog/lineage_test.go`.

## What remains

The rule needs a position of the other history, which its leader stored on eight online peers. A leader waits for most of 32 peers, or for 6 seconds after the first answer.
If none of those has such a position, removals begin, and a later witness saves only the copies that remain (`TestAbandonedBackupKeepsCopyWithoutLaterPosition`, an expected failure).
Positions of earlier releases have no origin. Without a witness, the case cannot be told from an ordinary restore, so only a longer delay of every restore's removals would narrow it.

A position names only its history's last loss. A model tester restored a backup, a later backup of that history, and the first again. The peers' history then counted as one that may lack the first backup's deletes,
so `recover` recorded 10 of 10 deleted files (`TestOriginThatDescendsFromBackupThroughTwoRestoresIsNotReported` and `TestRestoreAfterTwoDescendantsKeepsItsDeletes`, both expected failures). Nothing is lost, so the rule stays. No fix was built: it needs the whole chain of origins in each position.
