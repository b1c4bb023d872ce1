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

## Without a witness online

The rule needs a position of the other history, which its leader stored on eight online peers. If none of those was online, removals began after 6 seconds, and a later witness saved only the copies that remained.

**Fix.** While the recovery awaits a known peer, the leader postpones each removal that a reopening would cancel: orders on record, dead copies in an inventory, the drop of a holder with such a copy, and
the removals of `recover` under an earlier delete's bound. The gateways' tombstones do not depend on the removal, so the content is not served. A takedown or a delete since the loss ends the delay.
So does an upload of the content, which would otherwise be refused for weeks, because the old copies have slots.

Ending the delay at the first `recover` was rejected: the manual asks for that run at once, so hardly more peers would have connected.

**Cost.** After every accepted loss, such bytes stay until all known peers are inventoried or `recover --finish`, and unrecorded ones up to a minute longer. A holder with one gets its other removals in that volume up to 2 seconds later.
During a recovery, gateways load one set of dead generations for each volume that has any.

A model tester found a regression in the first version: a kept copy of a purged generation, on a peer's old disk, was served. Gateways search the peers during a recovery, and had only the generations with
unconfirmed removals. They now load all that were dead at the loss (`TestGatewaysGetPurgedGenerationsDuringRecovery`).

**Tests.** `TestAbandonedBackupKeepsCopyWithoutLaterPosition` fails without the fix. `TestPostponedRemovalsEndWithRequestOrRecovery` covers the ends of the delay.
At first, any `recover --finish` removed the copies under a bound, even an incomplete run that did not finish. It now does so in a last pass (`TestRefusedFinishKeepsPostponedCopies`).

## A chain of restores

A position named only its history's last loss. A model tester restored a backup, a later backup of that history, and the first again. The peers' history then counted as one that may lack the first backup's deletes,
so `recover` recorded 10 of 10 deleted files.

**Fix.** An origin also has the states of its earlier losses, as many as fit the 127 bytes that released peers store: two or three. Any of them can show that the history includes the backup.
The tester's script now serves 0 of 10.

**Tests.** `TestOriginThatDescendsFromBackupThroughTwoRestoresIsNotReported` and `TestRestoreAfterTwoDescendantsKeepsItsDeletes` fail without the fix.

## What remains

**A recovery that ends without a witness** (`TestFinishedRecoveryKeepsCopyWithoutLaterPosition`, an expected failure). The backup and every online peer are then exactly as after an ordinary restore, so no rule can tell the two apart.
The only other choice is never to remove these copies, because some volunteers never return. The same holds if all witnesses joined after the backup, which does not await them, and for an upload of the content that ends the delay and then fails.

**A longer chain** (`TestOriginThatDescendsFromBackupThroughManyRestoresIsNotReported`, an expected failure). Each loss adds a state that any backup may be compared with, so no record of a fixed size has them all.
An earlier release recorded no state for its loss. In both cases the history may lack the deletes, and the rule keeps the content.
