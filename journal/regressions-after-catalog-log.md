# The regression scripts after the catalog log

## Problem

Model testers wrote a script for each bug of ba8cc53. The scripts are outside this repository, and drive real processes on loopback. At b2fc85d, 143 of their 145 quick runs passed.
The [catalog log](catalog-log.md) deleted the mechanisms that had fixed many of those bugs, along with their tests.

## Method

The unchanged scripts ran ten at a time, on 16 cores of a machine with a load average of 130 to 340. A script that stops in its set-up says nothing about its bug.
So each that did not pass also ran as an *adapted copy*, which keeps the trigger and the verdict.

| Commit | Pass | Report their fault | Fail their set-up |
| --- | --- | --- | --- |
| 2d3316f | 127 | 2 | 16 |
| 65ec282 | 128 | 2 | 15 |
| cfd084f | 128 | 2 | 15 |

## Scripts that expect a rollback

Old coordinator disks now roll forward. Each adapted copy only omits the requirement of a rollback, and passes.

| Script | Test of its trigger |
| --- | --- |
| `rollback_aborts_acknowledged_uploads` | `TestOldDisksWithPendingUploadKeepItsFile` |
| `delete_before_detection_destroys_copy` | `TestOldDisksOfSomeShardsKeepCopiedAndMovedObjects` |
| `recover_deletes_upload_before_detection`, `tombstone_hides_upload_after_rollback` | `TestUploadAfterOldDisksThatLackItsDeleteIsKept` |

## Scripts that expect a lossy restore

The adapted copies use `restore --accept-loss`, and `recover --forget-lost` where they need a dangling name. All pass.

| Script | Test of its trigger | Note |
| --- | --- | --- |
| `recover_deletes_confirmed_put` | `TestRecoverKeepsPutThatFollowedLostDelete` | |
| `append_only_upload_to_dangling_name` (two runs), `confirmed_put_has_no_reference` | `TestPutToDanglingNameKeepsItsFile` | The test does not use S3. |
| `gateway_keeps_wrong_shard_count` | `TestPeersAloneRestoreFilesAndShardCount`, `TestRunningGatewayFollowsShardCountOfSecondRestore` | The wrong count is now refused. The second test gets it accepted, because no online peer has a file. |
| `verified_file_answers_404` | `TestFileWithUnconfirmedCopyIsNotAbsent` | The copy also wipes the gateway, and passes `--min-copies 2`. |

## Other expected failures

| Script | Cause | Test of its trigger |
| --- | --- | --- |
| `known_37_gateway_restart_without_quorum` | It expects service from a gateway that started without a quorum. It has no adapted copy. | `TestSoleGatewayOnOldDiskAnswersNothingWithoutQuorum`, `TestGatewayOnOldDiskProxiesReadsToRunningGateway`, `TestTrustDiskServesReadsWithoutQuorum` |
| `outage_hides_partly_damaged_copies` | Its set-up already failed: both copies are rewritten within about 3 s, before the scrub that it awaits. A copy that damages them during the outage passes. | `TestLocateListsPartlyDamagedCopy` |
| `distrusted_holders_block_repair`, sometimes | Its set-up has a race, which b2fc85d lost in 2 of 7 runs and 2d3316f in 2 of 9. A peer that marks all of its unreadable copies first has none left to fail an audit. A copy that starts after the peers' first scrub passed 3 of 3 runs. | `TestFileOnThreeDistrustedHoldersIsRepaired` |

## Failures that the design requires for other reasons

These five runs passed at b2fc85d. The first two rows are availability that the log costs.

| Script | Cause | The adapted copy, which passes | Test of its trigger |
| --- | --- | --- | --- |
| `known_13_late_delete` | It restarts the only coordinator while one of two gateways is down. That cold start needs both log stores. | Three gateways | `TestFailedChangeDoesNotApplyAfterItsAnswer` |
| `known_38_dead_home_gateways` (two runs) | It kills two of three gateways, and so two log stores. Reads by hash continue, but the catalog waits, so **nothing is repaired**. | Three standalone stores | `TestDepartureOutlastsLossOfHomeGateways`, `TestPeerThatVanishesWithBothHomeGatewaysBecomesOffline`, `TestCatalogWaitsForTwoOfThreeStoresAndStatusSaysSo` |
| `unregistered_gateway_serves_deleted` | It removes a gateway that recorded no orderly stop. | `--confirm-stopped` | `TestDeleteAwaitsGatewayThatOldDisksLack`, `TestRunningGatewaysFollowAcceptedLoss` |
| `late_request`, since `cfd084f` | Its relay waits for a DELETE, and `rm -r` now sends a bulk POST. | The relay waits for that; two runs | `TestHeldRequestOfFailedChangeKeepsLaterUpload` |
| `repair_continues_at_floor` | It assumes that the default `floor` is 3. That [is now 6](durability.md), so its files are still below it. | `--floor 3` | `TestRunningRepairOmitsFilesThatAreBackAtFloor` |

## The hour-long scripts

| Script | Expects | Test of its trigger, which calls the sweep directly |
| --- | --- | --- |
| `sweep_deletes_confirmed_put` | A lossy restore | `TestPutToDanglingNameKeepsItsFile` |
| `sweep_deletes_file_of_moved_object` | A rollback | `TestOldDisksOfSomeShardsKeepCopiedAndMovedObjects` |
| `sweep_before_detection_deletes_file` | A rollback | `TestSweepAfterOldDisksKeepsReferenceOfLaterName` |

The first failed its set-up. The other two rows come from reading the scripts.

## Scripts that pass without their trigger

A script that restores a backup, and does not check that anything was lost, now tests less. Five were repeated with an accepted loss.
`second_restore_deletes_upload`, `backup_loses_renamed_object`, `restore_voids_tombstones` and `known_6_expired_holders_404` pass.

`unrecorded_copy_never_cleared` then fails, for a new reason. `recover` records the one copy that missed a lost delete, and the other holders' tombstones refuse that generation.
With 8 peers, the file stayed at one copy, and its upload got 503. With 16, it was repaired and the upload succeeded. b2fc85d [replaced such a generation](bugs/refused-generation.md).

| Option | Outcome |
| --- | --- |
| Replace the generation again | Rejected. Peers' refusals would decide against a recorded generation, which [was removed](accepted-loss.md) because they can be forged. |
| Let an append override a tombstone | Not built. That refusal is what makes a late append harmless, and peers of b2fc85d would still refuse. |
| **Leave it as a known issue** | It needs an accepted loss, and too few peers besides the former holders. `fsck` reports the file. After a delete by hash, an upload gets a new generation. `TestFileWhoseDeleteWasLostCanBeUploadedToFormerHolders` showed the failure and that remedy. |

It was [fixed later](after-accepted-loss.md), without reading tombstones.
