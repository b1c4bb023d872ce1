# Observations about copies, repeated under starvation

The README listed several results from overloaded machines that had no test. Each was attempted on real processes, pinned to four cores that other jobs also used, at a load average of 60 to 320 on 32 cores.

## Read errors

`holdfast-lab check --read-errors --faults read-errors --duration 90s`, seeds 200 to 205. Up to two thirds of the peers fail reads at once, and most of these clusters have a `target` of 3 and one spare slot or none.

| Build | Clusters at once | `no-deletion` | `floor` |
| --- | --- | --- | --- |
| Before | 6 | 15 | 6 |
| With the first and third fix below | 6 | 0 | 4 |
| And the fourth | 3 | 11 | 0 |
| And the second; only seeds 201 and 204, which had those 11 | 2 | 4 | 0 |
| The same, with those rules tightened to the final ones | 2 | 2 | 0 |
| And applied to distrusted peers too | 2 | 1 | 0 |

The earlier guess, that a mark outlasts its error, explained only the first `floor` violations. Nearly every removal followed a repeated upload.

| Cause | Fix | Test |
| --- | --- | --- |
| Two of three holders failed an upload's proofs, so it evicted one to make room for two. The upload was then refused, and the eviction, which is final, removed the copy once it was readable again. | An upload evicts an unreadable or distrusted copy only if its group is the only one missing. | `TestUploadEvictsNoUnreadableCopyBesideSingleReadableOne` |
| The same with one failing holder, whose replacement failed too and kept an empty slot | And only if every slot has a copy | `TestUploadEvictsNoUnreadableCopyBesideEmptySlot` |
| A peer read a marked copy or an index again only after 10 s, and then 20 s. Repair replaced copies that were readable by then. | The first 20 repetitions are a second apart. | `TestCopyReturnsSoonAfterPassingReadError` |
| A holder that had failed an upload still got its initial copy half a minute later, although a replacement had completed the file. | An initial copy is cancelled at `target` copies, also if it has a slot. | `TestUndeliveredCopyIsCancelledOnceFileHasTargetCopies` |

Forbidding every eviction for an unrecorded failure was rejected: an upload could then never replace an unreadable copy in a cluster without spare slots.
The last fix changed `TestSlowDeliveryOfUndeliveredCopyDoesNotBlockRepair`, which had expected a seventh copy at a `target` of 5.

That left what was taken for the design: a file without a usable slot lost a failing peer's copy at once. A later run of the six seeds had 17 such removals, so it was no rare case. Each followed an error of 3 to 15 s.

| Rule | Six seeds | Test |
| --- | --- | --- |
| A repair evicts a failing copy only after it has needed the slot for 10 minutes. An upload evicts no copy that the leader cannot read. | 6 removals, all during repeated uploads. Their holders had failed the upload, but were not known to be unreadable. | `TestMarkedCopyKeepsItsSlotUntilItsFailureHasLasted` |
| An upload evicts only an excess, or an intact copy whose churn group has another working holder. | No violation in the three seeds that had failed, run one at a time with a lower read rate | `TestUploadWaitsUntilRepairHasReplacedUnreadableCopy` |

This reverses the rejection above, and its test. The price is a 503 for a repeated upload at the copy limit, until the error passes or repair has replaced the copy.

## Deletes that answer 202, and copies over the limit

| Attempt | Result |
| --- | --- |
| Seeds 16 to 18 with the flags of `make check`, loop disks and read errors, three at once | No violation in 567,876 requests. They had failed before the catalog log. |
| Six clusters at once, as above | 193 and 579 deletes answered 202, most of those listed after 9 to 20 s. Three or two at once had none. |
| Seed 2 at a load average of 140, in another run | 11 of 68 files with a returning holder lost their surplus copy after 5.5 to 5.9 s, where the rule allows 5 s. The shards had leaders, and logged no failure. |

So both follow the load. A 202 is the documented answer for an unconfirmed delete, and an excess lasts until the leader has done its work. In the earlier run of seed 18, evictions waited 2 s for the discard of a staged transfer; they no longer do.

## Repair while a disk stalled

24 peers, two gateways and three coordinators shared one ext4 image, which `fsfreeze` stopped during uploads of 12 kB.

| Stall | Repair bytes | Cause |
| --- | --- | --- |
| 3 to 7 s, five times | 0 | |
| 8 s, five times | 24 or 36 kB in three | No repair started, as a log line in a patched build showed in one of the two series. Uploads had replaced silent holders, whose writes then arrived, and files ended with 10 or 11 copies. By elimination, the bytes are the guard's read of a remaining copy before an eviction, which the counter includes. |
| 14 and 25 s, twice each | 1.1 to 2.9 MB in three | After 10 s a peer reports that it is not serving, and counts as offline. Its files were below `floor`. |

The original runs had counted 12 and 36 kB.

## Not reproduced

| Observation | Attempts |
| --- | --- |
| Seed 931757 made a copy at `floor` | One run with `--media --uplink 4Mbit/s`, 336,502 requests: none. Three ranges took over 20 s on the saturated uplinks. The fourth fix above has the same symptom. |
| [Two tests](bugs/setup-uploads-under-overload.md) failed in their set-up | `TestReadFromOnlyHolderSurvivesAnyStalledConnection` passed 3 times and `TestFilesDeletedInLossCanBeForgotten` 10 times, beside two checker runs. The test that had seven of eight copies no longer exists, and its vacancy is fixed. |
