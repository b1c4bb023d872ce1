# Second reading of the changed tests

A model reader, which wrote none of these changes, read every change since `ba8cc53` to a test that existed then, and to `internal/lab/check`.
It asked whether the old test was wrong, and whether the new one is as strict. A verdict rests on reading, unless it names a run.

## Changed assertions, inputs or set-up

| Test | Change | Was the old one wrong? | Verdict |
| --- | --- | --- | --- |
| `catalog` `TestEvictedCopyIsPossibleUntilItsRemovalIsConfirmed` | Replaced by `TestRejoinTakesSlots` | Yes: it freed a rejoining holder's empty slot without a fence. | Stricter. It runs the state machine, and keeps the old result for the old command. |
| `clusterclient` `TestRevocationAppliesAfterRootGroupRollback` | Its directories have catalog version 2. | At version 3, yes: it kept the lost directory. | As strict at version 2. `TestRootGroupAdoptsLostRevocations` and `TestOneDirectoryWinsAfterOldDisks` cover version 3. |
| `dashboard` `TestOverviewCapacityAndFailures`, `TestRisksNameFilesAndRankVolunteers` | One more expected field each | No | Stricter |
| `e2e` `TestCredentialsGatewaysAndRevocations` | A repeated revocation succeeds. | Yes: an incomplete revocation must be repeatable. | As strict. An unknown key still exits with 3. |
| `e2e` `TestGatewayWithOldDiskWaitsForConfirmation` | `revoke` exits with 4 while a gateway is down. | Yes: it reported a revocation that one gateway lacked. | As strict |
| `e2e` `TestNamesConditionalCopyOntoSourceKeepsConcurrentOverwrite` | The copy has `REPLACE`. | Yes: S3 refuses a copy onto its source that changes nothing. | As strict |
| `e2e` `TestPlayersDecodeEveryFrameOfPlayerLink` | FFmpeg sends `Sec-Fetch-Dest`, not another user agent. | Yes: it needed shortened ranges for an unknown client. | As strict. That case still gets shortened ranges. |
| `e2e` `TestForgottenFileIsReadableFromItsOnlyUnexpiredHolder` | It repeats `recover --ignore-expired-peers` until the 404. | Yes: it expected 404 with three uninventoried holders. | As strict. Each run's counts are asserted, and `TestForgottenFileOfExpiredHoldersIsNotAbsent` requires the 503. |
| `e2e` `TestUploadsReadNoContentBackFromPeers` | The multipart case skips if it fails on a nearly full disk. | On such a disk, yes: the gateway keeps no part there. | It was weaker, because the skip also omitted the check of the content. That check now comes first. The bound is untested on such a disk. |
| `gateway` `TestDiskCacheIsEncryptedAndOutlastsRestartButNotDelete` | The same skip | On such a disk, yes | As strict on any other disk. Wrong bytes fail before the skip. |
| `gateway` `TestDamagedResponseWaitsForHolderToReconnect` | It truncates the segment's file instead of removing it. | Yes: a removed file stays open, so it is no damage. | As strict. `TestResponseOutlastsTheRemovalOfItsFilesAndHolders` covers the removal. |
| `gateway` `TestDeleteIsPendingWhileGatewayIsPartitioned` | The partition blocks both directions. | Its set-up: the gateway now fetches the tombstone over the open direction. | As strict, with the same assertions |
| `gateway` `TestTombstoneLogRetainsLatestSyncedRecords` | A tombstone is void in another volume, not another epoch. | Yes: a restore voided tombstones. | As strict, with the same bound on the file's size |
| `httpheader` `TestIsPlayerRange` | Requests have the `Accept-Encoding` of Chromium's media element. | Yes: it also shortened Chromium's downloads. | Stricter. No row was removed, and six cases were added. |
| `hub` `TestObsoleteDataLinkIsClosed/restart` | The old boot's second link is paused. | Yes: it had two live processes, not a restart. | As strict. Run without the new boot ID it fails, so the pause does not close the link. |
| `presence` `TestViewMatchesModel` | A reported departure outlasts the home gateways. | Yes: such a peer counted for ever. | As strict. The model follows the code's rule, and `TestDepartureOutlastsLossOfHomeGateways` checks that rule on fixed cases. |
| `shardleader` mock peers | They can be full, slow or damaged, fail proofs, check order tokens, and answer `not_found` for an absent file. | They were more lenient than real peers. | Stricter. No limit, seed or rule of the oracle changed. |
| `lab/check` player requests | They have mpv's user agent. | Without it no range is shortened. | As strict. The planted bug `PlayerLengthIgnoresOwner` is found. |
| `lab/check` planted duplicates and failed name changes | They also disable the new fences. | The fences masked them. | As strict. All three are found. |
| `lab/check` planted `DeletedCopiesStay` and `DiskCacheIsTrusted` | None, but the product's lines changed. | | **Broken.** The first had no effect, and the second failed reads instead of returning wrong bytes. Both are planted again, and found. |

## Newer tests that were changed again

| Test | Change | Was the old one wrong? | Verdict |
| --- | --- | --- | --- |
| `shardleader` `TestSufficientWitnesses` | Three of four gateways confirm after the timeout, although two have no position. | Yes: one dead gateway blocked the confirmation for good. | The rule is looser, and the test is as exact. `TestGatewaysWithoutPositionsAwaitPeers` requires the peers' reports in that case. |
| `e2e/recovery` `TestUndetectedAcknowledgementOutlastsSecondRollback` | An ordinary test, which waits for a mark on a holder | It was an expected failure. | Stricter in its result. It does not cover a restore before that mark arrives, which the acknowledgement does not await. |
| `catalog` `TestTombstonesDoNotDeleteFileAcknowledgedAfterRollback` | A mark is required before the detection too. | Yes: it required none. | Stricter |
| `catalog` `TestTombstonesKeepNamedFileThatNoRecordedHolderHas` | The record stays. | Yes: deleting it lost copies on forgotten holders. | As strict |
| `shardleader` `TestUploadOfFileDeletedByRecoveryWaitsUntilHolderExpires` | Two holders are offline, not one. | Yes: it required a refusal within the copy limit. | As strict. A new test requires success with one. |
| `gateway` `TestRolledBackCatalogDoesNotHideLaterGeneration` | Its first read must succeed. | Yes: a failed read must search the peers. | Stricter |
| `e2e/revocations` `TestPutThatBeganBeforeRevocationDoesNotCommit` | It also covers an upload by hash. | No | Stricter |

## No effect on an assertion

| Kind | Files |
| --- | --- |
| A new signature, a longer message or a moved helper | `e2e/names_test.go`, `e2e/dashboard_test.go`, `httpapi/fixture_test.go`, `pack/fuzz_test.go` |
| A new ability of a mock or fixture | `hub/fixture_test.go`, `localcluster/fake_test.go`, `pack/memory_test.go`, `peer/gateway_test.go` |
| Reserved ports; one more forbidden import | `e2e/membership_test.go`, `e2e/imports_test.go` |
| Added tests only | The other changed files |

## Made stricter by the reader

These changes had no second reader.

| Check | Now | Evidence |
| --- | --- | --- |
| `not-found`, `name-order` | A delete or a change of a name that got 503 cannot follow a later acknowledged write. | New cases of `TestRules` |
| `not-found` after `recover` | A 404 is excused only for a file that may have fewer than three copies. | The same |
| `readability` after a rollback | No refusal is excused. | The same |
| `write-limit`, `operator`, `crash` | Each has a planted bug. | Each was found in one run. |
| An empty slot after a deleted copy | Seeds 586 and 1494 run in `make test`. | With the fix removed, they passed in two runs, so they no longer reach the bug. `TestSlotThatCountsDeletedCopyEndsWithItsRemoval` fails then. |

Twenty seeds (8000 to 8007, 8010 to 8013, 8020 to 8023 and 8040 to 8043; 6.4 million requests, at least 23 rollbacks) had no violation of these rules or any other. Eight of them ran with a narrowed exemption
for refusals after a rollback, which no read used. One full run of the planted bugs found all 30.

## A later reading

Another model, which wrote none of them, read every change since `32061f1` to a test, mock or checker rule that existed then.

| Test | Change | Verdict |
| --- | --- | --- |
| `e2e/recovery` `TestUploadOfUnconfirmedCopyIsReadableInImmediateOutage` | An ordinary test, which repeated its read | **Weaker: it passed without its fix**, because its upload now replaces the generation. A second case keeps the generation, and the first read at each of three gateways must succeed. That case failed 4 of 4 runs without the fix. |
| `e2e/recovery` `TestRestoreOfDeleteKeepsLaterAcknowledgement` | The holders with tombstones are stopped during the upload. | **It had lost its former schedule.** That is a third case again, and passes. |
| `e2e/slowlinks` `TestLongUploadKeepsItsClientWaiting` | Removed when interim responses came to start after 50 s | **Weaker, and not restored.** Unit tests cover which requests get them, but none shows that an upload starts them. |
| `e2e/recovery` `TestMovedCopyOutlastsSecondRestore` | It waits for the destination's mark, and requires a read. | Stricter in its result. `TestUnmarkedCopyDoesNotReplaceMarkedOne` covers the time before the mark. |
| `e2e` `TestReturningExpiredHolderIsDroppedOnlyOverLimit` | Any one reachable copy may go. | The old test was wrong: the design keeps the best three. The catalog and the disks must now agree too. |
| `e2e` test of stored clusters | It lists a restored catalog as incomplete, and again after `recover`. | As strict. Its listing no longer followed a wait for the catalog, and does again. |
| `e2e` `TestRevokedInvitationKeepsItsPeersUntilConfirmedExpulsion`; `e2e/rollback` `TestDiskFromBeforeRestoreIsRefused`; `consensus` `MistakenAddressAtUpgrade`; `catalog` `TestTombstonesDoNotDeleteFileAcknowledgedAfterRollback`; `presence` `TestViewMatchesModel`; `peer` `TestDirectoryWithCopiesKeepsItsPeerID` | A set-up, a model or an assertion relied on a bug. | As strict |
| `gateway` `TestSlowPeersDelayOtherWritesBriefly`; two `pack` tests that count syncs | One more round trip; two syncs for each commit | The bounds rose by exactly the fixes' costs. |
| Four `pack` tests of an old or absent index copy | They create that state explicitly. | As strict |
| `shardleader` `TestAcknowledgementFailsUntilHoldersStoreMark` | A new name needs a mark only after a rollback, before the confirmation or during a retention. | The rule is looser, and the test is as exact. |
| `catalog` `TestTermWithTagOfLostTermRepeatsNoGeneration` | The new term begins a minute later. | Narrower. The burst of volumes is an expected failure, and no test has a term that begins at the same time. |
| `lab/check` exemptions for `read-errors` and `full-peer` | A copy may be evicted, or arrive late. | Each applies only with its new fault. An eviction must still keep three groups or free a needed slot, and the copy limit still applies. That of `read-errors` was too wide, and [now requires a repair that needs the slot](bugs/read-error-drops-intact-copy.md). |
| Other changes of `lab/check`, other former expected failures, skips that now fail in CI | | As strict or stricter |

Two scripts that reproduce bugs were corrected, and were only read. That of partly damaged copies is stricter: it checks that both copies are still damaged. That of the early sweep accepts 503
in its set-up, which then no longer proves that the old disks have the reference. Its final check is unchanged.

### Tests without their fixes

The reader disabled 48 parts of the fixes, one at a time. The tests noticed 40, three of them only by not ending. These eight had no test that failed, and have one now:

| Disabled | Test |
| --- | --- |
| The revocation of tombstones before an upload's answer | The first row above |
| The refusal of a client that is silent for over 9 s | `TestChangeOfLongSilentClientKeepsLaterUpload` |
| The probe before a move | `TestChangeOfSilentClientKeepsLaterUpload/move` |
| The check of a version at the commit; the discarding of a refused body | `TestOverwriteKeepsUploadThatOvertookItsBody` |
| The longer timeout of a request with a body | `TestUploadToSlowPeersIsNotRepeated` |
| No interim response for another client; none for an altered request | `TestInterimResponsesGoOnlyToUnalteredRequestsOfBotocore` |

Apart from the first, the fixes of rollbacks, witnesses, consensus and repair were not among the 48.

### Tests that failed on a loaded machine

Most runs had two or four cores of an overloaded machine.

| Test | Failed | Cause | Change |
| --- | --- | --- | --- |
| The tests of silent clients | 6 of 60 runs | The answers show that a gateway took the request before its `SIGSTOP` took effect. | They wait until every thread has stopped. None of 90 runs failed then. |
| `TestForgottenFileOfExpiredHoldersIsNotAbsent` | 1 of 182 | Another peer had a copy, probably from a repair between the kills of two holders. | It and three similar tests kill the coordinators first. |
| The same | 1 of 182 | The 503 outlasted `--ignore-expired-peers`. The cause is not proven: a restored roster corrects its absences once, which may undo an expiry. | It repeats the command until that reports no awaited peer, and then requires the 404. |
| `TestOperatorCommandRefusesDiskFromBeforeRestore` | 1 of 10 | Probably the product: a coordinator that has just started can name no gateway. `TestUpdateAsksGatewaysOfLeadersDirectory` shows that bug. | None. It passed 60 runs with that bug fixed. |

Three more risks were found by reading. The client's tests of stuck requests had probe timeouts of 20 and 50 ms, and now use a fake clock. The test of held requests repeats a change that got 503 before
its request was held. The test of a last name requires its 20 immediate 404s only after overwrites that took less than the documented 2 s. The reader's changes had no second reader.

## A third reading

A third model, which wrote none of them, read every change since `ac2e2cd` to a test, mock, timeout or checker rule that existed then. Its own changes had no second reader.

| Test | Change | Verdict |
| --- | --- | --- |
| `lab/check` large reads | One at a time below 100 Mbit/s | **Weaker, and undone.** It changed the workload, and no run could saturate an uplink any more. Refusals at 3 to 5 Mbit/s are violations again. |
| `lab/check` `readability` | At least twice the bytes' time on the slowest uplink | Justified: no system sends 16 MiB at 4 Mbit/s in 10 s. The limit is unchanged from 28 Mbit/s on, and in `make check`. |
| `lab/check` lone gateway | It may refuse reads if half of its peers restarted. | It follows a documented cost of a fix. **That case had lost its test**, when the expected failure came to pause its peers. `TestRestartedGatewayServesFileOfRestartedPeers` shows it. |
| `lab/check` `RequestTimeTooSkewed` | Accepted from the gateway whose clock is wrong | Justified: it is S3's answer, and another gateway's is a violation. |
| `lab/check` `conditional` | A rollback excused any mismatch. | **Too wide, and narrowed** to what a lost put explains: two successes, or an empty listing. |
| `e2e` `TestFlashCrowdFetchesOncePerGateway` | Three fetches plus the counted hedges | **Weaker:** any number of hedges passed. Both bounds now apply. Over 90 runs at a load average of up to 290, half of them on two cores, met both. |
| `e2e` `TestFileIsWrittenAndReadWithFewBytesBetweenGateways` | 8 of 12 files, not three in a row at any attempt | Stricter against wrong routing |
| `pack` cached reads | An ordinary read follows a refusal. | Justified: a peer does that too. One bound is unchanged, and the other is lower. |
| `pack` `TestStartReadsOnlyIndexesAndBoundsOpenFiles` | The bound includes the index copy. | Stricter: it measures all packs. |
| The packages' timeout | 30 minutes | It only ends a hung run. No test's own timeout changed. |
| `e2e/revocations` tests of a restarted gateway | They first wait until its disk lists the peers. | It follows the product: peers that the disk does not list confirm nothing. |
| `shardleader` late writes; slow destinations | The mock peer fences, and the mock gateway abandons. | As strict. `pack` and `gateway` test the real ones. |
| `presence` `TestPartitionOutlastsRestartOfCoordinator` | The view gets a history. | Justified: the roster always passes one. |
| `catalog` `TestOnlyTombstonesOfInheritedSlotsDeleteFile`; `shardleader` `TestRetentionEnds` | Replaced with the rules that they asserted | Stricter |
| `presence` `TestRestartResumesNoOtherPartition` | One case waits for the partition's window. | It follows the [documented cost](bugs/restart-at-partition-start.md) of a fix. |
| `e2e/recovery` `TestForgedGenerationRemovesNoOtherCopy` | It lost three cases, and expects a duplicate again. | It follows an [undone fix](bugs/forged-generation.md). The bug has its expected failure again. |
| Other changes of `lab/check`, other former expected failures | | As strict or stricter |

The two tests of forwarded hedges, `TestBackupFailsIfRepeatedReadSkipsChunk`, `TestUnrecordedUpdateIsRepeatedOnlyAtNextVersion` and `TestOfflinePeersOfEarlierReleaseDoNotPreventQuorum` each failed with its fix disabled.

`TestDeleteThatEveryReachablePeerMissed` failed 1 of 3 runs with the race detector. Its set-up waited for no online peer, which a leader also reports just after a gateway's restart: in 3 of 20 runs the wait
ended with the links open, so a removal order could reach the paused peers. With a second's delay after the delete, 1 of 5 such runs failed, and none of 30 others. It now first waits for all peers, and passed 87 runs. Two other tests share that set-up.
