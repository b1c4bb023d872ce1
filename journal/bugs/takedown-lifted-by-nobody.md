# After a loss, a takedown was lifted by nobody, or removed later names

**Found by** model testers of [the previous fix](resumed-takedown-deleted-uploads.md). They showed the first and the third symptom on real processes; the second came from reading the code.

| Symptom | Cause |
| --- | --- |
| A takedown ended as lifted, and its content was served. | The file's shard had the file, and could only delete it or lift the takedown. |
| A takedown that one restore had renumbered removed, in a second one, the names that followed its lift. | Only the file's shard knew that no client had requested the new number. |
| A repetition at a gateway of the fourth release exited with 0, but lifted the takedown or left copies. | That gateway sends it like a resumption, or only reads. |

**Fix.** A takedown that a loss restarts has `is_inherited`, which every shard gets, and removes nothing.

- A shard that keeps the file or a name sets `awaits_request`. The takedown then stays pending, and `recover` logs it and exits with 8. A client's repetition removes everything, and a lift serves it again.
- A kept file stays live, so it is still repaired. The gateways' revocable tombstone covers all its generations, and makes each read a linearizable lookup, whose answer says that the file is blocked. The leader refuses its upload.
- A leader refuses each call of an earlier gateway about such a takedown, so that client gets 503.
- The upgrade no longer restarts a takedown that a client has requested since the loss. After a finished recovery it resumes only those of shard 0, which clients can list. A first attempt resumed all, and the upgrade alone hid 13 files of 13 on real processes.
- A repetition that removes something has the guards and the audit line of a new takedown.

**Rejected by argument.** Forgetting the file, as `--forget-lost` does: it would not be repaired, and a generation from after the loss cannot be adopted. Hiding it only in the catalog's lookups: the gateways' location index answers from the live generations.
Letting a lift override a later number with the same `start`: a client's repetition keeps `start` too.

**Cost.**

- The names that a restore brings back stay listed until the operator repeats the takedown. A `GET` of one gets 451, and a `HEAD` 200.
- Content whose lift was lost, or is overridden by a renumbered state, is blocked until it is lifted again. The upgrade of a cluster with an earlier mixed loss can cause that too, for the takedowns that it lists.
- A leader has the gateways confirm each waiting takedown again about once a minute.
- For up to ten minutes after the lift, each read of that file is a linearizable lookup, and gets 503 in an outage.
- A gateway of the fourth release can serve a kept file, and cannot read, repeat or lift an inherited takedown.

**A retry with the original idempotency key** of a takedown from before the loss is no repetition while that key is on record: it removes nothing, and returns the current receipt. That can no longer be a lift that nobody made.
On real processes, 24 such retries after a client's lift returned `lifted` and kept the later uploads, and 24 after a mixed loss returned the blocking state.

**Removals on record.** A model tester then restored two backups out of order, and lost 10 of 10 later uploads: a restored takedown was exempt from the [postponement of a restored state's removals](abandoned-backup-removes-later-upload.md).
It no longer is, so its offline holders keep their copies for that time, or until a repetition (`TestInheritedTakedownPostponesRemovalUntilItIsRepeated`).

**Tests.** `TestInheritedTakedownBlocksRecordedFile`, `TestRenumberedTakedownKeepsNameOfUnrecordedFile` and `TestRepeatedTakedownAtEarlierGatewayAfterLossRemovesCopies` were expected failures.
The second now takes the renumbered state from a real file's shard. The third requires a refusal, because an earlier gateway's repetition cannot be told from a resumption.
`TestSuspendedTakedownHidesFileAndKeepsNameUntilLift` is new, like `TestUpgradeDoesNotRestartTakedownRequestedSinceLoss` and `TestUpgradeAfterFinishedRecoveryResumesOnlyListedTakedowns`. The tests that expected the lift require the block.
