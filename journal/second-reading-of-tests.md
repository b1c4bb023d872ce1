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
