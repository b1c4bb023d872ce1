# A takedown from before a loss deleted later uploads, or blocked nothing

**Found by** a model tester of [the previous fix](takedown-unconfirmed-after-loss.md), on real processes, after mixed losses.

| Symptom | Cause |
| --- | --- |
| The lift of a takedown that was pending in the surviving shard made `recover` remove the uploads that followed its lost lift. | The file's shard took the copied state for a client's new takedown, because its stage was the same. |
| A receipt or a lift deleted files and names that were uploaded after `recover --finish`. | Only shard 0 resumed takedowns. Another shard's spread at the first read, and deleted whichever generation was recorded by then. |
| A resumed takedown was complete, but every gateway served the unrecorded copies. | Only a delete hid them, and a resumed takedown must not delete them. |
| A pending takedown never finished, and a lifted one still refused some names. | Only complete ones were resumed. |

**Fix.** One rule for every stage, in `catalog/inheritedtakedown.go`:

- Every shard resumes all its takedowns after a loss, or when it then reaches catalog version 5. `recover` spreads them before it adopts a file.
- A blocking state starts again in the file's shard, so every gateway confirms it anew.
- A command says whether a client has requested it. Only such a one records a delete of the unrecorded copies.
- Any other [removes nothing](takedown-lifted-by-nobody.md). At first it [deleted an inherited generation](resumed-takedown-deleted-uploads.md), and then it ended as lifted if the shard had the file.
- The leader answers that a blocked file is absent. For outages, gateways get a bound that is revocable: it ends with the first load that omits it.

**Rejected.** Starting again within the loss's own command: the higher number would override a lift that another shard has kept. An ordinary bound: gateways keep it, so a file recovered after the lift would be unreadable in every outage.

**Tests.** `TestInheritedTakedownDeletesUnrecordedCopiesOnlyOnRequest`, `TestInheritedTakedownKeepsUploadSinceLoss`, `TestRevocableTombstoneEndsWithLoadThatOmitsIt`, and in `e2e/recovery`: `TestTakedownThatOnlyOtherShardsKeptIsResumed`, `TestRestoredTakedownHidesLaterUploadInOutage`, `TestPendingAndLiftedTakedownsAreResumedAfterMixedLoss` and `TestRecoverAdoptsNoFileThatAnotherShardBlocks`. The last also passes without the fix, because it cannot make `recover` precede the gateways.
`TestRecoverRestoresTakedownThatNoLeaderResumes` failed without the step of `recover`, which a leader can now precede. The three unit tests each failed with their part of the rule disabled.

**Cost.** After a loss, each takedown costs a few commands in every shard, and each load of tombstones reads the shard's takedowns. A takedown whose lift was lost blocks until it is lifted again. For up to ten minutes after that lift, a gateway serves a copy from before the loss only with the catalog's answer.
Below catalog version 5, a file's shard refuses a takedown that it has lost, so that and `recover` wait for the upgrade.

## What remains

A takedown that no shard has kept must be repeated, like any change of the lost time.

**The time until the resumption.** The older shards serve and accept the content until then. A leader resumes about three takedowns a second: 30 seconds after a loss with 1,500, a model tester's uploads of 52 of 100 were accepted.
`recover` spreads them without waiting for the gateways, so the manual runs it before the credentials resume.
That is a known issue, with the expected failure `TestShardThatLacksTakedownServesNoContentBeforeResumption`.
No fix was built. A shard cannot tell which takedowns it lacks, so each read and upload would have to ask every shard, or all would have to wait for the resumption. Either makes every file depend on every shard just after a loss.

**A shard that alone has had a loss.** The other shards mark nothing, so no leader resumes a finished takedown that it lacks. `recover` at first skipped those too, and adopted the file. It now spreads every takedown whose latest state any shard lacks, at no further read.
Until its recovery ends, a shard's leader also compares its takedowns with the next shard's, and has a gateway spread each finished one that it lacks. One shard with a loss always precedes one without, so that finds them all.
It costs one scan of that table every 2 seconds, plus 20 ms for each record. `TestShardThatAloneHadLossServesNoBlockedFileBeforeRecover` was an expected failure, and now waits for the block instead of sleeping.
Both tests commit shard 0's record directly, after a loss of all shards. No run has made only one shard lose its history.
