# Reading of the tests that changed after `b7445b89`

A model reviewer, which wrote none of these changes, read every change from `b7445b89` to `907135da` to a test that existed then, and to `internal/lab/check`.
It asked whether the old test was wrong, and whether the new one is as strict. A verdict rests on reading, unless it names a run. The reviewer's own changes had no second reader.

| Test | Change | Was the old one wrong? | Verdict |
| --- | --- | --- | --- |
| `lab/check` exemption of `556427d1` | A wiped holder may get an unreported initial copy again. | Yes: the catalog cannot know that the copy had arrived. | **Too wide, and narrowed.** It also applied to a server that was down long before the upload, which its README does not allow. `TestRules/CopyIsWipedAfterEarlyOutage` has that case. |
| `lab/check` `TestCompletionAfterLostCopyReportIsNoRepairStorm` | It became a case of `TestRules`. | It was an expected failure. | Stricter: three more cases must be violations. |
| `lab/check` planted bugs | `PeerPanicsAtRemoval` and `FailedNameChangeSucceeds` follow the product's lines. | No | As strict. One run at `4a09058c` found the first, `GatewayLossIsDeparture` and `PartitionIsDeparture`, and no violation without them. |
| `gateway` `TestDownloadProgressesWhileItsHolderSendsLastCopies` | 9 MB instead of 16, in the same 100 s | No | **Weaker.** 16 MB took 78 to 98 s in four runs, and the 21 MB of the original report 109 to 121 s. The fix was then [reverted](bugs/last-copy-repairs-starve-reads.md), and the old test is back unchanged. |
| `e2e/recovery` `TestLostMoveOfPurgedContentRestoresNoName` | It runs `recover` before it expects 404. | No: the name still returns, and that had become a limit. | **Weaker.** The old order is an expected failure again, `TestLostMoveOfPurgedContentRestoresNoNameBeforeRecover`. |
| `shardleader` `TestRepairRestoresCopiesOnOnlyPeersThatHaveTombstones` | Replaced by two tests in which `recover`, or its call, starts the upload | No: the file is on record, and no repair restores it. That too had become a limit. | **Weaker.** The old test is back, unchanged, as an expected failure. |
| `e2e/recovery` crashes of `recover` | Three coordinators instead of one, and more steps and targets | No | **It had lost the crash of all coordinators beside a running gateway.** That is a case again, and passes. |
| `e2e/recovery` other crashes | More steps and targets | No | Stricter. That of a coordinator change failed once on a loaded machine, because its last command ran before any restarted coordinator listened. It now first waits for the cluster, and still runs that command once. |
| `e2e/namechanges` `TestInterruptedMoveStaysWithinQuota`, `TestInterruptedMovesExceedQuotaOnlyOnce`, `TestInterruptedMoveEndsCreditsOfOtherGateway` | Both names of a move count once, so further moves and a write that fits succeed. | The first, yes: it forbade two names in a full bucket, which `TestMoveIsUndoneInFullBucketWhileItsDestinationExists` required. The others asserted the rule of one charge for each name. | **The rule is looser**, and [the tests are as exact](shared-charges.md): each checks the usage, and that one more byte is refused. The number of such names is no longer bounded. The changelog lists that as a break. |
| `e2e/versions` three tests of an undone move, and `TestUndeletesUnderShortenedRetentionStayWithinQuota`; `e2e/credentials` `TestQuotaCountsEveryRouteAtEveryGateway`; `e2e/collections` dry run | An undelete within the bucket needs no space. | They asserted refusals of that same rule. | As exact, in buckets without free space. The last two still require the refusal, for an object that has left the bucket. |
| `e2e/namechanges` two `TestLateStepOf...` tests | They forbid the command that they used to delay. | Their step no longer exists. | Stricter. They keep the final undelete, and `TestLateMoveStepKeepsVersionOfLaterDelete` still delays that command. |
| `transfer` `TestRefusedMovesAreRetriedAfterLeadingRequests` | Deleted with the retry, which no release had | Its mock refused moves beside an interrupted one, as no gateway now does. | Justified. `TestInterruptedMoveStaysWithinQuota` requires that those moves succeed. |
| `catalog` `TestChargeEndsWithItsLastShareAndRefusesLateCommands` | `24659a0d` gave one refusal its own status. | No | As strict |
| `e2e/recovery` `TestPutToDanglingNameKeepsItsFile` | An overwrite instead of a delete | Its set-up: a delete now aborts the reference that the case needs. | As strict, with the same assertions. The old version still passed in one run. |
| `e2e` `TestNamesSweepFencesStalledGatewayAndExpiresUploads` | The same. Since `fd0d1f26`, it sends the delete directly to the shard. | Yes, for the same reason | As strict, with the same counts. `TestPurgeDeletesContentOfInterruptedCopy` covers the delete. |
| `gateway` `TestSlowPeersDelayOtherWritesBriefly` | One more round trip to the peers | It excluded the announcement, which a fix needs. | As strict. The upload took 607 of 620 ms in three runs, so a wait for another batch still fails. |
| `gateway` `TestRetryAtAnotherGatewayContinuesUpload` | An ordinary test, in which one copy is damaged and its holder fast | It was an expected failure. | As strict: the other two copies must still be reused. Unfinished copies have an expected failure. |
| `reachability` `TestGatewayThatReachesOnlyPeersReportsIt` | The gateway had all peers before the cut. With a quarter left, it must stay healthy. | Its set-up: a gateway that never had more peers cannot be told from the last server. | As strict for 3 of 100 peers. The other case follows from the promise that `/healthz` stays 200 without the catalog. |
| `http2conn` `TestClientWithinStallTimeoutGetsNoOtherRequestsRefused` | Real frames instead of internal calls | It was an expected failure. | Stricter. `188cb83c` then reverted the fix, and the old test is back unchanged. |
| `httpserver` `TestRefusalOfUploadCostsLikeRefusalOfRead` | An ordinary test | It was an expected failure. | As strict, but it counts only allocations. The goodput [still misses its target](bugs/refusals-take-cpu-time.md). |
| `gateway` `TestRefusedUploadIsNotServedDuringCatalogOutage`; `locate` `TestReadFindsExpiredHolderAtItsReturnInLargeCluster`; `recovery` `TestSimulationOfSeedsWithoutProgress`; the test of an immediate upload after a silent client's change | Each is split into a fixed and an open case. | They were expected failures. | As strict. Each open case has an expected failure. |
| `gateway` `TestReadFailsWhenSessionsOfSilentHoldersEnd` | Its gateway has no socket samples. | No | As strict. The case with samples has a lower bound of time. |
| `e2e/versions` `TestRandomChangesApplyOnceAndCanAllBeUndone` | More rounds and kinds of change, and a full bucket | No | Stricter, although its seeds give other sequences. |
| `gateway` `TestCongestedGatewayRepeatsFewRequests`; `flowcontrol`; `e2e/failover` stopping gateway; `transfer` `TestOnlyAnOutageStopsBatch`; the other former expected failures | More cases or assertions | No | Stricter |
| The other changed files | A signature, a helper, or an ability of a mock | No | No effect on an assertion |

## A change of the reviewer to the simulation's oracle

Seed 192 of `TestRandomFaultsKeepPromisesAndConverge` failed once with `promise 3, removal`. A peer hid its copies, the leader evicted its apparently empty slot, and the peer was healed 63 ms before that removal took effect.
The oracle excused a removal only if the peer still hid its copies. It now also excuses it if that peer denied that file to the leader's probe within the 20 s of a fencing token.

The cause is from the run's events, which do not show the probe. The seed then passed 75 reruns with the old oracle, and 80 without [the tokens for deleted content](bugs/removal-in-flight-justified-removal.md#the-removal-of-deleted-content), so no run shows that the change prevents the failure.

A second model read that change and `5e1975ea`, and accepted both. The oracle already excused a peer that denies its copies, but tested that when the request arrived, not when it was decided. The exemption is wider by those 20 s, for a file that this peer has denied.

## Later changes

A third model, which wrote none of them, read the changes to existing tests in `7b8594fb`, `842df309`, `8decf2f5` and `09e7de21`. Its own change, which moves part of `interruptCopy` into a helper, had no second reader.

| Test | Change | Was the old one wrong? | Verdict |
| --- | --- | --- | --- |
| `shardleader` `TestTakedownRemovesUnrecordedCopies` | Its command has `is_requested`. | Partly: it lacked the deadline of a client's request. | **It had lost the request of an earlier gateway**, which [had broken](bugs/earlier-gateway-takedown-was-lifted.md). That is fixed, and has a test. |
| `e2e/recovery` `TestTakedownThatOnlyOtherShardsKeptIsResumed` | Both files must get 404, instead of one anything but 200. The wait for the listing also repeats after an error status. | No | Stricter. The assertions on copies and on `recover` are unchanged. |
| `catalog` two tests of a repeated takedown | A field's new name | No | As strict |
| `e2e/recovery` `TestDeleteByHashFollowsNamesAfterMixedLoss`, `TestAdviceForDanglingVersionKeepsItsObject` | The same set-up in a helper; a failure's message | No | No effect on an assertion |
| `lab/check` planted `DuplicateDeleteRemovesLaterUpload` | It follows the lookup's line. | No | As strict: the same call gets the same replacement. It was not run for this reading. |
| `e2e/recovery` four tests in `abandoned_test.go` | They wait for a later ballot before another restore. | No: the halt that they met is [a bug](bugs/consecutive-restores-halt.md). | The assertions are unchanged, but **the wait avoids that bug**. It now has an expected failure. |

## A wait in the test of striping

`TestLargeReadStripesAcrossHolders` read from five holders instead of six or more: in about 1 of 60 runs before `314fcd41`, and 1 of 10 after it. It waited until the leader had eight copies on record, but the gateway's location index fetches changes only twice a second.
The test now also waits for that index, in a cluster of one shard. Its limits are unchanged. The product is not changed: a read within half a second of a copy's report prefers the other holders.
A model tester who did not write it agreed that the old wait was wrong. Why `314fcd41` made the failure more frequent is not known.

## The takedowns that end as lifted

The same tester read the tests that `a04b379d` changed.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `TestInheritedTakedownKeepsUploadOfInheritedGeneration` | It was an expected failure. | Stricter |
| `TestRecoverRestoresTakedownThatNoLeaderResumes` | No | **Weaker.** It required the block, and now requires that the recorded file is served until the takedown is repeated. That is the fix's cost, and `TestInheritedTakedownBlocksRecordedFile` keeps the old requirement as an expected failure. |
| `TestShardThatAloneHadLossServesNoBlockedFileBeforeRecover` | No | Narrower: it uses an unrecorded file. |

Since [the lift is gone](bugs/takedown-lifted-by-nobody.md), both tests require the block of a recorded file again. Its copies go only with the repetition.
